# The baseline

Commit **`7c00cd5`** is the first that does the whole main job, and has `make bench`. Later versions are timed against it with
that command, so its workload and scoring do not change.

`make bench` is `peak` at 0.7 load on 24 pods, live, for 90 s after 30 s.

## `033f262`, with native delivery

The commits ran in turn on an otherwise idle 32-core AMD machine. A run takes just over three minutes, and time ran out before
`033f262`'s third. All five were held, with nothing wrong, lost or over a limit.

| | `7c00cd5` | `033f262` |
|---|---|---|
| Good, of 78,552 | 99.99%, 99.99%, 100.00% | 100.00%, 99.99% |
| First token, p50 | 237, 233, 234 ms | 192, 193 ms |
| First token, p99 | 3,811, 3,758, 3,755 ms | 3,682, 3,710 ms |
| Dollars a million good | 2,770, 2,770, 2,769 | 2,767, 2,765 |
| Scheduler CPU a request | 3.61, 3.47, 4.09 ms | 2.92, 3.02 ms |
| Largest scheduler | 303, 302, 303 MB | 275, 276 MB |
| The cluster's cores | 5.79, 5.55, 6.55 | 4.49, 4.65 |
| Tokens a write | 4.91, 4.92, 4.92 | 5.56, 5.56 |

Scheduler CPU is 19% and 13% less in the two pairs. The baseline's own runs differ by 18%, so the size of the gain is rough, though
both runs are below all three of the baseline's. Some of it is fuller writes. The aim of 2.5 ms is not met.

**At 2,500 requests a second** on the same machine, `033f262` held three runs of three (99.35–99.42% good, 3.60–4.04 ms a request), with a
ramped warm-up. The baseline, which has no ramp, ran once and failed (87.65%, 4.36 ms). [The table](#one-machine-live)
has the command. The two were not warmed alike, so that is no measure of the policy alone.

**The simulator,** alone on that machine, did 1,663 and 1,333 requests a CPU-second in two runs of
`lanternfall sim --fleet lanternfall --scale 0.05 --load 0.95`, against an aim of 2,500. The work was identical, so the spread is the
machine's. The baseline was not timed.

## `bf78c27`, earlier

These are three runs of `make bench` on each commit, taken in
turn on an otherwise idle 32-core machine. All six were held, with nothing wrong, lost or over a limit.

| | `7c00cd5` | `bf78c27` |
|---|---|---|
| Good, of about 78,500 | 99.99%, 99.99%, 100.00% | 100.00% in all three |
| First token, p50 | 236, 230, 230 ms | 198, 199, 199 ms |
| First token, p99 | 3,770, 3,750, 3,746 ms | 3,707, 3,676, 3,699 ms |
| Dollars a million good | 2,769 | 2,772 |
| Scheduler CPU a request | 3.73, 3.75, 3.42 ms | 3.71, 3.81, 3.73 ms |

So the later commit is quicker to a first token and no cheaper in CPU; tracing, logs and metrics were added in between.
A fixed fleet at a fixed load costs the same whatever the policy, so dollars move only with goodput.

**Goodput** is not something that this run can show. Simulated on the same 24 pods, seed 1, the policy as it stood minutes before the baseline held load 0.92
(1,149 requests a second), and minutes after it failed 0.96; the commit itself was not searched. `bf78c27`'s predecessors held 0.97 (1,209) and failed 1.0.

The arrivals depend on how many processes generate them, and that default had changed between the two commits, so they
were offered 78,552 and 78,458 requests. `make bench` now fixes it at three, as the baseline had.

## What the later safety fixes cost

`make bench`, live, alternately, before and after store admission, the back-off on jammed links and a tokenizer for each cache domain. All six runs held.

| | `f336e95` | `b7c638e` |
|---|---|---|
| Scheduler CPU a request | 3.13, 3.14, 2.87 ms | 3.03, 3.05, 3.14 ms |
| First token, p99 | 3,705, 3,692, 3,691 ms | 3,710, 3,696, 3,670 ms |
| The largest scheduler | 274 MB | 336 to 338 MB |

So no CPU, but 63 MB. The second tokenizer accounts for about 32 of them, and the rest was not traced.

## What the work on false answers, servers and failures cost

`make bench`, live, alternately, on an otherwise idle 32-core machine. All six runs held at 100.00% good, with nothing wrong, lost or over a limit.

| | `8471fd1` | `00352c2` |
|---|---|---|
| Scheduler CPU a request | 3.02, 2.87, 3.30 ms | 3.29, 3.40, 3.91 ms |
| The cluster's cores | 4.60, 4.34, 4.98 | 4.99, 5.19, 5.95 |
| First token, p50 | 192, 191, 191 ms | 193, 194, 196 ms |
| First token, p99 | 3,693, 3,688, 3,678 ms | 3,673, 3,699, 3,726 ms |

A request takes 13% more scheduler CPU at the median, and more in every pair. That is the sum of quotas, heartbeats, the ledger's coverage, the watch on pods and the
new planner, and we have not divided it among them. So we cannot claim that hiding failures costs under 5%, which was the aim. The load generators, whose client also changed, took 16% more.

## The final figures

The manual gave these for release 0.1.0.

### One machine, live

    lanternfall bench --fleet lanternfall --scale 0.1 --load 1.0 --warmup 150 --seconds 40 --seed 11 --ramp

That is 2,500 requests a second on an otherwise idle 32-core AMD machine, load generators included. All three runs of `033f262` were held.
The baseline ran once, between the first two, and without `--ramp`, which it lacks, so its warm-up was harsher.

| | Good | Held | Scheduler CPU a request | Cluster's cores | Tokens a write | Generator lag p99 |
|---|---|---|---|---|---|---|
| `033f262` | 99.40, 99.42, 99.35% | yes, yes, yes | 3.67, 3.60, 4.04 ms | 13.8, 13.6, 15.1 | 4.54, 4.55, 4.55 | 4, 4, 6 ms |
| `7c00cd5`, the baseline | 87.65% | **no** | 4.36 ms | 18.1 | 4.07 | 16 ms |

The generators took about 6 cores more. Nearly all that was not good was refused: about 560 requests of 100,178 in each of our runs.
The scheduler's CPU is well over our aim of 2.5 ms. The machine's host withheld three to seven times as much CPU during the third run and the
baseline's as during the other two. [The baseline's page](baseline.md) has `make bench`, where both commits hold the load and
a request takes 13–19% less scheduler CPU than it did. peers.md has the real routers.
