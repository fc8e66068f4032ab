# U7: A long delivery interval broke the objective for time per token

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With `delivery_interval_ms = 1000`, streams took 93 ms a token for an objective of 50.

**Cause.** A tick gives a simulated stream one row, of 11 tokens at most.

**Fix.** A pod ticks at least once in eight times `tpot_ms`. The defaults are not affected.

**Test.** `tests/pod/test_token_rate.py::test_streams_keep_their_pace_however_many_tokens_fall_in_a_delivery_interval`.
`tpot_objective_is_capped_at_eleven_tokens_a_frame` exits with 0.

**Cost.** Such a fleet sends frames more often than its delivery interval.
