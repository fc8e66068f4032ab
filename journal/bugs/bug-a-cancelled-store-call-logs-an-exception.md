# A cancelled call to a far store node logged an exception

**Status:** fixed

**Found by:** the check of the promises

**How it showed.** Schedulers and gates logged "Task exception was never retrieved", with a `NoRespondersError`.

**Cause.** A call through a pacer runs as a task, which is cancelled when its caller stops waiting. In Python 3.11, `wait_for` ignores a cancellation if the reply has just come. The task then failed, and nobody read its error. This was found by reading.

**Fix.** The task's error is always read.

**Test.** `test_a_call_that_fails_just_as_it_is_cancelled_logs_no_exception` in `tests/runtime/test_nats_client.py`.

**Cost.** None.
