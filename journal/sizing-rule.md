# The sizing rule, and how far it gets

This is the first rule. [a-cheaper-reserve](a-cheaper-reserve.md) corrects it: above all, its 30% for forwarding was wrong.

**Problem.** Demand follows the sun, prices move, spot pods vanish, and a new pod takes two minutes to boot. The controller must
rent little and still hold the load.

The aims, on `day`: 30% fewer dollars per good request than `fixed`, 20% fewer than the best tuned sizer that holds the load, and within
10% of hindsight. [docs/controller.md](../docs/controller.md) has the rule. By the fluid model, with the load held:

| Preemptions a pod-hour | Below `fixed` | Below the best baseline | Above hindsight |
|---|---|---|---|
| 0.44 | 19% | 13% | 38% |
| 0.06, V = 1 | 26% | 9% | 28% |
| 0.06, V = 3 | 31% | 16% | 19% |

So the first aim is met only on a calm market, and the other two are missed.

The simulator, later, on a whole hour at scale 0.05 and 0.44 (seed 0): 27% below `fixed`, 22% below the best baseline that held, and 38% above
hindsight. Runs at scale 0.1 were stopped, since each needs two hours of a core.

## Why

On average 32.4 pods of work are served by 42.3 rented (fluid, 0.44). About 1.4 are lanes that cannot be filled, about 2 are booting or
draining, and the rest is headroom for bursts and reclaims. A boot is 48 minutes of the compressed day, and one reclaim takes a third of a region, so
no sizer that cannot see it coming can skip that. A hindsight plan that knows prices and demand, but keeps one region's spot pods in reserve, cost
2,192 on seed 0, where `dpp` cost 2,237 and the clairvoyant plan 1,528.

Nor is `fixed` very wasteful: three of the six regions peak together, so it is 65% busy over the day. A better hit ratio would widen the gap.

## A fluid model, because a day takes two hours

The simulator ran about 750 requests a CPU-second, and the day has six million. So tuning used the real controller and cloud around rates.
What the simulator then corrected:

| Guess | Simulated |
|---|---|
| Requests miss above 92% of lanes | Almost none at 93%; refusals hold lanes at 97%. Now 0.96. |
| Forwarding wastes 10% of what is forwarded | With four of six regions down to one pod, work rose about 22% over `fixed`. Now 30%, and `θ` doubled. |
| A reclaim costs only its capacity | Moving the streams cost more: see [spot-market](spot-market.md). |

## Options measured (fluid, scale 0.1, 0.44, ten tuning seeds)

| | Dollars per million good | Held |
|---|---|---|
| `fixed` | 3,283 | 10 |
| `dpp` | 2,584 | 10 |
| V = 2 | 2,484 | 9 |
| smoothing over 0.3 or 0.8 boots, not 0.5 | 2,595, 2,590 | 9, 8 |
| 0.8, and shrinking after 0.3 boots of low demand, not 1 | 2,558 | 8 |
| half the allowance for noise | 2,576 | 9 |
| a launch must repay within 2 boots, not 3 | 2,586 | 9 |

Only V matters, which is as it should be. Earlier, 10 boots in place of 3 made 148 changes a day against 83, and cost 2% more.

## The baselines

About a dozen settings were tried for each, on eight seeds. Letting them steer traffic by price was worth most: `threshold` went from 3,104
to 2,816, because traffic drifts to cheap regions and their pools then grow. Beyond that it herds into one region and fails at the next reclaim
(steering 1.5: 2,768, held on one seed). `forecast` as published floors each region at its own demand, which forbids that; flooring at half took it
from about 3,100 to 2,857.

## What went wrong in the simulator

- **Queues that order what is already coming.** In a fleet-wide shortage every region's queue grew to two slots of demand, tripling its
  apparent need. Five pods were launched and then retired unbooted. The cap is now half a slot.
- **Probing a sold-out region cancelled real orders.** The cheap region looked open again, so booting pods elsewhere were dropped for launches that
  were then refused. An order is now never cancelled.
- **Recovery looked like demand.** Re-prefilling lost streams raises the work per request just when a decision is made. That estimate now stands still briefly after a loss.

## Runs that failed

With each pod's fate a separate coin toss, seed 0 took 13 of `fixed`'s 48 pods within 50 s, where the events' fractions come to under 10. In the worst half minute
(simulated, scale 0.1) `fixed` refused 16%, `forecast` 9%, and `dpp` 18%, 8.5% and 27% at V = 0.3, 1 and 3. `threshold` refused almost none: it lost
only a few pods to the same events. So the toss, not the sizer, decided the comparison, and it added variance to fractions that were already measured outcomes. A reclaim now takes its
fraction, rounded at random. Those runs were stopped a fifth of the way through. **This too was changed after it hurt.**

The first complete simulated comparison (scale 0.05, 17 minutes, 0.06) had `dpp` 40% below `fixed` and 18% below `threshold`, but one minute at
94.8% when two of its 20 pods were preempted on a steep ramp, so not held. It changed direction within five minutes four times in six regions.

## The whole day at scale 0.1

Once the simulator was quick enough (`cc3aa80`, seed 0), `dpp` cost $2,031 a million good requests, `fixed`
$2,791 and `threshold` $2,017, and all three held. So 27% below `fixed` stood, but **the lead over `threshold` did not**: the fluid model had given 12%, and
scale 0.05 10%. With twice the pods a loss is a smaller share of a region, which probably lets a plain utilisation target ride it out. Hindsight that must keep the
same reserve against preemption costs $1,955, so on this market the reserve, and not the rule, is what is left. V = 3 spends it: 36% below `fixed`, with one minute at 91.9%.

Then we tried what lay between, on two seeds (`f336e95`). V = 1.5 cost $1,954 and $1,935, with no minute under 99.4%. V = 2 cost $1,882 and $1,863 and
held too, but once with a minute at 95.1%, where 95% is the line. Four points of cost are not worth that edge, so the default went from 1 to 1.5. Reversals on seed 0 rose from
13 to 22, and on seed 1 from 15 to 16. On seed 1 `threshold` cost $2,089 and did not hold.

## Worth trying

- Hand a retiring pod's cache to its neighbours.
- Learn the cost of forwarding from the measured work, in place of the constant `θ`.
- Forecast from yesterday, which a one-day workload cannot reward.

## The terms of the rule, its limits and its bounds

- **The square is kept.** Textbooks bound it by a constant, which leaves a rule that rents everything or nothing, by turns.
- **Missed work** is the whole fleet's shortfall, since regions forward to each other. The expectation covers demand above
  its forecast, and reclaims of spot pods. A reclaim strikes one region, so each further pod there needs more reserve
  than the last. That spreads pods over regions and clouds, and now and then justifies one on demand.
- **Switching** charges a third of a pod's rent to launch it, and about a quarter to retire it, so small gains move nothing.
- **Capacity arrives before it leaves.** Orders are made for the demand forecast one boot ahead, counting pods that are
  booting. Retirements are decided for the present, counting only pods that serve.

The controller learns the work in a request, the usable share of a pod, `θ`, its forecast's error and each region's
preemption rate as it runs (`controller/forecast.py`). `lanternfall status` shows the middle three as `usable`,
`forwarding_cost` and `forecast_error`.

The queues are also the planner's prices: a lane second costs more where `Q_r` is long, and delay costs more as `Z` grows.
Spot prices act only by moving pods, which traffic then follows. So a plan's `cost_usd` is a score, and not a bill.

On racks, roles are kept near three times as many decode pods as decode would fill, since a decode pod prefills on its
spare lanes. A server does both jobs, and keeps its declared role.

Suppose that demand and prices are independent from slot to slot, that decisions act at once and cost nothing, and that
some stationary policy serves everything with slack `δ`. Let `c*` be the least cost that keeps the queues stable, `c_max`
the cost of renting every quota, and `B` the largest second-order part of a slot's drift. Neely's bounds then hold:

    average cost     ≤  c* + B/V
    average backlog  ≤  (B + V·(c_max − c*)) / δ

They say which way the knob turns, but guarantee nothing for a real fleet. A boot takes eight slots and is paid for, a
request is late long before a pod boots, and pods are preempted or sold out. The queues are also capped, so that one
outage is not paid for all day, which makes `miss_share` an aim and not a promise.

Replicas hold a 6 s lease in the store. The leader writes what it means to do to the store, and only then does it. A pod's
name is its launch id, so repeating an order is harmless, and a new leader carries on from what is stored. It counts
whatever the provider lists, so no pod leaks. A deposed leader's writes fail, and the provider and the schedulers ignore
its term. A leader that has had no usable listing for 30 s gives up its lease, and its `/health` is `503`.

The controller has no connection to any pod. Schedulers send it their cells' load each second, and pass its orders on.

## The four costs of dealing pods to models

It is drift plus penalty again, with the rent already committed (`controller/sharing.py`). The pod counts minimise the sum of four costs:

- **Missed work.** A model's load swings by about its square root, and it gets headroom in proportion. So one that needs 2
  servers gets about 4, and one that needs 70 about 77. A model that misses more often than the fleet gets more.
- **Forwarding** grows as the square of the demand that a region cannot serve, and of the round trip to the model's spare pods.
- **Each pool** costs about two servers, in headroom, part-filled decode steps and copies of popular prefixes. A model with only one pool pays for the risk of losing it.
- **Each change** has a price, which is higher if it opens or closes a pool. That is what stops thrashing.

## Ten days on servers

Ten days of `day` on 216 tiered servers, seeds 4001 to 4010, at about `f89d1840`. They are from [the fluid model](../docs/controller.md#cost-against-service)
(`lanternfall frontier --fluid`), so they are estimates. No whole day has been simulated with today's defaults.

| Sizer | Dollars for a million good requests | Days held | Worst minute |
|---|--:|--:|--:|
| **`dpp`** | **2,629** | 10 | 99.9% |
| `threshold`, at its default of 0.68 | 2,865 | 10 | 99.4% |
| `threshold,target=0.74` | 2,650 | 10 | 96.8% |
| `threshold,target=0.76` | 2,585 | 9 | 93.7% |

So `dpp` is 8% cheaper than the default threshold, and 1% cheaper than the cheapest that held every day.
Those days last an hour. [On 24 hours](twelve-models-at-the-limit.md#a-real-day-and-dollars), overlapping reclaims took the worst minute to 83% and 91%. With `v = 0.15` it was 96% or more, for about 10% more dollars.

`python -m lanternfall_lab.studies.sizing.worst_reclaim SEED` simulates only the 15 minutes around a day's largest reclaim. At about `a137407c`, `dpp` held
all three that we ran, with worst minutes of 99.7%, 99.98% and 97.7% (seeds 2003, 5001 and 5002).

## The rule in one page

The controller keeps two scores of its own failures: work that is waiting, and requests that were missed. Each slot it
picks the pod counts that best trade the growth of those scores (the *drift*) against `V` times the rent (the *penalty*).

Region r is offered the work `a_r`, and rents `n_r` pods at the price `p_r`, which give it the capacity `c_r`. A pod that
decodes also prefills, so roles do not enter. A slot lasts `T`, and `ε` is `miss_share`:

    Q_r ← max(0, Q_r + T·(running + waiting + refused or late work − c_r))       work, by region
    Z   ← max(0, Z + T·(share of requests refused or late − ε))                  latency debt

The Lyapunov function is `Σ κ_r·Q_r²/2 + K·e^Z`, with `κ_r = V·θ/(a_r·T²)`, where `θ` is the cost of forwarding a request to
another region. Its drift plus the penalty is what the pools' counts must minimise (`controller/dpp.py`):

    V·(Σ p·n + switching)  +  V·θ·Σ (a_r + Q_r/T − c_r)₊² / 2a_r  +  K·e^Z·E[missed work]

Missed work is the whole fleet's expected shortfall, from demand above its forecast and from reclaims of spot pods. A reclaim strikes one region, so the rule spreads pods over regions and clouds, and now and
then rents one on demand. Switching is the cost of launching and retiring pods, so small gains move nothing. Orders are made for the demand one boot ahead, and retirements for the present.

The controller learns its parameters as it runs, and `lanternfall status` shows `usable`, `forwarding_cost` and `forecast_error`. The planner also uses the queues as prices, so a plan's `cost_usd` is a score, and not a bill.

Under ideal assumptions, the average cost is within `O(1/V)` of the least possible, and the average backlog is `O(V)`. Real pods boot slowly and are preempted, so `miss_share` is an aim and not a promise.
[The journal](sizing-rule.md#the-terms-of-the-rule-its-limits-and-its-bounds) explains each term, and gives the bounds.

These hold whatever pods cost.

- **Room for a surge** (`surge_pods` in `status`). No pod boots in time for a sudden rise, so the controller keeps room for
  `surge_share` more demand. The same pods are the reserve against reclaims. `surge_trial_s = 600` halves that room
  after a calm spell, which saves rent, but a first large surge or reclaim may then not be held.
- **A floor for each region** (`floor_pods`). Short prompts have no time for a long journey, so a region gives up its
  pods only as forwarding proves harmless.
- **Nothing is retired while cache hits are falling,** since a fleet that is short of memory has more work for each pod that goes.

## Retiring pods, and bad inputs

A pod that is to go is drained, and streams with nowhere to move have an hour to finish. No pod is retired if the rest
would be over 80% full of running streams, or to make way for one that does not serve yet.

A pod is *unhealthy* while its engine has failed, at least half of its schedulers have ejected it, or it is silent. It is
not counted as capacity, and is replaced after three minutes. If most of a region's pods and some of its schedulers are
silent, they may be serving behind a partition. The region's minimum is then rented anew, and they are ended once enough
pods are heard, or after 15 minutes.

A region with no believable quote keeps its last prices, and impossible reports are
dropped. While any region's schedulers, or a quarter of its pods, are unheard, nothing shrinks. No decision goes below a
minimum, above a quota, or more than doubles a region. Rejected inputs are logged, and kept with the last 40 decisions in the store's `controller.state`.

## Leadership

Replicas hold a 6 s lease in the store. The leader stores each order before it acts, so no pod leaks. One that cannot list its pods for 30 s gives up its lease, and fails `/health`.
