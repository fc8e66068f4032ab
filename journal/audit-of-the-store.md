# An audit of the store

By someone who did not write [store admission](store-admission.md). All figures are live, on one machine of 32 cores with a load of 50 to 100.

## What is promised

| Promise | How it was checked | Result |
|---|---|---|
| A kill, pause, cut or restart costs only time | Plan `plain` | Held |
| A confirmed write is never lost, unless every disk that had it is | Every plan | **Broken, and fixed** (1). One limit (3) |
| A node with an empty or old disk catches up before it votes | Plans `one-disk`, `random` and the stories | The same |
| ...and before it answers | Only once all has healed | Reads *during* a fault were not judged. An old node opens its port before it has caught up |
| A swap has one winner | Every confirmed swap must be an ancestor of the last value | Held wherever no write was lost |
| With all three back, the store returns | All admitted, and six streams in step, within 90 s | **Broken**: one way fixed, and two left (3, 4) |
| The ledger keeps what it confirmed | Appends through `Archive`, to its real streams | As for other writes. Verdicts on requests are for [the other audits](audit-third.md) |
| A confirmed write survives a power cut; a wrong clock does no harm | Not checked here | Disks are ranked by their machines' clocks (1) |

## Method

    .venv/bin/python -m tools.audit.store --plans random one-disk --seeds 8 --rounds 10 --at-once 16

Nine clients, three at each node, put, swap and append: up to about 110 writes a second for each cluster, half of which span three regions. A round is a few
overlapping faults. Then all heals, and every confirmed write must be served through each node, and be in each node's own files. A write is
excused only if, when the audit destroyed a disk, it was found on that disk and on no other. Long outages are faked by changing files' dates.

## Findings

**1. A restored node and one that had been down for a minute outvoted the third (fixed).** Both are `old`, so each saw too few sound peers, and both were let in
at once. The restored one then elected the laggard. Confirmed writes were lost, and the node that had them never caught up again. A backup is always
older than what it has forgotten, so the holder's disk is fresher than the restored one. Now the stalest of the three waits, and the holder is always one of the other two.
That needs clocks that agree to within the backup's age. Preferring disks that are not copies was simpler, but does nothing for a snapshot.

**2. Two gaps found by reading (closed, never seen).** An old node could be let in while a blank one was learning, and those two could elect each other: now the learner
stops first. And the list of streams to commit to could be a deposed leader's: now it is read again afterwards.

**3. Losing the last whole disk while another node copies it stopped the store for ever (fixed in part, at a price).** The learner has Raft's snapshot but not the messages, so it can neither lead
nor vote for anyone. After 45 s of that, with all peers answering that they are blank, it now moves its data aside. The price: in 4 of 29 rounds of `last-copy-on-a-learner`, which wipes all three disks
within seconds, 8 to 205 writes that only the learner had were left in that folder and not in the store. The audit still calls them lost, so that plan can fail.

**Still open:** the same happens if two nodes are wiped and the third is *rolled back* while they copy it. One random round found that, and `teacher-rolled-back` repeats it: 12 of 27 stuck.
We tried setting data aside there too. It left 14 to 66 confirmed writes out of the store in 9 of 28 rounds, and 4 were still not whole at 90 s, so we dropped it. When all three disks are
damaged within seconds, an operator had better choose what to give up. That trial also had a `last-copy-on-a-learner` round whose 45 s took 90; we did not find out why.

**4. A stream that one node has never seen cannot be led if a second is wiped (left).** If the holder restarts too, NATS wants all three votes, and the blank node waits for a commit: 3 of 3 trials, and 0 of 3
without the restart. It takes a node that has been down since the stream was made, in a store's first moments. Nothing is lost. We did not let the blank node in after a timeout, since two
empty logs can elect each other. The log names the stream, and wiping the laggard too brought everything back, 4 times of 4.

**5. The purge is sound.** It appeared in all three Raft logs, and a leader with both peers frozen did not confirm it. A table, a ledger stream and an empty stream
kept their messages and sequence numbers through it, then a kill of all three nodes, and then a clean restart. Only the empty stream's `last_ts` differed afterwards.

**6. The tests.** The two branches removed from `tests/deploy/kubelet.py` match nothing in the manifests. With admission switched off, both of its live tests fail.

## Counts

Rounds that failed, of rounds run. A cluster is dropped at its first failure.

| Plan | As first written | With 1 and 2 | With 3, as it stands | Wider 3, dropped |
|---|---|---|---|---|
| `plain` | | 0 of 80 | 0 of 20 | |
| `one-disk` | 4 of 48 lost | | 0 of 252 | 0 of 8 |
| `random` | | 0 of 176 | 1 of 348 stuck | |
| `restored-beside-a-long-outage` | 1 of 17 lost | 0 of 20 | 0 of 20 | |
| `rolled-back-while-all-were-down` | 1 of 17 lost | 0 of 20 | 0 of 20 | |
| `restored-beside-a-learner` | 0 of 20 | 0 of 20 | 0 of 20 | |
| `two-wiped` | | 0 of 20 | 0 of 20 | 0 of 8 |
| `last-copy-on-a-learner` | | 3 of 13 stuck | 4 of 29 lost | 1 lost and 1 stuck, of 7 |
| `teacher-rolled-back` | | | 12 of 27 stuck | 12 of 28: 9 lost, 4 stuck |

The third column's 348 `random` rounds had 1,693 faults and 250,645 confirmed writes. Of those, 30,014 were excused, because that plan often destroys every disk; `one-disk` excused none.
In its last 555 good rounds the store was whole again, and checked, a median of 15 s after the last fault ended, and at worst 28 s.

A first run, of 37 rounds, is left out. Two of its three failures were findings 1 and 3. The other was the audit's own: it asked NATS whether a far replica was `current`, which
under load it seldom is. It now allows 30 entries in flight, and searches the replica's files as before.

## Later: a plan that could no longer pass

`last-copy-on-a-learner` wipes all three disks, so that only a half-made copy is left. Since `store restore` replaced giving back, the store
is meant to wait for an operator then, and the plan was stuck in 2 of 2 clusters. It now ends with the operator's part: if a node says that the
learner may have the last copy, the audit stops the nodes and restores from their disks. It excuses no more writes than before, and a store that
waits in any other plan, or names another node, is still stuck.

That at once found a fault in the product. A node copies its streams in no particular order, and the restore refused a copy that had not reached
`control`, or had a folder that NATS was still making. So the manual's way to keep everything did not work. Both are now accepted, from a half-made copy only.

A later round lost 35 confirmed writes of one key. They were in the learner's Raft log, but the value that the first of them replaced had been deleted before the
learner could copy it. The restore took that write for one that had lost its race, and so all that followed it. It now refuses only a write that expected a revision
which is known to have been replaced.

One failure was the audit's own. After a restore some records are only in archives, where it did not look when it destroyed a disk, so it went on owing them.

A test of merging once failed because a record that no disk had was not reported as missing. A learner's Raft log begins at its snapshot, which its files may not
reach. The restore gave the logged writes the numbers right after the files, so they covered the hole, wholly if there were enough of them. They now follow the
snapshot. Their own numbers cannot simply be kept, since those also count refused writes. We first suspected the new pacer and the rule for swaps, but the fault was older.
