# New: After a restore of the store, one disk from a later backup outvoted the other two

**Status:** partly fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** The whole store was restored to Monday's backups, and confirmed 36 completions. Then one node alone was restored from Tuesday's. It was let in, and either
led, so that up to 15 final answers became `unknown`, or had the others end themselves again and again. An old disk in a store that had been made anew stopped all look-ups.

**Cause.** Once the others had committed without a node, its log was taken to be no later than theirs. A disk of a history that the store has left can be later, or differ.

**Fix.** After that commit, the node asks its open peers. It counts as damaged if its log is past all of theirs, if a message has another date there, or if it has a message that
all of them lack. It then copies everything, and gives back what only it had.

**Test.** `tests/cluster/store/test_other_histories.py`, whose last test is expected to fail. The tester's script exits with 0.

**Cost.** A node that restarts has its peers read their Raft logs once more. Records and keys of the history that was left come back, unless the store has a later value.

**Known issue.** After the whole store has been restored or made anew, a disk or backup from before that can still write over later records if it starts while another store node is starting too, or is vouched for, so discard those backups, or bring such a disk back only while the others are open.
With no commit to go by, its log looks just like the last copy of confirmed writes beside two disks that were restored, and that must go first. To keep both histories, one
side would have to be set aside before any vote, by a comparison of messages among nodes that wait. That was not tried.
