# The error for a deadline can come late

**Status:** given up

**Found by:** the check of clients' records against the promises.

**How it showed.** On a machine with several times more runnable processes than cores, 437 of 1,273 such errors came over 0.2
s later than promised, and 178 after the deadline. Those counts include paused schedulers and stalled clients.

**Cause.** By their timelines, 181 were decided late by a scheduler that was not running or was waiting for a record. In 95
the request had reached its scheduler late, in 76 the error was sent in time and read late, and 85 were resumes that were
themselves read late.

**Why no fix is possible.** A process that is not run cannot write, and no margin covers a stall of any length. A reply that
has all its tokens waits for its record until 0.3 to 0.6 s before its deadline. To fail it at the usual time would only turn
completions into errors.

**Test.** `test_a_scheduler_that_is_not_run_still_ends_a_stream_by_its_deadline` in `tests/api/test_pauses.py` is expected to
fail.

## The exact conditions of the limit

**A scheduler that is paused or starved of CPU can send a deadline's error late, even past the deadline.** The error of a finished reply whose record cannot be saved also comes only 0.3 to 0.6 s early. Give schedulers cores of their own, and a client's own timeout some seconds more. *Why:* A process that is not run writes nothing.
