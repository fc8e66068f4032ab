# A publication that the store had forgotten outranked a later one

**Status:** partly fixed

**How it showed.** The store was restored, or lost its disks. Every node that had the newest settings was away. A
publisher whose clock was behind then revoked a key, with a lower serial than theirs. On their return they would have
given the key back to every node.

**Cause.** When neither the store nor any node in reach knows of a publication, only clocks order it and the next.

**Fix.** A serial is never behind the store's clock, so one slow clock does no harm. A clock that was *ahead* at the
forgotten publication still does. Taking the earlier of the two clocks only swaps the two cases. The best lead is for
settings to list the serials that they follow, so that a scheduler can tell a restored copy from a new branch. That alone
takes a second, later backup for a new branch, and revives its keys, which is worse.

**Test.** `tests/cluster/test_publishing.py::test_a_publication_outranks_one_that_only_absent_nodes_have`, whose second
case is expected to fail. The review has no script for it.

**Cost.** One more question to the store for each publication.

**Known issue.** If a clock was ahead when you last published, and you then restore the store and publish while no node
answers, the older keys come back with the nodes: publish again once they run.
