# An orderly stop on a full or stalled disk lost facts

**Status:** fixed if anything heals before the process is killed

**Found by:** the campaign through the API, at seeds 210000467 and 210000479

**How it showed.** A scheduler was drained while it was cut off and its disk was full or stalled. It logged `some facts could not be saved`.

**Cause.** It tried its recorders for 1 s, and then its disk once, for 2 s.

**Fix.** Rule 2: it tries both until one takes the facts, at first for up to 30 s. Seed 310000025 outlasted that, so it now waits until it is killed. `up` does so after 6 s when the whole cluster stops. The records are then as after a crash.

**Test.** `tests/records/test_bad_disks_at_a_stop.py`. All three seeds pass.

**Cost.** Such a stop lasts until something heals.

## The exact conditions of the limit

**A scheduler that is killed while it is cut off and its disk is full or stalled loses its last facts.** An orderly stop waits for either to heal. Its requests are then billed as after a crash. *Why:* Nothing can take a byte from it.
