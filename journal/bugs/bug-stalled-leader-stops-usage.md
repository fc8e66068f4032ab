# A leader whose disk stalled stopped billing

**Status:** fixed

**Found by:** a model that tested the store, its archive, backups and restores

**How it showed.** For over a minute `/v1/usage` gave no answer, though two of three nodes were sound.

**Cause.** An idle leader sends heartbeats without touching its disk, so no election came.

**Fix.** Each keeper syncs a small file every three seconds. While that takes over three seconds, it has its node step down from
each stream that it leads and that answers no purge. Ending the server instead would restart all nodes when a shared disk pauses.

That was not enough: the script failed again in two later runs, with the leader unchanged. After 12 s the node's pacer now cuts it off from its peers, until the sync ends.

**Test.** `test_a_leader_whose_disk_has_stalled_steps_down` in `tests/cluster/store/test_failing_nodes.py`.

**Cost.** One more sync every three seconds.
