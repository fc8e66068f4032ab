# New: A request hung after a power cut that no health check saw

**Status:** partly fixed

**Found by:** a developer, while tracing a test that had failed once on busy cores

**How it showed.** A request waited until its deadline, on a connection that its engine had forgotten.

**Cause.** Silent requests are tried again once an engine [is back](bug-a7-vanished-engine-hung-its-streams.md), and
only a failed health check made it count as away. If the cut caught the look at the engine's start time that follows each
answer, the check waited behind that look, and then passed. And a new start time alone did not count either.

**Fix.** Both now count as an absence.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_so_is_one_whose_engine_went_away_while_its_pod_was_reading_its_start_time`,
and the one after it. The fake engine's power cut used to catch a look or a health check by chance. Now a test says which.

**Cost.** As in A7, a long passthrough reply that is not streamed may start afresh in those cases too.

**Known issue.** If an engine's connections are lost without a word while its pod is checking it, as at a power cut, its requests are tried again only after about 11 s, so give them deadlines with 15 s to spare.
The lost check is waited for for 5 s, and a request may then be silent for as long again, since TCP can need that after a real outage. With the fake engine such a stream
ends after 8.5 to 13.6 s. A7's test allows 12 s, and the two above allow 25 s. `test_it_is_made_again_within_12_s_though_the_power_cut_catches_a_health_check` is expected to fail.
No shorter wait has been tried.
