# A pool passed its quota while a stop ran

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** A pool with `max_pods = 1` had two machines for 29 s.

**Cause.** Stopping machines counted only against the region, and the controller did not see them.

**Fix.** They count against the pool too, and the listing names them. The end of a stop brings a decision forward.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, check `quota`.

**Cost.** While a stop runs, the successor may come from a dearer pool.
