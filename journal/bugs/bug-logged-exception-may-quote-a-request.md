# A logged exception could quote a request

**Status:** fixed

**Found by:** a model that compared the promises of two releases.

**How it showed.** The manual promised that no log holds a prompt, and also said that a pod's may. No live run showed one.

**Cause.** A bug's traceback was logged with the exception's text, which often has the value that it failed on.

**Fix.** Outside the packages that never see content, the log has a traceback's frames and types, and no text.

**Test.** `test_no_line_has_the_text_of_an_exception_that_may_quote_a_request` in `tests/runtime/test_logs.py`.

**Cost.** Such a bug is diagnosed from its line and its type alone.
