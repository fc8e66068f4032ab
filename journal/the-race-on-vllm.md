# The race on real vLLM

We aimed to hold 15% more than the best router on real engines, and to be within 15% of the simulator's prediction.
**Both aims were missed.** The race found three faults of ours, and they are mended. After that no lead is shown, we lose when caches overflow, we
fall harder than a router past the limit, and the simulator is still too hopeful. [The loss was cured later](#why-we-lost-when-caches-overflowed-and-the-cure).
The first tables are in `docs/peers.md` at `5f4403d7`. All engines here are vLLM 0.32's CPU build with a two-layer model, four of them, on one core each.

## Why it never finished

On a CPU, NixlConnector moves its engine to the machine's last core, so all engines shared that one. The race now starts them
with `os.sched_setaffinity` disabled, and pins each to a core of its own. The first trial with such a cure held 4.8 requests/s, as did
`vllm-router` and round-robin, where the simulator had said 7.1.

## Why the simulator said 7.1

**The model had no cost for a request.** A router sends an engine one for each reply. We send one to render the prompt, one for
each slice, and more to move KV cache. Each but the first carries the whole prefix as JSON, which is parsed and hashed on the core
that runs the model. CPU ms, live, on a busy machine:

| Request | API server | Engine core, with its step of about 7 ms |
|---|---|---|
| One token, on 128 cached tokens | 5 | 12 |
| On 8,192 | 11 | 12 |
| On 14,336 | 21 | 19 |
| Rendering 6,000 tokens | 19 | 1 |
| Fetching 8,192 tokens | 13 | 35 |

Profiles now have `request_ms`. `calibrate` measures how long one more request holds up a running stream, which was 12 to 21 ms in
eight calibrations. It does not take the request's latency, since an engine with cores to spare parses one while it runs others.
The built-in profiles have 0, and so are unchanged. With 15 ms, and nothing else changed, the prediction for `peak` fell from 6.8
requests/s to 5.3, and for agents from 9.3 to 5.3. That is about the size of the error. The first trial's profile was not kept, so that
trial itself could not be predicted again.

There were two smaller errors. The simulated engine reused the KV cache of its own replies, while the real client sent made-up ones; now both are
sent made-up ones. And the prediction had no noise, and no wait at admission.

## What that showed about the scheduler

Our first live run had 65% good at 7.0 requests/s of `peak`, where `smg` had 91.5%.

- **Four engines were parted as if they were eight.** The rule used the region's quota, which is twice its size by default, though
  listed engines cannot grow. It now uses their number.
- **Prefill was paced by each step's spare time.** On a busy server that made slices of a block or two, each costing more than
  it did, and first tokens were late while streams were seconds ahead of their SLO. Where servers are not parted, streams now lend
  that lead, and a slice may have 150 ms of work.
- **The planner took a hand-off and a fetch for nearly free.** It now charges their requests.

Simulated goodput, requests/s, with noise and no shedding, mean of seeds 11 to 16, on the busy machine's profile:

| | `peak` | Agents |
|---|---|---|
| Before, with requests free | 6.8 | 9.3 or more |
| Before, with `request_ms = 15` | 5.3 | 5.3 |
| Not parted, with requests priced | 5.8 | 7.9 |
| **And streams lend their lead** | 6.6 | 8.8 |
| The same with no hand-offs | 6.8 | 8.5 |
| The same with no transfers at all | 6.8 | 8.8 |

So on these engines moving KV cache gains nothing. Prefill may take at most 60% of a server's time. At 90%, quotes promised
more than slices gave, and the agents' good share at 8.5 requests/s fell to 92.2%; at 75% it was 99.1%, and at 55% and 65% it was 100%.
Spending the lead faster, a higher decode limit, dearer hand-offs and looking at every pod each moved goodput by 2% or less.

## The routers' settings

One live run each, of agents, on the busy machine:

| Router | Hits | Good at 5.6 and 7.2 requests/s |
|---|---|---|
| `vllm-router`, `cache_aware`, threshold 4 | 50% | 90.8%, 68.2% |
| `vllm-router`, `consistent_hash` | 81% | 100%, 98.9% |
| `vllm-router`, `sticky_least_loaded` | 81% | 98.6%, 98.3% |
| `smg`, `cache_aware`, threshold 4 | 80% | 94.3%, 99.4% |
| `smg`, thresholds 2 and 1.2 | 76% | 98.6%, 96.1% |
| Ours, mended, lending up to 75% | 82% | 100%, 98.9% |

On chats, `vllm-router`'s cache-aware policy found no more than round-robin later did. So the client names each conversation in `X-Session-ID`,
which the two policies that did well need, and we do not read. At 8.9 requests/s we had 79.8% good, and `smg` 92.8%.

## What went wrong in the final race

I ran six races side by side on one quiet 32-core machine, with no pilot there. Its engines came out about five times slower at attention, and three
times slower for each stream, than those I had developed on. I do not know whether that was its CPU or the 24 engines' contention. A step then
held 45 to 170 requests, so one late request decided whether it was held, and the steps began too high for the routers. Two of `smg`'s runs were lost
to the time limit. **The race resolves neither a lead nor a loss of 15%.** It needs steps of some minutes, and lower ones.

## With caches that overflow

The engines had 524,288 tokens of KV cache each, and the conversations under way hold only 100,000 to 200,000 at such rates. So we ran
seeds 1 to 3 again with 57,344, live, on a machine with two to three times as much work as cores. **We lost:** to `smg` on `peak`, where it was level in one step
and ahead in all the others, and to `consistent_hash` on agents, in every seed. Every contender had a very bad run, probably when the machine was busiest, so the size of the loss is not known. No one held a step of agents, so we ran
them once more at a lower rate, as the machine grew quieter. All three then had 100% good, which is a tie that says little.

The hits depend less on the machine. Ours were below `smg`'s in seven runs of nine, and on agents below those of plain hashing in five of six. The simulator
predicted ours within 8 points, so this can be studied there. My guess, untested, is that moving a conversation leaves a second copy of its KV cache, which costs
nothing until the caches are full. We changed nothing in the scheduler for this race.

## The replies that differed

The first race counted five, and kept only checksums. It also counted a request once for each later contender, so they may have been fewer requests. It now keeps
the tokens, and asks an engine alone about the first that differs. What we have points to the engine's rounding, and not to a wrong answer:

- One request in 2,384 differed, at token 58 of 111 (agents at the lower rate, seed 2). Ours was the odd one, with a token whose logprob was 1.1e-5 below the best.
- One engine, with nothing in front, was given 144 prompts alone, again from its cache, and in batches of four. No reply changed, but the gap between its two
  best logits moved by up to 3e-5, even in float32, and that gap was under 1e-4 for 7 tokens of 21,600. That makes about one changed token in a million.
- In an earlier race of routers only, one reply of 428 differed too.

Our slices cut a prompt in more places than a router does, so we may meet such ties more often. One case cannot show that.

## What is left

- **The prediction is still too high:** we held at most 69% of it. The hits were as predicted, so the error is in time. Our API servers
  used about 100 ms more for each request than a router's, where some five more requests at the calibrated cost would be about 70. That cost is measured
  while the other engines idle, and at one length. Doubling it took only a tenth off the prediction, so it is not all. My guess, untested, is
  that a real slice also waits more steps than the one that the model gives it.
- **Past the limit we do worse than a router.** A request that no pod can serve on time waits at admission, and p99 TTFT reached 33 s,
  where no router's passed 10 s. The simulator shows the same waits.
- **Slices are the wrong tool for a few engines.** vLLM chunks a prefill itself at no such cost. Sending the whole prompt whenever the streams can
  afford it is the next thing to try. After that, rendering only a conversation's new turn.
- On a GPU the API server has its own cores, so `request_ms` should be near 0. That is not measured.

## Why we lost when caches overflowed, and the cure

My guess about second copies was wrong, or no longer held once the planner priced them. On three engines with 57,344 tokens each, at 3.8 turns a second of agents, we
had 36 to 42% hits to `consistent_hash`'s 35%, and computed fewer tokens. Yet we had 30 to 67% good, and it had 79%.

A log of every slice showed why. A slice was cut to the slack of the least advanced stream, so it had about 85 ms of work, and took about 70 ms more than that. Prefill
ran at under half speed, and once caches overflow, prefill is the bottleneck. Queues then ran late, and a pod with a late queue declined every new stream, even a warm turn of 20 ms.

Live, seed 1, 84 requests a run, on a busy machine:

| | Good, % | TTFT p99, s | Gap p99, ms | API servers, ms a request |
|---|--:|--:|--:|--:|
| `smg` | 10 | 15.4 | 240 | 112 |
| `consistent_hash` | 79 | 4.0 | 193 | 115 |
| Before | 67 | 4.0 | 201 | 169 |
| With fewer health checks, and logging of every slice | 30 | 8.0 | 207 | 196 |
| With fewer health checks, and `stream_interval` of up to 4 | 40 | 6.0 | 300 | 174 |
| Slices of 0.35 s for 80% of the time, no veto by a late queue, and copies five times as dear | 76 | 2.4 | 203 | 150 |
| The same with whole prompts, and no hand-offs | 58 | 2.4 | 251 | 138 |
| **Slices of 0.35 s that wait up to 0.12 s for the streams' slack, and no veto** | 94 | 2.7 | 203 | 143 |

The load is near saturation, so single runs differ widely, and the longer slices and the veto were not measured apart. The idea that won is to wait for slack
and not to shrink the slice: a stream that decodes at 12 ms a token gains 0.3 s on its SLO in 0.1 s. vLLM cuts a long slice into steps itself, so gaps hardly grow.
Whole prompts made short ones late and streams fall behind. Three new seeds (2 / 3 / 4) at `059aaad0`, with about 160 requests each and a load average of 37 to 62, gave:

| | | Good, % | TTFT p99 in the worst 16 s, s | Gap p99 in the worst 16 s, ms |
|---|---|---|---|---|
| `agents`, 2.9 to 3.9 requests/s | **lanternfall** | **96 / 63 / 99** | 3.3 / 10.6 / 2.4 | 245 / 251 / 201 |
| | vllm-router, `consistent_hash` | 51 / 47 / 59 | 6.0 / 19.7 / 6.4 | 201 / 234 / 227 |
| | smg, threshold 4 | 64 / 11 / 21 | 15.6 / 29.5 / 14.3 | 227 / 269 / 245 |
| `peak`, 3.3 to 3.4 requests/s | **lanternfall** | **97 / 99 / 96** | 4.2 / 2.2 / 2.5 | 200 / 156 / 151 |
| | smg, threshold 4 | 74 / 68 / 66 | 14.6 / 18.2 / 13.7 | 131 / 150 / 139 |

That was one load, so it gave no ratio. [docs/peers.md](../docs/peers.md#when-contexts-overflow-a-cache) has a later race up a staircase of loads, with [the door](the-door.md).

In the simulator, well past the limit (five seeds, agents / `peak`, 58 / 45% good before), these were tried one at a time: slices of 0.3 s, 65 / 52%; lending 80%, 58 / 53%; copies ten times as dear,
63 / 54%; no transfers, 62 / 47%; looking at every pod, 61 / 50%; letting late requests into pods' queues, 39 / 38%. The price of copies was left as it is.

## CPU on real engines

We aimed at 1.5 times `smg`'s CPU for all our processes, and **missed: it is 5.0,** from 5.6, on short calls at 13 to 16 a second. A router takes 7.5 ms there, and
our scheduler alone 9. CPU engines cannot be loaded until idling stops counting: from 3.6 to 13 requests a second, each further one cost the agents about 12 ms,
the scheduler 4 and `smg` 6, though those two loads had different prompts.

| One call, ms of CPU | Agent | API server |
|---|--:|--:|
| `/health`, `/v1/models` or one metric, on a new connection | 1.6 to 1.9 | 1.5 to 2.3 |
| The same on a kept connection | 0.9 | 1.3 to 1.9 |
| All metrics | 1.9 | 9.1 |

- **Kept:** an engine that is making tokens is checked every 2 s and not twice a second, and only the metrics that are needed are read. By the table, that saves each agent about 7 ms a second, and each API server 12.
- **`stream_interval`, rejected.** With the above it took agents from 30 ms a request to 24, and the above alone gave 24 to 26 at a higher rate. It raised the p99 gap from 200 to 300 ms, since an event then spans several prefill steps.
- **Kept connections, not built.** A request makes four calls: to render, to generate, and a check after each that the engine was not replaced. Keeping connections would save about 3 ms of 37, and a kept one may lead to a replaced engine.

## The race by seed

Three CPU engines with [the plugin](../docs/vllm.md#the-plugin) run a two-layer model, on one core each, and the contenders take turns with the same requests. The runs
were at `07b02300`, seed 2 a little earlier, on a busy 32-core machine.

`agents` are tool loops with contexts of up to 15,000 tokens. Goodput is the rate at which 99% of requests are good, interpolated between steps.

| Seed | Our goodput, requests/s | smg's | Ratio | Good at the top step, ours and smg's |
|---|--:|--:|--:|--:|
| 2 | 3.3 | 2.1 | 1.6 | 92% and 15% |
| 3 | 2.7 | 2.0 | 1.35 | 92% and 73% |
| 4 | 3.3 | 1.9 | 1.7 | 100% and 77%, a step lower |

A step has only 40 to 100 requests, so one late request can decide it, and the ratios are rough. Our p99 gaps are mostly longer.
[The journal](the-race-on-vllm.md) has the causes, and earlier races with chats and with vllm-router.

`calls` have about 900 tokens in and 120 out. These are milliseconds for each request, idle time included, in three alternating runs of `--traffic calls --rates 12,12 --step-s 13`. Every request was good.

| | Lanternfall | smg |
|---|---|---|
| Its own processes | 25, 30, 32 | 8.2, 8.2, 8.2 |
| vLLM's API servers behind it | 32, 38, 38 | 47, 48, 48 |
| **Together, over smg's** | **1.05, 1.23, 1.26** | |
| TTFT p99, ms | 391, 271, 195 | 185, 145, 98 |

On stock engines (`--no-plugin`), one run took 1.9 times smg's CPU, and only 40% of its requests were good. [The journal](the-door.md) says where the rest goes.
