# 25,000 requests a second on real processes

**Problem.** The target is stated for real processes and sockets, which no one machine can hold. So the whole fleet had to run on many.

All figures are live, on 48 virtual machines of 8 cores whose traffic goes through tunnels that use those same cores.
[docs/benchmarks.md](../docs/benchmarks.md) has the final table.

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
