# Why the store lost its majority

**The problem.** In [both runs at 8,640 servers](where-the-time-goes.md) the store of five nodes stopped confirming writes, and did not come back. At 2,592 servers it was well.

## What the logs showed

There were two causes. The store's own machines were a third to two thirds idle, and waited for their disks for under 6% of the time.

**In both runs, NATS ended routes that were only slow.** The first trouble in its logs is `Router connection closed: Stale Connection`, 7 to 20 s into the load, and elections come after that.
NATS ends a route whose pong is 4 s late, and a pong waits behind everything else on the route. At that moment the link emulators' machines went from a fifth busy to 70 to 90%, and schedulers began to log that they could not connect.
The first route to go crossed the machine whose host withheld 60% of its time. An ended route loses its queue, so the follower must be caught up over the same link, while recorders send their appends again.

**In the second run, the stream `records-0` never opened.** No recorder was ever listed, no settler had read a mark, none had restored that partition, and NATS dropped 10,000 calls for a stream's state a minute before the load.
A new stream takes writes only once every node has an entry in its Raft log. Each client that wanted the stream committed an empty write, and polled until no replica lagged. With 450 clients doing that, the farthest replica always lagged.
Every client begins with partition 0. We inferred this from those signs, since no log named the stream, and then reproduced it.

**Wrong guesses.** We had suspected four threads, the pacers' gathering and the number of connections, and found no sign of any. `NO quorum` in the logs before the load looked like the start of it, but each was a hand-over of 50 ms.

## The rules

| Rule | Why |
|---|---|
| A route ends when nothing has come on it for 5 s, and not when a pong is late | Raft minds silence, and not delay. The pacer keeps the old speed of noticing a dead peer |
| A direct read never leaves the reader's store node | NATS gave four reads in five to a replica across a link, and reads were over ten times the appended bytes |
| A client whose replica is still behind 2 s after the leader has answered moves to another node for 30 s | Readers had relied on meeting another replica. The leader's answer shares the route with its entries, so a slow link does not set this off |
| After an append gets no answer, only one empty commit goes to that partition until one is confirmed | Appends that timed out were still in the queue, and their copies joined it |
| Checkpoints are read from the nearest replica | After a minute without the store, every node asked the leader for them |
| A route has every other turn of its pace | It had one turn among all far clients |
| A client joins in opening a stream only if the leader hears every node. It opens once the greatest lag is none, or has fallen under one leader | An empty log's lag cannot fall |
| A client's probe asks in turn for the leaders of `control`, `members` and `tenants` | Its node's replica of any of them may be cut off alone |

## Reproductions

`studies.store_overload --resumed 0.1 --rate 800 --link-mbps 2.5` plays 60 schedulers and 18 recorders, with real writers, views and settlers, and narrows every link for 60 s to less than the records need.
Five clients meanwhile keep making small writes, as leases do. These are single runs on eight cores, which were a quarter to a half idle.

| | Before | With all the rules |
|---|--:|--:|
| Routes ended; lines that say `NO quorum`; new leaders | 44; 56; 9 | 0; 0; 0 |
| Small writes in each 10 s, where a calm store takes 70 | 11, 8, 2, 0, 0, 0 | 34, 37, 33, 38, 39, 35 |
| The slowest of them | 60 s | 8.4 s |
| Appends and questions a second at the end, where a calm store gets 290 and 350 | 917; 1,714 | 154; 290 |

200 clients that ask three nodes for a new stream, with one node 250 ms away, had not opened it after 40 s and 141,800 calls. It now takes 550 calls. With links of 60 to 140 ms the old rule worked, which is why no test had met it.

## What a second tester found

**A replica that was cut off from one leader stayed stale, and was believed.** We cut only the link between two of three store nodes, or slowed it to 20 kbit/s, while the third node led `control`. The probe asked only for that leader, so clients stayed.
Their reads of another table were 35 s old when an election happened to end it, and on the slow link 46 s old when we stopped. In `130ed6e0` they met other replicas, and were at most 5 s old. With the probe of each table they were at most 10 s old. These are single runs.
A client moves only to a node that is better in the order of those three tables, or it would go back and forth between the two ends of the link. The probe still leaves out the record log, whose reads ask a leader and so fail rather than mislead.

**Readers kept a stream from opening.** The first rule let a client commit only if no replica lagged. But every `get` commits too, and nodes wait for their fleet file with that call. With 100 or 200 such readers and one node 250 ms away, the lag stayed at 12 to 24 entries
and a stream that was already made had not opened after 20 s. With the rule of the falling lag it opened in 0.3 to 1.5 s, in four runs.

**A client left a lagging node only if that was its nearest.** With the nearest down, it stayed on the second for good.

**The start on 60,000 tenants.** Eleven processes fetched a fleet of 5.6 MB at once from three store nodes with the quota of a 1 Gb/s link, while another wrote five times a second. In one run of `130ed6e0`, fetches took up to 18 s, 7 of 17 writes failed,
the logs told of 6 ended routes, and 3 leaders changed. In one run of these rules, each fetch took 2 s, all 67 writes succeeded, and no route or leader changed.

**A cold start waits for the slowest node's disk.** No node votes until every node has read its files, which took 2.8 s for 1.4 GB in 72,000 cached entries. When all nodes were killed at 1,440 servers, the store's disks wrote nothing for 135 s.
No rule can skip that node: of three, it may have the only sound copy of a write, since no node can tell whether its own disk is old. Only [the reading can be made quicker](an-aged-store.md). Four machines were busy for the first 40 s, and the fifth's host withheld over 60% of its time. The run's logs were lost, so this is inferred from `vmstat`.

## What a client costs

By the code, a scheduler makes about 3.3 direct reads a second (members, tenants and settings), half a heartbeat and half a probe. Every 3 s it also reads the new marks, with an empty commit and two questions to a leader.
A recorder does that every 2 s, and appends a mark to each partition. With 78 played nodes and no fault we counted 290 appends, 120 empty commits, 350 questions and 250 reads a second, and 5.3 MB read for 0.4 MB appended, with a tenth of the requests resumed.

**The target's number of calls is no trouble by itself.** A throwaway client sent five nodes, in their six regions, 1,600 tiny appends and 150 empty commits a second, and read the marks on 468 connections. These are runs of 8 s, on four shared cores.

| | Reads from any replica | From the nearest |
|---|--:|--:|
| NATS's cores, in two runs | 1.24, 1.29 | 1.17, 1.22 |
| A read of the marks: median, and slowest 1% | 0.12 s, 0.35 s | 0.01 s, 0.06 s |
| An append at 2,400 a second: the same | 0.52 s, 1.22 s | 0.26 s, 0.51 s |

`store_overload --schedulers 60` has all 468 real clients. In four runs their 144 processes starved on 16 shared cores, and recorders fell behind. The store was slow in those, and lost no route and no leader after the first 20 s, when the study begins to count them.

On `make bench`'s fleet, `studies.store_cost` now gives 0.86 and 0.94 ms a request, in two runs of 40 s on 16 shared cores that were 86 and 97% good. We made no run of the earlier code beside them.

## What stands in the way

- **Every scheduler and recorder still reads every mark,** so that cost grows with the square of the fleet. One read of 150 marks takes NATS 2.5 ms, which makes 0.4 core at the target, and by arithmetic 6 at four times its size.
  It no longer crosses a link. Schedulers need only the newest time and the retired trios, which their recorders could tell them.
- **A resume reads its whole page of facts,** which is up to 700 KB for one request.
- **A partition nears its limit at 1,000 appends a second here,** presumably since each is synced apart. At 4,000 in all, the median took 0.72 s. The target makes about 1,600.
- **The rules were shown together,** and not one by one, but for the opening of streams and the nearest replica.

## Pods that start before their schedulers

[An earlier fix](where-the-time-goes.md#the-fleet-did-not-start) let 64 pods stay at the store, and twice as many in each round that found no scheduler. That only put the crowd off. In virtual time, schedulers that were 22 to 170 s late
found 1,100 to 3,200 pods staying at once, in 11 of 12 seeds. Now only the pods that read the table once double, and at most 173 stayed in 60 seeds. Every fiftieth seed of the campaign checks that (`fuzz/starts.py`), with a stand-in for the store.

## Designs that we did not build

- **A route of its own for Raft** (NATS's route pools). Reads would still cross the links, which were the scarce thing, and answers of JetStream's API share Raft's account.
- **Asking the leader for what the nearest replica lacks.** NATS skips a message that it cannot read, and only a direct read counts those.
- **Deleting the settlers' overlapped reads,** now that most are near. Three tests of a settler whose store node is far then fell behind.
- **Cutting off a node whose replicas lag.** A burst could cut off several at once.
