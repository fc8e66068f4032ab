# Founding a store once

**Problem.** Eight known issues came from the code that let the store mend itself after several bad disks. It wrote set-aside
messages back, trimmed them to make room, lent votes to streams that could elect nobody, and let an operator vouch for a disk.
Each mechanism had grown its own faults, and three of those lost data. Under most of them lay two gaps: a store had no identity,
and a stream could take writes before every node had heard of it. Two of the three nodes were also on one cloud.

All figures here are live, on four cores of a busy machine.

## Where the id comes from

| Option | Why not |
|---|---|
| The first node draws it, and the others copy it | If that node is wiped before the others have it, it draws a second. A node with the only copy of a write could then be outvoted by id |
| A key in the control table | A backup without its seal shows nothing until a server has replayed it, and an older disk has no such key |
| NATS's cluster name | Routes would refuse each other for free, but NATS stores that name with each stream, so an upgraded store could not change it |
| **The control table's configuration** | |

Making a stream is one Raft decision, so the nodes agree with no protocol of ours. The id is in the data's own files, so it
identifies a backup that has lost its seal. Older stores need no migration: their table's first revision is the microsecond at
which it was made, the same on every replica. `sealed` keeps a copy, for when that file is damaged.

## Streams that open on every node

We first meant to make all streams behind closed ports, at the founding. That costs every new store a second election, and does
nothing for a stream that a later release adds. Instead, a stream is made with a subject that nobody uses, and gets its real ones
once its leader reports an entry on every node. Admission ignores unopened streams, so all nodes get in, and then all can vote.

The one writer that still made streams directly showed what this is for. In a test of five nodes, two of its streams had an entry
on three nodes when one of those was wiped, and the store waited for good. The stream that was made the new way did not matter.

**A wrong guess.** NATS's advisories seemed to carry each request's body, so we matched answers by it. Every restart then hung. Now only
the two ways of listing streams are matched so.

## What went

| Mechanism | Now |
|---|---|
| Giving back (`salvage.py`, 241 lines, and a relay server) | Set-aside data stays until the store or the archive has it. `store restore` reads it |
| Making room (`room.py`, 164 lines) | The disk needs room for both copies |
| Lent votes | No open stream has a majority of empty logs after one bad disk |
| Vouching | A dead node is replaced by an empty one |

`rejoin.py` went from 894 lines to about 310, with `survey`, `comparison`, `learning`, `waiting_port` and `start` beside it.

**Wait, or go on?** Two empty nodes may be copying from a third when that one is rolled back. They then hold writes that no whole
disk has. Going on with an alert keeps the store up, but it would deny confirmed writes, such as the revocation of a key. So the
nodes wait, and name the command. That gives up the automatic recovery that this case used to have (the nodes have since come to
[run that restore themselves](bugs/bug-l18-teacher-rolled-back.md)). If two whole
disks are rolled back together, they do go on, and the third keeps its copy aside. To hold them, we would have to tell a lost write
from a deposed leader's unconfirmed one, and a wrong guess there would stop the store after a single bad disk.
That was too gloomy a guess. In 12 later trials, two rolled-back disks always caught up from a whole third, whether it ran or restarted,
and whether or not an election or a cold start had come since the backups.

**Eras stay.** Disks that are all rolled back by hand keep their id. The archive would hold what a later backup then wrote over,
but not its last minute. Eras need right clocks, so we added a rule that needs none: a disk is set aside if most nodes have other
messages under its numbers. Without that rule, its test lost all four records that were written after the rollback.
It leaves the case where no log has a number in common with theirs.

## Clouds

A fleet file cannot say whether it is new, so computing places from `cloud` would have moved existing stores, and would move one
again whenever a region was added. `store_regions` is therefore a plain list, and the warning prints the one to use. The large
built-in fleets needed only `stores = 5`, since their first five regions are two, two and one.

## Measured

`python -m tools.audit.store --plans plain one-disk` ran 32 rounds on three nodes, half of them across three regions. No write was
lost of 22,142 confirmed, no read was stale and no round was stuck. The store was whole again, and checked, 4 to 32 s after the last
fault. After the rule of the majority was added, 16 more rounds on three nodes and 8 on five found nothing either, with 31,680
confirmed writes.
