# New: A cut-off region kept its streams for a pod that had all but stopped

**Status:** fixed

**Found by:** the fault campaign, with seeds 7000879 and 7004611

**How it showed.** A region was cut off for good, and its only decode pod became a thousand times slower. Two accepted requests waited
there for five minutes and ran out of time, though their clients could reach three other regions.

**Cause.** A scheduler [lets its streams go](bug-a2-cut-off-scheduler-strands-streams.md), and fails `/health`, only if it has no pod. Any pod that reported counted.

**Fix.** For those two purposes a pod does not count while it has slowed so much that a step takes over a second, and over ten times
`tpot_ms`. It is treated as a frozen one is, so streams still stay if every other scheduler says that it has no better pod,
or [no pod is out of sight](bug-new-slow-streams-were-let-go-for-nothing.md).

**Test.** `tests/scheduler/test_isolation.py::test_a_region_that_is_cut_off_with_a_pod_that_has_all_but_stopped_lets_its_streams_go`,
and the test after it. Both seeds pass.

**Cost.** `/health` is `503` while every pod in reach is that slow. A pod that is less slow keeps its streams,
[but for those that it cannot finish](bug-new-a-slow-pod-keeps-a-cut-off-regions-streams.md).
