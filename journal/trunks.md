# Trunks between paired cells

**The problem.** [At full size](the-target-for-ten-minutes.md#what-limits-it) the links' machines were saturated with packets. Connections grew with schedulers times far pods, and a far request took 80 frames.

**The choice.** Messages between a scheduler and a far pod go through one relay at each end, in batches. It won on saturated links, and it alone stops the growth. The design that lost is `policies/rejected/direct_pods.py` in the lab.

## The design

The logic is in `link/trunk/`, has no I/O, and runs below the cores in `SocketIO`, the simulator and both campaigns.

- **A scheduler names both relays in each message,** and a pod answers by the path that it last heard by. So relays need no election or agreement, and pods watch nothing.
- **A scheduler leaves a silent path only for one that answers a later probe.** A timeout alone cannot tell a frozen relay from a full link, where a move only adds dials.
- **Both ends keep 3 s of messages,** send them again after a move, and drop copies by their numbers. Otherwise a lost offer or last frame waits for a core's timeout, which blames the pod.
- **A relay never reports a pod as down.** It says only that it cannot reach the pod, and the scheduler then dials it. A dead far pod is certain one round trip later than before, though a summary starts its hedges as early.
- **Each message passes its sender's own quota.** A relay's quota is a ninth of its cell's, and would cap the cell. A quota has room for a delay of 0.125 s, so a relay that has stood still for over 0.1 s spends its own on what has waited.
- **A scheduler with content that is bound elsewhere is its own relay.** With `inference_geo` or a model's `regions`, the scheduler that the client called may see the content, and its neighbour may not. A frame mixes streams, so this holds for all of its traffic, until 30 s after the last such request. The campaigns judge every envelope at every hop.
- **A node says that it can use trunks by a letter in its fleet digest,** since 0.4.0 drops a new field from the members that it passes on.

## The race

These are single simulated runs of `target` at load 1, with seed 7601 and 432 servers, scored for 30 s after a warm-up of 150. A saturated link does 1,000 small writes a second. They used a prototype of the lab's `Connections`, and `studies.trunk_race` has not been run at this size.

| Links and hosts | Design | Good | Messages across, a second | Failovers |
|---|---|--:|--:|--:|
| Healthy | Direct, as in 0.4.0 | 98.1% | 11,300 | 6 |
| Healthy | Trunks, where everything waits 20 ms | 98.3% | 3,200 | 9 |
| Saturated | Direct | 81.4% | 12,700 | 3,729 |
| Saturated | Direct, with one connection both ways (an earlier study) | 83.0% | 12,300 | 3,225 |
| Saturated | Direct, reusing far pods (likewise) | 88.1% | 10,500 | 1,985 |
| Saturated | Direct, charging an offer for its frames (likewise) | 90.8% | 10,700 | 663 |
| Saturated | Those three, which are the second design (likewise) | 92.4% | 9,500 | 397 |
| Saturated | Trunks, where everything waits 20 ms | 95.6% | 3,500 | 220 |
| Saturated | **Trunks as shipped,** where offers wait 5 ms | **95.3%** | 3,700 | 570 |
| Saturated, and hosts stall | The second design, with all connections open at the start | 87.5% | 11,800 | 607 |
| Saturated, and hosts stall | Trunks, where everything waits 20 ms | 91.5% | 3,100 | 502 |

The two designs were not raced on healthy links with stalls. In the run with 220 failovers, nearly all followed a resume whose old attempt had stopped.

**At 1,728 servers,** on healthy links, the shipped trunks sent 8 messages across for each far request, where direct connections sent 72. That is 2 s of a state that was warmed without them, which is too short to score. **So their goodput at this size is not measured.** The prototype was 99.3% good there over 4 s, and direct connections 99.1%.

**The rise in failovers.** An earlier prototype of the trunk had 114 failovers at 1,728 servers, where direct connections had 5. Run again for 4 s, it had 21 against 1. Twenty were the restarts that follow a summary's news of an ejected pod. None came from a timeout or a relay's queue. Why the pod was ejected was not traced.

## What it costs

- Tokens wait up to 20 ms at a relay. At 432 servers the p99 gap rose from 206 to 213 ms.
- A small fleet under overload loses about 0.7 points of goodput, as below.
- A small fleet saves few packets. The fleet of `make bench`, simulated, sends 1,600 messages a second across links in place of 2,800, and 3,200 more inside regions. Its CPU was not measured here.
- A scheduler that is short of CPU now delays other schedulers' streams.
- With bound requests from outside, each scheduler has a trunk of its own, so fewer messages share a write.

## Faults, live

Two regions of four schedulers were 150 ms apart, and 30 clients called a scheduler that was no relay. Only the far region had pods. These are single runs on a shared machine.

| Fault | Streams lost | Longest pause, s | New requests refused | New connections to pods |
|---|--:|--:|--:|--:|
| None | 0 | 0.08 | 0 | 0 |
| The near relay, or the far one, is killed | 0 | 0.27, 0.23 | 0 | 0 |
| The near relay, or the far one, freezes for 8 s | 0 | 0.79, 0.83 | 40, 38 | 0 |

The refusals come while offers are late, and each client tried again after 0.2 s. A cluster of 0.4.0 rolled to trunks and back under load twice. Every call completed, and in the run that compared usage, it was exact.
With 16 schedulers, 48 far servers and 20 requests/s, the load opened no connection or one, where it had opened 162.

## A link that loses packets

The lab's links are TCP proxies, so no run above lost a packet. [With real loss, one connection's window capped a whole cell](bugs/bug-one-connection-capped-a-trunk.md). A trunk now takes up to 16 connections, and a further one only while bytes wait on all that it has.

## Wrong guesses

- **That a pod should forget a path after 6 s of silence.** On a link of 100 kb/s, pods then dialled their schedulers, and 230 more connections were open afterwards. Now a pod keeps a path for 15 s, by when it has stopped those streams. A scheduler still dials one pod every 10 s, to see whether the direct path does better. That link also has about 25 dials a second, which we take to be the schedulers' own connections timing out.
- **That every message could wait 20 ms.** An overloaded fleet of three regions forwards two thirds of its requests, and was 0.9 points less good, over six draws. With no spacing it lost 0.1. Telling the planner of the 20 ms gained nothing, since a search for room takes several offers in turn. So offers and declines wait 5 ms. That has not been shown to help much: three of those draws were then 0.8 points behind, where they had been 1.5, and all of that gain came from one.
- **That a broken connection to a relay is always reason to move.** With both far relays dead, a scheduler swung between them. It then moved at once only from a path that had answered, which [left it on a dead trunk](bugs/bug-a-scheduler-stayed-on-a-dead-trunk.md). It now remembers which relays are down.

## Not tried

- A real network. One connection carries a cell's streams, so a lost packet delays all of them, and a long prompt must wait for TCP's window to grow. The emulator ends TCP locally, and shows neither.
- Moving off a relay that is slow but answers within 0.4 s, or around a relay that is silently cut off from one pod.

## `make bench` against 0.4.0

These are three alternating runs of `71c253b0` and `4b9c37f6`, on 32 cores that ran nothing else. They time all the fixes up to that commit together, and not the trunks alone. No reply was wrong or lost. The host was busy during the third pair.

| | `71c253b0` | `4b9c37f6` | Ratio of the medians |
|---|---|---|--:|
| The cluster's cores | 8.37, 8.21, 9.17 | 8.54, 8.27, 10.34 | 1.02 |
| A scheduler's CPU a request, ms | 5.18, 5.08, 5.68 | 5.45, 5.28, 6.60 | 1.05 |
| The median first token, ms | 202, 203, 212 | 212, 209, 226 | 1.04 |
| The p99 gap, ms | 212, 214, 231 | 223, 222, 235 | 1.04 |
| Good | 100, 100, 99.8% | 100, 100, 100% | |
