# New: A store node did not notice a checksum that was spoiled as it was written

**Status:** fixed

**Found by:** the project's developers, by reading the code

**How it showed.** By reading, and then on files written as NATS would. A byte that flips before the keeper has first read it is found by comparing
with the peers. That missed a message's date, and its checksum.

**Cause.** NATS keys its checksums by the number of the file, which differs between replicas, so they cannot be compared.

**Fix.** Dates are compared, and the keeper computes the checksum of each new message itself (`native/highway.py`). A node with a wrong one stops, and
its start repairs it.

**Test.** `tests/cluster/store/test_replicas.py::test_a_byte_that_flips_before_a_keeper_has_seen_it_is_outvoted`, and
`tests/cluster/store/test_disk.py::test_each_messages_checksum_is_computed_as_the_server_did`, on the installed server's files.

**Cost.** One more native module. It verifies 140 MB a CPU-second, and its Python fallback 4.
