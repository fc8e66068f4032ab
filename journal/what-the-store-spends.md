# What the store spends

**Problem.** On `make bench` the store took 2 to 2.9 ms of CPU a request, where the first version's took 0.3. The aim was 1 ms, with no
new format and no weaker check.

**Method.** `python -m lanternfall_lab.studies.store_cost` reads each process's counters from the kernel, and with `--calls` counts the
clients' calls by subject. All figures are for the five nodes of `make bench`'s fleet together, live, in single runs on four cores of a
machine whose load average was 45 to 110. Four cores cannot carry the whole load, so "loaded" is about 150 requests/s, a sixth of it.
CPU figures moved by 15% or more between like runs, so trust the counts first.

## Where it went

| Before | Idle cores | Wake-ups a second | Loaded cores | Cause |
|---|--:|--:|--:|---|
| NATS | 0.37 to 0.49 | 11,700 | 0.49 to 0.54 | Raft's messages and syncs. In a profile, 30% was switching threads, and no function of its own passed 1.5% |
| Pacers | 0.38 to 0.51 | 2,000 | 0.35 | 3,000 reads a second, of 270 bytes on average |
| Keepers | 0.035 | 80 | 0.06 to 0.07 | Reading each growing file whole, every second |
| Archivers | 0.015 | 80 | 0.02 to 0.08 | The copy that each makes once a minute |
| Watchdogs | 0 | 0 | 0 | |

`up` runs no monitor, and one has no timer. We had guessed that the keepers' and archivers' polls were the idle cost. They are 5% of it.

**The store pays for each write, and hardly for its size.** An idle fleet made about 60 a second: 33 to 36 marks, 15 empty commits before reads, 6
proofs by failure detectors, and 6 for leases and probes. The load above added 69 appends of facts and 17 of verdicts.

## What each change gains by itself

| Change | Gain | Kept |
|---|---|---|
| The pacer writes a chunk from the callback that read it, into one buffer, and wakes a task only if the chunk must wait | Idle pacers 0.45 to 0.22 core | Yes |
| That, on uvloop | 0.22 to 0.14 | Yes |
| That on asyncio, waking at most every 5 ms | 0.22 to 0.14, and a fifth fewer wake-ups of NATS | No. A commit passes four pacers, so one within a region would take several times as long |
| Failure detectors write only while a heartbeat is late | 6 writes a second to none | Yes |
| A settler at the end of its log asks for the stream's state without an empty commit | About 2 writes a second, when idle | Yes |
| The keeper reads into one buffer | A file of 4 MiB is read in 0.4 ms, not 2.8. Its checksum takes 1.1 | Yes |
| Recorders pause 0.06 s for each page that they shipped, not 0.03 | 69 appends of facts a second to 55, with the other changes to shipping | Yes |
| A pause of 0.125 or 0.25 s a page | Up to half of the remaining appends, by arithmetic | No. A final answer then took 3.2 s, and 3 are promised |
| `GOMAXPROCS=1` for NATS, not 4 | 0.43 to 0.37 core, and a third fewer wake-ups | No. A node needs over two cores in a large fleet |
| `GOMAXPROCS=2` | None | No |
| The keeper reads only a file's new bytes | Most of its cost under load, by reasoning | No. Rot in the newest file would go unseen for longer |

Together, the idle store went from 0.92 core to 0.64. The pacers went from 0.35 to 0.16 under the light load. **`make bench` itself was not run for this
entry.** By the counts we expect 1.1 to 1.4 ms there.

A test bounds each count that was cut: the tasks that a pacer wakes, a detector's writes, and a polling reader's commits.

## What is left

NATS is now two thirds of the cost, and only fewer writes would lower it. Every recorder marks all four partitions every 2 s, and first commits an empty write
to check that the log still lists it. That is 45 of an idle fleet's 50 or so writes. Fewer marks would delay final answers, and one entry for several pages would be a new format.

## What failed

- We first ran four variants side by side, to share the machine's noise. Four idle fleets starved four cores, and the figures meant nothing.
- Under TLS, uvloop's `connect_accepted_socket` returns its own protocol and not the caller's. The pacer's tests ran on asyncio's loop, where that would not
  have shown, so they now run on uvloop.
