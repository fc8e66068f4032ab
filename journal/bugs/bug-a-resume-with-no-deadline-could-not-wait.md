# A blocking resume with no deadline could not wait for its turn

**Status:** fixed

**Found by:** a model that tested the clients.

**How it showed.** With no timeout and the largest `X-Deadline-Ms`, streams in a crowd raised `OverflowError` when their scheduler died.

**Cause.** A thread cannot wait for longer than `threading.TIMEOUT_MAX`.

**Fix.** The client cuts a deadline to 31 years, which a scheduler takes for none. That covers its sockets' timeouts too.

**Test.** `test_a_resume_with_no_deadline_can_wait_for_its_turn` in `tests/api/test_sdk_options.py`.

**Cost.** None.
