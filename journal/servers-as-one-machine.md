# Making a region of servers act as one machine

**Problem.** Our lead was won on a simulated rack, whose 18 lanes share one memory. No real engine is like that. The same GPUs, run as
18 stock servers, held about two thirds of the rack's load. On the honest server engine ([one-agent-over-an-engine](one-agent-over-an-engine.md)),
our old planner did not hold even half.

Figures are simulated unless marked, and have no shedding unless they say so. We tuned on seed 1 and report on seeds 101 to 103.
`python -m lanternfall_lab.studies.lane_time FLEET SCALE WORKLOAD LOAD WARMUP_S SECONDS SEED [POLICY [SHED]]` makes each of them.

## Where it stands

`peak` at scale 0.05, for 600 s after 300 s, at commit `0099fb2` or just before. Each cell is requests a second and the share that was good.

| Fleet | Load | Seed 101 | 102 | 103 | Not held on these seeds |
|---|--:|---|---|---|---|
| `lanternfall` | 0.975 | 1,214; 99.76% | 1,229; 99.19% | 1,234; 99.20% | 0.995 |
| `servers` | 0.86 | 1,074; 99.35% | 1,081; 99.15% | 1,086; 99.08% | Nothing higher was run without shedding |
| `lanternfall-tiered` | 1.15 | 1,430; 99.88% | 1,447; 99.20% | 1,458; 99.13% | |
| The same, with [shorter slices](a-second-copy.md), as it ships | 1.15 | 1,430; 99.50% | not held: 98.96% | not held: 98.73% | 1.18 |
| The same, with the longer slices | 1.12 | 1,396; 99.99% | 1,412; 99.99% | 1,418; 99.99% | |
| `servers-tiered` | 0.975 | 1,214; 99.15% | not held: 98.87% | not held: 98.97% | 1.0 |

On both tiered fleets as they ship, the lowest load that we ran was held on only one seed, so we have no load held on all three.

With `--shed 0.008`, on seed 101: `lanternfall` held 1,240 and not 1,271; `lanternfall-tiered` held 1,469, with the longer slices; `servers` did not hold 1,092 (98.92%),
nor `servers-tiered` 1,277. So shedding is worth 2–3% on racks, and under 2% on servers.

| Target | Result | |
|---|---|---|
| `servers`: 90% of the racks' goodput | 88% | **Missed** |
| `servers`: 1.3× the best baseline | 1.08×: 1,074 against [Mooncake's 998](tuning-the-baselines.md#goodput-on-servers) | **Missed** |
| `lanternfall-tiered`: 60 requests/s a pod | 59.6 on one seed of three, and just short at that load on the other two | **Missed** |
| `servers-tiered`: 90% of that | 85%, on the seed where both held. It is 1.08× Mooncake's 1,121 | **Missed** |
| p99 TTFT less ideal prefill, no worse than the baseline's | 2,894 ms against Mooncake's 3,021, both at load 0.76. We did not run ours at its goodput, 0.80 | Not shown |
| From 36 to 288 pods a region: goodput a pod does not fall | Over 30 s after 150 s, 36 held load 0.85. 288 did not hold 0.83: 99.25% were good, but only 92.6% of prompts over 32,000 tokens | **Missed** |
| and scheduler CPU a request grows by under 25% | At load 0.83, 771 and 757 µs; at 0.85, 682 and 899. Timed in the simulator, once each, on shared machines | Not shown |
| Live, at scale 0.025: 95% of the simulator's goodput | 523 requests/s, 99.82% good, for 120 s after 180 s. The simulator held 536. An earlier run held 501 | Met |

**What limits it.** At the limit on `servers`, and on racks:

| Share of all lane time | Servers | Racks |
|---|--:|--:|
| Prefill | 72% | 72% |
| Pods or lanes that decode | 27%, where the steps needed 23.4% | 27% |
| Idle, with no stream | 1–2% | about 1% |
| *Hits* | *51%* | *56%* |

Lanes are about as full as on racks. What is lost is hits. While a reply is decoded its context is held twice, once by the server that
will keep it and once by the one that decodes. And the decode servers, a quarter of all memory, keep next to nothing that is asked for again. With host memory it is the same
(61% against 66%). The baselines, once tuned, keep their prefill servers over 85% busy and hit as often as we do, so 1.3× was never there to win by filling lanes.
We have not traced the long prompts' misses at 288 pods. With 7% of lanes idle there, we suspect that the few servers which the planner samples all have a queue. ([That was wrong.](large-regions.md))

## Other traffic

`servers` at scale 0.025 and seed 101, for 120 s after 180 s; traces whole. The baseline is the better of Mooncake and Dynamo, with
[its best split for that traffic](tuning-the-baselines.md#goodput-on-servers). Ours has no setting. The target was 1.1× on each.

| Traffic | Ours, requests/s | Next load tried | Best baseline | Ratio |
|---|--:|--:|--:|--:|
| Mooncake's synthetic trace | 293 | 309 | 245 | 1.20 |
| Mooncake's conversation trace | 206 | 210 | 186 | 1.11 |
| `day`, with a fixed size | 530 | 549 | 467 | 1.13 |
| `stale-directory` | 517 | 528 | 457 | 1.13 |
| `light` | 704 | 734 | 634 | 1.11 |
| `long-documents` | 154 | 158 | 139 | 1.11 |
| `surge` | 488 | 507 | 447 | **1.09** |
| `flash-crowd` | 509 | 517 | 468 | **1.09** |
| `flex-batch` | 465 | 482 | 443 | **1.05** |
| Azure's conversation trace | 1,117 | 1,150 | 1,094 | **1.02** |
| `short-chats` (60 s after 40 s) | 1,928 | 1,974 | 1,947 | **0.99** |
| `tool-loops` | 841 | 856 | 859 | **0.98** |

The other demand shapes, and the workloads with faults, were not compared.

- **`short-chats` and Azure** have no hits and no long prompts, so there is little to schedule, and a split tuned for them is as good as ours.
  Azure's busiest second needs about 85% of all lanes for prefill alone. On `short-chats` 15% of lanes idle at the limit, and `asia-east` fails first:
  a short prompt has no time to go abroad. Sending more of them abroad made it worse (95.4% good, against 98.5%).
- **`tool-loops`** is bound by memory. Each context is held twice while it decodes, and decode servers fill up at 72% of their time.
  Past the limit a miss costs seconds of prefill, so the fall is steep.

## What each idea is worth

`peak` at scale 0.025, seed 101, load 0.85 (528 requests/s), for 120 s after 180 s. One run each, so a tenth of a point means nothing.

| Policy | What it lacks | Good | Hits |
|---|---|--:|--:|
| **`lanternfall`** | | **99.43%** | 51.2% |
| `no-decode-pool` | Parting the two jobs | 56.95% (90.4% at load 0.5) | 52.6% |
| `first-come` | Order by slack | 96.50% (98.98% at 0.8) | 49.8% |
| `ship-only` | Sending by layer | 98.66% | 51.3% |
| `whole-prompts` | Slices | 98.69% | 49.2% |
| `fixed-split` | A moving split. It has the best fixed one for `peak` | 98.88% | 50.7% |
| `early-reservation` | Counting on streams that will end before a promised one starts | 99.30% | 50.9% |
| `no-decode-affinity` | Returning to the last turn's decode pod | 99.31% | 51.3% |
| `no-fetch` | Fetching a prefix from a third pod | 99.32% | 50.4% |
| `no-vacating` | Moving the last streams off a server | 99.33% | 51.1% |
| `placement-first` | Choosing the transport together with the pods | 99.38% | 51.1% |
| `no-reply-return` | Returning a reply's KV cache to its prefill pod | 99.43% | 51.1% |

The first five matter. The joint choice of transport again shows no gain that we can measure. The rest are within the noise on `peak`.
Three of them pay on `tool-loops`: at load 0.9, ours was 99.32% good, and 96.87% with no fetching, 97.90% with no decode affinity and 98.44% with no reply return.
Counting on streams that will end gained 0.3 to 0.4 points on `surge` and on seed 1, and lost as much on `flash-crowd`. **Vacating showed no gain** on `peak`, `surge`, `flash-crowd`, `light`, `long-documents` or `short-chats`.
It is still in the cores, because without it the pool cannot shrink while long replies run, but we have no figure that earns it its place. (It has [since been deleted](keeping-conversations.md#mechanisms-that-were-up-for-deletion).) [Binding later](binding-late.md) gained nothing.

## Noise, and a narrower fabric

| Change | Load | Ours | `mooncake` |
|---|--:|--:|--:|
| 10% noise on every iteration | 0.85 | 97.28% | |
| | 0.82 | 98.56% | |
| | 0.79 | 98.69% | |
| | 0.78 | | 99.30% |
| | 0.75 | 99.34% | |
| A quarter of the fabric's rate | 0.85 | 89.83% | |
| | 0.75 | 97.35% | |
| | 0.70 | 98.15% | 52.84% |
| | 0.65 | 98.88% | |
| | 0.60 | | 95.12% |

**Noise takes our whole lead.** We hold 0.75 and not 0.79, and Mooncake holds 0.78. About 1% of our streams fall behind at any high load, since the decode pool is packed
to within 1% of the TPOT objective, and a pace that follows the noise admits too many. With the pace averaged ten times more slowly, and a wider margin, we held 0.81 (99.13%) and not 0.83.
But the pod was then slower to learn of a real slowdown, and failed that test. So it is only in the history, as "Try following a noisy engine's pace slowly". It needs a way to tell a shift from noise, [which came later](noisy-engines.md).

With a narrow fabric the pool grows to 36–42% of servers to spread the transfers, and streams still fall behind.
Neither policy was tuned for either change.

## What we tried

| Step | What we saw |
|---|---|
| Pack streams onto the fullest servers, by price alone | Stray streams landed on prefill servers, and one halves a server's prefill speed. So only the pool and its standby may take a stream |
| Move the last streams off a server that leaves the pool | All at once they swamped the receiver's fabric. A pod now takes only as many as land within 0.2 s |
| Size the pool by time | `long-documents` ran out of memory first. It is sized by time, memory or fabric, whichever is scarcest |
| Judge a decode server's room without the request's size | 99.17% good overall at scale 0.05 and load 0.875, but only 92–94% of prompts over 32,000 tokens |
| Sweep about 40 constants | Flat: all within the noise. The limit is in the structure |
| Stop the pool from growing while prefill is saturated | It softened an overload, but `long-documents` fell from 93% to 85% good at load 0.9. Removed |
| Take a stream's memory only when its KV cache arrives | **Much worse**: 60–75% good at load 0.88, against 95%. It is in the history, as "Try taking a stream's memory…" |
| Let a server queue long prompts for only a tenth of its memory | 98.1% good on `long-documents` at load 0.95, against 72%. Kept |

**The wrong guess behind the last three.** A waiting prompt holds memory on its decode server, so the pool grows, fewer servers prefill, and the wait grows again. We
attacked the memory twice. But that memory had been the only thing to bound the queues, and without it they grew until waiting prefixes were evicted. Long prompts have
many seconds of slack, and to use all of it was the mistake.

## What we would try next

1. Keep one copy: let the decode server be the keeper, with its host memory, or let a prefill server drop what it has handed on. A stock engine takes no such advice.
2. The tuned Mooncake gets 52.7% hits at its lower load, to our 51% at ours, by hardly ever making a second copy. Some of that may be ours to have.
3. Before either: the margin for noise, since real engines have it.

## What the two simulated engines offer

| | `rack` | `server` |
|---|---|---|
| What is offloaded to host memory | What it keeps | All that it evicts, unless every request that used it asked otherwise |
| A chunk of a long prompt | Its blocks stay pinned | A one-token request. Its blocks may be evicted before the next |
| What can be exported | Anything that it holds | A finished request's KV cache, so a prefix first needs a one-token request |
| Between two batches | Nothing | 1 ms, while the agent learns that one has ended |

## The rules in brief

A rack divides prefill from decode among its own lanes. A server has one lane, so its region has to do that.
`scheduler/state/timing.py` says how work waits on each.

- **The prefill-to-decode ratio follows the load.** Streams are packed onto as few servers as their time, memory and
  network need. Those are the decode pool, and the rest prefill at full speed. No engine is reconfigured: every
  scheduler derives the pool from the same load reports, and a server that leaves it gets no new streams. Among unlike [pools](../docs/controller.md#pools),
  the slowest servers decode first, and each kind of KV cache has a decode pool of its own.
- **A very small region is not disaggregated,** since that would save less than it costs. Each server does both jobs,
  and prefills in the time by which its streams are ahead of their SLO.
- **Any server can use another's KV cache.** The planner compares waiting for the server that holds a prefix, fetching
  the prefix from its GPU or host memory, and recomputing it.
- **A conversation stays where its KV cache is.** A long cached context waits briefly for room near its holder, before
  it is recomputed elsewhere. Only that server offloads it to host memory.

A region of 288 pods or more is divided into [cells](../docs/cells.md) (`scheduler/cells/`).
