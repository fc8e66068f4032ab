# A front or a program that exited left its replies running

**Status:** fixed

**Found by:** a model that tested the clients on real vLLM

**How it showed.** After a front was stopped, or a program exited just after a timeout or a cancellation, its tenant got `429` for 61 s at `max_streams = 1`. Release 0.4.0 kept a reply for only 10 s, and did not count it.

**Cause.** Each left its `DELETE /v1/stream` to a callback, a timer or a task that the exit then dropped.

**Fix.** The front tells its schedulers before it closes its connections. The blocking client sends what it owes from `atexit`. Under asyncio, those tasks take the cancellation that ends a loop as their cue, and finish.

**Test.** `tests/api/test_farewells.py`.

**Cost.** Such an exit can take up to 2 s longer. A process that is killed still says nothing.
