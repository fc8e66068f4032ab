# Splitting the scheduler

**Problem.** Overload, tenants, cells, models and routing all had to be changed in two files, of 821 and 647 lines. A stream had 42 fields, which
seven modules wrote. Nobody could tell from the code which rule had refused a request. `request.sampling` stood for "the engine is real".

**Now.** The longest file has about 520 lines, and `scheduler.py` under 300. The package grew from about 6,000 lines to 6,900, mostly in imports and constructors.

| To change | Edit |
|---|---|
| Overload and tenants | `admission/`: `policy` gives the verdict, `shares` and `shedding` are its rules, and `waiting` has every wait before the `200` |
| Models | `pool.py`, and the parts that `Scheduler.__init__` gives the one `pool` |
| Cells | `state/sync.py`, `state/pods.py` and `demand.py` |
| Routing | `routing/`: `terms`, `constraints`, `planner`, `scoring` and `offers`; `state/decode_pool.py` |
| Recovery | `streams/`: `recovery` has each mode's rules, and `lifecycle` makes every change to an attempt |

**Choices.**

- Each stream names its pool, and one dispatcher serves all pools. A dispatcher for each pool would have needed a look-up at every message, and copies of the tenants' shares.
- `Waiting` and `Running` are a stream's `phase`, and not two classes of stream. Timers and queues hold the stream itself, so replacing it at the `200` would leave them stale.
- We meant to throw all of admission's flags away at acceptance. Three must stay, since accepted flex work that loses its pod before its first token asks again with its old standing.
- The rules for refusing were moved, and not merged. Each has a measured gain, and merging them would not have left results identical.
- One question about real engines remains, in `pool.py`: they declare no memory, so a request's size is not checked against it. That is not a matter of recovery.

**Checks,** all simulated. Results were identical before and after on `laptop` in overload; on `laptop`, `servers-tiered` and `lanternfall` with kills, a pause, a preemption and
a partition; and in 24 seeds of the fault campaign. The four runs took 35.1 CPU-seconds before and 35.6 after, once each on a busy machine, where single runs differed by 13% either way.

**Not a pure move.** Every way of ending a stream now goes through `Lifecycle.close`, so a request that an engine fails also cancels its hedge at once.
