# Two planners, a timing for each kind of pod, and abilities for each model

## The problem

Three features were about to rest on the scheduler: engines that can continue a reply, limits on the regions that a plan may use, and
unlike GPUs in one region. A review of `130ed6e0` counted what each would have had to edit.

- "Are engines real, and do they repeat?" was asked on 88 lines of 41 files.
- A `Migrate` and a broken connection were handled by the *default* model's rules. So were the tokens of an unknown attempt, which the review missed.
  No fleet could yet have unlike models, so no user met this.
- The planner and its pricing tested for a recovery on 12 lines, and `is_server` was on 29 lines of `scheduler/`.

## What was chosen

**Abilities.** `ModelSpec.abilities` says what the fleet file implies, and is the same at every node, so a resume's signature may depend on it.
What engines show as they run stays in `ServedModel`. Each pool has its own `RecoveryRules`, which reads both. For a pod whose model is not yet
known, a scheduler takes the most careful rules that it has. `has_real_engines` remains where the question is how pods are started or identified.

**One search, two planners.** `PlanSearch` finds the options. `JointPlanner` ranks them by price and keeps the decode pool packed.
`RecoveryPlanner` ranks them by the pause, and may use any pod. Their prices differ in three numbers, which are `Weights`.

**Timings.** `RackTiming` and `ServerTiming` hold each kind's queueing and constants. `is_server` remains on 16 lines, which ask about a server's role in its region.

## Options that were not taken

These were judged by reading, and none was built.

| Option | Why not |
|---|---|
| One object for declared and shown abilities | The API's threads and a resume's signature need values that never change. Shown ones differ between schedulers for a while |
| A subclass of `PodState` for each kind | A pod changes kind when its engine gains or loses its connector, and plans and indexes hold it by identity |
| The pool chooses between the two planners | The lab's baselines and wrappers each plan all urgencies, so every one would need a second planner |
| A subclass of `Pricing` for recoveries | Each ablation of pricing would need a twin, for the sake of three numbers |

## Results

Fixed seeds were run at `130ed6e0`, and on that commit with only these changes. All 217 results were identical:

- 11 runs of `sim`, on racks, servers, both tiered fleets, `small-kv` and four models, with preemptions, outages and noise;
- 60 seeds of the campaign, and two more for each of the lab's 61 policies;
- 24 seeds through the API, which draw both simulated pods and stand-ins for real engines.

A plain chat makes 1,064 Python calls at its scheduler, against 1,066, and the other four cases of `tests/api/test_request_cost.py` each fell by one or two.

**A wrong guess:** the review expected 200 fewer lines, and the product grew by about 143. Few of the branches were duplicates, so moving them
removed little, while four new modules each need imports and an introduction. A first version with abstract base classes was 70 lines longer still.
The gain is in the files that people edit: `planner.py` went from 352 lines to 115, and `scoring.py` from 582 to 411.
