# Running lanes nearly full

**Problem.** Goodput is set by the load at which 1% of requests stop being good. Cache decides how much work there is;
this is about how close to 100% the lanes can run. All figures are simulated: `peak` on 24 pods in six regions, seed 1.

**Order by slack.** A request's limit is 500 ms plus twice its cold prefill, so a long prompt has seconds to spare and a
short one a few tenths. Each pod starts prefills in order of their latest start, and admits one only if, played forward,
the queue keeps everyone on time. That alone held 94% of lane time.

**What went wrong, in order.**

| Symptom | Cause | After the fix |
|---|---|---|
| 26% refused at half load, with half the lanes idle | The later chunks of a *running* long prompt counted as queue, so pods looked overrun | None refused |
| Pods declined 18% of offers with only 0.15 s queued | The admission test ignored batching. Lanes ran long shared iterations, so one at a time they seemed unable to keep up with short requests | With the changes below, load 0.92 went from 92.5% good to 99.7% |
| In overload one region took nearly all refusals (71% good, the others 99%) | Fairness marked whole tenants as "only where in nobody's way". Other regions' schedulers kept every queue just long enough to shut them out, and the refusals kept the mark on | Only a tenant's excess is marked, and the mark decays |
| Live, 25% of the busiest region was late | A full pod starts each prefill at the last moment, and the margin for delivery was 20 ms. Busy schedulers lagged by more | Each scheduler measures its own lag and sets it aside |

**Whom to refuse.** A full fleet left alone refuses short requests, which frees nothing. Refusing the costliest 3.5% of
each length band while saturated, in a 40 s run a little above capacity:

| Refuse from occupancy | Good | Refused |
|---|---|---|
| never | 90.5% | 9.1% |
| 1.3 | 94.4% | 5.3% |
| 1.15 | 95.9% | 3.9% |

This is a choice about people as well as a trick: near its limit the fleet turns away up to 0.8% of requests,
all of them long and cold, so as to serve several percent more. The first version estimated the 3.5% and had no budget;
on a short trace it refused 7% of the longest band and so lost a load that it could have held. Budgets now make that impossible.

**Prices.** Each of these moved the good share by under 0.1 point at 97% of lane time: the weight of declined work in a pod's
occupancy (0, 5, 15), the slope of a region's price (2, 4), and of a pod's (0.7, 2). A dearer delay (0.15 to 0.5 lane seconds a
second) cut forwarding from 32% to 26% and changed nothing else. We had expected these to matter most.

**Overload.** At 1.45 load on one region, 371 requests a second were good, against about 385 at goodput.

**A trap that `peak` did not show.** On `tool-loops` (a dozen quick turns, 85% reusable) a cold start above capacity never
recovered. Long cold prompts have the most slack, so they filled every queue; cheap follow-ups were refused; and a refused
conversation comes back cold. We were well behind the `llm-d` baseline there, and only running the other workloads showed it.
Triage's budget now grows with the share of requests that find no room. On 12 pods, seed 1, 20 s after a 25 s cold start:

| | Good | Hits | Median first token |
|---|---|---|---|
| Fixed budget | 46.1% | 76.2% | 1,543 ms |
| `llm-d` | 59.7% | 85.0% | 1,760 ms |
| Growing budget | 75.9% | 84.2% | 420 ms |

Triage now looks at the whole fleet's occupancy, from 1.3. Judged by one region's, it refused 0.7% of requests in a live run
with 6% of lanes idle.

**Where triage costs.** On `long-documents`, refusing a document's first question only moves its prefill to the second. After an
overloaded cold start that left hits at 84.3%, against 86.1% with triage off and 85.3% for `llm-d` (12 pods, load 1, all held).
We first blamed copies recomputed in other regions, and charged rent for them: at 0.5 nothing changed, and at 3 it gained half a point, so it was left out.

The budget first grew by 8 times the share that found no room. That left us 4% behind `llm-d` on `tool-loops`, because more of
the conversations refused during the cold start were still coming back cold. At 3 times, deep overload is much the same (75.1% good
against 75.9%), `peak` at its limit is unchanged (99.1% both), and `tool-loops` holds the load that `llm-d` does.

**The return from an overload** (`surge`, 24 pods, seed 11, with the factor at 8). For 50 s about 1,800 requests a second came, 1.5 times
goodput, and 1,565–1,648 a second were good: more than goodput, since the costly ones were refused. In the three ten-second spans after it
ended, 95.3%, 99.1% and 99.7% were good. No accepted stream failed. Again at `b8437fe`, with 1,950 a second (`--scale 0.05 --load 0.97
--warmup 150 --seconds 120`): 1,640–1,763 were good, then 93.4%, 98.9% and 99.2%. The minute from 10 s after was 99.19% good.

## Refusing too early in a large fleet

Live at full size, triage spent nearly its whole budget while 6–8% of lanes stood idle. The simulator showed it once it had the size:
on 96 pods it refused 0.7% with 2.8% idle, and with 32 schedulers a region 0.27% with 7.8% idle. Mean occupancy counts queues, and many
schedulers with stale views make queues at some pods while others rest. Saturation is now any two of three signs: queues, under
2.5% of lanes idle, and requests finding no room. The budget rose from 0.8% to 0.9%, and from 3.5% to 4% of a band; at 1,279 a second on 24 pods a budget of
0.95% made 99.09% good against 98.85%, because each long refusal replaces several short ones.

## The trap was our own fairness

After a cold start on `tool-loops` we refused for 130 s, and `llm-d` for 90. Good requests from 60 s to 80 s (12 pods, seed 1), and
on `long-documents` from 100 s to 140 s:

| | `tool-loops` | `long-documents` |
|---|--:|--:|
| As it was | 49% | 90–92% |
| `llm-d` | 90% | 96% |
| Triage's budget grows faster | 48% | |
| Pods count a long prefill's wait several times over | 89–95% | 97–98% |
| The same, but only during an overload | 48–51% | 90% |
| Fairness holds back a tenant's costliest first | 72% | 98% |
| Fairness switched off | 95% | 98.6% |
| **Fairness holds back no more than the overload calls for** | 95% | 99.2% |

**Wrong guess.** I blamed long prefills for using up their slack and shutting short ones out. Making pods wary of them worked, and
nearly went in, though it cost the synthetic trace a point (98.75% against 99.82%). It was only when it did *nothing* once tied to triage's
measure of overload that I asked who was doing the refusing. Fairness had marked up to 95% of all traffic as "only where in nobody's
way", at random, and was letting go at 3% a second. Marked requests bypass triage, and long ones can wait for a free lane while short ones cannot.
So cheap follow-ups were refused and came back cold. The wariness is gone. Fairness now has a floor tied to the share being served, picks by
cost, and never marks a tenant who asks for less than its share of that. A small tenant beside a flood is served 97% of the time, over 20
phases of the same story, against 80% before. The baselines share this code.
