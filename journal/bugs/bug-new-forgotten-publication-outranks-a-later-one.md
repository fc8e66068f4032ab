# A publication that the store had forgotten outranked a later one

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** The store was restored, or lost its disks. Every node that had the newest settings was away. A key was
then revoked with a lower serial than theirs, since a clock was behind, or had been ahead. On their return they gave the
key back to every node.

**Cause.** When neither the store nor any node in reach knows of a publication, only clocks order it and the next.

**Fix.** A serial is never behind the store's clock, so one slow clock does no harm. Settings also list the random ids of
the last thousand publications that they follow. If the store has settings with a lower serial that are not in that list,
either may be the later: a new publication looks just like a second backup. So a node keeps only the keys that both
have, under a serial above both, logs an error, and passes that on. The next publication follows them all. If a peer brings such settings, the
node first reads the store again: otherwise a publication just after a wipe lost its new keys everywhere, whenever one node heard it from another first.

**Test.** `tests/cluster/test_publishing.py::test_a_publication_that_only_absent_nodes_have_revives_no_key`,
`tests/cluster/test_following_settings.py::test_of_two_publications_that_nothing_orders_neither_revives_a_key` and the
three after it. The review has no script for it.

**Cost.** One more question to the store for each publication, and up to 5 KB more in the settings. After such a clash,
or the restoring of a backup that is over a thousand publications old, a key that only one side has gets `401`, and the
limits are those of the higher serial, until the next `publish`.
