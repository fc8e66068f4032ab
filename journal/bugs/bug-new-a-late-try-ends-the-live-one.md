# New: A try that arrived late ended the one that its client was waiting for

**Status:** fixed

**Found by:** an independent tester of the API, by reading

**How it showed.** A call's first try was held up on its way, and arrived while the second waited at admission. The second got `429`. The first
was then accepted and billed, with nobody to read it.

**Cause.** A try [ends the earlier ones](bug-new-a-waiting-try-is-accepted-too.md), and their order was taken to be that of their arrival.

**Fix.** `X-Sent-Before` counts the tries that went unanswered, and the question carries that count. Arrival decides only between equal counts.

**Test.** `tests/api/test_one_call.py::test_a_try_that_arrives_late_does_not_end_a_later_one_that_waits`, and the two after it.

**Cost.** `AskCall` has a field. A client that has once sent `X-Sent-Before` must not send less on a later try of that call, or it gets `429`.
