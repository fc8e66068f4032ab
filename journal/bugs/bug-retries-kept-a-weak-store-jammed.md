# Retries kept a weak store jammed

**Status:** fixed for a backlog in memory, and open for one in files

**Found by:** a test in virtual time, whose store takes 200 KB/s under a load of 134 KB/s, and stalls for 10 s.

**How it showed.** The recorders' backlog grew for as long as the test ran.

**Cause.** Each recorder retried at least one entry of 128 KiB, and the store worked through those that had timed out. Its queue never got shorter than the timeout.

**Fix.** Shipments that go on failing shrink to a 32nd of an entry. They grow by half while they take no more than 0.4 s longer than the quickest, and otherwise shrink by a quarter.
The backlog then cleared 10, 25 and 40 s after stalls of 5, 10 and 17 s.

**What failed.** Doubling after each success overshot, and half of the store's work was wasted. Growing by 2% while shipments queued passed the test, but 5% did not, so that was luck.
A file of the backlog is still shipped whole. Shipping it in parts kept the backlog level for 150 s but did not clear it, so that was left out.

**Test.** `test_a_store_with_room_for_its_load_recovers_from_a_stall` in `tests/records/test_shipping.py`. Its case with files is expected to fail.

**Cost.** After an outage, a recorder with no backlog in files needs up to nine more round trips to reach whole entries.
