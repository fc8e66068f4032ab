# One agent over an `Engine`, and host memory behind it

**Problem.** There were two kinds of pod. The simulated one decided and executed in the same classes, and could do what no
real engine can: pin a waiting request's prefix, pause a prefill, and say what to evict. The vLLM wrapper had its own copy of
admission and offers, and none of the scheduling. A gain on one was worth nothing on the other.

**Where to cut.** We considered three lines, and built only the last.

| The interface is | Why not |
|---|---|
| vLLM's HTTP API, for every engine | A rack would lose its lanes and its eviction, and so its goodput |
| The rack's own methods, which a server imitates | The imitation is where false promises hide, such as a pin that is not one |
| One request's stay: `open`, `reserve`, `receive`, `prefill`, `export`, `decode`, with declared `Capabilities` | Chosen |

The agent holds prefills in its own queue and hands over one batch for each free lane. On a rack that is what the lanes did
already. On a server each slice is a one-token request, so it costs what a request costs, and its blocks may be evicted before the next.

**Racks kept their goodput.** Simulated, `peak`, scale 0.05, seed 1, load 0.96, no shedding: 99.81% good before, and 99.97% after.

**What the honest server broke.**

- *A prefix that waits is not pinned.* On `tool-loops` the queue's own prefixes were evicted, each miss lengthened the queue,
  and one region fell to 56% good. The agent now refreshes them with a one-token request, which it pays for. With that, and
  with a conversation going back to the pod that decoded its last turn, the same run was 99.9% good.
- *The planned hit can be wrong after the grant.* The prefill pod sends the true figure on (`CacheHit`), so `cached_tokens` stays true.
- *A fabric that takes transfers in turn* made short requests wait behind 25 GB ones at the decode pod. That was our model's fault:
  a network interleaves senders. What arrives now shares the fabric equally, and what one pod sends still takes turns.

## Host memory

One tree of prefixes spans both memories, and no block is in both. Writing through would be simpler, but would spend much of
the second tier on copies. The price is that room in GPU memory is not free until the old blocks have been written out, and the
engine makes a sequence wait for that. The directory knows a pod's host memory as a second holder, so the planner prices a load
as it prices a fetch. The audit counts each memory's blocks again, without reading the ledger.

Goodput is in [servers-as-one-machine](servers-as-one-machine.md).
