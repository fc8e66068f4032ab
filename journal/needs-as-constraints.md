# Needs as constraints

## The problem

With pools, models and geographies, plain use left requests with no pod for good. Model testers of the core and of adoption wrote over twenty scripts. About half had one cause. The sizer saw one number for the whole fleet, and rules such as "not outside its regions" and "at least `min_pods`" were prices that another price could outbid.

## The check

`lanternfall campaign --needs` (`lab/lanternfall_lab/fuzz/needs/`) runs real schedulers, pods and a controller in virtual time. A seed draws one to three regions with up to three pools each, three sizes of memory, up to three models with floors and regions, bound tenants, `v` from 1.5 to 100, and a model that is added or removed. Its faults are notices, deaths, prices, pools whose starts fail for good, and stops that take 30 s. Three seeds in five rent through `DesiredEngines`, and the rest from the emulated cloud. `run.py` lists the checks.

The oracle imports nothing from the product. It searches every fleet that can be reached by renting, replacing or changing one pod at a time, without taking a pod that some want relies on. If one of those serves everybody, the controller must get there.

The controller of 0.4.0 fails 19 of the first 60 seeds: 11 as `unordered`, 4 as `quota`, 2 as `barred`, 1 as `unreplaced`, and 1 for a false `context_length_exceeded`. This one passed 460 of 462. Both failures are mended. With the checks of who waits, seeds 0 to 1,320 were run, on three neighbouring commits, and only 1132 fails. A seed takes about 1.3 CPU-seconds, most of it in the idle timers of real schedulers and gates, so 5,000 have not been run.

What it does not check:

- Where no fleet serves everybody, three seeds in ten wait to see that each kind of request has its turn, if one step could give it one. Whether a floor or a live request should have the last pod is not judged. A check that the floor should failed about one seed in a hundred. It was dropped, since a busy model rightly keeps its only pod, but tracing those seeds found [machines that were started again and again](bugs/bug-needs-traded-one-place-for-ever.md).
- A prompt that waits to be rendered is a stand-in, which joins the scheduler's real queue. No API server runs. A prompt's length is unknown until some pod has rendered it, so a need for memory may then cost a second boot.
- A machine that dies before it joins counts as booting for 60 s, since nothing can tell it from a slow boot.
- It has no partitions, no prefill pods and one controller. It does not judge cost.

## The design

1. `protocol/needs.py` has `Need` and `can_serve`. The dealer, the reconciler, the commands provider, `drain` and `roll` ask it.
2. Schedulers report needs as rows of `Demand.bound`, which gained two last fields. A row with no regions has `offered = 0`, so a controller of 0.4.0 passes over it. A scheduler of 0.4.0 reports no memory and no stalled streams, and its other rows work as they are.
3. `Dealer.table_of_needs` adds the floors, and says whose turn it is. `Cover` counts each need's pods.
4. `dpp` gets one inequality for each set of pools that a need is confined to. Its search takes the fleets that break the fewest, and the objective chooses among those.
5. `Provisioner` acts first in each decision, and prefers the pools that the sizer chose to grow. With no room it follows an augmenting path, one step at each decision.

## Options

| Option | Result |
|---|---|
| Mend each script's cause | Not tried. Each fix would have been one more penalty to balance against the rest |
| Pin each need's present pod, as a lower bound on its pool | Rejected on paper. A lone pod could then never move to a cheaper pool |
| Inequalities in `dpp` alone | Rejected on paper. A pool can have enough pods of the wrong model, and other sizers would get nothing |
| Provision after the sizer's steps | Rejected on paper. The sizer would refill a freed place with a small pod at each decision |
| Provision first, inequalities in `dpp`, and a guard in the reconciler | Chosen |

## Wrong guesses

- **Keep every need's pod unless some need lacks one.** On a fixed fleet with 60 models, every rare model then kept a pod, and a busy one served 33% of its requests where it had served over 99%. Needs now also take turns whenever the fleet cannot grow.
- **Take a pod for a floor at each decision.** Each such change was cold, so a new model with `min_pods = 5` had two pods after 160 s. One pod is now taken at a time, and the dealer copies the rest from it.
- **An order may wait for a slow `stop`.** It counted as booting while another pool had room. Stopping machines are now listed, and use up room.
- **A draining pod is leaving.** That would have ended each pod that `roll` restarts, so a pod now says when it has a notice.
- **Only a cloud sends a `Drain` of term 0.** A campaign's change of role does too, and so does the simulator's restart, whose pods were then replaced. Only the reader of a cloud's notices now sets `has_notice`.
- The campaign's first version timed `stop` on the controller's clock and not the world's, so no stop ended. Its figures from before that was mended are not used here.

## Cost

Three new days of an hour, in the fluid model, at 0.4.0 and now. The first row is `lanternfall frontier --fluid --seed 8501 --seeds 3 --no-hindsight dpp`. The others are `fluid_trial` on the fleet `servers` at a scale of 0.0125, with eight models.

| Days | Dollars for a million good requests | Worst minute |
|---|---|---|
| One model, seeds 8501 to 8503 | 2,570 and 2,570 | 96.5% and 96.5% |
| Eight models, 8501 | 3,726 and 3,726 | 87.2% and 87.2% |
| Eight models, 8502 | 3,220 and 3,220 | 97.2% and 97.2% |
| Eight models, 8503 | 3,498 and 3,529 (0.9% more) | 85.5% and 85.5% |

After the later fixes, seeds 8701 to 8703 gave the same dollars and worst minutes as 0.4.0, with one model and with eight.

Those days have no bound tenant and one size of memory, so a need seldom binds. Where one does, it costs its pod for five minutes after its last request. The request-level simulator was not run on them.

## What is left

- A successor that is rented so that a pod can be given up may be retired as soon as it serves, before that pod is taken. On seed 7076 that repeats every 21 s, and a floor stays short. `History.moving` protects such a pod only during a turn. Extending it has not been tried.
- A pod that a need relies on stays in a dear pool until the dealer happens to give its model another.
- The planner compares memory in `routing/constraints.py`, by the same figures but not through `can_serve`, since it needs the limit of each urgency.
