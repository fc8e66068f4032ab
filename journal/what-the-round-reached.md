# What the round reached

Three pieces of work in release 0.4.0 had figures to reach. This page sets each aim beside what was measured, and says which parts were never built. **None of the three reached all of its aims.**

Rows marked *new* were run at `73a16748`, on seeds 9101 to 9103, which nothing was tuned on. The other rows repeat the latest figure of the entry that they link to, and were not measured again.

## Trouble at peak, and more from the same GPUs

These are live, unless they say otherwise.

| Aim | Figure | Method | Verdict, and the cause of a miss |
|---|---|---|---|
| Under the SDKs' retries, keep 80% at five times the capacity, and 50% at ten | 353 and 317 good a second at five times, and 215 and 234 at ten, where the capacity was 307 and 317 | [Two runs](what-the-last-runs-refused-and-lost.md#the-sdks-retries-and-a-regions-loss-live) of one scheduler, from 5 s into each surge | Met narrowly. The first 5 s collapse, that capacity is a low estimate, and [an earlier run](a-leaner-reply-path.md#short-turns-in-a-flood) kept 65% at five times |
| A p99 pause under 1.5 s after a freeze | 0.84 s after a freeze of 0.5 s, and 2.5 to 3.2 s after one of 8 s | [Two schedulers](leaving-in-a-crowd.md#when-one-freezes-or-is-killed), with 850 streams each | Met for the short freeze. **Missed** for the long one, as for a kill |
| The same after a kill | 2.1 to 2.4 s | [Two runs](holding-a-region-live.md#measured-again-with-no-change-aimed-at-them), with one survivor | **Missed.** A survivor's core takes over only 450 streams a second. More survivors were not measured |
| Under 3 s after a region's loss | 5.1 and 6.1 s | [Two runs](what-the-last-runs-refused-and-lost.md#the-sdks-retries-and-a-regions-loss-live) | **Missed.** The KV cache is lost too, and the longest prompts take that long to prefill |
| The simulator charges a resume its CPU | 1.1 ms, and more for a long prompt | `lanternfall_lab/sim/api_server.py` | Met |
| A p99 gap of at most 230 ms, with a fifth of the nodes on half their CPU | 226 ms, and 245 ms in the first 5 s | [One run](trouble-at-peak.md#nodes-that-stutter) | Met in that run. [Large fleets](../docs/benchmarks.md#large-fleets-live) on hosts that withhold CPU time still miss 250 ms |
| 95% good from 10 s after a surge | 100% after twice the load, 96 to 97% after five times, and 90 to 94% after ten | *New.* [Simulated on 18 servers](trouble-at-peak.md#letting-go-after-a-surge), from 10 to 20 s after each surge | Met after twice the load, and after five times on these seeds, though earlier ones had 92 to 97%. **Missed** after ten times, since the surge's own streams still fill the fleet |
| 95% good within 45 s of killing every node, at load 0.85 | Reached 40 and 45 s after the kill | [Two runs](trouble-at-peak.md#a-cold-start) of `peak` on 36 servers | Met there. `target` has more context to compute again, and 1,440 servers at load 1 were [16% good for 80 s](holding-a-region-live.md#the-cold-start-and-the-preemption-simulated) |
| A new pod serves without the store's majority | It does | [A live test](../tests/cluster/test_joining_without_a_majority.py) | Met |
| A scrape takes under 20 ms with 200 models | 14 to 19 ms, and 24 ms for the first | *New.* The CPU time of nine [renderings](trouble-at-peak.md#scrapes), without the socket's writes | Met, but for a scheduler's first scrape |
| Limits follow the largest window, and count nothing inside strings | They do | [Tests](../tests/api/test_long_contexts.py), and [live runs](limits-on-a-body.md) | Met |

These are simulated, with `+noise` and `--shed 0`. Streams that still ran 20 s after the last request were judged on their tokens so far, and requests that still had no token count as missed. The runs of `evacuation` went on to their end.

| Aim | Figure | Method | Verdict, and the cause of a miss |
|---|---|---|---|
| Twelve models on 216 servers hold load 0.95 for all | 97.03, 96.79 and 97.13% good, and 90 to 95% for the worst model | *New.* 240 s after 180 s. [Four earlier seeds](holding-a-region-live.md#measured-again-with-no-change-aimed-at-them) had 97.6 to 98.4%. One of them gives 98.10% at `6220c825`, for 97.94%, so the drop is probably the seeds' | **Missed.** 2 to 2.5% were refused while 15 to 17% of lane time was idle. [A small pool's shortage is over](twelve-models-at-the-limit.md#where-the-misses-and-the-idle-time-are) before a server can change model, which takes 13 s. [Load 0.9](more-from-small-pools.md#the-final-figures) was once held on two seeds of three |
| The same on 1,440 servers at 1.05, for 120 s after 240 s | 97.16% of 461,376 requests were good, and 93.4% for the worst model | *New.* [One region, on seed 9101](twelve-models-at-the-limit.md#the-whole-run) | **Missed.** Two bursts in all traffic filled the fleet. Between them 1.2 to 1.9% still missed, most of them late |
| 40 models are held for all at load 0.6 | 99.76, 99.64 and 99.79% good, and 98.9% or more for the worst model | *New.* Three regions of 72 servers, for 600 s after 180 s | Met on all three. [Over three minutes](holding-a-region-live.md#forty-models), a surging model can miss |
| Of 200 models, those with 90% of the requests stay 99% good | Those 30, 52 and 35 models were 97.6, 92.8 and 97.1% good together, and the worst of them 90%, 0% and 84%. All requests were 85 to 91% good, where 39% had been | *New.* The same fleet, for 180 s after 330 s. [An earlier seed](more-from-small-pools.md#the-final-figures) had 99.3% together, over 90 s | **Missed.** About 45% of lane time was idle. We infer that rare models' servers hold it, and did not trace it. On the second seed, the 90% reaches into models that take turns |
| Agents stay 99% good as one region of three goes, with notice | 99.96, 99.94 and 99.91% | *New.* `--workload evacuation`, for 240 s after 420 s. [With no crossing](evacuating-a-region.md#the-result), an earlier seed was 97.3% | Met, and held for all |
| The worst minute of 24 hours is 95% good | 80.9 and 89.1% on the two seeds that had missed, and 91.0, 99.5 and 97.2% on the new ones | The fluid model at `6220c825`. Before the sizer spread its spot pods, those were 82.8, 90.7, 95.7, 99.3 and 97.2% | **Missed** on three days of five. In [the one that we traced](twelve-models-at-the-limit.md#a-real-day-and-dollars), two reclaims overlapped. With `v=0.15` those three days had 97.3, 96.5 and 98.4%, for 7 to 11% more dollars |
| $2,250 for a million good requests of `day`, with surges held as often | $2,525, where it was $2,524 | The fluid model at `6220c825`, on the aim's own seeds, 4001 to 4004 | **Missed, with no gain.** The reserve that holds a first surge costs the difference |

| Part of the plan | What became of it |
|---|---|
| Split recovery out of the planner, and give each model its own rules | [Done](two-planners-and-a-models-abilities.md) |
| A thinner margin, and vacating servers that left the decode pool | [Done](more-from-small-pools.md#inside-one-pool). Work inside a pool gave most of the gain |
| Price an idle server against the requests that it displaces, and use fewer pools | [Tried, and neither helped](twelve-models-at-the-limit.md#on-216-servers). The price was only a weight on a model's refusals, and its code was not kept |
| Rare models take turns | [Done](more-from-small-pools.md#rare-models) |
| Learn the surge reserve from past days | [Built in the lab](twelve-models-at-the-limit.md#a-real-day-and-dollars). It saves 9%, and loses the first large surge |
| Stop probing links that KV cache cannot afford | [Done](twelve-models-at-the-limit.md#a-real-day-and-dollars), as one probe a minute |
| Tune on several mixes and bursts of models | [Tried late, and only in the fluid model](twelve-models-at-the-limit.md#other-mixes). The weights that ship were tuned on `target` alone |
| Check live what more frames cost | [About 6% more CPU](trouble-at-peak.md#nodes-that-stutter) while nodes stutter. The thin margin's frames were only counted, and not timed live |

## Halving the CPU of a request

Ratios are of the medians of three alternating live runs against `130ed6e0`, on Python 3.11.

| Aim | Figure | Method | Verdict, and the cause of a miss |
|---|---|---|---|
| A scheduler's CPU a request: 0.55 | 0.89 | [`make bench`](where-the-time-goes.md#make-bench-for-the-release) at `2c8e7698` | **Missed.** A quarter is writes that the limit on gaps forces. The rest is flat, and runs [seven times slower after a sleep](what-sleeping-costs.md#the-limit) than in a loop |
| The whole cluster's cores: 0.55 | 0.77 | The same | **Missed,** for the same reasons |
| One cell's CPU a request: 0.55 | 0.74 | [`one_cell`](what-sleeping-costs.md#each-run-against-031) at `0762df35` | **Missed.** A pod wakes for each step of a request, at 150 µs or more a time |
| Its idle cores: 0.33 | 0.38 | The same | **Missed.** Idle schedulers and the store take two thirds of what is left |
| Its internal packets a request: 0.5 | 0.56 | The same | **Missed.** It sends 37, and the promises need 26. Linux will not delay acknowledgements until the next frame |
| Goodput, p99 first token and p99 gap are no worse | In the cell, 98.2% good for 97.1%, 6.1 s for 5.6, and 212 ms for 216 | The same. On `make bench` the p99 first token was 3.7 s for both | **Missed** for the cell's first token. Fewer requests are refused, but we did not show that this is the cause |
| Report the ratio to `7c00cd5` | 1.36 for a scheduler, and 1.37 for the cluster | [`make bench`](where-the-time-goes.md#against-the-first-version) at `be52114d` | Reported |
| A chat makes 600 Python calls | 1,025, from 1,240 just before the work on the reply path. A narrower count gave 1,066 at `130ed6e0` | [Counted in virtual time](a-leaner-reply-path.md#a-frozen-request-and-batches-of-events), at `73a16748` | **Missed.** About 700 are outside the reply path |

| Part of the plan | What became of it |
|---|---|
| Count first, and bound the counts in CI | [Done](cheap-steps-for-cpu.md#the-rigs) |
| Ticks, resting pods, lasting connections, cheaper reviews, and Python 3.14 | [Done](cheap-steps-for-cpu.md#what-each-step-gains-alone) |
| Two schedulers hear a cell's pods | [Done with one](watchers-and-tables-of-pods.md#one-watcher-a-cell). A failover's pause was checked again in simulation, and the loss of a cell's schedulers [in one drill](one-region-and-the-racks.md) |
| Keep the table of pods in columns | Tables travel as packed rows. **Ranking in columns was only sketched,** since the planner needs objects. [Lists are ranked when a plan needs them](watchers-and-tables-of-pods.md#ranking-when-a-plan-needs-it) instead |
| Rebuild the reply path | [Done](a-leaner-reply-path.md#changes-of-design) for the table of transitions, the timers, the admission queue and the recorded stories. A frozen request with batches of events is [in the lab](a-leaner-reply-path.md#a-frozen-request-and-batches-of-events), and adds 2% more calls. **A stream with no I/O, and the resolver as one machine, were [not built](a-leaner-reply-path.md#not-built)** |
| One resuming machine for the client and the front | [Done](one-call-for-client-and-front.md) |
| Follow the bottleneck, with a relay thread in C if that is what is left | [Compilers, huge pages and fewer wake-ups](what-sleeping-costs.md#what-was-dropped) were tried. The thread was only prototyped, and saved 0.3 to 0.5 ms a request, much of which ticks save too |

## Continuing streams, and moving KV cache, on real vLLM

All of this is live, on vLLM 0.32's CPU build with small models. No GPU was tried.

| Aim | Figure | Method | Verdict, and the cause of a miss |
|---|---|---|---|
| 100 cut streams with tools, schemas, reasoning and penalties complete validly in bfloat16, after SIGTERM and after `kill -9` | 107 of 107, and 108 of 108 | [A test](../tests/real/test_continuing.py) at `73a16748` | Met |
| In float32, continued greedy and seeded replies equal undisturbed ones | All 24 did, of which 22 were continued | [The same file](continuing-a-reply.md#results) | Met. On crowded cores that test once failed, because four streams were made again on its stock engine, and not continued. It passes at `663cf525` |
| Two regions use each of the four transports where it is cheapest, and give one engine's tokens | They do | [A test](../tests/real/test_shelf.py), over an emulated link | Met |
| No second is over the link's share, through a collapse, a flipped bit and a sender's death | None was | The same | Met. One run found that a gate could overrate a collapsed link, and lose a second transfer. That is mended, and the test passes at `663cf525` |
| A continued stream pauses for at most its prefill and 1 s | 0.07 to 0.81 s with up to 2,000 tokens delivered, and **3.8 s** for a tool call with 7,000 | [`continued_pause`](continuing-a-reply.md#results), one run each | **Missed** for long chats. Each delivered token goes through the parsers again, at 0.4 to 0.5 ms, so the limit is about 2,000 tokens. A crowd of 36 on shared cores paused for up to 4.8 s |
| A layered first token comes within 15% of the longer of prefill and wire time | 3 to 9% in three settings, and **12 to 35%** with a short prefill on a fast link | [`layered_first_token`](the-shelf.md#first-tokens-by-model-and-share). One of the three was up to 54% over by another yardstick | **Missed** in that setting. The round trip, the load and the last block take 12%, and the saving shares the engine's only core |
| `calls` takes at most 1.2 times smg's CPU | 1.05, 1.23 and 1.26 | [Three alternating runs](the-race-on-vllm.md#the-race-by-seed) at `07b02300` | **Missed** in two runs of three, though their mean is 1.18. Our own processes take 25 to 32 ms to smg's 8, probably in wake-ups |
| Publish the goodput as a ratio to smg's | 1.35 to 1.7 | The same race, on three seeds of agents whose contexts overflow the caches | Reported. The steps are short, so it is rough |

| Part of the plan | What became of it |
|---|---|
| One distribution, which the chart installs, a pod tries, and `status` shows | [Done](../docs/vllm.md#the-plugin) |
| Continue a reply, with logprobs and hidden reasoning. On stock engines, go on at once with plain sampling, and ignore unknown fields | [Done](continuing-a-reply.md#decisions). Replies with `n` above 1 are still made again |
| The shelf | [Done](the-shelf.md#options), with copying code of our own, since vLLM's offloading has no layer hooks and refuses a CPU. It refuses tensor parallelism, which most large models need |
| Compression, and computing the head while the tail arrives, if they win | [Not built.](the-shelf.md#left-out) Compression was prototyped, and the other was not tried |
| `stream_interval` on stock engines | [Built, and taken out,](the-shelf.md#left-out) since it lengthened gaps. So without the plugin, `calls` still takes 1.9 times smg's CPU |
| The door | [Done](the-door.md) |
| Route by host memory | [Done](the-shelf.md#host-memory), but a plan does not allow for the load, and it is off beside a shelf |
| Serve through the Rust frontend | [Done](../tests/real/test_rust_frontend.py), without the plugin's abilities |
| The stand-in engine has the same abilities | Done. The campaign through the API draws continuing, the door and the shelf |
