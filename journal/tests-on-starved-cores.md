# Tests that failed on starved cores

Four files failed in a run of CI during which the host took 20% to 55% of the CPU. To repeat that, a script paused a test's whole tree of processes at random, for about half of the time.

| Test | Cause | What changed | Afterwards |
|---|---|---|---|
| `test_link_emulator.py` | The best of three transfers had to be within 5% by the true clock, and all three had stalled | It uses the steady clock, with the same limits | Passed, paused for 50% |
| `test_choice.py` | It required the first choice of transport, and a difference of 1 s between two live clusters | Both tests run in virtual time, with the same assertions. `test_live_choice.py` asks until each transport is chosen. The overlap is no longer timed live | Passed, paused for 40% |
| `test_live_drill.py` | Inferred, since its output was lost. It first adds 10,000 tenants, in pages that had 10 s each. On one core, paused for 60%, a page took 6 s on average | Adding goes on while it makes progress, and the test has 900 s and shows its output | Passed on two cores. The old code never failed for us |
| `test_audit.py`, lost endings | The probe's reply had a deadline of 3 s. So near a deadline, the auditor leaves after 0.5 s of silence | The reply has 12 s. Its resumes keep their times to the deadline | Passed, paused for 45% |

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
