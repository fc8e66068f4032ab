# After a stall, a stream that was left before its first token could not be resumed

**Status:** fixed

**Found by:** the campaign through the API (seed 210000623).

**How it showed.** A scheduler woke from a pause of 1.5 s. The client of a greedy stream hung up with no token, and resumed 5 s later. It was sent
16 tokens, and then `resume_mismatch`, though its pod had had no fault.

**Cause.** An attempt that has no token yet is cancelled at once, unless its scheduler has just stalled. It then runs on for 3 s, and not the 10 s of
other attempts on real engines. A later resume is sent the stopped attempt's tokens, which a new attempt cannot repeat.

**Fix.** `left_running_s` gives such an attempt the 10 s too.

**Test.** `tests/lab/fuzz/test_early_hang_ups.py`.
