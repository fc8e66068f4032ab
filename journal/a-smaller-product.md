# A smaller product

**Problem.** The product had 94,480 lines, against a limit of 92,000. Release 0.3.1 had 83,660. Searches for dead code and for
copied text had found 560. The rest was to come from better design, with no change to behaviour, the wire or stored data.

**The limit is missed. Two passes saved 71 and 73 lines, and over 2,000 are still too many.** Only removing features would meet it.

## Method

Scripts searched all the Python: syntax trees, and mypy's types for the members that the product never reads. About a quarter of the
lines were then read: the dashboard, commands, `up`, settings, config, calibration, the front, the client, metrics, the controller,
providers and dialects. The scheduler, pods, engines, records and store were only searched, so some small gains may be left there.
Of the Python's lines, 14,800 are blank, 9,400 are docstrings and comments, and 6,900 are imports.

## What each change saved

| Change | Lines | |
|---|--:|---|
| One pair of functions makes every counter and gauge, for nodes, recorders and settlers | 59 | Kept |
| `ClusterConfig.fleet_serial`, which nothing read | 9 | Kept |
| The API's metrics gather a figure from each model in one place | 3 | Kept |
| `Child(**asdict(inherited))`, in place of a copy field by field | 8 | Dropped: a roll failed in the test that gives a later release one more field |
| A module for jobs that run beside a block, and for waits on a condition | About 0 | Dropped: its 36 lines and the imports cost what its callers saved |
| One context manager for "an `OSError` becomes an `InputError`", in six places | About 0 | Dropped, for the same reason |
| Dataclasses for every `__init__` that copies all its arguments, by a trial run of a script | 19 | Not applied: most also make other state, and would need `__post_init__` |
| Moving the trailing comments that make the formatter spread a short statement over three lines | 96 | Not applied: it is layout, and no simpler design |

The metrics' text is the same before and after, byte for byte, for every node of a simulated `laptop` and for stand-ins of the rest.
So are the counts of twelve campaign seeds.

## What the searches found

| Guess | Found |
|---|---|
| The lab's `*_kind` hooks are large | They are 22 lines. The designs that use them are in the lab already |
| Code that only the lab or tests call | Seven definitions, of about 45 lines. Most need their classes' private state, or are in the frozen schema |
| Designs that lost, behind switches | None. The switches that are off are options for operators |
| Code for releases before 0.3.1 | What names them reads their stored data. The rest lets 0.3.1 roll forward and back |
| The same logic in other words | No two runs of five lines or more have one shape once names are ignored. The closest functions are the client's blocking and asyncio twins, and a frozen copy in `migrations/` |
| Wrappers with one caller | 41 private one-liners. Nearly all are callbacks, overrides or the name of a condition |
| Structures that are copied field by field | 32 long calls or tables. Nearly all rename or compute some fields, so `msgspec.convert` would not do |
| Work that a library does | Validation, tables, options and metrics use libraries already. HTTP, the tokenizer and the API's metrics are our own for measured reasons |

## A second pass: coverage, ablation and the lab's share

**One change was kept, and its 73 lines were moved, not deleted.** Today's bill, the background traffic and the routes that break things exist only on an emulated
cluster, so they are now the lab's subclass of the dashboard. Its first form let the traffic outlive the poller's session, and so logged an exception at 2 of 6 stops.

### Coverage

We recorded each line that ran in 158 campaign seeds (nine ranges, six through the API, and forged messages) and in about 1,300 quick tests, on Python 3.14. No live test ran.

| Package | Lines | In statements that never ran |
|---|--:|--:|
| `scheduler/` | 11,346 | 140 |
| `pod/` | 4,424 | 30 |
| `link/` | 988 | 4 |
| `protocol/` | 3,255 | 22 |
| `controller/` | 3,792 | 76 |
| `engine/` | 9,351 | 493 |
| `records/` | 8,062 | 732 |
| `runtime/` | 5,465 | 1,020 |

**Wrong guess:** that the redesigns had left branches for states that can no longer arise. We read all that never ran in the first five packages, and most of it in `engine/` and `records/`, and found none.
It is error handling, bounds on memory, and features whose tests we did not run. The last two rows say little, since disks, sockets and the store need the live tests. What never ran in `runtime/` and the store was not read.

### Ablation

We searched the journal for mechanisms whose own gain is nil or unmeasured. Those that lost had been taken out already. Only the first row was run again.

| Mechanism | Evidence | |
|---|---|---|
| Turns for bound models, about 45 lines | The campaign's seeds [show no gain](changed-tests-checked.md), but they are too short for most turns. Without `with_room_inside`, 1 of 4, 3 of 6 and 5 of 8 bound models never get a pod in 900 s (`test_bound_demand.py`, one run each). With it, all do | Kept: it ends starvation |
| A prefill pod's margin for its own stalls | [No gain is shown](holding-a-region-live.md) | Kept: its lines are those of the decode pod's margin |
| Leaving out superseded facts | Within the noise in steady load, but [a backlog shrinks by 23%](a-cheaper-settler.md) | Kept |

### Left where it is

The line counts are estimates.

| Code | Lines | Why it stays |
|---|--:|---|
| `EmulatedProvider` | 60 | `lanternfall node controller` may join an emulated cluster from a machine without the lab |
| The supervisor's `kill`, `pause` and `wipe` | 20 | `roll` and `drain` use the same operation, across releases |
| `PodOrder` | 9 | The test of rolls adds a field to every shared record, and can do so only in the product's source |
| The simulated engine's `evict` and `set_slowdown` | 13 | About 40 callers would change |
| What names a release before 0.3.1 | | Nearly all reads its stored data |
| Parameters that the product never passes | Under 30 | They are where tests give a clock, a folder or a shorter wait |

## What would meet the limit

These count only the files that would go whole. Their callers would add to each figure. None was tried.

| Remove | Lines | What users lose |
|---|--:|---|
| The simulated engine, into the lab | 1,873 | No feature, but simulated pods would need the lab. The image and the plain Kubernetes manifests run them without it today. The code is only moved |
| `store backup`, `store restore`, and a store's restoring itself | 1,684 | Any way back from the loss of every disk |
| `lanternfall tenants` | 1,614 | Adding tenants and revoking keys by command, and more tenants than one publication holds |
| The dashboard's page | 1,595 | Charts and history. `status` stays, and `chat` needs about 100 of these lines |
| `migrations/` | 1,382 | The request logs of 0.2.0 and the release after it open only by way of 0.3.1. That breaks the promise that stored data opens in every later release |
| The Messages and Responses APIs | 1,355 | Claude Code, Codex and the SDKs that use those routes |
| `calibrate`, and `up --engine` | 944 | Profiles that are measured, and a start with no fleet file |
| The front | 868 | Stock clients' streams no longer outlive a scheduler |
| The shelf (not yet released) | 812 | Real engines' KV cache no longer crosses regions |
| The native modules' Python fallbacks | Under 586 | Installing without a C compiler. The tests lose what they compare the C with |
| Live prices and spot notices (not yet released) | 434 | Prices come from the fleet file, and outside Kubernetes a reclaimed machine gives no warning |
| `discover` | 409 | Serving from vLLM pods that already run |
| `roll` | 364 | Upgrading `up` while it serves |
| Handing over a scheduler's port | 324 | A restart refuses connections for a moment |
| The plugin's continuation (not yet released) | 315 | Replies with tools, grammars or penalties no longer go on after one prefill |
| The choice of the billed try, and a store's restoring itself | 345 | Another try of a call may carry its one bill, and after several faults an operator runs `store restore` |

No one row is enough. Three sets that are:

- **The least loss, up to 2,800 lines:** the simulated engine, the fallbacks and the last row. Two thirds of that is only moved.
- **Deletions alone, about 2,880:** the dashboard's page and `migrations/`.
- **With every promise about data kept, about 2,440:** the dashboard's page and calibration. That barely meets the limit.

Each set breaks something that the docs of 0.3.1 show, so the choice is the owner's. We would raise the limit instead.
