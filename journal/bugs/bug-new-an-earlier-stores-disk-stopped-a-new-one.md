# New: A disk of an earlier store stopped one that was made anew

**Status:** fixed

**Found by:** a developer, while fixing how a later backup joins

**How it showed.** A store that had been made anew started from cold with one disk of the earlier store, a current one and an empty one. No stream had a leader for 38 s, or for over 120 s.
Beside two current disks, `test_nor_does_it_if_the_others_restart_with_it[in a new store]` failed in 2 of 27 runs on busy cores. In one, the earlier store's records were lost. In the other, a stream of the new store never got a leader.

**Cause.** The old disk's streams have other Raft groups. So even when it knew that it was of another history, no peer seemed to hold all that it had, and it stayed in those groups instead of making way.
Beside an empty disk, the store then had no majority. Beside two current ones, a stream that was made just before the restart could have an empty log on one of them, and want every vote. The old disk lent its own, for which it hears
the store's list of streams. NATS then deleted the old disk's streams before they had been set aside, or kept them and never made the new group.

**Fix.** A new store [notes that it began with nothing](bug-new-a-later-backup-kept-its-own-messages.md), which gives away every disk of an earlier era. Such a disk does not owe the store the groups that neither the note nor the peer has.
It makes way at once, before it joins or lends, whether or not its vote is needed. It then copies the store, and gives back what it had.

**Test.** In `tests/cluster/store/test_other_histories.py`, `test_a_disk_of_an_earlier_store_gives_back_all_that_it_has_where_a_peer_lacks` shows the loss and the stall on real nodes.
`test_a_disk_of_an_earlier_store_does_not_join_beside_an_empty_disk` now gives the new store its note and a group of its own, as a real one has.

**Cost.** A node that restarts beside open peers has them read their Raft logs once more, and so does one that is about to lend its vote.
