# Making the baselines strong

**Problem.** A win over a straw man is worth nothing. Each published rule had to be shown at its best on our
engine. All figures are simulated, one run each, on seed 1 unless it says otherwise. `peak` runs take 60 s after
150 s of warm-up. The engine was being improved meanwhile, so compare figures only within one table or sentence.
The first sections are about racks, and [the last](#on-servers) about servers.

## Prefill pods lose

One region of 8 pods, `peak` at load 0.76:

| Rule | Prefill pods | Good | Hits | Idle |
|---|--:|--:|--:|--:|
| `smg` | none | 100% | 58.0% | 29.0% |
| `smg` | 6 | 100% | 51.9% | 17.7% |
| `dynamo` | none | 100% | 58.3% | 29.3% |
| `dynamo` | 6 | 98.8% | 49.7% | 16.8% |
| `mooncake` | 6 | 100% | 52.8% | 18.7% |

At load 0.88 every rule tried with 6 prefill pods refused about 6% or more, and `mooncake` with 7 refused half.
With none, `llm-d` held 0.92 and later 0.96. We had expected Mooncake with its split to be the one to beat. But
a split holds a running context twice, and our engine lets any pod prefill at full speed on the lanes that decode
leaves. **So every baseline defaults to no prefill pods,** Mooncake too, though its paper always splits. That
gives them our lane packing, which no stock engine has. Without it (`colocated`) load 0.5 was held and 0.6 was not
(87% good). Packing, not routing, is most of what separates a stock deployment from the rest.

## Follow the prefix, harder than published

A pod here is 18 of the authors' workers, so its load figures are 18 times as large against the same hit.

| Setting | Load | Values | Hits | Good |
|---|--:|---|---|---|
| `dynamo` overlap weight | 0.76 | 1, 4, 16, 64 | 45.8, 54.9, 58.3, 59.5% | 98.9, 100, 100, 100% |
| the same | 0.96 | 16, 64, 256 | 56.3, 57.0, 57.1% | 89.3, 93.5, 94.1% |
| `llm-d` prefix weight | 0.96 | 12, 40 | 57.1, 57.3% | 96.8, 98.6% |
| `smg` balance threshold | 0.96 | 12, 64 | 53.7, 57.1% | 84.0, 97.5% |
| `skywalker` least match | 0.96 | 0.5, 0.1 | 56.3, 57.2% | 96.7, 98.9% |
| `mooncake` fetch weight | 0.96 | 1, 100, 400 | 53.9, 56.0, 56.9% | 88.0, 95.3, 98.6% |

Tuned, the five rules all do nearly the same thing, and score nearly the same.

## What we added, and how it first went wrong

- **A filter on busy pods** first passed over any pod with 0.3 s of queue. That sent requests away from their
  cache, which made more work and more queues. On Mooncake's synthetic trace at 45 times speed `llm-d` fell to 58%
  good with 17% hits, and we briefly "won" by 1.92 times. Letting a request wait in proportion to what its cache
  saves gave 95% and 61%. With no filter at all, `peak` at 0.92 was 4% good.
- **Late work** is shed. Sending it, and over-share tenants' work, only to idle pods broke affinity the same way
  (`dynamo` at 0.96: 88% good, against 98.6%).
- **Overflow.** Pricing regions by occupancy made replicas herd on stale summaries. Six regions at scale 0.05, load
  0.9: slopes of 0, 1.5, 4 and 10 gave 99.1, 97.6, 93.6 and 91.9% good. So a request leaves only when home has no
  pod for it, or to follow its prefix.
- **A bound on the pod's own queue** of 0.5 s, with long prefills taking turns: 99.5% good on the conversation trace
  at 45 times speed, against 99.0% with a bound of 5 s, 98.4% with that and no turns, and 91.6% with 0.15 s and no
  turns. Having pods also refuse what would be late made things worse in nearly every run, so it was removed.
- **An exact index for all.** SkyWalker's real one is a routing history, but it has one balancer a region, and a
  history at each of our replicas would handicap it. Indexing only our sparse keys (`every_block=0`) did as well
  for `llm-d` at 0.96: 57.2% hits against 57.3%.

Tuning used one seed, `peak` and two traces, with 4 to 8 pods a region. At 80 pods a region the best settings may
differ. The split was tried only on `peak`; the other workloads were not used at all, and `small-kv` only [later](#tuning-for-small-kv).

## The bound

On `peak` at scale 0.1, seed 11, it is load 1.30 (3,321 requests/s, 65.3% hits) for 60 s after 150 s. At scale 0.05
for 300 s after 300 s it is load 1.56 (73.0% hits), because conversations have had time to return. So a bound means
something only beside runs of the same length. In both, and on all three traces, the pooled cache equalled the
infinite one: a cache that knows the future stores nothing that dies unread. No real policy has that knowledge, so
the bound is loose. On a bursty trace it is looser still, since it averages over the whole run.

## Results when this was written

Seed 11, which tuning never saw. Requests a second on the `laptop` fleet, by `lanternfall compare`:

| Policy | Mooncake conversation | Mooncake synthetic | Azure conversation |
|---|--:|--:|--:|
| bound | 182 | 313 | 1,328 |
| `lanternfall`, before its own tuning ended | 168 | 209 | 846 |
| `smg`, `llm-d`, `mooncake`, `skywalker` | 155 | 162 | 797 |
| `dynamo` | 155 | 155 | 797 |
| `round-robin` | 135 | 146 | 797 |
| `colocated` | 82 | 81 | 458 |

`peak` at scale 0.05, seed 11, where load 1 is 1,250 requests a second. These are single runs, not searches:

| Policy | Highest load held (good) | Not held (good) |
|---|---|---|
| `llm-d` | 0.92 (99.3%) | 0.94 (97.9%) |
| `skywalker` | 0.92 (99.2%) | 0.94 (98.0%) |
| `mooncake` | 0.92 (99.1%) | 0.94 (97.7%) |
| `smg` | 0.92 (99.2%) | 0.94 (98.0%) |
| `dynamo` | | 0.92 (98.95%) |
| `mooncake,prefill_share=0.75,fetch_weight=1` | 0.78 (99.9%) | |
| `round-robin` | 0.77 (99.4%) | |
| `colocated` | 0.48 (99.3%) | |

## Tuning for `small-kv`

We first published a lead of 1.52 times on this fleet, and most of it was an accident. Its decode pods have wider lanes, so a
baseline keeps the fleet's split, and at 12 pods that rounds to one of each. The traffic wants three or four to one. Ours prefilled on
the decode pod's spare lanes, and the baselines left them idle. So we now use two regions of three prefill pods and one decode pod.
`peak` at load 3.1, seed 1, 20 s after 40 s, simulated:

| Rule | `local_tokens` | Other settings | Good |
|---|--:|---|--:|
| `llm-d` | 0 | | 92.4% |
| `llm-d` | 256, 512, 1,024 | | 96.6, 97.5, 96.6% |
| `llm-d` | 1,024 | `overflow_slope=1.5` | 92.1% |
| `llm-d` | 512 | `patience=0.5,refuse_wait_s=0.25` | **98.0%** |
| `llm-d` | 512 | `patience=0.5,refuse_wait_s=0.15` | 97.2% |
| `llm-d` | 512 | `patience=1,refuse_wait_s=0.25,most_wait_s=0.05` | 97.7% |
| `mooncake` | 512, 1,024 | | 96.9, 96.8% |
| `mooncake` | 1,024 | `fetch_weight=1` | 95.7% |
| `mooncake` | 512 | `most_wait_s=0.3` | 89.4% |
| `mooncake` | 512 | `patience=0.5,refuse_wait_s=0.25` | 97.8% |
| `lanternfall` | | | 99.9% |

What matters is letting short prefills stay on the decode pod. These runs were short and caches were still filling, so the best
settings for a warm fleet differ: on seed 11, at full length, the impatient `llm-d` failed at load 3.15, while `local_tokens=512` alone held
3.35. So that is the one that we report against. No baseline moves cache between regions, however cheap the link.

## On servers

On racks the rules tied, because a rack parts prefill from decode by itself. On `servers` they must do it, so each got its published
disaggregated form and was tuned again: about 330 runs of `bench.studies.sweep` on `peak`, at scale 0.025, for 40 s after 120 or 140 s, on seeds 1-3.
All are simulated, one run each. Nearly equal settings often differed by half a point of good requests, and by several points when decode was short.

| Change | Before | After | Where |
|---|--:|--:|---|
| A pod refuses a prefill that its queue would make late, and the router tries another | 83.6% | 93.5% | `mooncake`, load 0.72, seed 1 |
| Three quarters of pods prefill, and not 80% | 89.0% | 97.9% | the same |
| KV cache is sent by layer | 97.7% | 99.0% | `dynamo`, load 0.70, seed 2 |
| Another region's pod is taken to be 0.25 s busier than it reported | 98.1% | 99.3% | `mooncake`, load 0.73, seed 1 |
| Mooncake weighs a fetch 100 times, and not 8 | 99.2% | 99.8% | load 0.77, seed 1; hits 51.6% and 53.3% |
| `flex` work has a lower priority in a pod's queue | 98.8% | 99.8% | `dynamo` on `flex-batch`, load 0.8, 50 s after 60 s |

The last round, at load 0.77 with 27 of 36 pods prefilling:

| Rule | Good on seed 1 | On seed 3 | Hits on seed 1 |
|---|--:|--:|--:|
| `mooncake` | 99.8% | 96.4% | 53.3% |
| `llm-d` | 99.5% | 96.0% | 50.4% |
| `dynamo` (overlap weight 3) | 99.4% | 96.1% | 50.0% |
| `smg` | 99.4% | 95.5% | 50.3% |
| `skywalker` | 99.2% | 94.5% | 50.1% |
| `round-robin`, at load 0.58 with 28 prefilling | 99.9% | | 33.6% |

Mooncake wins by fetching. The next four tie within the noise, and we took `dynamo` as the second. On `servers-tiered` at load 0.88
the gap is wider: 98.9% for Mooncake, and 94.6-96.0% for those four. `round-robin` was not tuned on that fleet.

**Wrong guesses.**

- We expected long prompts to need to take turns, chunk by chunk, as they did on racks. Plain order of arrival with exact refusal, at its best chunk size, was
  better in every comparison, because each chunk pays the fixed cost again and a newcomer still waits for one.
- We expected short prefills on the decode pod (`local_tokens`) to help, as Dynamo and llm-d suggest. At 256 tokens it cost `dynamo` one to two points, and at 1,024 six. Decode pods have no time to spare.
- The first round looked like a shortage of decode pods, and part of it was our router. It chose the decode pod with the fewest tokens, which was often
  full of short streams, and a region with full decode pods looked emptier than one with busy prefill pods. One region drew in the others' overflow and
  declined 15,000 offers in 90 s. Pricing full decode pods steeply (`decode_slope=12`) then swung the other way, to 91-98%; 2 is enough.
- The baselines share our scheduler, so the moves that shrink our decode pool reached them too. Those are switched off there, and a test says so.

**What they get that the real systems lack** is listed in [the policies](../docs/policies.md#baselines). It matters: exact refusal alone is worth ten
points. Tuned, they keep prefill pods over 85% busy.

### Goodput on servers

Simulated on seed 101, which tuning never saw, with no shedding unless it says so. The runs are from the commit "Keep our decode pool's moves and
our view's tuning out of the baselines", and `flex-batch` from the one that gave flex work its priority. With our planner's second version in the
tree, which changed the agent too, one check at load 0.79 made both 0.2 points better.

`peak` at scale 0.05, for 600 s after 300 s. Each run takes 35-50 CPU-minutes, and 2.7 GB, or 4.5 GB with host memory:

    python -m lanternfall_lab.studies.sweep --stop-early \
        --all fleet=servers,scale=0.05,warmup_s=300,seconds=600,seed=101,shed=0 {mooncake,dynamo}@load={0.76,0.78,0.8}

| Fleet | Policy | Highest load held | Requests/s | Good | Hits | p99 TTFT less ideal prefill | $ / M good | Not held |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `servers` | `mooncake` | 0.80 | 998 | 99.21% | 52.4% | 3,221 ms | 2,438 | 0.82 |
| `servers` | `mooncake,prefill_share=0.736` | 0.78 | 973 | 99.48% | 52.7% | 3,080 ms | 2,495 | 0.80 |
| `servers` | `dynamo` | 0.76 | 945 | 99.48% | 50.9% | 3,001 ms | 2,568 | 0.78 |
| `servers-tiered` | `mooncake` | 0.90 | 1,121 | 99.60% | 63.1% | 2,506 ms | 2,163 | 0.93 |

Mooncake's default split was 0.736, a guess that warm caches would want fewer prefill pods than the 0.75 of the short runs. It was wrong, so the
default is now 0.75: the one setting chosen with this seed in sight. With fewer prefill pods `mooncake` (0.708) did not hold 0.80, nor `dynamo` (0.722) 0.76.
On `servers-tiered`, `mooncake` with 0.722 did not hold 0.96, and its run at 0.93 was stopped unfinished, so that fleet's figure may be 3% low.

With `--shed 0.008` Mooncake did not hold 0.80 with a split of 0.736, nor 0.84 with 0.75. So shedding was never seen to raise its goodput, but it was not run
at 0.82 with 0.75, nor at any load that it held. It helps a little further into overload.

Other traffic, on `servers` at scale 0.025, for 120 s after 180 s. A trace is replayed whole. Each cell is the requests a second held, the `--load`, and the
best `prefill_share` of those tried. The splits were chosen on this same seed, which flatters the baselines. Nothing else was tuned again.

    lanternfall compare {mooncake,dynamo},prefill_share={0.611,0.667} --fleet servers --scale 0.025 \
        --workload tool-loops --warmup 180 --seconds 120 --seed 101 --shed 0 --first-load 0.85

| Traffic | `mooncake` | `dynamo` | Splits tried | The better one's p99 TTFT less ideal prefill |
|---|---|---|---|--:|
| `short-chats` (60 s after 40 s) | **1,947** (0.9612; 0.556) | 1,888 (0.9423; 0.556) | 0.5-0.667, and in part to 0.778 | 360 ms |
| `long-documents` | **139** (0.8043; 0.667) | 130 (0.7579; 0.722) | 0.611-0.861 | 14,167 ms |
| `tool-loops` | **859** (0.9804; 0.611) | 835 (0.9423; 0.611) | 0.444-0.667 | 2,907 ms |
| `flash-crowd` | **468** (0.888; 0.611) | 456 (0.8706; 0.667) | 0.611-0.778 | 4,013 ms |
| `flex-batch` | **443** (0.8706; 0.75) | 433 (0.8535; 0.75) | 0.75, 0.778 | 7,701 ms |
| `surge` | **447** (0.5744; 0.75) | 404 (0.5202; 0.75) | 0.722-0.806 | 2,149 ms |
| `stale-directory` | **457** (0.743; 0.75) | 444 (0.7142; 0.778) | 0.75-0.833 | 2,899 ms |
| `day`, with a fixed size | 467 (1.219; 0.75) | 467 (1.219; 0.75) | 0.75 | 2,650 ms |
| `light` | **634** (30.75; 0.889) | 598 (28.98; 0.889) | 0.889, 0.917 | 2,684 ms |
| Mooncake's conversation trace | **186** (54.61; 0.806) | 172 (50.45; 0.806) | 0.75-0.861 | 8,986 ms |
| Mooncake's synthetic trace | **245** (62.72; 0.861) | 231 (59.11; 0.889) | 0.806-0.944 | 8,206 ms |
| Azure's conversation trace | 1,051 (190.1; 0.833) | **1,094** (197.8; 0.833) | 0.722-0.917 | 549 ms |

On `flash-crowd`, `flex-batch` and `light` the best split was the lowest tried, and `day` had only one, so those may understate a baseline. The searches
on `light` were stopped within 4%. The other demand shapes, `outages`, `herding` and the two `preemption` workloads were not run.

On racks nothing moved: at scale 0.05 on seed 11, `llm-d` and `mooncake` still hold 0.92 and not 0.94, and `llm-d` does not hold 0.94 with `--shed 0.009`.

## The final figures

The manual gave these for release 0.1.0.

### Against published policies on racks, simulated

These figures are from before shedding became a setting: ours shed up to 0.9%, and the baselines did not. `colocated` has since been removed, since `colocated-packed` on `servers` is that engine.

The baselines are tuned re-implementations on our own engine. All but `colocated` get its packing of decode onto few
lanes, which no stock engine has, and tuning then chose no prefill pods for any of them.

    lanternfall compare lanternfall llm-d mooncake smg dynamo skywalker --scale 0.05 --seconds 600

`peak` on 24 pods, for ten minutes after 150 s, on seeds that nothing was tuned on. Loads are tried 2% apart. Commit `cc3aa80`.

| Policy | Goodput, seeds 11, 12, 13 | Hits | $ / M good | Ours is |
|---|---|--:|--:|--:|
| **lanternfall** | **1,277, 1,286, 1,274** | 58% | 1,897–1,914 | |
| `llm-d`, `mooncake`, `smg` and `skywalker` alike | 1,159, 1,142, 1,151 | 57% | 2,100–2,129 | 1.10×, 1.13×, 1.11× |
| `dynamo` | 1,134, 1,142, 1,151* | 57% | 2,116–2,144 | 1.13×, 1.13×, 1.11× |
| Bound, with knowledge of the future | 1,917, 1,926, 1,921 | 72% | | 66–67% |

\* The next load up was not run; the one after it failed.

At the best baseline's goodput on seed 11, the p99 of first-token time less ideal prefill is 1,667 ms for us and 1,816 ms for it. We take most of that
to be long prompts that had been evicted, which no order of work can shorten.

**What limits it.** The baselines get the same hits, because they too keep one copy of each prefix; our lead is in running lanes fuller and in whom
we refuse. The bound's cache knows the future, and so keeps only what will be wanted, and hits 72%. One that knows every document's true popularity but
not the future would save only 4% of prefill over plain recency ([the journal](eviction.md)).

### Other traffic

Every figure in this section and the next two is a goodput search on seed 11 alone, in requests a second. Loads are tried 2% apart, so a ratio
can be 2% out. The policy is that of `0ba3213`; later changes touch only recoveries and fleets of over 100 pods. Workloads ran for 60 s after 150 s,
against `llm-d` and `mooncake`; the traces ran whole, against the seven below.

    lanternfall compare lanternfall llm-d mooncake smg dynamo skywalker round-robin --seed 11 --trace FILE
    lanternfall compare lanternfall llm-d mooncake --scale 0.025 --seed 11 --workload NAME

| Traffic | Fleet | Ours | Best baseline | Ratio | Of the bound | Extra p99 first token: ours, theirs |
|---|---|--:|--:|--:|--:|--:|
| Mooncake conversation | `laptop` | 172 | 155 | 1.10 | 94% | 9,591, 8,680 ms |
| Mooncake synthetic | `laptop` | 213 | 162 | 1.32 | 68% | 3,420, 3,349 ms |
| Azure conversation | `laptop` | 829 | 797 | 1.04 | 62% | 506, 368 ms |
| `short-chats` | 12 pods | 2,278 | 2,199 | 1.04 | 80% | 386, 356 ms |
| `long-documents` | 12 pods | 258 | 241 | 1.07 | 39% | 9,043, 6,927 ms |
| `tool-loops` | 12 pods | 1,065 | 1,065 | **1.00** | 78% | 1,204, 1,358 ms |
| `flash-crowd` | 12 pods | 687 | 624 | 1.10 | 80% | 1,551, 1,603 ms |
| `flex-batch` | 12 pods | 451 | 430 | 1.05 | 68% | 1,103, 1,157 ms |
| `peak` | `small-kv`, 8 pods | 1,556 | 1,417 | 1.10 | 61% | 278, 416 ms |

`llm-d` was the best baseline, or level with it, in every row. On `tool-loops` we only draw, and at that load it missed 0.05% of requests
to our 0.21%. Extra first-token time is taken at the baseline's goodput, and we are *behind* on it in five rows: pods spend a long
prompt's slack so as to run fuller.

For `small-kv` the baselines were [tuned again](tuning-the-baselines.md#tuning-for-small-kv), on two of its regions, so that
each keeps three prefill pods to one decode pod. An earlier ratio of 1.52 came from a size too small for that split, and no tuning.

    sed -E 's/^name = "small-kv"/name = "pair"/; /^  \{.*(asia|us-west|central|north)/d; /^utc_offset_h = 0/q' \
        src/lanternfall/config/fleets/small-kv.toml > pair.toml
    lanternfall compare lanternfall llm-d,local_tokens=512 --fleet pair.toml --scale 0.05 --seed 11

### What each idea is worth

`peak` on 24 pods. The first rows are ours with one thing changed. The last four are baselines, which differ from ours in many ways, and
from each other in what they name.

    lanternfall compare lanternfall POLICY... --scale 0.05 --seed 11

| Policy | What it lacks | Goodput | Against ours | Hits |
|---|---|--:|--:|--:|
| **lanternfall** | | **1,275** | | 57.7% |
| `--shed 0` | [Refusing the costliest first](running-nearly-full.md) | 1,225 | −4% | 56.8% |
| `lru-eviction` | [Eviction by learned odds](eviction.md) | 1,275 | **the same** | 57.5% |
| `placement-first` | Choosing transport together with placement | 1,275 | **the same** | 57.7% |
| `exact-directory` | Nothing: it indexes every block, where [ours is sparse](directory-race.md) | 1,275 | the same | 57.5% |
| `bloom-directory` | Prompt news of what pods hold | 1,225 | −4% | 55.1% |
| `no-directory` | Any news: each prefix has a fixed home | 1,089 | −15% | 47.4% |
| `llm-d` | All of our policy, but it has our engine | 1,162 | −9% | 57.6% |
| `mooncake,prefill_share=0.75` | Prefill and decode in one pod | 1,026 | −20% | 53.0% |
| `round-robin` | Following the prefix | 1,002 | −21% | 46.3% |
| `colocated` | [Packing decode onto few lanes](lanes-not-pods.md) | 621 | −51% | 63.3% |

Two ideas show no gain here. With this model, cache rarely crosses regions, so there is little transport to choose. Learned eviction
saves less than one step of the search; at `llm-d`'s goodput its extra p99 first token was 1,094 ms, against 1,307 without it. Our lead
over `llm-d` is not in hits. It comes from holding the load with 2% of lanes idle, where `llm-d` needs 8%.

### Sensitivity

`peak`, with one assumption changed.

| Change | Pods | Ours | Against unchanged | `llm-d` | Ratio |
|---|--:|--:|--:|--:|--:|
| None: 70% reusable | 12 | 652 | | | |
| 40% reusable | 12 | 418 | −36% | 383 | 1.09 |
| 80% reusable | 12 | 834 | +28% | 765 | 1.09 |
| Pods take 20% longer than the planner's model says | 12 | 513 | −21% | | |
| Pods take 20% less | 12 | 787 | +21% | | |
| None: 12 replicas | 24 | 1,275 | | 1,162 | 1.10 |
| 6 replicas | 24 | 1,275 | the same | | |
| 120 replicas | 24 | 1,275 | the same | | |

With slower or faster pods, lanes were still 98% busy at goodput, so the wrong model left no capacity unused. From 6 replicas to 120 the good
share barely moves either: 99.46% and 99.49% at 1,264 a second, and 99.36% for both at 1,275. With only four pods in a region,
that says little about herding in a large fleet.

    lanternfall compare lanternfall llm-d --scale 0.025 --seed 11 --reusable 0.4    # or 0.8

    echo '{"event": "slow", "fraction": 1, "factor": 1.2, "for_s": 1000}' > slower.jsonl    # or 0.8, in another file
    lanternfall compare lanternfall --scale 0.025 --seed 11 --events slower.jsonl

    # At this scale, 89 schedulers a region become 20, and 4 become 1.
    sed 's/^schedulers = 8/schedulers = 89/' src/lanternfall/config/fleets/lanternfall.toml > replicas-120.toml
    lanternfall compare lanternfall --scale 0.05 --seed 11 --fleet replicas-120.toml

## The main ablations

| Policy | Change |
|---|---|
| `placement-first` | Chooses pods first, and only then how KV cache moves |
| `exact-directory`, `bloom-directory`, `no-directory` | Index every block; use a Bloom filter from each pod; assign each prefix a pod by hashing |
| `fresh-directory`, `trust-directory` | Know every change at once; start without confirming the planned hit. Run them on the workload `stale-directory` |
| `lru-eviction` | A rack evicts the least recently used block |
| `no-replicas` | Keeps no second copy of a running context |
| `no-retry-throttle`, `no-back-off` | Go on offering a request in an overload; also go on sending prompts into a congested link |
| `no-decode-pool`, `fixed-split` | Every server does both jobs; 27% of servers decode |
| `no-fetch` | Never fetches a prefix from another server |
| `spare-steps`, `fullest-first`, `always-lends` | Three ways to prefill on part-empty decode servers, none of which gained |
| `whole-prompts`, `first-come` | A server prefills without chunks; in order of arrival |
| `no-homes`, `quick-split`, `no-lending`, `no-warm-first` | Each leave out one of the rules for agents |

## What the baselines are given, and the bound

To show each rule at its best, all get things that few of the real systems have:

- an exact index of every block at every scheduler;
- a filter on busy pods, overflow to other regions, and our failover and shedding;
- on servers, also a pod that refuses a prefill that would be late, KV cache sent by layer and returned after the reply,
  a brief wait for the pod that holds a long context, and a lower priority for `flex` work.

Each sets its own fixed split of prefill and decode pods. On racks, tuning chose no prefill pods, because a split holds
each running context twice. On servers about three quarters prefill, as tuned for `peak`, so set `prefill_share` for
other traffic. Any setting in `lab/lanternfall_lab/policies/baselines/rules.py` can follow the name, and
[the journal](tuning-the-baselines.md) has the tuning.

    lanternfall compare --trace conversation.jsonl.gz                  # minutes
    lanternfall compare lanternfall llm-d --workload peak --seed 11    # about an hour and a half of CPU
    lanternfall compare --again lanternfall                            # after changing our policy

It finds each policy's goodput in the simulator, to within 2%, on every `--workload`, `--fleet`, `--trace` and `--seed`
given. It writes `report.html`, which needs no other file, `report.md` and `report.json` into `--out`.

- `--shed` applies to every policy alike, and is 0 by default.
- Every run is kept, so an interrupted comparison resumes. Kept runs do not notice changed code, traces or fleet files:
  name the policy with `--again`, or use a new folder.
- A trace is replayed whole, and the search is over its speed. `--events` are not sped up, so late ones may fall after its end.
- The baselines were tuned on seeds 1 to 3, so report on others. The defaults are 11 to 13.
- A baseline's exact index needs 3 to 5 GB a run at scale 0.05. For a larger fleet add `,every_block=0` to its name.
- Hits are still rising after the default warm-up, so compare only figures with the same warm-up and length.

The report's **bound** is the load at which all lanes would be full, with every decode lane packed to 50 ms, no fixed cost
for a prefill, and the costliest 1% of requests refused. It is given for an infinite cache, and for the fleet's memory
pooled and managed with knowledge of the future.

## Where lane time goes

`python -m lanternfall_lab.studies.lane_time` says where a run's lane time and memory went.
