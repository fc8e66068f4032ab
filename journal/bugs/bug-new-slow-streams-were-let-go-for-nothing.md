# New: Streams on slow pods were broken again and again while one scheduler was silent

**Status:** fixed

**Found by:** an independent tester of the fix for [crawling pods](bug-new-a-crawling-pod-keeps-a-cut-off-regions-streams.md)

**How it showed.** One scheduler was frozen, and every decode pod was 55 times slower. Four resumable streams were each broken 15 times and
ran out of time, while plain ones beside them completed.

**Cause.** A silent scheduler was taken to have a better pod. Each time that a stream was let go, its attempt was cancelled too.

**Fix.** Unless a scheduler has said that it has a better pod, streams stay if every pod is in sight. If one is not, they are still let go,
since this scheduler may be the one that is cut off, but their attempts run on for the resumes to claim.

**Test.** In `tests/scheduler/test_isolation.py`: `test_a_stream_on_a_crawling_pod_ends_in_time_though_another_scheduler_is_silent`, and the two after it.

**Cost.** An attempt whose client does find a better pod runs for 3 s more. If a scheduler and a pod are both out of sight and all other pods
crawl, looking for a better one is still not free: simulated streams took up to about twice as long as ones that stayed.
