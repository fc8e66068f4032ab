# Keeping a conversation where its KV cache is

**Problem.** On `tool-loops`, servers only tied with a tuned Mooncake, and host memory made them worse. An account of lane time showed why: about a sixth
of it recomputed KV cache that the fleet had had, and half of that was still held somewhere when the request was planned.

All figures are simulated, with `--shed 0` unless they say otherwise, and are one run each. *Half fleet* is `us-east`, `eu-west` and `us-west` at scale 0.025
(108 servers, with half the traffic), and its rates are doubled here so that they compare with the whole. Near the limit, half a point of good requests is noise.

## Where it stands

The whole fleet at scale 0.025, at commit `505f094`, on **one** new seed (202), and not the three that were asked for. Runs marked † were cut short for lack of
machine time: they give the share that was good so far and the nominal rate, and were not checked by region, minute or band.

| Traffic | Before | Requests/s: good | Scored for | Target |
|---|--:|---|---|---|
| `tool-loops`, `servers` | 841 | 875: 99.98%†. 910: 98.93%† | 540 s; 420 s | 1,000: **missed** |
| `tool-loops`, `servers-tiered` | 753 | 954: 99.95%†. 989: 99.69%† | 420 s | 1,050: **not reached**. The half fleet gave 98.2% at 1,000 |
| `peak`, `servers` | 530 | 538: 99.18%, held | 600 s | 560: **missed** |
| `peak`, `servers-tiered` | 604 | 644: 99.86%† | 420 s | 660: **not shown**. The half fleet gave 97.3% at 668 |
| The sessions trace, `servers` | N = 430: 98.32% | N = 430: 99.39%, held. 450: 97.25% | 240 s | 500: **missed** |

**What limits it.** Without host memory, a running context is held twice, and a stock engine cannot be told to evict the spare copy first. So a prefill server's cache lasts only
17 s on `tool-loops`, 30 s on sessions and 59 s on `peak`, and recomputing what was evicted takes 7%, 15% and over 20% of lane time. With host memory `tool-loops` evicts next to nothing, and
the limit is the decode pool: it takes 48% of the servers where its steps need about 38%, because it runs out of memory first. We estimate that a sixth of that memory is held for prompts that still wait for their prefill.

**Against Mooncake,** with `+noise` on both sides. Half fleet, seed 201, for 60 to 240 s. Each cell is the highest rate held, and the next that was not.
Mooncake had one split for each workload, near its earlier best, so a better one may exist. Dynamo was far behind on `tool-loops`, and was not run on the rest.

| Traffic | Ours | Mooncake (its `prefill_share`) | Ratio | Target |
|---|---|---|--:|---|
| `peak` | 526; 550 | 478; nothing higher on this seed (0.75) | at most 1.10 | 1.1: not established |
| `tool-loops` | 934; 976 | 910; 940 (0.583) | 1.03 | 1.15: **missed** |
| `long-documents` | 160; 166 | 142; 148 (0.667) | 1.13 | 1.15: **missed** |
| Sessions, N | 420; 440 | 400; 420 (0.667) | 1.05 | 1.15: **missed** |

With only what our vLLM adapter can do on both sides (no sending by layer, no returning of replies, no KV cache across regions), we held 526 against 478 on `peak` (1.10),
and 892 against 838 on `tool-loops` (1.06). Neither side was tried higher, so those are rough.

## What each change is worth

Half fleet, `tool-loops` at 910 requests/s, seed 1, for 60 s after 150 s. The last three columns are the shares of lane time that recomputed KV cache.

| Policy | Good | Evicted | Held in the region | Held abroad |
|---|--:|--:|--:|--:|
| **`lanternfall`** | **99.10%** | 7.5% | 0.5% | 1.4% |
| `no-wait-for-holder` | 96.12% | 5.1% | 4.6% | 4.7% |
| `no-write-back` | 97.49% | 9.7% | 0.6% | 1.2% |
| With the old toll of 0.5 lane seconds | 98.46% | 7.6% | 0.6% | 1.6% |
| None of these | 94.59% | 7.8% | 4.3% | 3.7% |

- **Waiting for the holder.** Prices were never the trouble: they already prefer any plan that keeps the cache. Contexts were recomputed when *no* such plan was on
  offer at that instant, because the holder had declined (which also barred it as a source) or its region's decode pool was full. Now a long context that is mostly
  cached waits, for at most the time that recomputing would take.
- **The toll.** A conversation's first turn is cheap, so the old toll kept it at home, and a busy region then pushed out whichever later turn found no room.
  Requests with under 0.75 s to spare keep the old toll, so `short-chats` is as it was (97.91% before, 98.17% after, at 2,100/s).
- **Write-back.** A prefill server's cache turns over in about 17 s here, which a long reply outlasts. The reply's blocks then came back to nothing.
- **Announcing a long context as its stream starts.** A next turn can arrive before the last reply has ended. Nothing on `tool-loops`; on the sessions trace
  at N = 450, 97.19% → 98.08%.

**Host memory.** Half fleet of `servers-tiered`, seed 1.

| What is demoted | `peak`, 668/s: good; hits | `peak`, 638/s | `tool-loops`, 1,000/s |
|---|---|---|---|
| Everything (`offload-everything`) | | 98.91%; 62.1% | 97.89% |
| Only what prefill servers keep (`no-decode-keeper`) | 96.31%; 63.0% | | 98.87% |
| **And the decode pool keeps a share** | **97.29%; 64.0%** | 99.88%; 63.8% | 98.21% |

A decode server that demotes every passing context spends its host link on copies that nobody reads. One that demotes nothing leaves a sixth of the region's memory empty.
On `tool-loops`, which has no use for more memory, the pool's share may cost half a point.
The `peak` figures are from before early frames, with frames every 100 ms instead, and those at 638/s drew the share from all requests, not only from new conversations.

## Traffic between regions

Racks plan exactly as before, so nothing changes for `lanternfall-tiered` at full size. On servers more requests leave, at their start:

| Workload | Forwarded | Bytes a request, without probes | Messages a request |
|---|---|---|---|
| `tool-loops`, half fleet, 910/s | 9.9% → 12.4% | 10.1 → 7.0 kB | 3.1 → 2.4 |
| `peak`, half fleet, 550/s | 12.0% → 15.6% | 7.9 → 10.2 kB | 4.8 → 5.3 |
| `outages`, whole fleet, 466/s | 8.4% → 12.0% | 6.0 → 7.3 kB | 5.9 → 6.5 |

Racks forward 30% at this scale. Bytes fall on `tool-loops`, since an offer leaves out what is cached and fewer contexts travel whole. (Its first run had frames every 100 ms, which
accounts for the messages.) From 400 servers on the toll is 0.3, as for racks; we did not measure that size.

## What lost

| Idea | What we saw |
|---|---|
| **One copy** (`one-copy`): a prefill server evicts a context first once it has handed it on, and is sent it back at the end | `peak`, 556/s: 97.62% → 99.48%, and hits 51.7% → 54.0%. `tool-loops`: 99.10% → 96.76%, as prefixes vanish under waiting requests. Sessions: 98.08% → 97.18%. Losing a decode server (`preemption`): 57 → 106 requests not good, and 0 → 8 pauses over 2 s |
| **Prefilling a small turn on its decode server** (`prefill-in-place`) | `tool-loops`: −0.65, +0.97 and, with host memory, −0.30 points. A more eager form, for 17% of requests: +0.3, +0.3, and −0.2 on sessions |
| The same patience for cold prompts | 99.06% → 94.27%: they take the room of many warm turns |
| Letting a holder queue a costly turn rather than pass it on | No gain. With standby servers too it collapsed, to 53–81%: they always had a queue, so the decode pool could not grow |
| Three times the rent on a second copy | 76%, in the same way |
| Shorter batches (0.3 s), or short turns in batches of their own | Median TTFT 1.1 → 0.7–0.85 s, for 1–1.5% of lane time. Goodput within the noise |
| Choosing the decode server by system prompt | −0.2 and +0.4 points |
| A costly prefill waits behind at most 1.5 s of work | +0.3 to +1.4 points on `tool-loops`, −0.2 on `peak`. Perhaps 1%, but untried on bursty traffic. In place of the bound on queued memory: 84% |
| Waiting out a load from host memory before submitting | 97.98% → 98.06% |

One copy wins on `peak`, and would about reach its target there. It stays out because no stock engine can be told what to evict from GPU memory, and because it gives up
the copy that recovery uses. In host memory, where advice exists, there is now one copy.

**Wrong guess.** We took a decode server's spare step time for free. On these workloads the pool is bound by memory, so a longer step keeps every context there longer:
a second of prefill there costs a second, as anywhere else.

## Mechanisms that were up for deletion

| Mechanism | Change in good requests without it, in points | Verdict |
|---|---|---|
| Vacating | `peak`: −0.26, +0.11, −0.34. `tool-loops`: +1.2. `outages`: +0.02 | **Deleted**, in "Stop vacating servers that have left the decode pool" |
| Learned eviction | Racks, `peak`, load 0.99–1.0: −1.04, −0.42, −0.79. With host memory: +0.18 | Kept: about 1% of the racks' goodput |
| Counting on streams that will end | Racks, five seeds: −0.47, +0.25, −0.47, +0.23, +0.16. Servers, `peak`: −0.29, −0.54, −0.56; `tool-loops`: +0.8 | Kept: without it the decode pool on `peak` takes 0.9% more of the servers, on every seed |
| One prefill for a shared cold prefix | `flash-crowd`, one seed: −3.85 on racks, −1.35 on servers | Kept |
| Alternate pods inside an offer | `short-chats`: −0.12, −0.72, −0.07. Two earlier seeds lost too | Kept: small, but five seeds of five |

Taking out vacating's timer changed the random phases in a test of fairness, which then failed. It had been passing by luck: since the new shedder, a small tenant beside a flood was
served 15–50% of the time on half of all seeds. Holding back stopped at once when shedding began, long before that had caught up. It now eases off for a tenant with over 70% of the traffic
(97% served, over 40 seeds). Doing so for every large tenant cost 7% of good requests on `tool-loops` at load 1.8. The test now takes the mean of 16 seeds.

## The baselines

They share the pods and the placer, so they have write-back, the early announcement, the advice on host memory and the wait. Their routers also wait for a holder (`stays`), and Mooncake
keeps a share in its decode pods' host memory (`decode_keeps`; 96.0% → 98.7% on tiered `peak` at 610/s). **Write-back helps Mooncake more than it helps us**: with replies returned, it went from
91.9% to 99.2% on `tool-loops` at 878/s, so that is now its default. On `peak` returning replies is within the noise (+0.4 and −1.1 points).

## The final figures

The manual gave these for release 0.2.0.

### On servers, simulated

`servers` at scale 0.025 is 216 servers in six regions. Commit `505f094`, `--shed 0`, seed 202, one run each, after 300 s. We had planned three seeds, and ran one.
Runs marked † were stopped after 420 to 540 s: they give the share that was good so far, and were not checked by region, minute or band.

| Traffic | Fleet | Requests/s | Good | Release 0.1.0 held | We aimed at |
|---|---|--:|--:|--:|--:|
| `peak` (chat) | `servers` | 538 | 99.18%, held for 600 s | 530 | 560 |
| | `servers-tiered` | 644 | 99.86%† | 604 | 660 |
| `tool-loops` (agents) | `servers` | 875 | 99.98%†; 98.93%† at 910 | 841 | 1,000 |
| | `servers-tiered` | 989 | 99.69%† | 753 | 1,050 |

The tiered fleet adds host memory, so the difference between the two fleets is a gain from hardware. The next table is the gain from scheduling alone.

### Against a re-implemented Mooncake

Both sides have the same engine, `+noise` and `--shed 0`. These ran on three regions of `servers`, and the rates are doubled to compare with the whole. Seed 201, for 60 to 240 s,
a few commits before `505f094`. Each cell is the highest rate that was held, and the next that was not. Mooncake had one split for each workload, so a better one may exist.

| Traffic | Ours | Mooncake | Ratio | We aimed at |
|---|---|---|--:|--:|
| `peak` | 526; 550 | 478; none higher was run | at most 1.10 | 1.10 |
| `tool-loops` | 934; 976 | 910; 940 | 1.03 | 1.15 |
| `long-documents` | 160; 166 | 142; 148 | 1.13 | 1.15 |
| Long sessions, their number | 420; 440 | 400; 420 | 1.05 | 1.15 |

The steps are 3–5% apart, so the two smaller leads may be ties. [The journal](keeping-conversations.md) has the ablations, and what limits us.
Noise of 10% on every iteration [costs under 2% of goodput](noisy-engines.md#what-noise-costs-now).
