# New: KV chunks that overlapped were counted twice

**Status:** fixed

**Found by:** the fault campaign

**How it showed.** Seed 1103247 of the campaign found a simulated pod over its memory, with 56 blocks received for a context of 46.

**Cause.** An offer that is repeated can be prefilled twice, and cut into different chunks each time. The receiver added up the chunks' sizes,
though a block that comes again takes the same place. No more memory was used than had been reserved.

**Fix.** It counts each layer of each block once.

**Test.** `tests/engine/simulated/test_kv_chunks.py::test_blocks_that_come_again_in_other_chunks_are_counted_once`. The seed now passes. The
review has no script for it.

**Cost.** None known.
