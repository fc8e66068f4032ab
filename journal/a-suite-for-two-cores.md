# A test suite for two cores

All figures are live, from fresh clones, on a machine whose 32 cores had a load average of 30 to 60 from other work.
Pinned runs shared their two cores with some of it.

## The problem

The live tests ran one after another, and added up to about 1,000 s even with cores to spare. They mostly wait: for a lease
to lapse, a partition to heal or a deadline to pass. Shortening those waits would have changed what they test.

## What we did

One parallel run (`tests/planning.py`), with one more worker than there are usable cores, and at most eight. Live tests go
first, longest first. The tests that share a cluster go to one worker, which stops it after the last of them.

| Cores | Workers | `.ci/run`, with install and lint |
|---|---|---|
| 26 to 28 | 8 | 195 to 216 s |
| 2 | 3 | 486 to 530 s |

It takes 650 to 800 CPU-seconds, so two cores cannot do much better. With six workers on two cores the live tests took 319 s
rather than 376 s, and one failed. We kept the slack.

- pytest-xdist's own count ignores `taskset`. Our first pinned run started 32 workers, and spent 104 s collecting tests.
- With `PYTHONDONTWRITEBYTECODE` set, every process compiled all that it imported. `make setup` now compiles once.

## What failed, and why

We expected fault tests to fail for want of CPU. None did, even with six clusters on two cores.

| Failure | Cause | Fix |
|---|---|---|
| A new cluster refused a connection, in 2 of 2 pinned runs | The system: a scheduler was called ready before it listened | It reports once it listens |
| A controller's log was empty | `lanternfall campaign`, run inside an earlier test, had switched logging off for that worker | It is switched on again after each test |
| Shards missed their common start | The test gave them 15 s to get ready. They took 16 s, and 56 s with six workers | It gives them longer if they say that they were late |
| None yet | Streaming's gain over shipping, best of two, was 0.85 to 1.28 s beside three busy loops; 0.71 to 1.33 s passes | Best of five |
| None yet | Hypothesis fails an example that takes 0.2 s | No such limit |

## Two things that had been seen once

**A second `up` kept the first one's decisions.** The store outlives a run, as it must for the outcomes, while the emulated
cloud starts anew with the same pod names. So an old intent to retire a pod would have drained its namesake. Listings now
name the cloud's account, and a leader that meets a new one starts afresh. Erasing the store would have lost the outcomes.

**A link looked cut after a partition had healed.** That had two causes.

- The first receipt counted the whole cut as time on the wire. That swamped the next receipts, so the estimate was low but
  steady, and was not probed for 5 s. After cuts of 12 s it took 5.4 to 5.6 s to leave its floor, and now takes 0.2 to 0.7 s.
  We first tried doubting the estimate instead, in two ways, which left 5 and 2 of 10 simulated cases failing.
- A region that is cut off for 12 s loses its gate's lease, and needs the store to get it back. Its own links are still
  absent for 7 to 10 s after the cut ends. We left that: it is the price of never exceeding a share.

The fix changed the course of one seeded storm in `tests/link/test_share.py`, which then missed a planted bug. That bug is only
just over the share: 10 of 12 seeds showed it before, and 8 after. The test now asks that at least two of the four
storms which guard the share catch it.

## Hunting the rare failures

Two live tests then failed in one run of CI. So we ran the suite over and over, on a machine with a load average of 20 to
160: with eight workers, on two cores, with ten workers on four cores, and while stopping a random twelfth of its
processes for 50 to 450 ms at a time. Every failure that came without those stops was a fault of the system's.

| Failure | How often | Cause | Fix |
|---|---|---|---|
| The client lost a stream | Once, in CI | Under uvloop, anyio raises `AttributeError` if the peer dies just after accepting. The client expected only `TransportError` | Any exception from connecting, reading or closing is a broken connection |
| `503`, "no pod" | 2 of 24 | The last known pod vanished 0.3 s after its successor had started in the other region, and the news was still on its way | A scheduler that has just lost its last pod holds requests for up to 3 s, as a new one already did for 2 s. 0 of 48 since |
| A test never ended | 1 of 8 | nats-py, and `wait_for` before Python 3.12, can swallow a cancellation, so the loop that keeps the store's connection ran on. A node could have hung on SIGTERM in the same way | `runtime/rest.py`: a task remembers that it was cancelled, so these loops ask |
| A ledger shipped after it was stopped | 1 of 20 | Very likely the same, in the middle of a round | Each call to the store asks too |
| The audit found a completed request recorded as failed | 1 of 33, with stops | It completed in a region that was cut off. Its client replayed an old id elsewhere, that ran out of time, and a failure was final at once | A failure is final at once only if it is the first leg's and every scheduler has answered |
| A killed scheduler had no stream to resume | 1 of 21 | Both schedulers said nothing for 2 to 3 s after their first request. Probably because fastokens finishes building itself at its first word, and we had warmed it with an empty text | It is warmed with words, before the fork. A first request took 0.10 to 0.15 CPU-seconds, and now takes 0.02 at most |
| None yet | | Two tests let go of a free port before their server took it | They hold it |

We expected the `503` to be a draining pod, or a region that did not look abroad. It was neither. The test now says what
became of each broken request, which settled it in the first failure.

Three tests still fail when processes are stopped on purpose, and never did under real load. We left them as strict as they were.

- A link's rate within 5%, over 2 s: a stop of 100 ms at the end is enough.
- A frozen emulator's meter: its sender, if stopped too, no longer sends twice the share.
- Streaming against shipping: one request was recomputed, presumably because a stopped emulator looks like a collapsed link.

## A second hunt, by volume

For nearly two hours we ran every live test 76 to 151 times (37 for one file that was added meanwhile), some twenty files at once, at a
load average of about 60 and at most 143. The code changed as we went. Beside that we ran the same files with processes stopped on
purpose, as above, and the whole of `make test`. Hypothesis also ran once with 30 to 40 times its usual examples, and found nothing.

| | Runs | Failed |
|---|---|---|
| Files, or groups of them | 1,940 | 1 |
| The same, with stops | 465 | 7 |
| `make test` | 17 | 0 |

| Failure | Before | Cause | Fix | After |
|---|---|---|---|---|
| The audit: an ending 0.01 s late | 1 of 67 | The auditor's. Starved, it took 0.4 s to connect and write, and had started the deadline before that | The deadline runs from when the request leaves | 0 of 76 |
| A look-up got an error | 1 of 6, with stops | It came before any writer had made the ledger's stream. Delaying that by 0.4 s gave the same failure | A reader makes the stream too | 0 of 20, with stops |
| The audit: a stream silent for 1.01 s | 1 of 6, with stops | Keep-alives left only 0.25 s for a stall | They leave 0.4 s. What that costs at saturation was not measured | 0 of 32, with stops |
| The audit: an ending 0.03 s late | 1 of 38, with stops | We had stopped the auditor for 0.35 s, as an error with a margin of 0.31 s arrived | None | |
| Streaming against shipping: one request recomputed | 3 of 52 with stops, 0 of 126 without | Each came just after a stop of 0.3 to 0.4 s, and its record shows no plan that crossed the link. Probably the link looked collapsed | None: the gate is meant to react that fast | |
| A link's rate, 10% low | 1 of 26 with stops, 0 of 92 without | The test's process stood still for 1.2 to 3.0 s of each transfer, mostly for want of a core | None | |

Stops found seven failures in a quarter as many runs, but only two were the system's.

**A region that forgot its own.** Once, as a partition healed, a pod that had been cut off dropped two members. We guessed that
it had found the store again before its neighbours did, and made a node that was itself expired wait 15 s rather than 5. Then we took that
out and healed 80 partitions with more logging. A cut-off node dropped a neighbour in 9 of them, and in 3 it was the pod that the test watches.

The guess was wrong: all had kept their connections to the store. The returning store node forces an election, and one member's rejoining
can slip through just before it. That member's polls are then answered by a replica, so it believes that the others could have rejoined too,
while for about 7 s nobody can write. Waiting 15 s covers one election, but perhaps not two. So a node with doubts now asks the
table's leader at each poll, and starts them afresh if none answers. With only that, nobody was dropped in 80 more. We kept both.
The test is unchanged, and passed 94 runs, and 27 with stops.
