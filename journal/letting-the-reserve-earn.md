# Letting the reserve earn

**Problem.** A quarter to a third of a sized fleet's lanes are idle, as a reserve against surges and reclaims. Work that can wait an hour could run there for nothing. But `flex` work was served at
once and counted as demand, so the sizer rented pods for it, and a reserve on top of those. [docs/controller.md](../docs/controller.md#letting-the-reserve-earn) has the rule. [The final figures](#the-final-figures) are below.

Unless a line says otherwise, figures here are simulated, on `servers-tiered`, with `+noise`, `dpp` and the default shedding, for 600 s after 120 s. We tuned on seeds 1 to 3.

## Why the first try raised the bill

[It](safe-sizing.md#letting-the-reserve-earn-tried-and-taken-out) cut rent and raised the bill, and we had guessed at egress. We ran that commit again with the two apart. `flex-day` at scale 0.025, seed 1:

| | Rent | Egress | Dollars per million good | Good | `flex` TTFT, p50 and p99 |
|---|--:|--:|--:|--:|---|
| `flex` served at once | $527 | $7 | 2,231 | 99.95% | 0.4 s, 6 s |
| The first try, on its own older code | $434 | $51 | 2,033 | 99.64% | |
| **Deferred, paying no egress** | $442 | $7 | 1,877 | 99.91% | 2 s, 47 s |

The guess was right: egress took half of the saving here. It was not the price of delay that bought it. When no plan fits inside a region, the planner's last resort is any plan that sends KV cache across a link. An urgent
request has no time for that. One with 20 s to spare does, and takes it at a hundred times the cost of its prefill, although a lane would have been free a second later. A deferred request now has no such last resort.

Two other kinds of request can still reach it: `flex` work with a near deadline, and an urgent request that has missed its SLO and may run late. We left both as they were.

The same day on racks (`lanternfall-tiered`, 0.05) went from 2,351 to 1,886, with egress unchanged and 99.999% good. These short days flatter the gain, since they lie inside the surge trial, when the reserve is twice its usual size.

## Where it waits

| | After the `200`, as in the first try | **Before it** |
|---|---|---|
| Cached tokens, the request log, resume ids | Each needs a state for "accepted, with no plan" | As for any request at admission |
| Promise 3 | Owed to work that may never find room | Owed only once a pod has it |
| Its scheduler dies | A resume, which goes ahead of urgent work unless taught not to | The client sends it again |
| Proxies and SDKs | Keep-alives hold the connection open | They need a long timeout |

The last row is a real cost: nginx at its defaults gives up after 60 s, and then takes the scheduler for dead. We chose the design with nothing new to get wrong in the promises.

Waiting is not free either. Live, 5,000 waiting clients took 7% of a scheduler's core, and 28% if they asked for heartbeats. So the queue holds 5,000, and not the 20,000 that we began with. At the target fleet's rate
for each scheduler, that is only half a minute of `flex-day`'s `flex` work, and the rest is served at once. A batch API with a stored queue would be the cure.

## When the reserve is too small

Hiding the work from the sizer is right only while it fits. We built the second and third of these, and rejected the first on paper.

| Rule | What is wrong with it |
|---|---|
| It becomes demand at five minutes, as in the first try | With a standing queue every request reaches that age, so the whole flow arrives as a surge, and none of it can give way in a reclaim |
| It becomes an ordinary request at a random age, of three to nine minutes | A large batch is refused, or crowds out urgent work, with fifty minutes still to spare |
| **It counts as demand from such an age, but gives way for half of its time** | A fleet that is never idle keeps it waiting for half an hour |

Its load is estimated by the schedulers and not measured at the pods, so no pod and no offer changed. The estimate leaves out an iteration's fixed cost, and so errs towards renting.

## How full, and whether it gives way

A harder test than `flex-day`: scale 0.0125, flat demand, no surge trial. At 360 s urgent requests rise by a quarter for a minute, all of them new conversations. At 540 s half of two regions is reclaimed, with 30 s of notice. Each
cell has seeds 1, 2 and 3. The good shares are of urgent requests alone.

| | Good in the surge's minute, % | In the reclaim's, % | Bill, $ | `flex` still waiting at the end, of 22,700 |
|---|---|---|---|---|
| No `flex` work at all | 99.8, 97.0, 98.5 | 99.8, 99.8, 100.0 | 243, 249, 249 | |
| Served at once, as before | 100.0, 99.7, 99.9 | 99.5, 99.2, 100.0 | 281, 287, 291 | 0 |
| Deferred, keeping 2% of lanes idle | 99.6 | 98.7 | 252 | 3,700 |
| Keeping 5% | 99.9, 97.6, 99.0 | 98.7, 99.6, 99.2 | 252, 256, 255 | 5,100, 4,700, 5,900 |
| Keeping 10% | 99.9, 97.2, 98.5 | 99.8, 100.0, 100.0 | 249, 259, 255 | 8,700, 6,300, 8,100 |
| **Keeping 10%, with tenants taking turns** | 99.6, 98.7, 98.9 | 99.8, 99.9, 99.8 | 250, 254, 255 | 8,300, 7,500, 8,100 |

Every run was held. We kept 10%: 5% gets through more work, worth about 2% of the bill, but a reclaim's recoveries then find too little room.

**The surge's minute is worse than before, and we first blamed `flex` streams that would not leave.** The first row shows otherwise. Urgent work does as well as if there were no `flex` work at all. Before, it
also had the pods that were rented for `flex` work, whose prefills it could overtake. Those pods are the saving. To have that cushion back, raise `surge_share`.

**A short run hides a backlog.** Here a third of the `flex` work was left for after the bill had closed. So a result now counts the `flex` requests that `started` in the measured time, and the final figures charge for the rest.

## On seeds that were not tuned on

Over three days of 1,800 s, the bill for a million good requests fell by 13%, or by 11% once the backlog is charged for. Egress did not move. Every day was held, but **urgent requests missed 0.17% of the time, against 0.09% before.**
In the test above they missed no more often than with no `flex` work at all, so we put that down to the smaller fleet. We did not run that control on these days.

`threshold,target=0.76`, given the same, cost 10% more than `dpp`, and missed a third as often. We did not search for its cheapest setting that holds, nor run it without deferral, nor run days of a full hour.

## What an audit found

A live audit of the first version found two faults, both from treating a wait of hours like one of seconds. Waiting requests held their tenant's `max_streams` against the resume of an accepted stream, which timed out. And one
queue in order of arrival let one tenant's batch keep another's request waiting. Now a resume takes a deferred request's place, and tenants take turns.

## What did not change

Seeded runs of `peak` and of a short `day` under `dpp`, and of `flex-batch` under `fixed`, gave the same result in every field before and after. That is why the load goes in a message of its own: one more byte in `Demand` would have
moved every later packet on its link. With every `flex` request deferred, 300 seeds of the fuzzer broke no promise.

Live, `flex-day` on `journal/short-day.toml` for 240 s was held, with 99.81% of urgent requests good and all 4,166 `flex` ones. We made no live run without deferral to set beside it.

## The final figures

The manual gave these for release 0.2.0.

### A day with flex work, simulated

`flex-day` on `servers-tiered` at scale 0.025, in which a fifth of the requests can wait an hour. The day takes 1,800 s, after 300 s. Its requests are a little cheaper than `day`'s, so these figures stand
apart from the rest. Each cell has seeds 2001, 2002 and 2003. **All nine runs were held, with or without counting `flex` work, and every `flex` request was good.**

| | `dpp`, `flex` served at once | **`dpp`, deferred** | `threshold,target=0.76`, deferred |
|---|---|---|---|
| Dollars per million good | 1,956; 1,697; 2,106 | 1,701; 1,462; 1,845 | 1,927; 1,560; 1,964 |
| Of that, rent | 1,923; 1,664; 2,077 | 1,667; 1,429; 1,816 | 1,893; 1,526; 1,934 |
| Of that, egress | 33; 33; 29 | 33; 34; 30 | 34; 34; 30 |
| `flex` requests left for after the bill closed, of 141,000 | under 40 | 25,800; 15,200; 10,500 | 27,600; 27,600; 24,100 |
| **Dollars, not counting those as served** | 1,956; 1,697; 2,106 | **1,766; 1,495; 1,873** | 2,007; 1,623; 2,033 |
| Urgent requests good, % | 99.88; 99.90; 99.95 | 99.80; 99.84; 99.84 | 99.92; 99.95; 99.97 |
| In their worst minute, % | 99.5; 99.3; 99.5 | 98.9; 99.4; 99.4 | 99.5; 99.8; 99.8 |
| `flex` TTFT, median, s | 0.5; 0.4; 0.4 | 116; 31; 8 | 121; 124; 112 |
| Its p99, s | 6; 6; 5 | 603; 292; 163 | 611; 530; 553 |

By the bold row, deferral saves `dpp` 11%, and `dpp` is then 9% below that one setting of `threshold`. It is not free: urgent requests miss about twice as often, 0.17% against 0.09%, and `threshold` misses only 0.05%.
Half of so short a day is inside the surge trial, whose larger reserve has more room for `flex` work, so a longer day should save less. These runs are from `84c3e38` with the queue's present limit,
before tenants took turns. In shorter runs, turns left the bill alone, shortened the median wait by a third and lengthened the p99 by 35 to 55%.
