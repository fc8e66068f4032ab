# Counting a cell's CPU, and the cheap steps

**Problem.** A scheduler took 5.9 ms a request on `make bench`, against the first version's 3.5, and an idle cell of 144 servers took 1.6 cores. Local gains had twice been eaten by new features.
The one test that bounded counts had a quarter of slack, and saw only one scheduler.

**Result.** An idle cell takes 0.5 to 0.75 of the CPU that it took, and 0.4 of the packets. Under load a scheduler takes about 0.92, and so does the whole product. The aim is a half, so the redesigns must find nearly all of it.

Live figures are from `lanternfall_lab.studies.one_cell --servers 72 --stores 1 --load 0.6 --warmup 25 --seconds 25 --idle 4`: two schedulers, 122 requests/s, and four cores of a crowded Xeon, with no steal time.
Each is one run, and the same code's idle cores differed by 40% between two of them. The counts repeat to within a few percent.

| | 0.3.1 | All steps but ticks | With ticks | And Python 3.14 |
|---|--:|--:|--:|--:|
| Scheduler, ms a request | 5.90 | 5.61 | 5.46 | 5.30 |
| The product, ms a request | 14.5 | 13.4 | 13.8 | 13.2 |
| Load generator, ms a request, as a yardstick | 1.61 | 1.48 | 1.60 | 1.51 |
| Wake-ups a request: schedulers, pods | 16.0, 30.1 | 17.5, 25.7 | 9.0, 26.4 | 8.7, 25.4 |
| Internal packets a request | 52.8 | 51.6 | 51.0 | 50.7 |
| Idle cores | 0.53 | 0.28 | 0.39 | 0.32 |
| Idle packets a second | 2,286 | 912 | 913 | 927 |
| Good, of 3,060 | 2,765 | 2,756 | 2,772 | 2,736 |
| p99 gap, ms | 215 | 213 | 215 | 210 |

The later columns also have every feature that was added since 0.3.1.

## On a quiet machine

`make bench` ran three times each on `130ed6e0` and `3f1f3f1d`, alternately, on a quiet machine of 32 cores. [The benchmarks](../docs/benchmarks.md#cpu-a-request) have each role's CPU in every run.
By the medians, a scheduler took 0.90 of its CPU, the store 0.74 and the whole cluster 0.88. That includes [the store's own savings](what-the-store-spends.md), and not Python 3.14.

| | `130ed6e0` | `3f1f3f1d` |
|---|---|---|
| The whole cluster, cores | 11.3, 10.9, 10.8 | 9.5, 9.6, 9.5 |
| Not good, of 78,552 | 2, 0, 0 | 2, 7, 1 |
| p99 first token, ms | 3,700, 3,695, 3,703 | 3,706, 3,738, 3,717 |
| p99 gap, ms | 227, 212, 215 | 212, 219, 212 |
| Load generator, ms a request | 2.03, 1.99, 1.92 | 1.86, 1.86, 1.88 |
| Seconds that the cores waited for their host | 164, 71, 33 | 8, 62, 10 |

The older commit's runs happened to wait more, and their load generator took more CPU too. The least gain between any two runs was 6% for a scheduler, and 11% for the cluster.

## What each step gains alone

| Step | Gain | Measured | Cost |
|---|---|---|---|
| Idle pods rest | An idle second has 177 packets for 861, 14,100 scheduler calls for 21,200, and 44 pod wake-ups for 215. Under the target's load almost nothing, since few pods are idle | Virtual time: 36 servers, four schedulers | A pod that freezes at rest is noticed after 1.8 s, or 0.1 s after it is offered work |
| Housekeeping in step | A resting pod wakes 9.5 times a second, for 17.7 | Live | None |
| One limit for idle connections | 0.022 dials a request, for 0.246 | Simulated: two cells, after 120 s | A pod has 43 connections, for 27 |
| Reviewing tenants | 19,400 calls a review, for 63,900. That is about 3 ms a second for each scheduler, or 1% | Simulated: one cell at load 0.8 | None. The verdicts are the same |
| Ticks of 6 ms | 8% of a scheduler's CPU, and half its wake-ups | Live. One of two schedulers ticked, and took 0.874 of the other's CPU. Swapped, it took 0.965 | Up to 6 ms on each exchange with a scheduler that has 100 streams |
| Python 3.14, optimised | 3% of a scheduler's CPU here, which is within the noise. An earlier pair of runs gave 11%, and 14% for pods | Live | The image has still never been built |

The live runs are too short to show the gain in dials, since most pairs of pods are still meeting for the first time.

### Resting

- **Leave to rest is a field of the answer that pods already ask of schedulers.** A field in `Member` was rejected: an older node that passed the member on would drop it, and nodes hang up on a member that has changed.
- **Sending a status only when the load has changed** would need no rule for waking. But the pod would still wake five times a second, which is most of its cost.
- **A scheduler questions a resting pod as it offers it work.** Merely expecting a status would suspect a prefill pod that the offer never reached. `Follow` would work only within a cell. Without the question, a request from another region waited 1.38 s for a frozen pod.
- **Resting after two idle seconds** broke the test in which every cell hears within 0.6 s of a pod that was paused while idle. That pod is now not yet resting, since the wait is five seconds. A test of its own has the limit for one that is.

### Connections and tenants

A limit of 120 s gave 0.013 dials a request, with 61 connections a pod. Sixty seconds has most of that gain, and is the limit that all other connections had, so the special case is gone.

We expected the review's cost to be in tenants whose use had not changed. Over half was one loop, which summed the remaining tenants' weights again for each tenant, three times a second for each model. Only a flood needs its result.

### Ticks

A prototype's ticks of 20 ms gained 7 to 13%, but added 10 to 25 ms to the p99 gap, which has a limit of 250. Frames were already gathered for 6 ms. A tick of that length takes the gathering's place, so a token waits no longer than it did.
That prototype also made adding 10,000 tenants six times slower while it ticked. We have not timed that under load with the shorter tick.

## What is left

- **An idle scheduler mostly ranks pods,** five times a second. The table of pods in columns should remove that.
- **Three idle store nodes take 0.2 core,** and wake 2,700 times a second. That alone is an eighth of what an idle cell took.
- **Four of a resting pod's wake-ups are the lab's audit of its memory.** We left its rate alone, since it is a checker.

## The rigs

**A bound needs more than its slack.** One scheduler's calls differed by 8% between seeds, and stand-in engines that were overloaded gave 15% more messages in some. So the test counts all schedulers, loads the engines less, and takes the mean of three seeds.
Its first version missed every message handler, because nodes had bound those before the meter was put in place. We saw that only when resting changed no call.

**Raw recordings of replies would change with any timer.** The stories in `tests/api/transcripts` make tokens more slowly than frames, so each event has one, and clocks and signatures are masked. Recording runs five seeds, and refuses a story that differs among them.
That found one race, which 0.3.1 has too. A resume that comes before its earlier connection's end is on record claims its attempt again once it is sure of what was sent. The pod dates a claim by its age and the link's usual delay, so a quicker second claim seemed older than the first, and the resume superseded itself. A pod now compares dates only between schedulers (`tests/api/test_hasty_resumes.py`).

**The API's rig can run in virtual time,** over pipes in memory. Ten files took 34 s, where their versions of 0.3.1 took 316 s. A clock that jumps while real sockets are quiet was rejected, since a packet that the kernel delays would look like a long silence.
Tests that use an SDK's own connections, threads or the kernel's buffers stay in real time.
