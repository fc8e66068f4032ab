# A resume stays on a crawling prefill pod until its deadline

**Status:** fixed

**Found by:** the campaign (seed 241011225, at 9efb3413 and dcc6e5d4).

**How it showed.** One of a model's two pods was a thousand times too slow, and two schedulers were cut off from each other. A resume waited 8.5 s, and was then given a prefill on the slow pod.
It had no token 26 s later, at its deadline, though its decode pod was sound.

**Cause.** The planner chose the slow pod, which held the prefix. It looks no further once it has any plan, and does not slow a prefill's fixed cost. The scheduler then offered a quicker plan each second.
The decode pod declined each for memory, which the stream's own waiting attempt held. A frozen prefill pod does the same. The seed passes at e4f938ee, and why was not examined.

**Fix.** A recovery is planned first without the crawling pods that hold its context or look idle in its region, and with them only if there is no other plan.
If a decode pod declines a second attempt for memory, the first is cancelled, provided that it has made no token and waits for a pod that crawls or is silent.
The prefill's fixed cost is still not slowed in the estimate. With both fixes to crawling pods, 360 seeds of the campaign passed, and 40 through the API.

**Test.** `test_a_resume_leaves_a_prefill_pod_that_has_nearly_stopped` in `tests/scheduler/test_mass_failure.py`, and the two after it.
