# Making the baselines strong

**Problem.** A win over a straw man is worth nothing. Each published rule had to be shown at its best on our
engine. All figures are simulated, one run each, on seed 1 unless it says otherwise. `peak` runs take 60 s after
150 s of warm-up. The engine was being improved meanwhile, so compare figures only within one table or sentence.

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
