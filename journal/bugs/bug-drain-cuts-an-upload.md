# A drain cut an upload

**Status:** fixed

**Found by:** a model that tested the clients

**How it showed.** A scheduler exited 6 s into its drain while a body was arriving.

**Cause.** The drain waited for replies, and not for requests.

**Fix.** It also waits for each body that is to be served.

**Test.** `tests/api/test_draining.py`.

**Cost.** None.
