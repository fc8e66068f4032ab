# New: A disk of an earlier store stopped one that was made anew

**Status:** open

**Found by:** a developer, while fixing how a later backup joins

**How it showed.** A store that had been made anew started from cold with one disk of the earlier store, a current one and an empty one. The first two were admitted, and no stream had a leader when the run ended, over 75 s later.
In two runs from before dates were compared, the same two were admitted, the old disk's keeper later ended its server, and the store was whole after 38 and 70 s, with no wrong answer.
Of two more runs since, one came back like that after 72 s, and one had not after 75 s. Whether the comparison makes it slower is not known.

**Cause.** By reading: the old disk is needed for a majority, so it joins unchecked. [Comparing dates](bug-new-a-later-backup-kept-its-own-messages.md) does not give it away, and its streams have other Raft groups, in which it stays.

**Fix.** None has been tried. Left to try: count a disk as damaged if a peer of a later era has one of its streams in another group, and let it make way though no peer has its groups.

**Test.** `tests/cluster/store/test_other_histories.py::test_a_disk_of_an_earlier_store_does_not_join_beside_an_empty_disk`, which is expected to fail. It shows that the disk is not noticed, and not the stall. `test_nor_does_it_if_the_others_restart_with_it[in a new store]` failed once in three runs of the suite: the new store's writes were served, but after 120 s not every disk held both stores' records. That is not traced, so the case is unchanged and expected to fail at times.

**Cost.** None.

**Known issue.** A store that was made anew can stop for over a minute if it starts with a disk of the earlier store beside an empty one, and beside two current ones it at times fails to bring every disk level, so never start a node on a disk or backup of an earlier store: give it an empty disk.
