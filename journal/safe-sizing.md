# Safe first, and what that costs

**Problem.** `dpp` lost loads that `threshold` held, so nobody would switch it on. [docs/controller.md](../docs/controller.md) has the rule. [The final figures](#the-final-figures) are below.
Unless a line says otherwise, figures here are simulated, on `servers-tiered` at scale 0.025, with `+noise` and `--shed 0`, for 600 s after 180 s, on seed 1.
Seeds 1 to 3, and 0 to 23 in the fluid model, are the ones that we tuned on.

## What was really wrong

We logged every slot of each lost load, at `30afe4a`.

| Load | Then | Cause |
|---|---|---|
| `surge`, 0.6 | 91.3% in one minute | 45 s after its first look at the traffic, the sizer had shrunk to 179 servers. The surge needed about 195 |
| `short-chats`, 0.4 | 89.8% in `asia-east` | It moved pods to AWS, for the long notice, until `asia-east` had 10 for 11 of work. What that region forwarded was late or refused |
| `tool-loops`, 0.5; `long-documents`, 0.5 | Held on this seed, the second with 3.5% missed in one slot | Load was the larger of all lane time and pinned memory. But a server whose memory is full of streams cannot prefill, so the two add up |

**We had guessed that `long-documents` was lost to a collapse of hits.** On this seed they went only from 88% to 85%, while requests missed at a reported 74% of lanes.

Three plain bugs turned up too. Ejected, silent and failed pods counted as capacity. `flex` requests counted as late. And the default shedding refuses the dearest
requests first, which would have made the work per request fall just when the fleet was short.

## A surge cannot be priced away

Only idle pods hold a rise that is quicker than a boot. `threshold` at its default keeps about 1.55 pods for each pod of work, and `dpp` kept 1.2 to 1.3. No
setting is both as safe as the one against every surge and as cheap as the other, so we made the reserve follow the evidence. Fluid model, `day`, 24 days:

| Room kept for a surge | Dollars per million good | Days held |
|---|--:|--:|
| None, as before | 2,355 | 23 |
| 50% at first, falling to what has been seen | 2,421 | 23 |
| **50% at first, and never under 25%** | 2,434 | 23 |
| 50% for ever | 2,671 | 24 |
| `threshold,target=0.72` | 2,679 | 21 |

So safety cost 3.4%, and full safety would cost the whole lead. **The built-in `surge` comes three minutes after the start, inside the trial.** The same surge after twenty
calm minutes would be lost, and a test says so. The 50% is what `threshold` keeps, and we knew that it would cover that workload.

We chose a limit over a term of the objective. On paper, the reserve that a long-tailed surge buys moves by 28% of demand when the price halves, which nobody could predict.

## A debt for each region, three times

All on `short-chats` with the trial turned off, since it hides the problem for ten minutes.

| Design | Result |
|---|---|
| A debt that makes forwarding dearer, and retiring in steps of 15% | Stopped, at 2 to 6% missed. One step took `asia-east` from none missed to 14%, and undoing it took a boot. Other regions then paid for its pods |
| A floor from misses over forwarded requests, the debt repaid at `miss_share` | Stopped, at about 1.3% missed. It forgot within three minutes, and tried again |
| The same, never repaid but fading over half an hour | 98.75% over 900 s. At 83% of its lanes the whole fleet was too tight for short prompts, and took four minutes to learn that |
| **That, with 25% of room for good** | 99.54%, and held. Pods had also learned to cope with noise by then, which was worth about 0.4 points |

The floor replaced the misses in the estimate of `θ`. **That estimate had been wrong all day:** on a simulated `day` it rose to 2.5, because `asia-east` missed 2%, and
so it taxed forwarding from every region. The fluid model had no regional misses, and never showed it.

Memory's worth is not learned. An estimate of how hits fall with the fleet's size would be mostly noise, since the uncached share of `long-documents` moves by 15% from slot
to slot. Instead nothing is retired while hits fall. On `servers` with no host memory, at load 0.4, that paused the shrinking several times, and the run was 99.94% good. We did not
run it without, and we found no workload on which hits really collapse, so only a test in the fluid model shows that rule to be needed.

## Measure first

**Handing over cache under notice stays.** The controller used to end the pod after about a second. A third of two regions is preempted with 30 s of notice, under `fixed`. These
are the next 100 s, on seeds 1, 2 and 3, without the handover and then with it:

| | Hits | Lanes in use |
|---|---|---|
| `servers-tiered`, `long-documents` at 0.5 | 88.7, 88.0, 88.6% → 90.6, 90.3, 90.5% | 35.6, 37.4, 36.0% → 31.5, 32.7, 32.1% |
| `lanternfall-tiered`, `peak` at 0.8 | 65.2, 64.9, 64.4% → 66.8, 66.6, 65.9% | 78.7, 79.3, 78.6% → 75.4, 76.1, 75.7% |

It frees three or four points of lane time just when pods are lacking. The servers that stayed to finish added 0.8% to those seconds' bill. Neither side missed over 0.03%.

**The prices for decode, memory and forwarding are gone,** in the commit "Drop the controller's prices for decode, memory and forwarding". The first two never left 1 on five workloads
on servers, nor on three on racks. They rise only when a region is short for a whole slot, which the sizer exists to prevent. (The decode price did reach 1.12 once, in the `flex` trial below.) The third never
reached the planner's own toll on servers. On racks it was highest on `long-documents`. There, at load 1 for 240 s, the bill was $8,042, $8,151 and $8,041 with the three prices, and $8,041, $8,160 and $8,069
without. Every request was good.

## Letting the reserve earn: tried, and taken out

The commit "Try letting flex work wait for idle pods" has it, and the workload `flex-day`. A `flex` request with a distant deadline is accepted at once, asks only for best-effort
room, and is hidden from every sizer for five minutes. A fifth of the requests can wait an hour. These are the day's first 600 s, on the planner of `30afe4a`, with no room for surges:

| | Servers | Rent | Whole bill | Good |
|---|--:|--:|--:|--:|
| `dpp`, `flex` served at once | 165 | $398 | $404 | 98.8% |
| `dpp`, `flex` waits | 142 | $346 | $427 | 98.4% |
| `threshold,target=0.8`, `flex` waits | 143 | $445 | $554 | 98.4% |

Rent fell by 13%, and **the bill rose by 6%.** The rest of a bill is egress and pods that drain. We did not separate the two, but a request with 20 s to spare and no room near its cache may have that cache
shipped from another region, at about 25 cents for 6,000 tokens. About 3,000 requests still waited at the end, which flatters the rent by a further 1%. None of the three held, mostly because of the noise that pods have since learned to absorb.

The next try should forbid such requests to move cache between regions. It must also teach the API's count of cached tokens, and the tenants' limits, about a request that is accepted before any pod has it.
[That try worked](letting-the-reserve-earn.md).

## Foresight, and a mistake in it

`foresight` is `dpp` told all future demand and prices. At first it was worse than `dpp`, and we began to explain why. It was reading a node's clock, which the simulator skews by up to 1,000 s. A test now
requires it to hold a ramp that `dpp` misses.

## On three new seeds

[The final figures](#the-final-figures) corrected two of our beliefs.

- **We had said that `dpp` was only 1% cheaper than a tuned threshold.** That came from one calm day. With three days and three settings, it is the cheapest on every day on servers, and 15% below the only setting that holds them all.
  But it lost a day that that setting held, so we do not claim the 15%.
- **On racks a tight threshold is cheaper on a calm day.** `dpp` cost 8% more on three days of half an hour. The fluid model says 4% for the same days, and 2% for days of an hour, of which the threshold lost one.

We changed nothing in response, since a day takes an hour to simulate and these seeds would then have been tuned on. The first thing to try is to count a pod under notice as lost to decode 30 s before it goes.

## The final figures

The manual gave these for release 0.2.0, which had `surge_share = 0.5` and `surge_trial_s = 600`.

A few large reclaims decide whether a day is held, so no setting holds every day, and sizers must be compared at equal service. No figure below is from a seed that
was tuned on. Days have 0.44 preemptions a pod-hour, and no `flex` work unless they say so. Dollars are for a million good requests. Simulated runs have the policy `lanternfall+noise`, and the
default shedding for every sizer.

| Aim | Measured | |
|---|---|---|
| Hold `surge`, `short-chats` and `tool-loops` on servers, at the defaults | All held, on three seeds | met, within the surge trial |
| Hold every other workload wherever `threshold` does | Every short workload held, on servers and racks, mostly on one seed. But `dpp` lost one `day` of three on servers, which `threshold` at its default held | missed |
| Servers, `day`: 12% below the cheapest baseline that holds | 15% below the only setting that held all three days, but `dpp` held only two. On those it was 15% and 2% below the cheapest setting to hold that day | missed |
| Racks, `day`: 10% below | On a day of half an hour, 8% **above** `threshold,target=0.84`. Both held all three | missed |

### Safety, simulated

`dpp` at its defaults, at `77929d3`, for 600 s after 180 s. **Every run was held,** so `threshold` was not run. On `servers-tiered` at scale 0.025, each cell has dollars, the good share, and the worst minute:

| `--workload`, `--load` | Seed 2001 | 2002 | 2003 |
|---|---|---|---|
| `surge`, 0.6 | 2,890; 99.87%; 99.2% | 2,847; 99.93%; 99.7% | 2,834; 99.93%; 99.6% |
| `short-chats`, 0.4 | 791; 99.99%; 100.0% | 796; 100.00%; 100.0% | 792; 99.99%; 100.0% |
| `tool-loops`, 0.5 | 1,949; 100.00%; 100.0% | 1,911; 100.00%; 100.0% | 1,946; 100.00%; 100.0% |

On seed 2003 we also ran `peak` at load 0.8, `flash-crowd` and `flex-batch` at 0.7, `mixed` at 0.6, `sessions` and `long-documents` at 0.5, and `light`. On servers the worst was `mixed`, at 99.87% good.
On `lanternfall-tiered` at scale 0.05, those and the three above were all 100.00% good. `office-hours`, `launch`, `spikes` and `drift` were run only in the fluid model.

These runs are mostly inside the surge trial, and with flat prices `dpp` is then no cheaper than `threshold`. With no trial, `short-chats` was 99.54% good over 900 s, for $694 (seed 1, no shedding).

### A day on servers, simulated

`servers-tiered` at scale 0.025, a day of an hour after 300 s. A day takes about an hour of a core. `forecast` was not run.

| | Seed 2001 | 2002 | 2003 |
|---|---|---|---|
| `dpp` | 2,310; 99.84%; 96.3% | 1,841; 99.91%; 99.6% | 2,270; 99.46%; 85.4%; **not held** |
| `threshold` (0.68) | 2,712; 99.95%; 97.9% | 2,184; 99.99%; 99.9% | 2,709; 99.89%; 95.6% |
| `threshold,target=0.76` | 2,449; 99.83%; 93.4%; **not held** | 2,008; 99.98%; 99.8% | 2,514; 99.73%; 92.2%; **not held** |
| `threshold,target=0.84` | 2,319; 99.62%; 92.1%; **not held** | 1,870; 99.91%; 99.0% | 2,379; 99.55%; 89.1%; **not held** |

`dpp` ran at `77929d3`, and the thresholds at `4162fe8`, but for the first two of the last row, at `e72bb02`. `dpp` ran at all three commits, with the same verdicts and bills within 1%.

`dpp` was the cheapest on every day, and held more days than either of the tighter thresholds. But only the default threshold held all three, and that one narrowly.
`dpp` lost seed 2003 in the two minutes after AWS reclaimed 82% of `eu-west`. We did not trace it. A likely cause is that the reserve counts on pods under a long notice to the end, though in their last 30 s they take no streams.

### A day on racks, simulated

`lanternfall-tiered` at scale 0.1, at `c6f632a`. An hour's day would take three hours of a core, so **this day takes 1,800 s,** after 300 s. Every run was held, at 100.00% good.

| Dollars | Seed 2001 | 2002 | 2003 |
|---|--:|--:|--:|
| `dpp` | 1,917 | 1,687 | 2,166 |
| `threshold,target=0.76` | 1,968 | 1,522 | **1,958** |
| `threshold,target=0.84` | **1,881** | **1,491** | 1,964 |

`dpp` was the dearest on two days of three. Nothing on these days troubled even the tightest threshold, so its reserve went unused, and half of so short a day is inside the surge trial.
On these seeds the fluid model puts it 4% above `threshold,target=0.84` on the short day. On an hour's day it is 2% above, but holds all three where that setting holds two.
