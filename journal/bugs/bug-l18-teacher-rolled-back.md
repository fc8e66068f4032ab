# L18: Two nodes waited for ever on a teacher that was rolled back

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two nodes were copying from a third, which was restored. The store never took a write again, and no log said why.

**Cause.** They had its later snapshot without its messages, so they could neither lead nor vote for it.

**Two earlier answers.** At first the copies were written back into the rolled-back store, which
[lost data in three ways](../founding-a-store-once.md). Then the nodes waited for an operator to restore from their disks.

**Fix.** The nodes do that restore themselves (`cluster/store/merging.py`), before any of them answers a client. The teacher fetches
its peers' data, set-aside folders and archives through the pacers, and merges them with its own and with its bucket, by the code of
`store restore`. Nothing is written into a running store, no number is used twice, and readers see the missing numbers as lost (rule 4).
The peers set their data aside only once the result is on its disk. If the sources disagree, one cannot be read, or a peer is of an
earlier release, they wait as before.

**Test.** `tests/cluster/store/test_merging.py`. `teacher_rolled_back_stops_store` exits with 0.

**Cost.** That script confirms 24 writes, of which about 19 are then on no disk. The store now goes on without those, as it does when the
two other disks are empty. A backup may have them, and could not be merged into the new store, so `store backup` leaves a key, and a store that has
it, or cannot tell, still waits for its operator. So does [one that an earlier release may have backed up](bug-a-self-restore-overlooks-earlier-backups.md). The first version gave up if a peer restarted meanwhile, which a model that tested the fix found. It now tries five times.
