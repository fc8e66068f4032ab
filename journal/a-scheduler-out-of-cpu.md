# A scheduler that has run out of CPU

**Problem.** The `busy` trial of `lanternfall peers` failed at `c4c23f6`, on a machine that gave its scheduler 60% of a core. New connections waited
for a minute, even for `/health`. Pods decline what they have no room for, and tenants' quotas divide the event loop, but nothing bounded the work that a
scheduler took on in all. Each stream that it accepts commits it to some 70 writes.

All figures are live, from one run each, on a busy 32-core machine. The load is that trial's: one scheduler, four instant pods, 6,000 tokens in and 770 out. To starve the
scheduler we pinned it to a core with one or four spinning processes. For these runs the crowd was changed to reuse a connection after a `429`.

## Four causes

1. **It never said no.** Now it answers new requests with `429` while its 50 ms sweeps keep coming late (`LoopSaturation`).
2. **A turn of the loop released every frame that had waited 150 ms,** however many there were. With too little CPU each turn was longer than the last. A turn now
   releases for 150 ms, or for as long as other work has just taken, up to 500 ms. A stream whose frames wait here does not time out.
3. **A turn accepted 32 connections,** however long it was. It now accepts 2,000 more for each second that the last one took. To accept all at once would let a flood of
   connections take the loop, or displace callers who have not yet shown their key. Even this much let a burst pass a node's limit of idle connections, which the full test suite caught (`77929d3`).
4. **Keep-alives were repeated for each request.** A request that is read in a long turn first runs the sweep, if the last one *began* over 100 ms ago. With
   4,000 quiet streams and a fifth of a core, a sweep takes longer than that, so every request paid for one. We had not guessed this. With the other three fixed, `/health` still took over a minute.

| | Slowest `/health` | Accepted streams |
|---|--:|---|
| **Half a core,** the crowd growing to 1,000 requests/s. Before | Over 70 s, for every call from the 18th second on | Not known, since `/metrics` did not answer |
| Now | 1.2 s | About 180 complete each second, with no failover. The rest were refused, in 0.26 s at the median |
| **Cut to a fifth of a core** under 4,200 streams and 330 requests/s. Without the fourth fix | 69 s | 280 completed in over a minute, and there were 1,579 failovers |
| Now | 5.6 s | 3,200 completed in 50 s, with no failover. Nearly all new requests were refused meanwhile, in 0.7 s at the median |
| The same, with turns of up to 1 s | 5.4 s | All completed in about 44 s. There were 384 failovers as it took new work again |

The last two rows are too close to choose between on one run each. We kept the shorter turns, since the typical wait was 2 to 4 s and not 4 to 5.

## When to refuse

A wrong refusal costs goodput, so the signal must not fire for a burst, a pause or a stutter.

| Signal | Why not |
|---|---|
| The share of time stalled, as `SchedulerHealth` measures it | It counts 0.4 s at most for a stall, so turns of seconds never reach its threshold. It also fires for an idle scheduler that is being paused |
| A share of CPU time | The limit is whatever the host gives, and the process cannot know that |
| The age of the oldest frame | It misses a flood of requests for short replies |
| **Eight late sweeps in a row, each after some CPU time of its own** | Chosen. One sweep on time ends it, and for the next 5 s two late ones start it again, much as in CoDel |

These were rejected by argument, and not raced. Resumes are never refused. Nor is a tenant with under half as many streams here as the largest, or one tenant could shut out the rest.
The simulator has no event loop, so none of this acts there, and a seeded run of `outages` gave the same result before and after.

## What is left

- **A refusal costs roughly 0.15 to 0.25 ms.** At 1,000 requests/s that is all of a fifth of a core. In such a run, made before tokens were given a share of each turn, answers took up to 8 s and streams hardly moved.
- Streams that were accepted before the CPU was taken away are late. Only moving them helps, which [redirects](../docs/failures.md) do if the neighbours are faster.
- These refusals take no account of a request's cost, and the controller does not count them, since more pods would not help.
- The trial's own crowd never reuses a connection after a `429`. On a starved scheduler its idle connections therefore fill its tenant's quota within a minute, and the timed requests are refused too.
