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

## Connections

A node dials a peer when it has something to send. It hangs up once neither has sent the other anything for 60 s.
`lanternfall_peer_connections` counts those that are open.
