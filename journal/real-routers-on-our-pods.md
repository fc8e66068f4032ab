# Letting other routers drive our pods, fairly

**Problem.** Our baselines are re-implementations, and the CPU target was set against peers that relayed one token an
event. Both needed checking against the real programs. The results are [below](#the-final-figures), and later ones in [docs/peers.md](../docs/peers.md); all figures here are live,
on 32 cores that were shared with other work.

**Where the door goes.** A second entry into the pod's core would have to be kept in step with the first. Our own
front door would give routers signed ids, and so our resume. Chosen: a tiny scheduler in the pod's process, which sends
ordinary offers under the pod's own name. The core did not change, so any policy's pods can stand behind it.

**Wrong guess: that we would use half of the best peer's CPU.** Peers had measured 11–27 ms a request. At the same tokens
per event smg takes 2.4–2.7 ms on chat traffic and we take 2.3–2.7; on fixed requests, 3.1–3.9 against 2.6–3.4. Most of the
expected gap was batching, which a pod can give to any router. What remains ours is tokenising within the same budget.

**Four ways in which the first comparisons were unfair or wrong.**

| Tried | Measured | Now |
|---|---|---|
| No `/tokenize` at the door, since vllm-router sends every prompt to every pod's | Its CPU fell from 5.1 to 4.4 ms, but its hits fell from 44% to 35% and its goodput from 238 to 172 | It is served |
| The decode pod makes a hand-off's last, partial block again | That is 20 ms of the scarcest lanes for each request. smg was 76% good at 159 requests/s (seed 0); with the prefill pod doing it, 99% at 156 (seed 1) | The prefill pod does it |
| Four runs at once beside other load tests, judging replies as they ended | Every contender collapsed at 143 requests/s in the same ten seconds; we were 1% good at 244. In simulation the same rate gives refusals and 67% good | Replies are judged afterwards, and each run records its lag and the load average |
| Steps up to 209 requests/s | We and smg both held the top step | Steps go to 272. We still held that twice, so they should go higher |

**It found a delay of ours.** On pods that take no time our first token took 9.9 ms, against smg's 6.1 and Dynamo's 5.0.
Schedulers gathered frames for 4 ms, first tokens included. Without that wait: 4.1–5.2 ms against smg's 4.7–7.3.

**Not settled.** With prefill pods, the routers' goodput follows the machine's load: smg held 156 at a load average of 40,
85 at 75, and 61 at 57; on stock pods it once failed the lowest step. Seed 0's router runs were repeated after the second
fix above (before it: vllm-router 107, smg 107, smg on stock pods 134), and three of seed 2's were run late, because a port clash
stopped the series. That mode needs a quiet machine. The routers were not tuned, and neither was given cache events.

**Why steps.** A search for the highest held rate takes some five runs for each of 30 cells. One rising run gives a
ranking in two minutes, at the price of figures too high to compare with a ten-minute run's.

**A tool's own slip.** guidellm once reported 199 of 200 requests, with the last still listed as in progress and no error. Its
test allows that one, and counts all 200 at the scheduler instead.

## The final figures

The manual gave these for release 0.2.0.

### First tokens at a busy scheduler (`--trials busy`)

The `busy` trial is ours alone. A crowd of 6,000-token requests, of 70 writes each, is tuned to keep a scheduler 70% busy, while a client
times 1,000 first tokens from pods that take no time. The times include that client and the pod; idle, they are 3.7 ms and 5 to 6 ms.
Our aim for the p99 is 10 ms.

At `e969e01`, on five cores of a 32-core AMD machine at a load average of 28 to 29, it missed that aim in all three runs:

| Scheduler's CPU | Requests/s | CPU ms/request | First token, p50 ms | p99 ms | Failed, of 1,000 | KB for each open stream |
|---|---|---|---|---|---|---|
| 68 / 68 / 72% | 226 / 230 / 227 | 3.0 / 3.0 / 3.2 | 4.9 / 5.4 / 6.2 | 18.9 / 16.7 / 17.3 | 0 / 0 / 0 | 21 / 21 / 23 |

The trial needs 70% of a core, and **it failed at `c4c23f6`** on the machine described below, where the scheduler got at most 60%. The crowd
therefore kept growing, and the timed requests failed or waited for a minute. The runs above had the CPU that they needed, so they do not test that.
A scheduler that is held to half a core now refuses the excess, and answers `/health` within about a second.
The trial would still fail there, since its timed requests are among those refused.

**The three comparisons below are from `c4c23f6`, on a very busy machine:** 32 cores shared with other work, at a load average of 61 to 113,
with seven runs at once. Seeds are 0, 1 and 2, and shedding is on, as it is by default. Survival, hits and memory can be trusted. CPU times
are inflated for all, so compare them only within a table. Goodput and latency are rough, since every process was short of CPU.

### Goodput and CPU on chat traffic (`--trials stairs`)

`peak`'s traffic with shorter pauses, rising in 10 s steps from 61 to 272 requests/s. Goodput is the highest step with
99% good. Short steps flatter everyone, so do not compare it with the goodput in other documents. CPU, hits and
memory are read at 61 requests/s, where events carried the same 7.6 tokens for all (5.8 to 6.9 with prefill pods).
No token was wrong and no stream lost.

| Mode | Contender | Goodput, requests/s | Prefix hits, % | CPU ms/request | RSS MB |
|---|---|---|---|---|---|
| regular | **lanternfall** | 159 / 194 / 194 | 45 / 42 / 43 | 3.1 / 2.7 / 3.1 | 327–333 |
| | vllm-router | 159 / 126 / 158 | 44 / 42 / 42 | 5.7 / 5.2 / 5.1 | 307–314 |
| | smg | 214 / 194 / 158 | 44 / 42 / 42 | 3.2 / 3.0 / 3.2 | 159–162 |
| 3 prefill, 1 decode | **lanternfall** | 159 / 84 / 133 | 45 / 42 / 43 | 3.2 / 2.9 / 3.1 | 328–334 |
| | vllm-router | 85 / 62 / 61 | 43 / 41 / 42 | 6.9 / 6.3 / 6.6 | 417–437 |
| | smg | 85 / 62 / 84 | 39 / 41 / 38 | 4.1 / 3.9 / 4.3 | 244–246 |

Every contender held less than it did at `ae6419f`, at a load average of 34 to 102. There, in regular mode, we held 272 / 213 / 272 and smg 238 / 238 / 239.

The second mode overstates our lead. Behind a router the one decode pod also tokenises and writes HTTP, in Python, so a
busy machine hurts the routers more.

At the top step, 272 requests/s, every contender collapsed. In regular mode 0 to 13% of our requests were good, and 5 to 55% of smg's. To see
whether our code had got worse, we ran it beside `30afe4a`, with two seeds, at a load average of 45. In regular mode it held 214 / 238 against 238 / 238, and
had 80 / 82% good at the top step against 78 / 77%. With prefill pods it held 159 / 156 against 189 / 156. So the machine explains most of the fall.

Our CPU is the scheduler's alone. It includes tokenising, hashing and signing, which the routers leave to pods. It leaves out our pod agents and the store.

### Is our `smg` policy like the real one?

`--policy smg` is a re-implementation that comes with stock pods, so here the real smg drives those too.

| Mode | | Goodput, requests/s | Prefix hits, % |
|---|---|---|---|
| regular | real (`smg-stock`) | 214 / 156 / 158 | 44 / 41 / 42 |
| | ours (`smg-copy`) | 159 / 126 / 158 | 44 / 42 / 43 |
| 3 prefill, 1 decode | real | 85 / 0 / 84 | 40 / 41 / 38 |
| | ours | 189 / 126 / 194 | 44 / 41 / 42 |

It finds at least the same hits. It is meant to err in smg's favour: it has an exact index, and refuses what would be late. At `ae6419f` it
never held less than the real one, but here it did in two regular runs of three. With prefill pods it also held more than our own policy, in
all three runs. We have not traced either result.

### One shape of request (`--trials probe,latency`)

6,000 tokens in and 300 out, at 100 requests/s. Then `kill -9` of one pod, and later of the router, each under 200
streams; a stream survives if it comes whole and exact. Latency is the time to a first token from pods that take no
time. Straight to a pod's own vLLM API, which tokenises, it was 4.7 to 9.1 ms.

| Mode | Contender | Tokens/event | RSS MB | First token, p50 ms | p99 | Survive a pod, % | a router |
|---|---|---|---|---|---|---|---|
| regular | **lanternfall** | 4.3 | 315–317 | 5.4 / 8.1 / 7.5 | 12 / 26 / 15 | 100 | 100† |
| | vllm-router | 4.3 | 214–220 | 12.8 / 18.4 / 16.8 | 33 / 73 / 35 | 78 / 72 / 78 | 0 |
| | smg | 4.3 | 106–109 | 5.7 / 9.8 / 7.6 | 19 / 20 / 17 | 80 / 78 / 74 | 0 |
| | Dynamo | 1.1 | 464–498 | 4.7 / 8.6 / 6.2 | 13 / 17 / 21 | 100 | 0 |
| 2 prefill, 2 decode | **lanternfall** | 4.3 | 316–318 | 4.9 / 9.8 / 6.9 | 14 / 22 / 22 | 100 | 100† |
| | vllm-router | 4.3 | 234–243 | 15.6 / 29.8 / 15.0 | 32 / 87 / 40 | 49 / 44 / 50 | 0 |
| | smg | 4.3 | 121–126 | 8.9 / 17.0 / 9.9 | 22 / 40 / 34 | 46 / 52 / 50 | 0 |
| | Dynamo | 1.1 | 470–489 | 9.6 / 10.5 / 7.6 | 29 / 21 / 27 | 100 | 0 |

† Only because the client resumed at a second scheduler. With the stock OpenAI SDK, none of ten streams survived.

Behind vllm-router and smg, the survivors are just the streams on other pods. Dynamo (`--migration-limit 3`) relays four
times as many events, so its CPU is not comparable, and its tokens are random, so they were not checked. Our CPU and memory are
again one scheduler's, without the pod agents and the store.

### Real clients

`make test-real` also runs aiperf 0.13.0 and guidellm 0.8.1, unmodified, against the `laptop` fleet, and holds their
means against the schedulers' own `/metrics`. The test has both command lines; set
`MOONCAKE_TRACE` for aiperf. One earlier live run each, of 200 requests with no errors, in ms:

| | First token: theirs, ours | Each later token | Whole reply |
|---|---|---|---|
| aiperf, replaying Mooncake's conversation trace | 1,638, 1,598 | 24.2, 24.2 | 10,110, 10,069 |
| guidellm, 10 requests/s of 4,000 tokens in and 100 out | 384, 382 | 23.8, 23.8 | 2,741, 2,738 |

A client's clock starts before it has connected and sent its prompt, and ours when the first byte is read.

## The scheduler alone, by run

    lanternfall peers --trials cost,turns --modes regular --contenders lanternfall,smg

This measures only the router or scheduler, in front of four simulated pods, and leaves out our pod agents and store. In
`cost`, 300 requests arrive a second, each with 6,000 tokens in and 300 out. In `turns`, 50 a second each add a little to a
cached context of about 120,000 tokens. These are three runs at `fe3cbcba`, on one 32-core AMD machine.

| | `cost`, CPU ms a request | Failed, of 8,700 | `turns`, CPU ms a turn |
|---|---|---|---|
| smg | 4.56, 3.93, 3.72 | 0, 0, 0 | 4.5, 4.2, 4.2 |
| Our scheduler | 2.91, 2.77, 2.95 | 1,466, 8, 380 | 6.2, 7.7, 7.0 |

In `cost` our scheduler is at the limit of its one core, where smg had twelve. Failed requests count too, which flatters us.

## Setting the trials up

    make peers        # installs the routers under .peers/ (800 MB), then runs `lanternfall peers`: about two hours

That also measures goodput, latency and survival of a killed pod or router, and runs Dynamo's frontend on its own mocker.
[The journal](real-routers-on-our-pods.md#the-final-figures) has those results for 0.2.0.

Other routers can drive simulated pods because of `pod_doors = true` in a fleet file. Each pod then also answers as a vLLM
server at its URL in `cluster.json`, to any tenant's key, and queues for up to 20 s instead of refusing. A pod that reaches no scheduler answers `503`.

Each program has an environment of its own: `make .peers/NAME`, for `routers`, `dynamo`, `vllm`, `aiperf` or `guidellm`. Dynamo
is installed without `aisimulate`, which fetches a wheel from elsewhere, and vLLM without `torchvision`, which breaks its
import. vLLM needs PyTorch 2.13.0's **CPU build**, so point pip at PyTorch's CPU index, or pass `TORCH=` the path of that wheel.
