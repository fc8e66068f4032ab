# A30: A first token waited out a slowdown that had ended

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Five campaign seeds ended with memory still held, for a minute.

**Cause.** The simulated engine set the first token's timer from its speed at that moment. And a pod asked whether a scheduler lived only
when it had tokens to send it.

**Fix.** The engine looks again at least every 0.25 s. A pod also asks, with an empty frame, a scheduler that it has not heard for 4 s.

**Test.** `tests/scheduler/test_timers.py::test_a_first_token_does_not_wait_out_a_slowdown_that_has_ended`, and the test after it.
`first_token_waits_out_a_slowdown_that_has_ended` exits with 0.

**Cost.** None known.
