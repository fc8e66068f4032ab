# Leaving a scheduler in a crowd

**The problem.** Every client left a scheduler after 0.5 s of silence. So a freeze of 0.5 s moved all of its streams, which then paused for over 2 s. And when all schedulers were slow,
clients left one for another without end: [601,530 resumes](where-the-time-goes.md) among 2.6 million requests. We wanted a p99 pause under 1.5 s after a freeze or a kill, and under 3 s after a region's loss.

**The stampedes are gone, and a short freeze meets the aim. A kill, a long freeze and a region's loss still miss it.**

## When all are slow

Simulated: `laptop` with four schedulers a region, `peak` at load 0.4 for 80 s, about 15,100 requests, seeds 1 and 2. Every 0.12 s, each scheduler stalls with a chance of a quarter times its share of
the streams over the fair share. Stalls are exponential, with a mean of 0.2 s. The single rules were tried as patches, before the last details.

| Rule | Resumes | Times that one called itself degraded | Good |
|---|--:|--:|--:|
| None | 35,734 and 36,426 | 18 and 22 | 94.2 and 92.5% |
| **Backoff:** the client bears 0.5, 1, 2 and then 3 s more, as one scheduler after another falls silent within 30 s | 2,997 and 2,889 | 30 and 28 | 95.6 and 95.5% |
| **Patience:** a scheduler that is not degraded asks, in `X-Patience-Ms`, for as long as it has stalled in the last 6 s | 3,742 and 3,202 | 34 and 33 | 95.3 and 96.3% |
| **Witnesses:** a neighbour that was late in the last 30 s does not count as quicker | 36,002 and 36,023 | 3 and 1 | 93.3 and 93.5% |
| Backoff and patience | 2,927 and 2,562 | 51 and 29 | 95.0 and 93.7% |
| All three, as shipped | **1,595 and 1,326** | 1 and 2 | 95.8 and 95.9% |

We kept both backoff and patience, though either does most of the work here. Backoff needs a client with many streams, and the simulator's clients share all that they learn. Patience reaches a client
with one stream, but knows nothing of a jammed network. The third rule matters only once the others have stopped the timeouts: a scheduler whose clients had left looked quick, and so made the next look degraded.
Its cost is that after a stall that all shared, a stuttering scheduler keeps its streams for 30 s.

The load generator also left whenever one connection was silent. The shipped client [times the whole scheduler's silence](whose-silence.md), and now the generator does too. So part of the full-size count was the lab's.

## When one freezes or is killed

Live: two schedulers with a core each, at 137 requests a second each, so about 850 streams move to a survivor that then needs 0.9 of its core. The machine's other cores were busy.
Each figure is one run's p99 pause of the streams that resumed. The later figures come from shorter runs, with the rules as patches.

| | Before | Only the fix to restarts | Now |
|---|--:|--:|--:|
| Frozen for 0.5 s | 2.35 s, 1,355 resumes | 2.25 s, 816 | **No resume,** in two runs. The p99 of all streams was 0.84 s in the one that printed it |
| Frozen for 8 s | 2.44 s | 3.66 s | 2.54, 2.86 and 3.21 s |
| Killed | 2.83, 2.71 and 2.46 s | | 2.72 and 2.12 s |

**Scattering.** Only a scheduler knows how large the crowd is, so it draws the patience: up to 0.5 ms for each open stream, and 0.4 s at most. We first meant to scatter every client over 0.5 to 1.2 s, which would
have lengthened the pause of every lightly loaded scheduler too. The draw is the square root of a uniform one, so that a few leave at once and keep the neighbours busy.

**A restart cancelled what the resumes came for.** A killed scheduler is back in 0.3 s, and cancelled every attempt whose frames it did not know. So 694 of 788 resumes became failovers. It now leaves them for 3 s,
as it already did on real engines.

## What stands in the way

**The survivor's CPU.** It takes over 400 to 450 streams a second with its core full, so the last of 850 waits 2 s. Samples of the first 1.6 s after a kill put a resume at about 1.3 ms, and its share of the
survivor's other work at 0.9:

| | ms a resume |
|---|--:|
| Reading the request, of which tokenising is 0.27 | 0.65 |
| Accepting, routing, recording and claiming | 0.65 |
| Writing to the streams that it already has, and new requests | 0.9 |

We guessed that a resume which claims its attempt from the event id alone would close the gap. By these figures it would save 0.55 s of 2.5, so we did not build it. It also needs ids that can be checked without
the prompt, and a resume with another prompt must get `400` before any token. A long freeze leaves 0.7 s for the whole crowd, which takes three or four survivors. We did not measure that many again.

**The prefill.** With one region of three killed, at 130 requests a second on 18 pods, 328 streams resumed. Their pause was 1.25 s at the median, 1.98 s at p90 and **4.25 s at p99**, in one run. The cost model's cold prefill of their own
prompts is 4.14 s at p99, and the pause beyond it was 1.79 s at p99. So 3 s needs the KV cache of prompts over 20,000 tokens to be in another region before the loss. The review's 8.1 s was of another load, and we did not run the old code on this one.

## How each fault is noticed, and the pauses

A pod reports to its schedulers five times a second, or once a second while it is idle. A pod whose report is overdue gets no work until it is heard.

| The decode pod | Is noticed | Its streams |
|---|---|---|
| is killed | at once | fail over, and recompute what survived nowhere else |
| vanishes or freezes | after 0.3 to 0.4 s, or up to 1 s on a busy machine | are *hedged*: a second attempt starts, and whichever delivers the next token keeps the stream |
| stutters, or runs slow | within 2 s | migrate with their KV cache, and the pod is *ejected* |
| has a preemption notice | at once | finish, or migrate with their KV cache in the last 12 s. If most of its region has one, long conversations first move to other regions, at their next turns |

An ejected pod gets no work for 5 s, which doubles with each ejection up to 80 s, and `lanternfall status` says why. A pod is ejected only while half of its
neighbours are well, and never if it is the region's last decode pod.

Nodes that often stall plan first tokens sooner, send urgent tokens sooner and make decode steps up to 15% quicker, which [costs a few percent of the GPUs](holding-load-on-stalling-hosts.md).

| The scheduler | Is noticed | Clients that [resume](../docs/api.md#resuming) |
|---|---|---|
| is killed | at once | go on at another scheduler, from the same pod |
| freezes | after 0.5 s, or up to 0.9 s if it has many streams | do the same |
| stutters, or is starved of CPU | within 2 s | are told to move, if it stalls for half of 1.5 s or a third of 6 s, and most of its neighbours have been on time for 30 s. Otherwise they bear seconds of silence |
| is cut off from a stream's pod | after about 0.3 s | are told to resume in the pod's region |
| is cut off from every pod | after about a second | have their connections broken, and resume at another |

One scheduler takes over about 450 streams a second, so give a busy region four or more. If the pod is lost too, a stream also pauses for
the prefill of its prompt. [The journal](leaving-in-a-crowd.md) has the pauses.

Reacting to a failure adds load when there is least room for it. So a scheduler hedges at most a third of its streams on suspicion, and the rest after a second of
silence. It ejects at most two pods in 10 s, and a fifth of a region. [The journal](why-the-promises-hold.md#how-failures-are-noticed-and-the-budgets-for-reacting) has every threshold.
