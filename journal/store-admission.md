# Letting a store node back in

The part about old disks has been replaced by [trusting no disk](trusting-no-disk.md). The part about blank ones stands.

**Problem.** `test_a_wiped_node_and_a_lagging_one_cannot_outvote_a_confirmed_write` failed once in CI, having passed every
time that we had run it. Run 160 times, 32 at once, it failed 3 times, and the old value was still there 5 s later. So it was no
stale read: a confirmed write was gone.

**Our wrong guess** was that NATS 2.15 keeps a wiped node from deciding an election. We had three trials and a passing test for it.
It does, for the group that holds its list of streams, which is why nobody is elected while the node with the write is frozen.
But in the logs of the two failures that we read, that node woke, the list got a leader, and the wiped node learned of the streams.
Some seconds later the *lagging* node was elected for the stream with the write. It seems that a stream which a node hears of
from its peers counts as new, where an empty log is no reason to doubt a vote. We inferred that from the order of events.

Looking for its relatives found two worse ones:

| Live, three nodes | Before | After |
|---|---|---|
| One wiped, one lagging: the write is lost | 3 of 160 | 0 of 160 |
| Two wiped, one with everything: the write is lost all the same | 16 of 36 | 0 of 36 |
| One restored from a copy, one lagging: they take writes without the third | the one time tried | never; `tests/cluster/store/test_rejoin.py` |

The first row alone proves little, since 0 of 160 would happen by luck one time in twenty. The argument below is the reason to
believe it, and the tests check its premise directly: a blank node runs no server while a peer is away.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Start a wiped node twice, so that NATS finds the streams on its own disk and doubts its own vote | Rests on the kind of detail that had just failed us, and does nothing for an old disk |
| Deny it the voting subjects until it has caught up | It would still acknowledge a deposed leader's writes, having forgotten the later term |
| Copy a peer's disk first | A new way to move gigabytes, from under a running server |
| Hold back every node that starts, whatever its disk | The only rule that catches every rollback. But with one machine gone, restarting either of the others would stop the store until it was replaced |
| **Hold back a node whose disk is blank or looks old, until the others commit without it** | |

**Why it is safe.** Of three nodes, a commit with one absent needs both others, and each then has the whole log up to it. After
one such commit to every stream, whoever the returning node votes for has everything that it forgot. The commit is a purge that
matches nothing, since a message would have to be ignored by every reader, older releases included.

**When the others cannot commit,** because they are waiting too, nodes go on once all have answered, and the stalest disk
waits. (At first every old disk went at once. [An audit](audit-of-the-store.md) lost writes that way, and lists what can still get stuck.) A blank
node then catches up as an *apprentice*: it dials its peers but cannot be dialled, so two blank nodes cannot elect each other. It
keeps saying "blank" until it has caught up, and only then seals its disk and starts for real. On paper, every simpler version
deadlocked: a node that runs but has nothing yet looks able to commit, so the next blank node waits for it for ever, while NATS
waits for that node's vote.

**Knowing an old disk** cannot be done for certain. We take two signs: the seal file is younger than the time written in it, as after
any copy of files; or nothing has been written for a minute, as with a snapshot. A snapshot under a minute old gets through. A
node that was merely down for minutes is held back needlessly, which costs nothing unless another is down too.

**Cost.** A new store on one machine is sealed by `up`, and starts as before. One that loses all three disks, or is founded on
several machines, holds two elections: it was back in 3 to 19 s, median 11, over 64 runs on an overloaded machine.
Kubernetes had run NATS directly, with a copy of its settings. It now runs `lanternfall store`, and the copy is gone.

## When the store restores itself

If the only whole disk is rolled back while the other nodes are copying from it, their half-made copies have writes that it lacks.
Its node then restores the store from every disk and from its own `--archive`, and logs the numbers that
`no disk has`. It needs room for a copy of each disk, and for the result, which has as many settled records as fit. Otherwise, or if the
disks disagree, or a needed file cannot be fetched, the nodes wait for you.

The result is a new store, into which no backup can be merged. So the nodes also wait for you if `store backup` has ever been run, or if
a release before 0.3.1 founded the store, since that kept no note of backups. They cannot know of a copy of a disk. The old store's folder in `DISK/archive` stays until you delete it.
