# Trusting no disk

**Problem.** Four scripts from outside broke [store admission](store-admission.md), which judged a disk by its dates. A stopped node's file was cut in half, and 21 of 40
confirmed writes went: one fault was enough. A disk moved with `cp -a` ranked as the stalest. A snapshot that was seconds old voted at once. One slow fsync made a new disk
look like a copy, and the store never started. A date says nothing about what a disk holds.

The rule that replaced it, and why it is safe, are in [guarantees](../docs/guarantees.md#what-the-store-has-confirmed-is-kept). All figures here are live, on one machine of 32 cores at a load of about 30.

## Who goes first

Only the last was built. The others fell to an example on paper.

| Option | Why not |
|---|---|
| Every node waits until the other two commit | Two that restart wait for each other for ever |
| ...and all go once all have answered | The rolled-back node and the laggard elect each other before the holder is heard |
| The node with the earliest last log entry sits out | It rests on clocks again, and misses a log that was cut short in one stream |
| The node that is ahead in no stream sits out | After a crash under load there may be none: each leader has entries in flight, which look just like confirmed ones that another has forgotten |
| Make the first election unanimous | NATS has no such setting, and reads the size of a group from its log |
| Copy the latest log's files to the others | A second way to move gigabytes, with its own authentication |
| **In each Raft group, the earliest log sits out** | |

A node sits out one group by denying that group's subjects on its routes. Streams run without the group that lists them, which we tried before building on it.

**Our wrong guess** was that such a deaf server keeps quiet. After 10 s without a leader it answers every call with an error, sooner than the leader can, and NATS delivers only the
first answer. So the commit that would let it in was never seen. The four scripts passed all the same, since their elections took under 10 s. The audit did not: 3 of 23 rounds were stuck. Answers are now read from NATS's
advisories, which all arrive.

## Damage

We damaged a stream's first, middle and last file in four ways, after a clean stop and after a kill, and started NATS on each. It started every time, in many cases with messages gone and no warning. With its index it also skips
checksums, and takes a lost tail for deleted messages. So the index is dropped, and a server with no peers reads the disk first.

| Option | Why not |
|---|---|
| Copy everything at every start | Up to 15 GiB between regions for each restart, with one copy fewer meanwhile. And when all three restart, the teacher may be the damaged one |
| Verify checksums ourselves | They are HighwayHash, whose one Python binding needs a compiler and dates from 2020 |
| Condemn a disk by its own files | A replica that is catching up looks damaged. Two such would need an operator after a plain kill |
| **Its own files only lower its rank; the others' messages condemn it** | |

At first a node that went ahead of a peer judged by its own files alone. In 1 of 16 trials a table's file happened to be cut exactly between two records, which looks like deleted
keys, and the node ran on without 10 of 54 writes. So nodes that restart together now compare their tables' keys before any goes.

A false doubt is as dangerous as a missed one, since it leaves the good copy out. A count of messages below the snapshot's was taken for damage, though expiry lowers it too: with one disk restored and one node
lagging, [that lost a confirmed write](changed-tests-checked.md#the-stores-rule). The count now matters only in tables that show no key with a time to live.

A corrupt Raft snapshot was a surprise: NATS logs it, and runs on without that stream. The watchdog now treats that as damage.

## Measured

The four scripts pass. The audit ran 84 rounds of seven plans, half of them across three regions; the last 24 had the comparison of tables. No write was lost of 54,890 confirmed, and no round was stuck.
It excused 1,024, all in `random` rounds that destroyed every copy. The store was whole again, and checked, a median of 16 s after the last fault, and at worst 27 s, much as before (15 and 28).
The two plans that [can fail](audit-of-the-store.md) by spoiling all three disks were not run again. With TLS and three regions, all three nodes took writes 9 and 11 s after two were killed, and 14 and 16 s after all were.

## What it costs

- With one node away, restarting another stops the store until the first is back or an operator vouches. That is the price of not trusting a recent disk.
- A node reads its whole disk twice as it starts. We did not time that on a full-size store.
- We parse three of NATS's file formats. A test holds that to the installed server.

## The flaky test

`test_a_wiped_node_and_a_lagging_one_cannot_outvote_a_confirmed_write` stops the node that has the write. When a process group with a stopped member is orphaned, the kernel sends all of it SIGHUP and SIGCONT, and
a test's cluster was in the test runner's group. The node woke, and the store rightly took the write that the test says it must refuse. We ended the group's leader at that moment: the node woke and the test
failed 3 times of 3. With the cluster in a group of its own it stayed stopped, and the test passed 3 of 3. Its assertions are unchanged.

## When the store restores itself

If the only whole disk is rolled back while the others copy from it, the store restores itself from every disk, given room for a copy of each. It waits for you instead if the disks disagree,
if `store backup` has ever been run, or if a release before 0.3.1 founded it. The old store's folder in `DISK/archive` stays until you delete it.
