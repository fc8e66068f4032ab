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
| That on asyncio, waking at most every 5 ms | 0.22 to 0.14, and a fifth fewer wake-ups of NATS | Not then. See [below](#it-pays-for-waking) |
| Failure detectors write only while a heartbeat is late | 6 writes a second to none | Yes |
| A settler at the end of its log asks for the stream's state without an empty commit | About 2 writes a second, when idle | Yes |
| The keeper reads into one buffer | A file of 4 MiB is read in 0.4 ms, not 2.8. Its checksum takes 1.1 | Yes |
| Recorders pause 0.06 s for each page that they shipped, not 0.03 | 69 appends of facts a second to 55, with the other changes to shipping | Yes |
| A pause of 0.125 or 0.25 s a page | Up to half of the remaining appends, by arithmetic | No. A final answer then took 3.2 s, and 3 are promised |
| `GOMAXPROCS=1` for NATS, not 4 | 0.43 to 0.37 core, and a third fewer wake-ups | Not then, since a node needs over two cores in a large fleet |
| `GOMAXPROCS=2` | None | No |
| The keeper reads only a file's new bytes | Most of its cost under load, by reasoning | No. Rot in the newest file would go unseen for longer |

Together, the idle store went from 0.92 core to 0.64. The pacers went from 0.35 to 0.16 under the light load. **`make bench` itself was not run for this
entry.** By the counts we expect 1.1 to 1.4 ms there.

A test bounds each count that was cut: the tasks that a pacer wakes, a detector's writes, and a polling reader's commits.

## It pays for waking

`make bench` then gave 2.1 ms, so we had guessed too low. At its full 889 requests/s, on 16 cores of a shared machine, the store took 1.51 ms
in one run: NATS 0.90 core, pacers 0.31, keepers 0.11 and archivers 0.02. Its calls were these.

| Calls a second | Idle | Loaded |
|---|--:|--:|
| Appends of facts, and of verdicts | 0, 0 | 71, 18 |
| Marks | 35 | 33 |
| Empty commits before reads | 15 | 16 |
| Leases, totals and checkpoints | 6 | 9 |
| Questions to a leader: probes of the connection, a page's end, a stream's state | 61 | 49 |
| Reads of any replica: members, settings, tenants and the log | 72 | 67 |

To price each kind, we sent 60 a second to five nodes on loopback, for 3 s each, and took away the idle cost. These are single runs.

| Call | CPU ms, of NATS and pacers | NATS's wake-ups |
|---|--:|--:|
| A write of 2 KB, or an empty commit | 6.7, 6.4 | 133, 131 |
| A write, four at once to four streams | 4.1 | 82 |
| A write, four at once to one stream | 2.8 | 40 |
| A question to a leader | 2.3 to 2.6 | 29 |
| A read of any replica | 0.7 | 13 |

**So we were wrong that only fewer writes would lower NATS's cost.** One write woke its threads 133 times, and two thirds of its time was in the kernel.
Half of a server's sleeps were `nanosleep`: Go's monitor thread asks for 20 µs at a time while any goroutine runs or syncs. Most of the others were threads that
handed a message to one another.

The next table is for those five nodes under 140 writes and 70 reads a second. CPU moved by up to 25% between like runs, and wake-ups by 1%.

| Change | NATS's cores | Its wake-ups a second | Pacers' cores | A write takes | Kept |
|---|--:|--:|--:|--:|---|
| None (two runs) | 0.47, 0.60 | 13,800 | 0.18, 0.20 | 7 to 13 ms | |
| A timer slack of 0.5 ms, which `exec` passes on | 0.49 | 10,100 | 0.19 | 10 ms | No |
| A timer slack of 2 ms | 0.41 | 7,800 | 0.19 | 9 ms | **Yes** |
| Two threads | 0.54 | 11,500 | 0.20 | 10 ms | No |
| One thread | 0.49 | 8,900 | 0.22 | 9 ms | **Under `up`, for at most 1,000 lanes** |
| One thread, and that slack | 0.27 | 4,600 | 0.16 | 6 ms | |
| The pacer halts for 5 ms after it relays | 0.49 | 11,300 | 0.16 | 34 ms | **If every peer is across a link** |
| For 10 ms | 0.47 | 9,600 | 0.11 | 61 ms | No. A final answer waits for several commits |
| For 20 ms | 0.33 | 7,000 | 0.07 | 118 ms | No |

- **The slack costs no throughput.** With 32 writers, four threads took 3,400 to 4,200 appends a second without it and 3,800 to 4,600 with it.
  One thread took 3,000 to 4,400, and 3,400 to 3,700. Each had three runs of 1.5 s.
- **Final answers are hardly later.** On `make bench`'s fleet with no other load, on four cores, the median of 36 came after 1.65 and 1.89 s before.
  With one thread and the slack it was 1.79 and 2.13 s, and with the halt too 1.84 and 2.11 s. The slowest tenth took over 3 s with and without these changes.
- **A confirmed write now stands for the empty commit before a read.** In the runs below it did so for 2.5 s, which [was unsafe](#how-long-a-commit-proves-leadership).
- **The keeper checks its files with ISA-L's CRC.** It reads 100 MB/s under load, and went from 0.11 core to 0.09.

Together, on 16 cores that other work shared, in one run each:

| | Idle cores | Loaded cores | Of those, NATS | Pacers | Wake-ups a second | Empty commits a second | ms a request | Good |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 0.78 | 1.34 | 0.90 | 0.31 | 22,600 | 16 | 1.51 | 80% |
| After | 0.50 | 0.80 | 0.47 | 0.22 | 6,800 | 7 | 0.90 | 57% |

Both fleets were short of CPU, and the second run had other changes too, with 108 appends of facts a second. A quiet machine gave 2.1 ms for the first row's
code, so **this does not show that the aim of 1 ms is met.** At the same ratio it would be about 1.3.

## How long a commit proves leadership

Followers wait 4 s before they elect another leader, so 2.5 s looked safe, and let a recorder's last mark cover its next check of the log. **It gave stale reads.** A follower that was cut off earlier
calls for votes at its own time. The other refuses, since it has more of the log, but then stands at once. We cut a leader from one follower, wrote 3.3 or 4.4 s later, and cut it from the other.
In five live runs, with 106 tables, six reads denied a write that the successor had confirmed. The earliest such write came 1.9 s after the old leader's last.

| The proof lasts | Empty commits a second, idle | Median final answer | Of 36, over 3 s | Kept |
|---|--:|--:|--:|---|
| 2.5 s | 1.6 | 2.0 s | 5 | No |
| 1 s, as before | 12.5 | 2.5 and 2.4 s | 13 and 10 | **Yes** |
| 0.1 s | 22.1 | 4.5 s | 28 | No |

These are single runs of five nodes at `--scale 0.01`, on four cores that other work shared, and most of all in the last. We saw no successor within 1 s, but **nothing proves that there is none:** only a commit
that begins after its read would. A stale read cannot raise a mark, which rests on confirmed appends.

**Why some final answers take over 3 s.** A look-up reads the verdicts (0.05 to 1.1 s), builds a view (0.4 to 2.0 s), sleeps, peeks, and reads the verdicts again (0.2 to 0.9 s). Each step is several round trips to a
leader on another continent, one after another. Watching for the verdict during the view left 16 and 5 of 36 over 3 s in two runs on starved cores, where the verdict itself was late. That showed no gain, and was taken out. [It is back](bugs/bug-a-look-up-watched-for-its-verdict-too-late.md) for slow views.
At `ecff192d`, one run of that fleet on two cores had a median of 1.9 s, and 5 of 72 over 3 s, of which the longest took 3.6 s. Those cores were 90% busy, with no steal, so it does not show whether idle ones would have any.

## What is left

- **Appends of facts and marks,** about 100 a second. A recorder sends them at unrelated moments, and each waits for the last on the way to a final answer.
  If a mark left in the same burst as facts, it would cost under half.
- **NATS sends most reads of "any replica" to another node,** and so across a link. Routes could refuse them, but readers rely on meeting another replica
  when their own lags or is damaged.
- **Every message passes two pacers.** The kernel can pace a socket, but NATS owns these, and the pacer also guards the port and ends TLS.

## What failed

- We first ran four variants side by side, to share the machine's noise. Four idle fleets starved four cores, and the figures meant nothing.
- Under TLS, uvloop's `connect_accepted_socket` returns its own protocol and not the caller's. The pacer's tests ran on asyncio's loop, where that would not
  have shown, so they now run on uvloop.
