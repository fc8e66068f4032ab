# New: A test's flood was held up by its own socket

**Status:** fixed

**Found by:** the full suite on a busy machine

**How it showed.** `test_a_frozen_emulator_neither_invents_a_violation_nor_misses_one[2.0-True]` saw no violation.

**Cause.** The test was wrong. Its writer blocked on a full socket during the freeze and never made that up, so 1.8 s of flood took 2.8 s.
The meter checks such bytes only against the whole stretch, rounded up to seconds. Past 3 s they were within the share.

**Fix.** The flood keeps to twice the share by the clock, and ends only once it has caught up. The lawful writer and the assertions are as they were.

**Test.** That one. With a freeze 1.5 s longer it failed before and passes now. It still fails if the meter ignores the stretch, or allows it only one second's share.

**Cost.** None.
