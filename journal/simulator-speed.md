# Speeding up the simulator

**Problem.** Every comparison of policies waits for the simulator. The aims were 2,500 requests a CPU-second, and 1,920 pods at
100,000 requests a second in under 24 GB. It did about 1,200 on a quiet machine, and needed 45 GB after five simulated seconds.

**Result.** It is twice as fast, and needs about half the memory. The speed is still short of the aim, and the memory meets it only
for those five seconds. All figures are simulated, on a shared machine where the same run's CPU time varied by a third or more, so
trust only runs that were made side by side.

| `sim --fleet lanternfall --scale 0.05 --load 0.95` | Requests a CPU-second, three runs side by side |
|---|--:|
| Before (291540a) | 741, 895, 660 |
| Now (8673cfa) | 1,507, 1,742, 1,521 |
| Now, with `LANTERNFALL_PURE=1` | 611, 814, 736 |

Three earlier rounds, on a busier machine, gave 748, 666, 696 before; 1,463, 1,154, 1,432 after; and 603, 544, 640 pure. So without
a compiler it became about a tenth *slower*: replies are now kept in bytearrays, which suits C, and the twins fill them row by row.
We had no quiet machine to measure on.

At 480 pods the first six seconds took 91 CPU-seconds and 5.6 GB, against 164 and 8.8. The first 40 s of `day` at scale 0.1 took
42 against 88. Reports and gossip were suspected there, but were under a tenth of either profile: the cost is by the request.

## Steps

After each we checked that a seed's result had not changed by a bit. A test now compares whole runs with and without the C.
Gains are rough: each is from a pair of short runs.

| Step | Why | Gain |
|---|---|--:|
| Hash chain, sums, a pod's tick and the directory in C | numpy's cost for each call was most of each | 11%, and 34% in a second pair (with `sieve`) |
| Huge pages; checking and logging rows in C | Stepping a stream cost about 700 ns a row in C: it was waiting for memory | 11% |
| A recipe in place of each accepted prompt; the clock and the clients' replies in C | Open prompts were 24 KB each, and fresh pages are dear in a virtual machine | 10%; 625 to 355 MB |
| Faster `max` and `min` (taken out again: too little to shadow built-ins for); prefetching replies | 170 calls a request, at 180 ns | 2% |
| The planner's options as structs | 20 or so are built for a request | 2% |

Four fifths of the time is now the interpreter, spread over about 1,300 calls a request (builtins included). No function has 5%.

## What failed

| Tried | Gain | Why not |
|---|--:|---|
| mypyc on 46 hot modules | 24% | 96 CPU-seconds to build. It raised `TypeError` on `sum` of floats until the source was changed, and then the result differed in some figure. Policies subclass the cores, which it forbids by default. |
| Cython on the same files | 15%, and −42% in a second pair | 121 CPU-seconds to build, and a stale module would hide an edit to its `.py`. |
| Debian's Python 3.11 in place of one built without optimisations | 1% | Nothing to gain, on that loaded machine at least. |
| `PYTHONMALLOC=malloc` with glibc's huge pages | 21% | It must be set before the process starts. `native/heap.c` does the like from inside. |

The first `heap.c` crashed. It reused freed arenas as if all had one size, but the interpreter also takes its 16 KB stacks from
that allocator. `tests/lab/native/test_heap.py` fails on that version. The eleven other modules of that time passed their tests and 20 campaign seeds under
the address and undefined-behaviour sanitizers, once, by hand.

## Memory at 1,920 pods

Half of it was the 96 replicas' directories, at 268 MB each. Sharing one would model something that live schedulers do not do, so
we asked how full a table may run. `peak`, scale 0.05, load 0.85, 100 s after 200 s, seeds 1 and 2:

| Table | Full | Hits | Idle lanes |
|---|--:|--:|--:|
| As it was | 22% | 56.65%, 56.55% | 14.5%, 12.4% |
| Half | 42% | 56.68%, 56.46% | 14.6%, 12.4% |
| A quarter | 68% | 56.44%, 56.19% | 14.3%, 12.0% |

Half costs nothing that we can see. Only tables of over 64 MB are halved, live too, since other traffic may announce more keys and
a small table's slack is cheap. The 480-pod fleet's are unchanged. We expect the halved ones to run about half full; no run was long enough to see it.

At 101,000 requests a second the peak was 16.2 GB after one second, 20.1 after three and **23.8 after five**, which took 455
CPU-seconds. At 107,000 it was 24.6 after five and 26.6 after six. It does not stop there. At scale 0.05, memory levels off at 820 MB
once the caches are full (400 s), of which about 640 grows with the fleet and is not directory. Times 80, with 13 GB of directories, that is **about 65 GB,
by extrapolation**. The caches' shares and hashes alone would be 13 GB, and pods must really hold those for the tokens to prove anything.

Planning took 170 µs a request in the first of those runs. At 48 pods, over the same five seconds, eleven runs beside it took 89 to 153,
118 on average: a ratio of 1.44. One step did grow with the fleet, the filter in the planner's second look, at a quarter of planning's
time. It now runs only for regions that have declined.

That fleet has four times the traffic on the same links, and a tenth of its CPU went to placing again requests whose offers were never
answered. We guess that they overran their senders' shares of a link, and did not check.

## Trying to win back what later features cost

The aim was 1.7 times the requests a CPU-second of `5f4403d7`. **We missed it, and changed nothing.** On `peak` at scale 0.05 and load 0.7, for 15 s after 5 s, three pairs side by side on a busy
machine took 24.1, 25.7 and 25.1 CPU-seconds there, and 28.8, 32.8 and 24.3 at `845b3285`. By the medians that is 0.87 times the speed.

A sampler put 35% of the time in the scheduler, 21% in the lab, 18% in the pods and 11% in their engines. No function had over 3%. So even a lab and an engine that cost nothing would give only 1.3 times.
The host, the network and the links' meters are the lab's hottest code, at about 8% together, which did not seem worth more C. Debian's Python 3.11 took 13% less time than a build without optimisations, in one pair.
