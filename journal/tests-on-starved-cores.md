# Tests that failed on starved cores

Four files failed in a run of CI during which the host took 20% to 55% of the CPU. To repeat that, a script paused a test's whole tree of processes at random, for about half of the time.

| Test | Cause | What changed | Afterwards |
|---|---|---|---|
| `test_link_emulator.py` | The best of three transfers had to be within 5% by the true clock, and all three had stalled | It uses the steady clock, with the same limits | Passed, paused for 50% |
| `test_choice.py` | It required the first choice of transport, and a difference of 1 s between two live clusters | Both tests run in virtual time, with the same assertions. `test_live_choice.py` asks until each transport is chosen. The overlap is no longer timed live | Passed, paused for 40% |
| `test_live_drill.py` | Inferred, since its output was lost. It first adds 10,000 tenants, in pages that had 10 s each. On one core, paused for 60%, a page took 6 s on average | Adding goes on while it makes progress, and the test has 900 s and shows its output | Passed on two cores. The old code never failed for us |
| `test_audit.py`, lost endings | The probe's reply had a deadline of 3 s. So near a deadline, the auditor leaves after 0.5 s of silence | The reply has 12 s. Its resumes keep their times to the deadline | Passed, paused for 45% |

## How many tests run at once

Later, 19 live tests failed while a host withheld half of the CPU, 13 of them on frozen states. The suite also took 15 minutes. One run with 32 workers on 32 busy cores
passed in 489 s, and its tests added up to 13,100 s. So the length came from our cap of 20 workers, and not from the longest group, which took 255 s.

A profile of the workers during the live tests put about 70% of their samples in loading the system's certificates. Each `httpx2.request` does that, in 45 to 116 ms of CPU, even for plain HTTP.
Beside starved clusters a worker gets a small share of a core, so its checks crawl. The certificates are now loaded once. Then we ran six or seven frozen states with five workers on two cores:

| Rule | Result |
|---|---|
| All at once, as before | One did not start in 150 s, since its migration took 100 s. The others had not ended after 300 s |
| Certificates once, and one more test whenever a fifth of the CPU was idle for 0.2 s | All five clusters were let in within 8 s, since a cluster idles through its store's election. They ran for 125 to 162 s |
| The same, watching for 24 s divided by the cores. Two busy loops ran as well | They ran one at a time, and passed in about a minute each |

We kept the last (`tests/crowding.py`). Half as many tests as cores may always run, so that a busy machine cannot stop the run. We did not interleave the frozen states with
lighter tests: xdist hands a worker its next tests early, so two long groups could fall to one worker.

| Test | Cause | What changed |
|---|---|---|
| `test_slow_engines.py`, `32 > 32` | It pauses a random engine and a random pod. If they are not a pair, no successor can start, and we saw 16 failovers with no second reply | The engine stays paused until a reply has been made twice |
| `test_last_copies.py`, at its end | A handler of the waiting port was cancelled before its first step, and Python 3.11 logs that | The port makes its own tasks |
| `test_envoy.py`, admission | After a late heartbeat Envoy keeps either try, and the test admitted the first. It failed in 6 of 18 planted stalls | It admits the one that was kept |
| `test_envoy.py`, degraded | A stall of 0.4 s failed the other schedulers' health checks | That test's checks have 30 s |
| `test_purged_logs.py`, set-up | Inferred. With processes paused at random, opening a stream took up to 42 s of its 60 | It has 180 s |
| `test_under_tls.py`, at its end | A call was cancelled as its TLS handshake ended, and uvloop logged its own write to the closed socket | Nodes leave that line out |

Two failures did not come back: an empty answer in `test_envoy.py`, in some 300 starved or paused cases, and a store that never caught up in `test_under_tls.py`, in 72 runs.
A live test that fails now shows the ends of its store's logs.

## What can still fail

The live audit judges times of half a second, so it needs a core when it asks for one. We tried to stop running it alone on three cores or fewer. Beside the soak of bad input on two cores it passed
once and failed once, when the auditor sent a resume 0.6 s late and then gave it up. Paused for 50%, in stalls of 0.3 s on average, it broke five checks, and the auditor itself heard nothing for 43 s.
Only more excuses would let that pass, so it still runs alone there.

On 32 cores, while 19 other workers started clusters, it measured a stall of 0.65 s among its probes. So it now runs later, beside the simulated tests, and alone unless three cores are spare.

The soak of bad input passed eight times of eight on those two cores, so it no longer runs alone.

## The run that was cut off at 100%

It was stopped at 560 s, and two later whole runs took 567 and 581 s and then exited. So it was most likely only slow. A worker cannot hold up the exit, since xdist kills it after 10 s.
If pytest is still running two minutes after its last hook, it now prints every thread's stack.

## Two races of the store's tests

A dozen tests copy a frozen server's disk, and one failed when the keeper, which was not frozen, renamed the draft of its file `synced`. The keeper now writes that file in place.

`test_purged_logs.py` got "temporarily unavailable" for a purge just after it had frozen the store's leader, as the logs of the election show. It now asks again after that one error, with the same assertions. Nobody else has read that change.

## A store node that met its own pacer

In one full run, a store node started again 70 ms after its server had stopped, and found its route's port taken. The kernel kills the pacer and the monitor when the server dies, and on a busy machine they can still hold their ports by then.
That it was the pacer is inferred from those times. The supervisor's next try succeeded, but the node had logged an exception. A node now waits up to 3 s for a port that is in use.

## A test that ran out of days

Eight tests of `09c286b`'s frozen states began to fail with no change in the code. That release's streams drop records after 48 hours, and the archives had become that old.
Changing the limit inside them would mean rewriting compressed Raft snapshots, and new dates on the records would change what the migration reads. So we made them again with a limit of 50 years, and a test now checks every archive's limit.
