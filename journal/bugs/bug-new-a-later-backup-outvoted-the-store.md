# New: After a restore of the store, one disk from a later backup outvoted the other two

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** The whole store was restored to Monday's backups, and confirmed 36 completions. Then one node alone was restored from Tuesday's. It was let in, and either
led, so that up to 15 final answers became `unknown`, or had the others end themselves again and again. An old disk in a store that had been made anew stopped all look-ups.

**Cause.** Once the others had committed without a node, its log was taken to be no later than theirs. A disk of a history that the store has left can be later, or differ.

**Fix.** After that commit, the node asks its open peers. It counts as damaged if its log is past all of theirs, if a message has another date there, or if it has a message that
all of them lack. It then copies everything, and gives back what only it had.

That left the disk that starts together with another node, with no commit to go by. So a store that starts from cold, as every restored or new one does, takes its Raft terms
from the median of its nodes' clocks. What it then confirms outranks the history that it has left, whose disk is the one left out. Raft is safe with any term. Once most nodes
have whole logs of such a later era, what that disk has is no sign that they are damaged. It is known by a confirmed entry where they have a later term, and `vouched` is refused
for it if an open peer shows that.

**Test.** `tests/cluster/store/test_other_histories.py`. The tester's script exits with 0.

**Cost.** A node that restarts has its peers read their Raft logs once more. Records and keys of the history that was left come back, unless the store has a later value.
Terms have 19 digits. `vouched` takes 2 s longer for a silent peer, and waits while a peer with a later disk is waiting too.

**Later.** `store restore` founds a store with a new id, which no earlier disk can join, and vouching is gone. See [founding a store once](../founding-a-store-once.md).

**Clocks that were behind (K3).** The later backup then had the later era, and overruled the other two. Those disks look just like
one current disk beside two of a history that was left (A13), so neither the era nor the majority can decide. But the fork can be
seen: each cold start notes how far all logs went, and a disk that lacks that note, yet goes further, is of another history. If
its era would overrule most nodes, and they are not all open, it waits for an operator, and so do they. The notes serve as the ids
of eras, so no format changed. The cost is that one case which used to mend itself, by the majority's dates, now waits. A disk
that has also lost its notes, and shares no message with the others, still cannot be told. The test is
`test_no_clock_lets_one_disk_overrule_most_though_no_messages_tell`.
