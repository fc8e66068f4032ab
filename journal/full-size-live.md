# 25,000 requests a second on real processes

**Problem.** The target is stated for real processes and sockets, which no one machine can hold. So the whole fleet had to run on many.

All figures are live, on 48 virtual machines of 8 cores whose traffic goes through tunnels that use those same cores.
[The final figures](#the-final-figures) are below.

**Where the load comes from.** Two of these machines exchange about 110 MB/s at most, and the clients' traffic is over
1 GB/s. So each machine runs the load generators for its own schedulers (`--beside-schedulers`), and client traffic never
leaves it. Everything between nodes does cross the network, and everything between regions crosses a shaped link.

**What was designed out beforehand.** Tokens are made, framed, checked and logged as tables, never one at a time. An offer
leaves out the tokens that it believes cached. A scheduler hears of other regions from one informant each. The first
full-size run, with no profiling before it, gave no wrong or lost request.

| Run | Change | Good | What limited it |
|---|---|---|---|
| 30 s after 60 s | 8 machines a region, 144 schedulers | 91.4% | The busiest region's machines were 80–85% busy, and a quarter of its requests were late. Caches were still cold |
| 10 min | Machines in proportion to schedulers (192), and each scheduler sets its lag aside | 98.3% | Lost packets: one machine retransmitted 167,000 times, each a stall of 200 ms or more, and there were 99,000 failovers |
| 10 min | No back-off on thin streams, a 30 ms least retransmission timeout, three quarters decode pods, triage by the whole fleet | 99.25%, held | Triage's refusals are three quarters of what is missed |

Those last four changes were made together, so their shares are not known.

**A limit that we met** ([since removed](strands.md)). Each pair of a scheduler and a far pod has two one-way connections, and each takes two sockets in the
wire between their regions. With 88 pods a region and 44 + 36 schedulers that is 28,000, and we saw one wire standing at its limit of
20,000 open files. Offers that cannot connect fail over, so the load was held, but it is probably behind the streams that stalled. It is a
limit of the emulator, not of the nodes. Splitting a wire by direction would halve it, but would also split the meter that checks the link's share.

**Where a scheduler's CPU goes** (sampled, at about 190 requests a second each): half is `Streams.deliver`, most of it the write
itself; 13% is reading and tokenising the request, planning included; planning alone is 5%, and the directory's upkeep 2–3%. A request
has about 70 deliveries, and the rule that 99% of gaps stay under 250 ms allows few fewer. Sending every 230 ms instead of 200 would save about a
tenth of the writes, and leave 20 ms for all jitter; we kept the slack. A native loop could save at most the few microseconds of
Python around each 15 µs write. So the 2.5 ms target is met at a tenth of the size, and missed at full size. (We were wrong about the native
loop: see [a-cheaper-scheduler.md](a-cheaper-scheduler.md).)

## The promises, on separate machines

The outside audit (`python -m tools.audit --cluster ... --no-faults --seconds 220`) ran on `29c29d9`, with the `laptop` fleet on three
machines. From outside came a 20 s partition, a power loss, a one-way partition, an 8 s freeze, and one machine destroyed and replaced
with an empty one. Of 2,889 requests and 1,070 resumes no token was wrong, and the verdict was a pass. It excused three cases under documented
limits: one request with a short deadline, sent as the one-way partition began, saw no ending; and two replies that completed just
as their scheduler's machine was destroyed are recorded as failed. 237 requests were never answered, and so never accepted.

## The second time: a collapse, and 480 pods

The first two attempts of the next round, on `37710ec`, never left their warm-up: about half of requests were good, and on the
worst machine 3%. We stopped both after three minutes. The machines were of another kind, on which the same scale-0.1 run takes 3.3 ms of
a scheduler where it had taken 2.5.

**Wrong guess.** The median machine was 91% busy, so we added sixteen. That left half of their CPU idle and changed nothing.

**The cause** was one thread on each machine, its network tunnel, at 90–100% on ten of the fifteen machines that had a wire. A quarter of
requests were served abroad. With 192 schedulers and 400 far pods for each, nearly every far stream has a connection to itself: five frames a
second, each acknowledged, on two hops. The busiest wire had 27,000 sockets. (Running out of open files had been *capping* this, by accident.)
A cold start then asks for a quarter more than the lanes can do, so whole prompts were offered to region after region. Once packets were lost,
streams failed over, which sent more prompts, and it did not recover. We stopped before any result was written, so these runs' promises were not checked.

| Option | Verdict |
|---|---|
| Relay far frames through one scheduler of each region | A twentieth of the packets, but one more process that can stall every stream. Not built |
| Each scheduler uses only some far pods | Fights with going to where the prefix is. Not built |
| Split a wire over machines | Splits the meter that checks its share. Not built |
| **Machines for the wires alone** (`--wire-machines`) | A wire no longer takes schedulers and pods down with it |
| **A ramp in the warm-up** (`--ramp`) | It avoids the cold overload, and does not cure it |
| **A toll on going abroad** | See below |

The skew of demand needs 15% of the *work* to move, and a few large requests can carry that. Simulated, 24 pods, 1,223 a second:

| Toll, lane seconds | Forwarded | Good | Hits |
|--:|--:|--:|--:|
| 0 | 26% | 99.23% | 57.0% |
| 0.1 | 18% | 99.27% | 56.9% |
| 0.25 | 13% | 99.34% | 56.7% |
| 0.6 | 10% | 99.32% | 56.9% |

At the limit, 1,279 a second, 0.25 and 0.5 gave 99.17% and 99.09% against 99.15%. So half of all forwarding had been buying nothing. The toll is 0.3 from
400 pods up, and nothing below 100, where frames are shared and where we have not measured what it does to following spot prices.

With all three, made together, the wires' tunnels ran at 39–59%, and 480 pods held 25,063 requests a second in one run of three.
The others lost a few machines' requests to lateness. The load generators are pinned to their own machine's schedulers, so nothing moves
clients off a slow one, as a real balancer would.

**What remains:** a fleet whose network saturates during an overload can stay
collapsed. Nothing limits how fast declined and failed-over prompts are sent again but the link's share, which was far above what these machines could carry.
([Since cured](jammed-links.md) at a small size, where failovers turned out to be the lesser part. It was not repeated at full size.)

## The final figures

The manual gave these for release 0.1.0.

### Full size, on 48 machines

480 pod processes and 144 schedulers on 48 machines of 8 cores, with the 15 link emulators on machines of 3 cores each. Six regions,
`peak` over HTTP, every token checked, after a ramped warm-up of 200 s. **The load generators ran on the schedulers' machines**, so client
traffic did not cross the network. The kernel's least retransmission timeout was set to 30 ms (`net.ipv4.tcp_rto_min_us`). Commit `4062ffa`.

| Seed | Time | Requests/s | Good | Held | First token p50, p99 | Gap p99 | Hits | $ / M good | Generator lag p99 |
|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|
| 11 | 10 min | 25,083 | 96.63% | **no** | 401, 4,168 ms | 289 ms | 58.0% | 1,979 | 12 ms |
| 12 | 10 min | 25,063 | 99.21% | yes | 384, 3,819 ms | 241 ms | 58.1% | 1,931 | 8 ms |
| 13, with faults | 13 min | 25,075 | 98.49% | **no** | 385, 3,891 ms | 244 ms | 58.1% | 1,949 | 7 ms |

**So one run of three was held.** In the third, the ten minutes before any fault averaged 98.99% good. At 10 min 50 s the busiest decode pod vanished, one
machine's schedulers were killed and a link fell to 400 Mb/s; 9,375 streams resumed. That minute was 97.1% good, and the two from 10 s after it
98.0% and 95.3%, so the load was not held again. In the first of those the median machine's clients saw 99.3%, and a few machines accounted for the rest. The
last minute's fall was worst in `asia-east`, far from the faults, and we have not traced it.

In the first run the hosts withheld 15–29% of five machines' CPU. Most of what was late was on four of those, and its last three
minutes were 99.2–99.4% good. There is little slack: 2.6% of lane time was idle, and half a percent of requests were refused.
The cluster used 140 cores, a write carried 4.2 tokens, a scheduler spent 3.8 ms of CPU on a request, and the largest took 427 MB. (Schedulers have [since grown](baseline.md#what-the-later-safety-fixes-cost) by about 60 MB.)

**Two attempts before these collapsed in their warm-up** and were stopped, when a cold start saturated the network of the machines that
carried the links. [The journal](full-size-live.md) has that, and the earlier runs, which needed 528 pods.
Schedulers now [back off from a jammed link](jammed-links.md). That cures such a collapse on 24 simulated pods and on 9 live ones, but
every run in this section was made before that.

    # On machine I of 63:
    lanternfall up --fleet lanternfall --sizer fixed --schedulers 33,30,27,21,18,15 \
        --machines HOST,... --machine I --wire-machines 15 --secret-file secret
    # On each of the first 48:
    lanternfall bench --cluster .lanternfall/cluster.json --beside-schedulers --shard I/48 --start-at UNIX_TIME \
        --workload peak --load 0.992 --ramp --warmup 200 --seconds 600 --seed 12 --json part-I.json
    # Then, on any:
    lanternfall merge part-*.json

### A tenth of the size, and the simulator beside it

Scale 0.1 at load 1, seed 11, 90 s after 150 s, one run each. The live one had six such machines, and no ramp.

| | Requests/s | Good | First token p50, p99 | Hits | Idle lanes | Scheduler CPU a request |
|---|--:|--:|--:|--:|--:|--:|
| Live, `7badd6f` | 2,544 | 99.35% | 358, 3,729 ms | 57.9% | 1.9% | 3.3 ms |
| Simulated, `37710ec` | 2,541 | 99.34% | 368, 3,810 ms | 57.9% | 1.5% | |

So CPU for a request grows by 17% from a tenth to full size, though not on the very same machines. We did not search for goodput live.
