# New: After the fleet grew, a store node with a smaller disk never came back

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** The store's disks had 400, 2,000 and 2,000 MiB, and the fleet grew to need 640. No scheduler said so. The small node waited for good at its
next restart, and the restart of another then stopped the request log.

**Cause.** Each server's limit was its own disk's size. NATS checks a stream's growth only at the node that leads the list of streams. A follower that then refuses
the new size never runs that stream again.

**Fix.** Among several nodes, NATS has no limit. A scheduler asks the keepers for their disks' sizes before it makes or enlarges a stream, and goes by the smallest.

**Test.** `tests/cluster/store/test_small_disks.py`. The tester's script exits with 0.

**Cost.** While a node is away, making or enlarging a stream takes a second longer, and that node's disk is not counted. Nor is a replacement's. Such a disk, if it is too
small, serves until it is full.
