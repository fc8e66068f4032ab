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
