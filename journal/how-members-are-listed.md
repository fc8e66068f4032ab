# How members are listed

[The docs](../docs/deployment.md#membership) say what an operator sees. This entry has the mechanism.

The store lists schedulers, gates and controllers. Pods are listed by schedulers, so a running pod has no connection to the
store, and the store's work does not grow with the number of pods.

## Pods register with a scheduler

A pod registers with one scheduler of its cell, its *registrar*, and renews that each second. The registrar tells it
of other members and of new settings, and reads and writes the store for it. If the registrar is silent for 3 s, the pod turns to
another in its cell. Two seconds later it tries other cells and regions too. It goes back once its own cell has a scheduler again.

A pod still needs `--store`. It reads the published fleet there as it starts, and looks up schedulers' addresses when none
answers. It stays connected only if it holds a quota lease or runs a recorder. Otherwise `store` in its
`/health` says whether the store answers its registrar. Since every starting pod reads the whole fleet file, add
thousands of tenants with `lanternfall tenants`, and not in that file.

## Who knows whom

Every node lists every scheduler, gate and controller. Pods, schedulers and gates also list their own region's pods, and
one cell's in each other region. A controller lists all pods. So do `status`, `publish`, `drain` and the dashboard, which ask
one scheduler of each cell, and so must reach the schedulers' HTTP ports.

## Joining and leaving

- A new node is known to the rest in about a second. One that stops cleanly is gone as quickly, but from pods' lists within 6 s.
- One that falls silent is dropped after 15 to 20 s, and rejoins by itself when it wakes. Streams do not wait for that:
  a scheduler fails over as soon as a pod's connection breaks or its tokens stop.
- One that loses only the store stays listed, for as long as a scheduler hears it. One whose store node dies, or is cut off from
  the others, moves to another within a few seconds, and reads on from where it was.
- While the store is away no silent node is dropped. A node that restarts then serves from the members that it saved, and its
  peers learn of it when it connects. Two that both come back at new addresses find each other through any node that has not moved.
- Of two nodes with one name, the one that has run longer exits. For pods, a scheduler that hears both tells it so.
- A store node that starts waits until its vote cannot lose a write.

## When schedulers are slow

At full size, two overloaded schedulers sent 5.3 MB/s of `TellMembers`, in 700 messages a second. The registry fed the overload in four ways.

- A pod that changed its registrar read all 2,788 members again, about 500 KB. It changed after 3 s of silence, or as soon as its registrar missed one poll of the store.
- It repeated its question every second, so a slow registrar sent each page several times.
- Each move went to about 100 watchers, up to four times a second. Each asked again, and got an empty answer.
- A look-up asked all six schedulers of a far cell, and each answer made the asker compare every connection with its member list.

A fleet is now *large* if a node lists over 500 pods by the fleet file. Only there do the timings below differ from those above.

| Change | Where |
|---|---|
| A pod that moves keeps its list, and takes its new registrar's last 25 s of changes. It reads the whole list once it has stayed for 30 to 90 s, or at once if it had heard nothing for 25 s | Large |
| Pods renew every 2 s, and so move after 4 to 6 s. They keep a registrar that has lost the store for 16 s | Large |
| A long page is sent once in 5 s, however often it is asked for | Large |
| A roster's news takes about 25 messages a second, so with 100 watchers it can wait 4 s. A watcher asks four schedulers a second, in turn | Large |
| News needs no acknowledgement. A watcher asks again when it sees a gap, or if the scheduler is of 0.3.1 | All |
| A look-up asks two schedulers, and first those that are heard. Only the connections of members that changed are compared | All |
| A node that has no registrar or store asks after others in fewer rounds, the more members it lists beyond 200 | All |

`python -m lanternfall_lab.studies.registry_storm` runs the registry alone in virtual time, with 2,592 pods and 108 schedulers. For 30 s, each scheduler stalls
for up to 6 s about every 13 s, and fails a fifth of its polls. These are single runs, for each scheduler and second, and count both questions and answers.

| | Bytes before | After | Messages before | After | Of those, across links, before | After |
|---|--:|--:|--:|--:|--:|--:|
| The first 20 s | 223,000 | 219,000 | 167 | 69 | 60 | 17 |
| At rest | 2,200 | 970 | 83 | 36 | 22 | 8 |
| While schedulers are slow | 276,000 | **4,400** | 197 | **44** | 74 | 11 |
| The next 90 s | 8,300 | 15,700 | 89 | 37 | 26 | 8 |

We measured the changes only together, but for the renewals. Renewing every second with twice the patience gave 6,800 bytes and 70 messages while schedulers were slow.
The study has no look-ups and no store visits, and a stall there is not caused by load, so it lacks the feedback.

The table was measured with 15 s of changes, which left a hole. A pod that had been paused, or had stayed 16 s with a registrar that lacked the store, missed what came before those.
Its list was then wrong for up to 108 s, on six seeds of each story, where it now is for up to 19 s.

We rejected comparing checksums of buckets, which would spare even the later read. A page would then depend on the state that the asker had when it asked, which
a late page can outlive. What is left is that every pod holds its whole region, so a cold start still sends each the whole list.

## Connections

A node dials a peer when it has something to send. It hangs up once neither has sent the other anything for 60 s.
`lanternfall_peer_connections` counts those that are open.
