# New: The blocking client failed once its program's main thread had returned

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** In a thread that nobody had joined, a call raised `RuntimeError` on a healthy fleet.

**Cause.** Probes ran in a `ThreadPoolExecutor`, and Python shuts those down when the main thread ends.

**Fix.** Each probe has a thread of its own. There is still at most one for each scheduler, but for a race.

**Test.** `tests/api/test_one_call.py::test_the_blocking_client_works_on_after_the_main_thread_has_returned`.

**Cost.** A thread is started for each probe.
