# The front took `"stream": 1.0` for false

**Found by:** a model that tested the clients on live clusters.

**How it showed.** The caller got `502 resume_refused`, and the reply was billed.

**Cause.** A scheduler reads whole floats as numbers, and so streamed the reply. The front and our client expected one JSON reply.

**Fix.** They read 1.0 as true too.

**Test.** `test_our_client_reads_stream_as_a_scheduler_does`, in `tests/api/test_sdk_options.py`.

**Cost.** None.
