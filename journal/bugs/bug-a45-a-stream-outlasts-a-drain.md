# A45: A stream can outlast its scheduler's drain

**Status:** given up

**Found by:** a model that read the manual

**How it showed.** A stream that is still open after `--drain-seconds`, or 2 s after `up` is told to stop, ends with `scheduler_draining`.

**Cause.** Its connection, with any TLS state, belongs to a process that has been told to end by then.

**Fix.** None is possible within the order to stop. A deadline can be hours away, so no default covers every stream, and Kubernetes kills a process that overstays with no ending at all. The error is explicit, and a client that resumes loses nothing.

**Test.** `test_a_stream_that_cannot_be_resumed_outlasts_a_drain` in `tests/api/test_draining.py` is expected to fail.

**Cost.** None.

## The exact conditions of the limit

**A stream that outlasts its scheduler's drain ends with `scheduler_draining`.** A drain lasts 300 s by default, and 2 s when `up` stops. Use a client that resumes, or a longer drain. *Why:* A drain must end at some time.
