# New: After one lost health check, a slow step ended a healthy stream

**Status:** fixed

**Found by:** an independent tester of the clients and connectors, by reading

**How it showed.** A health check was reset, and the engine then took 3 s over one step. The pod gave the stream up, and on an engine that does not repeat itself it ended with `resume_mismatch`.

**Cause.** A request had 2 s from the engine's return to show that its connection was alive, whether or not the engine took a step in that time.

**Fix.** That time now begins once the engine has answered a probe that was sent after its return.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_so_is_one_whose_engine_then_takes_a_slow_step`.

**Cost.** One more probe after an absence. A forgotten connection is given up one step later.
