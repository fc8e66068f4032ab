# New: A store node does not notice a checksum that is spoiled as it is written

**Status:** open

**How it showed.** By reading, and then on files written as NATS would. A byte that flips before the keeper has first read it is found by comparing
with the peers. That missed a message's date, and its checksum.

**Cause.** NATS keys its checksums by the number of the file, which differs between replicas, so they cannot be compared.

**Fix.** Dates are now compared. Checksums would have to be computed: that is HighwayHash, which is far too slow in Python, and whose only binding that we
found was last released in 2020. The best lead is for the keeper to read each new message back through its own server. Every start verifies all checksums.

**Test.** `tests/cluster/store/test_replicas.py::test_a_byte_that_flips_before_a_keeper_has_seen_it_is_outvoted[in its checksum]`, which is expected to
fail.

**Cost.** None known.

**Known issue.** If the checksum of a message is damaged on one store node within a second of its write, reads of that message can wait until you
restart that node, which repairs it.
