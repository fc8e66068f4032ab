# Recovery is slow after every node is killed

**Status:** open

**Found by:** a model that read the manual and the journal (A27)

**How it showed.** After a live cold start under load, new requests were 42% good after one minute, and 84% after two.

**Cause.** About 50,000 contexts had to be computed again, and recoveries go before new work, as promised. Empty caches alone cost little: 36 simulated servers were 98.9% good in their first minute. But a recovery that finds no room offers its whole prompt to one pod after another, every 60 ms. With every pod and scheduler killed, those offers slowed the simulator so much that the run had to be stopped. They probably take a live scheduler's CPU too, which is not shown.

**Fix.** None has been tried. The pause in `Dispatcher._retry` should grow with the number of recoveries that wait.

**Test.** `tests/scheduler/test_mass_failure.py::test_recoveries_that_must_wait_for_room_make_few_offers` is expected to fail.
