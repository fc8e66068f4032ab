# Recovery is slow after every node is killed

**Status:** open

**Found by:** a model that read the manual and the journal (A27)

**How it showed.** After a live cold start under load, new requests were 42% good after one minute, and 84% after two.

**Cause.** About 50,000 contexts had to be computed again, and recoveries go before new work, as promised. Empty caches alone cost little: 36 simulated servers were 98.9% good in their first minute. But a recovery that found no room offered its whole prompt to one pod after another, every 60 ms. With every pod and scheduler killed, those offers slowed the simulator so much that the run had to be stopped. They probably take a live scheduler's CPU too, which is not shown.

**Fix.** The offers are fixed. A recovery's pause grows with the number that wait, so that together they ask about 100 times a second. It is at most about a second, and 2% of the time to its deadline. It starts short, so a crowd slows no newcomer. Sixty waiting recoveries made 6.5 offers a second each, and now make under two.

**What is left.** That is not shown to shorten the recovery. Simulated servers (`--scale 0.00625 --load 0.7`, with every pod and scheduler killed for 10 s) were 63.9% good in the first minute before, and 62.6% after. Both were 100% good in the second. So that simulation does not show the slow recovery, and the live run was not repeated. Three more causes were found at load 0.85, and are fixed: see [a cold start](../trouble-at-peak.md#a-cold-start).

**Test.** `tests/scheduler/test_mass_failure.py::test_recoveries_that_must_wait_for_room_make_few_offers`, and the test after it.

**Cost.** One of many waiting streams may find new room about a second later.
