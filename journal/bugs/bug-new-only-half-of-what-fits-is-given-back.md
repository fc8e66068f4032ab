# New: Only half of what would fit was given back

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** The log was full. One disk was damaged and set aside, one was erased, and the third lost a shard's oldest files. About 535 records were given back and 540 deleted, the oldest tenth of the shard, 3 times of 3.

**Cause.** A stream drops by position, so [as much room is left as was taken](bug-new-old-records-pushed-out-new-ones.md) ahead of a later message that a client wrote. There always is one if the oldest files were lost.

**Fix.** Leaving no room was tried, and undone. All that fits is then given back, but the next writes push out later records while the older ones stay, and three tests of that fail.

**Test.** `tests/cluster/store/test_giving_back.py::test_all_that_fits_is_given_back_where_the_oldest_files_were_lost` is expected to fail.

**Cost.** None.

**Closed.** Nothing is written back or trimmed any more. Data that was set aside stays whole until the store or the archive has all of it. See [founding a store once](../founding-a-store-once.md). The test is now in `tests/cluster/store/test_leftovers.py`.
