# New: A cut-off region keeps streams that its slow pods cannot finish in time

**Status:** open

**Found by:** the fault campaign, with seed 9002465

**How it showed.** A region was cut off for good, and its only decode pod was twenty times slower. Two accepted requests stayed on it and ended with
`deadline_exceeded`, after 66 of 127 tokens and 463 of 560, though their clients could reach a region that was well. No token was wrong.

**Cause.** A slow pod asks for its streams to be moved, but a scheduler that is cut off knows of no other pod. It sends its clients away, and fails `/health`, only
if [a step takes over a second](bug-new-a-crawling-pod-keeps-a-cut-off-regions-streams.md), whatever their deadlines. Here one took about half a second.
The seed fails in the same way before that rule was added.

**Fix.** None. Two lower thresholds were tried. With only the one of ten times `tpot_ms`, the seed still fails. Counting no pod that is too slow for `tpot_ms`
passes it, but breaks streams that would have ended in time (`test_streams_stay_if_every_pod_crawls_or_theirs_is_only_slow` fails), and a fleet whose
pods are all a little too slow would fail `/health` everywhere. A rule that goes by each stream's deadline was not tried. Clients come back to a region that is
healthy, so it too would have to fail `/health`, and one tenant's request could then take the last region that serves out of a load balancer.

**Test.** `tests/scheduler/test_isolation.py::test_a_region_that_is_cut_off_lets_go_of_a_stream_that_its_slow_pod_cannot_finish`, and the seed in
`tests/lab/fuzz/test_campaign.py`. Both are expected to fail.

**Cost.** None, since nothing was changed.

**Known issue.** If a region is cut off from the others while all its decode pods are slow, but still take under a second for a step (or ten times `tpot_ms`), its streams stay there
and can end with `deadline_exceeded` though another region could finish them, so stop those pods: clients that can resume then go elsewhere.
