# Renting pods from Kubernetes

**Problem.** The controller needs two things of a provider: a name is launched at most once, and once a new term has been given a listing, older terms' orders
do nothing. Kubernetes has compare-and-set on one object, and nothing across two. None of the options below was timed; the choice is about safety.

| Option | Why not |
|---|---|
| Scale a Deployment | Kubernetes chooses which pod goes, and we have just drained a particular one. Names are random, so a repeated order cannot be recognised |
| Scale a StatefulSet | Only the highest ordinal can go |
| Read a Lease, then create the pod | A leader that is paused between the two is not fenced |
| A custom resource and an operator | Right, but a second program to install and keep alive, with a leader of its own |
| **One ConfigMap as an order book** | Chosen. The term and the orders change in one write, and any leader makes the pods match |

A deposed leader can still *make* a pod that was rightly in the book when it looked. If the new leader has ended it meanwhile it is a stray, and goes in
the next round. Deleting strays is safe only because pods are listed before the book is read; the other order would delete a newer leader's fresh pod.
The tests hold a write, and a create, inside the API server while the leader changes.

**One promise is bent.** To fence every region before the first listing would let one dead region stop the others from growing, exactly when they must.
After 15 s listings go on without it, and orders for it are dropped until it has been seen.

## What it was tested against

No real API server was found among the packages of PyPI, npm or Debian. What they have is `kubectl` as a wheel, the
strict JSON schemas (`kubernetes-validate`), and kmock, an emulator that stores and merges objects. kmock has no resource versions, which are the whole
fence, so we added them, and with that the test shows our logic against our own reading of Kubernetes and no more.

To keep the manifests honest, `tests/deploy/kubelet.py` runs their containers as processes, each on a loopback address of its own. Live, on a busy
machine, replacing all 14 nodes at ten requests a second:

| Run | Streams | Exact | Resumed | Changed pod, as logged | Test took |
|---|---|---|---|---|---|
| First | | | | | Failed at start: a merge had lost an import |
| Second | 526 | 526 | 63 | 90 | 132 s |
| Third, on two cores | 527 | 527 | 64 | 111 | 132 s |

Before this, a pod exited at once on SIGTERM, and any other wire version was refused, as was any unknown kind of message. So a restart meant failovers,
and no release could have been rolled out beside the one before it.

## Nodes started by hand

Each took the allowance of one of the fleet's own nodes, so a few of them could push a link over its share.

- *Divide by the live membership.* A newcomer sends before the others have heard of it, and a partitioned node never hears. Parts also have a floor, of three largest messages.
- *Claim a place once, by compare-and-set.* Nothing safe frees the place of a node that has died.
- **Leased seats, set aside in the fleet file.** Chosen. A guest loses its links some 12 s into an outage of the store; the fleet's own nodes need no lease and do not.

Only `laptop` and the example have guests, since an empty seat is share that nobody else may use.

## A region of 1,440 pods

Each round listed every pod, which took 0.82 to 0.99 s of CPU and 15.8 MB. `tests/kubernetes/test_large_region.py` prints the figures below, on a real API server. They are of one run on busy cores.

| Change | Result |
|---|---|
| List once and then watch, keeping only the fields that we read | A quiet round takes 18 ms, and at most 24 of seven. The rest is reading the book and comparing it with the pods |
| Make 200 pods a round, 20 at a time | 1,440 pods in 4.3 s, where 20 a round took 72 rounds |
| Compress a book that would not fit | 258 kB packs to 11 kB. A smaller book stays plain, so the last release can still read it |

**We did not split the book,** as had been suggested. One compare-and-set of one object is the whole fence, and several objects would need a protocol of their own.

**A watch may lag, where a list could not.** A new leader could read in the book that a pod was made, miss it in its own copy, and end a healthy pod as preempted. So a round lists whenever
the watch has never shown a pod that the book calls made. It does the same for one that the last round created, which was otherwise made again if it was lost meanwhile.
That slows a large order: with no pause between rounds, on crowded cores, 1,440 pods took 12.5 and 14.3 s, against 8.3 s without it.
It also lists while the watch is down, which covers a Role that lacks the right to watch. Each list starts the watch anew. At first the watch had lists of its own, which doubled the cost under such a Role.

**A quiet round was under 20 ms only on average.** One in five reads the book, and one in thirty also compares each pod with its template. That last kind now stops once no pod differs, and only booting pods are timed.
With the watch's campaign as the API server, so without HTTP, and with cold caches, the slowest of 125 rounds fell from 22, 23 and 22 ms to 14, 14 and 16 (three alternate runs on a busy machine). The other full rounds fell from 11 ms to 9.
**On a real API server the aim is still missed** by the rounds that read the book: they took 18 to 22 ms and once 39, where they took 30 to 34 (one run each, on busy cores). The mean of all rounds was 8.1 ms, and 6.8 before, since more of them were full.
Skipping even those while nothing changes was not built: 1,440 spot pods lose one every 6 s, so such a region is never at rest.

Seeing a Node's taint and deleting its eight pods took 0.6 s, to which the wait for the next round adds up to 1 s.
