# Homes for agents' conversations

## The problem

On coding agents, 18 tiered servers held 250 sessions, where their memory allows 369. Paused conversations were evicted while duplicates filled host memory,
the decode pool followed time though memory binds, and warm turns waited 8 to 11 s at p99.

The first design gave each conversation a home in the decode pool, sized that pool by memory, and put warm turns first. [The manual](../docs/architecture.md#coding-agents) has its rules.
**The figures of the trials that led to it were lost.** Its ablations remain as policies (`no-homes`, `quick-split`, `no-vacating`, `no-warm-first`, `no-lending`,
`few-tries` and `reserved-homes`), and we did not run them again, so what each rule gains alone is not known. This entry starts from that design.

## Method

All runs are simulated, one each, with `+noise` and no shedding, for 600 s after 360 s. A trace keeps N sessions running, with the sizes and pauses of the `agents` workload,
so 3% of replies reason at length. Prefill costs a twentieth for the first 100 s under every policy, so that cold starts are not what is measured. Replies still running 60 s after
the end are judged on their tokens so far. The script that does this is not in the repository. TTFT is that of every turn but a session's first.
We tuned on seeds 11 and 12. Seed 12 is hard: `5f4403d7` was only 97.8% good there at 250 sessions.

## Options, at 300 sessions

| Design | Seed 11: good; warm turns prompt; TTFT p50, p90, p99 | Seed 12 |
|---|---|---|
| The first design: 4 prefill servers, and a home takes a turn only if it has no other | 99.08%; not scored; 0.82, 3.87, 17.5 | 92.20% |
| **3 prefill servers, and a turn may queue for 0.7 s at its home** | **100%; 98.2%; 0.63, 1.43, 3.47** | 95.20% |
| 2 prefill servers, and a lower price for prefilling in place | 100%; 97.3%; 0.65, 1.51, 3.58 | |
| The bold row, with guests sent to the emptiest of twelve servers and not of two | | Fell to 85%; stopped |
| The same with 2 prefill servers and the lower price | | 96.83% |
| The same with 3, no price, and a queue of 1.5 s | | Fell to 84%; stopped |
| The emptiest decode server also prefills guests and cold prompts of up to 4 s | | Fell to 85%; stopped. With 2 prefill servers, 96.21% |
| The same for up to 1.5 s (2 prefill servers), or 12 s (3) | | Fell to 83% and 81%; stopped |

The two changes of the bold row were not run apart. We tried them because of this arithmetic. A stream holds its memory for as long as its steps take, and an emptier
server steps faster. So a larger decode pool lowers each server's fill by more than in proportion, even though it must then do more of the prefill. The fill fell from 86% to 79%,
and decode servers declined 163 offers for memory where they had declined 3,017. That matters twice, since a full home can neither take its turn nor load it for export.

Two prefill servers did as well as three, with short calls too (99.66% against 99.71% good, at 290 sessions and one short call for each turn). We kept three for the slack.

We expected guests and cold prompts to do well on decode servers, since the prefill servers were the ones declining. Instead the distinct share of all memory fell from 56% to 45%, and
recomputing rose from 3.6% of the time to 9.3%. We guess that a guest which is prefilled in place becomes a second home, and did not check. The code is in `a40ae94d`.

## Results on new seeds

[The manual](../docs/benchmarks.md#coding-agents) has them. The loads were tried in steps of 4% to 7%, and 300 sessions was the only step tried on seeds 101 and 103.
On seed 102, 318 sessions were 98.74% good. So the aim of 1.2 times was shown on two seeds, and on the third the ratio lies near it, at 1.19 as measured.
Mooncake's split was not tuned again, and its limit was not searched for.

With one short call for each turn and no session ids, seed 101 was 99.74% good at 300 sessions, with 98.4% of warm turns prompt. `5f4403d7` was 99.48% good at 250, and was not tried higher.
Long documents were 100% good before and after, at load 0.7 on 18 servers, which is below their limit. Chat had become worse, though
[for another reason](floods-by-work.md#a-full-fleets-largest-tenant).

## What is left

Just past the limit, most misses are sessions that lost their context and are then refused turn after turn, since a prefill server queues only one cold prompt.
The share of 15% is a constant that we chose on 18 servers. The pool finds its size only below that bound.

## The rules, and what each needs of the engine

| Rule | What it needs of the engine |
|---|---|
| **Each long conversation has one *home* in the decode pool,** which keeps it through pauses. A turn that finds its home full decodes elsewhere, and leaves no copy in that server's host memory | Host memory, KV events, and vLLM's `max_offload_tokens`, which needs a GPU and has not been tested |
| After a reply of over 4,000 tokens, the server that decoded it becomes the home | A one-token request that allows offloading again. Only simulated engines send it, so on vLLM that context stays only until GPU memory evicts it |
| **A home prefills its conversations' turns itself,** in the time by which its streams are ahead of their SLO. A turn may queue there for 0.7 s | Chunked prefill |
| **The decode pool follows a 30 s average of memory,** and grows when it is three quarters full. It leaves 15% of the servers to prefill if they are needed | Nothing |
| **Warm turns go first,** if the prefills that they overtake can wait | Nothing |
| **Past the limit, new conversations are shed before those under way** | Nothing |

A server whose streams fill its memory counts as busy, in `lane_time` and for the controller, however quick its steps are.

## The figures by seed

Simulated at `d62599ef`, on 18 tiered servers in one region, with `+noise` and `--shed 0`, for 600 s after 360 s. A fixed
number of sessions ran, on seeds that nothing was tuned on. [The journal](homes-for-agents.md) has the method.

| | Seed 101 | 102 | 103 |
|---|--:|--:|--:|
| Requests/s held for all | **8.02** | **8.24** | **8.15** |
| Held by the last release; and the next load tried, which was not | 6.55; 6.87 | 6.93; 7.45 | 6.46; 6.86 |
| Ratio of the loads held | 1.22 | 1.19 | 1.26 |
| Warm turns that are prompt | 99.1% | 98.8% | 96.2% |
| Later turns' TTFT at about the last release's goodput: p50, p90, p99, s | 0.49, 1.10, 2.27 | 0.50, 1.10, 2.10 | 0.48, 1.10, 2.20 |
| The same for the last release | 0.96, 3.30, 11.5 | 0.85, 2.51, 7.78 | 0.89, 2.90, 8.51 |

Our re-implementation of Mooncake held 6.25 requests/s on seed 101 with the last release's pods, so our lead is at most
1.28. Given our pods and homes (`mooncake,prefill_share=0.28,homes=1`) it held 7.73 there, and the same 8.15 as we did on
seed 103, so **no lead in goodput is shown.** On that seed 81% of its warm turns were prompt.

On 108 servers in six regions, this was held for all at 47.5 requests/s, with streams judged 30 s after the last request:

    lanternfall sim --fleet servers-tiered --scale 0.0125 --workload agents --load 0.92 --warmup 600 --seconds 300 --policy lanternfall+noise --shed 0 --seed 101
