# New: A request hung after a power cut that no health check saw

**Status:** fixed

**Found by:** a developer, while tracing a test that had failed once on busy cores

**How it showed.** A request waited until its deadline, on a connection that its engine had forgotten.

**Cause.** Silent requests are tried again once an engine [is back](bug-a7-vanished-engine-hung-its-streams.md), and
only a failed health check made it count as away. If the cut caught the look at the engine's start time that follows each
answer, the check waited behind that look, and then passed. And a new start time alone did not count either.

**Fix.** Both now count as an absence.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_so_is_one_whose_engine_went_away_while_its_pod_was_reading_its_start_time`,
and the one after it. The fake engine's power cut used to catch a look or a health check by chance. Now a test says which.

**Cost.** As in A7, a long passthrough reply that is not streamed may start afresh in those cases too.
