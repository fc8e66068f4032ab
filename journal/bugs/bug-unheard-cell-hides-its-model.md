# A scheduler that hears no scheduler of another cell refuses that cell's model

**Status:** open

**Found by:** the campaign (seed 200002899).

**How it showed.** One scheduler was cut off for good from both schedulers of the region's other cell. A model's only pod then
started in that cell. No fault lay between it and the scheduler, which answered `no_pods` to 121 requests in 30 s.

**Cause.** Probably that a scheduler learns of another cell's pods only from that cell's schedulers. That was not traced further.

**Fix.** None was tried, for lack of time.

**Test.** `tests/lab/fuzz/test_open_seeds.py`, which is expected to fail.
