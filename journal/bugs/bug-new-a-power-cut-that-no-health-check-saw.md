# New: A request hung after a power cut that no health check saw

**Status:** fixed

**Found by:** a developer, while tracing a test that had failed once on busy cores

**How it showed.** A request waited until its deadline, on a connection that its engine had forgotten.

**Cause.** Silent requests are tried again once an engine [is back](bug-a7-vanished-engine-hung-its-streams.md), and
only a failed health check made it count as away. If the cut caught the look at the engine's start time that follows each
answer, the check waited behind that look, and then passed. And a new start time alone did not count either.

**Fix.** Both now count as an absence. At first such a request still missed a deadline of 12 s: the lost check was waited for for 5 s, and the request might then be silent for as long again,
since TCP can need that after a real outage. So while a check is slow the pod also asks on new connections, and the time in which those are answered is no part of the absence. After 1.5 s of that the check is given up. The examination that follows is no part of it either, and aiohttp no longer rounds the 5 s up to 6.

In 3 of 64 runs on busy cores it still missed that deadline, since its scheduler found no plan. The pod had taken the 5 s with no token for its engine's pace, and
reported itself as 30 to 370 times slower than its profile. At the top of that range nothing could be on time there, until it forgot the figure 5 s later.
Now, when a request is given up as silent, the time since the engine's last token for any stream counts as the cost model says.

**Test.** `tests/engine/vllm/test_vanished_engines.py::test_so_is_one_whose_engine_went_away_while_its_pod_was_reading_its_start_time`,
and the four after it. The fake engine's power cut used to catch a look or a health check by chance. Now a test says which.

**Cost.** As in A7, a long passthrough reply that is not streamed may start afresh in those cases too. A request is tried again after about 5.5 s and one examination.
An engine that leaves a check unanswered for 3 s while it answers others at once, as one of several API servers might, is examined again. That took 5 s before.
