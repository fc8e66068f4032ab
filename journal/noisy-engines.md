# Keeping streams on time on a noisy engine

**Problem.** With 10% noise on every iteration, `servers` [held load 0.75 and not 0.79](servers-as-one-machine.md#noise-and-a-narrower-fabric), against 0.86 without.
Nearly all of the extra misses had fallen behind after a timely first token. There were two causes.

- A token waits up to 200 ms for its pod's next frame. A prefill may end just that long before the TTFT SLO, and then a few slow steps make an early token late, though the engine made it in time.
- A pod believed every measurement of its engine's speed. After a slow one it thought itself overfull and moved streams away, and a move costs a stream its slack.
  With host memory this needed no noise: on `tool-loops`, one decode measurement in sixteen was over 5% slow, since a mixed prefill had waited for an offload.

All figures are simulated, at scale 0.025 with no shedding, for 120 s after 180 s unless said. One run each, so 0.2 points mean little.

## Frames

| Option | Result |
|---|---|
| Frames every 100 ms | An earlier trial held 0.85, for twice the frames and deliveries. A delivery costs a scheduler about 20 µs live, and there are 72 to a request |
| End prefills sooner, by a wider margin | Not built. A short prompt has about 240 ms to queue and run in, so there is little to take. Nor does it help later in a reply, where steps at the objective let a stream's slack wander |
| Bring a pod's whole tick forward when any stream needs it | Not built. It costs a delivery for each of a server's 150 streams, or a rack's thousands, to save one |
| **Poll and send only the streams that cannot wait, at the last moment** (`pod/early_frames.py`) | Below |
| That, and give 100 ms of the margin to prefill | No gain: 99.37% against 99.52% at load 0.865, for ten times the early frames |

The offer now says when the reply's tokens are due, so the rule also covers a stream that has moved or failed over.

| `peak`, for each request | Deliveries | Early ones | Frames | Early ones | Frames between regions | Early ones |
|---|--:|--:|--:|--:|--:|--:|
| `servers`, load 0.865 | 72 | 0.016 | 5.4 | 0.016 | 3.4 | under 0.001 |
| with noise | 70 | 0.063 | 5.4 | 0.057 | 3.4 | 0.005 |
| Racks, load 0.985 | 75 | 0.002 | 2.2 | 0.002 | 1.3 | under 0.001 |
| with noise | 73 | 0.185 | 2.3 | 0.128 | 1.3 | 0.051 |

That is at most 4 µs of deliveries a request, by arithmetic. A slow pod would add more, so a pod's early deliveries are limited to a quarter of its regular ones, and a stream that is late gets none.
Without early frames (`--policy no-early-frames`), `servers` at load 0.85 with noise was 98.88% good, and 625 streams fell behind. With them it was 99.83%, and one did.

## The engine's speed

| Option | Result |
|---|---|
| Average ten times more slowly | Tried before: it held 0.81, and was slow to see a real slowdown |
| **Average until a CUSUM test finds a shift, then start afresh** | The pace is 1.000 ± 0.004 with noise. The test's threshold follows the engine's own noise, so on a steady engine the first slow measurement is believed, as before |
| Have the engine report its waits for the host link | Not built: our vLLM adapter could not |
| **Bound the host link's backlog by the memory that the agent has lately taken, and excuse that much delay** | `tool-loops` on `servers-tiered`, load 0.95, 40 s after 120 s: from 96.44% good to 99.41%, with early frames. Servers with streams fell from 54% to 44% |

**What it costs.** On a noisy engine a small slowdown takes several measurements to be told from noise, and under 5% is ignored, as before. While the host link is busy, part of a real slowdown is excused.
About one measurement in a hundred on that tiered run is still too slow. We did not trace those; replies that are stored and KV cache that is still on the fabric are not in the bound.

## What noise costs now

`peak`, as the share of requests that were good.

| Fleet | Load | Seed | Steady | With noise | With noise, before |
|---|--:|--:|--:|--:|---|
| `servers` | 0.85 | 1 | 99.88% | 99.83% | 98.39% at 0.825, on seed 101 |
| | 0.865 | 102 | 99.68% | 99.52% | |
| | 0.88 | 1 | 98.77% | 98.69% | |
| Racks | 0.975 | 1 | 99.92%, before the change | 99.91% | 99.51% at 0.95, against 99.98% steady, on seed 101 |
| | 0.985 | 102 | 99.61% | 99.36% | |
| | 1.0 | 1 | 98.22% | 97.84% | |

Both fleets hold and fail the same loads with noise as without, and the loads are under 2% apart. Ten minutes after 300 s is harder. On seed 103, racks held 0.975 with noise and without (99.14% and 99.13%).
`servers` held 0.845 with noise (99.45%), and did not hold 0.86 either way (98.82%, and 98.97% steady). So noise costs under 2% of goodput there, against a target of 3%.

The baselines run on the same agent, so they have both changes. With noise `mooncake` held 0.78 (99.48%, seed 1) and not 0.81 (97.53%, seed 102). Its misses are refusals, so it gains little.
