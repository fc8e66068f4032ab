# Workloads for the target, and the scores to beat

## The problem

The target is mixed traffic from 10,000 tenants to a dozen models, with floods. `peak` has four tenants, one model, one kind of traffic and no reply
over 2,000 tokens. A single new mix would be tuned to, so the seed has to vary it, and yet runs on different seeds must remain comparable.

## Choices

- **The seed varies the shares of seven kinds, under four constraints:** they add up to one, and give prompts of 6,200 tokens, replies of 350 and
  70% ideal hits. Five kinds would have left one degree of freedom, so API calls are three kinds. Over 300 seeds, chat is 24% to 49% of requests and
  agents are 0.6% to 2% (5th and 95th percentiles). Each kind's means are measured constants. If you change a kind, take its census again.
- **Our first guess at the kinds hit 78%,** with the right prompt and reply, because we had given too much of each prompt to system prompts. We moved
  tokens into private messages, and shortened chats. The ideal hit ratio is for one model, and will be somewhat lower with twelve caches.
- **A conversation keeps its model.** Letting it switch would make the shares exact, but would add cold contexts that the target does not ask for.
  Drawing each new conversation by the shares would blunt the surge, since follow-ups trail by minutes. So new conversations go to the models that
  are owed requests. A test finds 2% and then 20% of requests, each within a point. The other two ways were not built.
- **Agents follow plans from a pool of 2,048,** whose means give the rate of new sessions. A full-size run has over 100,000 sessions under way at its
  start, and would otherwise draw and keep a plan for each.
- **A flood is sized by the cost model.** The usual traffic is taken to need 56% of an ideal fleet, so the flood is 94% of its lane time, or of its
  memory if that runs out first. For tiny calls that is 415,000 a second, which is 19 times the target's rate.
- **Tenants and prompts are independent,** and all share one cache domain. With isolated caches these workloads would hit less than real tenants do.

## Baseline

Simulated, on 108 tiered servers with one model:

    lanternfall sim --fleet servers-tiered --scale 0.0125 --policy lanternfall+noise --shed 0 --seed 1 --workload NAME --warmup W --seconds S

| Workload | W + S | Offered | Good | Good tokens | Warm turns prompt | Warm TTFT p50, p99 (ms) | Hits | $ a million good | Held for all |
|---|---|--:|--:|--:|--:|--:|--:|--:|---|
| `target` | 150 + 300 | 82,898 | 99.95% | 99.98% | 98.51% | 386, 2,703 | 70% | 2,213 | Yes |
| `target`, seed 2 | 150 + 300 | 81,542 | 99.94% | 99.96% | 98.63% | 383, 2,983 | 68% | 2,250 | Yes |
| `target`, seed 3 | 150 + 300 | 81,408 | 99.90% | 99.94% | 98.12% | 412, 3,038 | 69% | 2,261 | Yes |
| `target`, load 0.7 | 150 + 300 | 57,595 | 99.99% | 99.99% | 99.55% | 246, 2,192 | 68% | 3,184 | Yes |
| `agents` | 600 + 300 | 16,083 | 80.13% | 79.97% | 65.26% | 1,160, 16,902 | 94% | 14,276 | No |
| `agents`, load 0.6 | 600 + 300 | 9,035 | 100% | 100% | 97.95% | 433, 3,970 | 96% | 20,338 | Yes |
| `reasoning` | 300 + 300 | 14,927 | 100% | 100% | 100% | 206, 1,081 | 45% | 12,282 | Yes |

| Flood | W + S | Offered | Others good, outside the dark region (97% wanted) | Flooder good | Warm turns prompt |
|---|---|--:|--:|--:|--:|
| `flood-long-replies` | 60 + 300 | 78,333 | 85.49% | 78.0% | 85.07% |
| `flood-cold-prompts` | 60 + 300 | 64,080 | 96.39% | 49.6% | 92.38% |
| `flood-tiny-calls` | 60 + 30 | 161,674 | 90.67% | 22.3% | 90.66% |

No run had a wrong or lost reply, or broke a limit.

- We had expected `target` to fail. It holds, with lanes 77% to 80% busy. But one model is the easy case, and the simulator charges schedulers no CPU.
- `agents` refuses a fifth of its calls while a third of the lanes' time is idle.
- All three floods miss. Long replies are the worst: the flooder keeps 78% of its own requests good, while the others lose 15% of theirs.
- These runs are shorter than a figure to publish, and all but `target` have one seed. The tiny flood is only 30 s long, with 18 s of darkness,
  because it sends 5,200 requests/s even at this scale.

## The built-in workloads in detail

In `peak`, conversations start from Zipf-popular system prompts and documents, and each turn contains the real reply to
the last. The busiest region has three times the traffic of the quietest, and links wander between 1 and 20 Gb/s. A link
declared outside that range, as `small-kv`'s are, wanders between 70% and 100% of its rate. An
infinite cache would hit 70% of `peak`'s tokens. That is an assumption, which `--reusable` sets from 0.4 to 0.8.

`target` is about 37% chat, 40% API calls, 12% tool calls, 6% questions about documents, 3% reasoning and 1.5% agents. `--seed`
changes each share by about a quarter, but keeps the mean lengths and the 70% of hits, so tune on some seeds and report others.

There are 10,000 tenants at any scale, with equal weights and one cache domain, and the top 100 send nearly 90% of requests.
A dozen models follow a power law, and one climbs from 2% to 20% of requests in two minutes. Give the fleet `--models 12`,
or their traffic goes to the models that it has. A run may end up to 25 minutes after its last request, with a 30,000-token reply.

## The shape of each workload

| `--workload` | Requests/s | Mean prompt, reply | What it is |
|---|---|---|---|
| `peak` | 25,000 | 6,000, 300 | A chat assistant's busiest hour |
| `day` | up to 25,000 | 6,000, 300 | The same through six time zones, with a spot market (`--preemptions`) |
| `office-hours`, `launch`, `spikes`, `drift` | varies | 6,000, 300 | On `day`'s market: work starts and stops within three hours; demand climbs by 60%; one region's demand doubles or triples at once; demand takes a random walk |
| `short-chats` | 80,000 | 540, 250 | Single questions with almost nothing to reuse |
| `long-documents` | 7,000 | 36,000, 250 | Several short questions about each long document |
| `tool-loops` | 35,000 | 17,000, 120 | A dozen quick turns, each adding a tool's output |
| `sessions` | 20,000 | 26,500, 180 | Long working sessions, each opened with a long text of its own, with heavy-tailed pauses |
| `mixed` | 20,000 | 22,500, 200 | Coding agents in bursts, short chats, `peak`'s chat and readers of documents, on one fleet |
| `flash-crowd` | 17,500, then 23,500 | 11,000, 280 | Chat, then a crowd on one cold 30,000-token prefix |
| `surge` | 40,000 for 50 s, then 25,000 | about 6,000, 300 | An overload, and then a minute that is scored from 10 s after it |
| `flex-batch` | 20,500 | 6,200, 315 | Chat, beside lumps of `flex` work |
| `flex-day` | up to 25,000 | about 5,700, 300 | `day`, in which a fifth of the requests are single `flex` turns that [can wait an hour](../docs/controller.md#letting-the-reserve-earn) |
| `target` | 22,000 | 6,200, 350 | [Many kinds of traffic, from 10,000 tenants to a dozen models](../docs/workloads.md#the-targets-traffic) |
| `agents` | 4,100 | 67,000, 570 | Coding agents alone: sessions of up to 80 calls, of which 3% reason for 2,000 to 30,000 tokens. Give it `--warmup 600` or more |
| `reasoning` | 4,000 | 2,200, 4,000 | Short questions whose replies take minutes. Only 500 tokens of each stay in the conversation |
| `light` | 833 | 5,800, 80 | A gentle load that ends quickly, for trying things out |

In `peak`, each turn contains the real reply to the last, the busiest region has three times the traffic of the quietest, and links wander between 1 and 20 Gb/s, or near their rate if that is outside this range.
An infinite cache would hit 70% of its tokens. That is an assumption, which `--reusable` sets from 0.4 to 0.8.

## The shape of each scenario

| `--workload` | What happens |
|---|---|
| `preemption` | `peak` at 80%. A decode pod gathers 3,000 more streams (a server, 167), and vanishes |
| `preemption-with-notice` | The same, with 30 s of warning |
| `outages` | `peak`, while in turn a tenth of `us-east`'s pods vanish, a tenth of all schedulers freeze for 8 s, and `eu-west` is cut off for 20 s |
| `flood-long-replies`, `flood-cold-prompts`, `flood-tiny-calls` | `target` at 70%. The tenant `flooder` lifts demand to 150% of an ideal fleet, and one region is cut off for up to 180 s. `watched` is the other tenants' requests from the other regions |
| `stale-directory` | `peak`, while pods drop a tenth of their unpinned KV cache every 10 s, and schedulers hear of every change 5 s late |
| `herding` | Thirty schedulers ship KV cache over one link, which falls from 10 Gb/s to 400 Mb/s. It brings its own fleet |
| `evacuation` | Agents lose one of three regions, with 120 s of notice. It brings its own fleet. Give it `--warmup 420 --seconds 240`, and `--policy no-crossing` or `no-evacuation` for a baseline |
