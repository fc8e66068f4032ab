# A resume stays on a crawling prefill pod until its deadline

**Status:** open

**Found by:** the campaign (seed 241011225, at 9efb3413 and dcc6e5d4).

**How it showed.** One of a model's two pods was a thousand times too slow, and two schedulers were cut off from each other. A resume waited 8.5 s, and was then given a prefill on the slow pod.
It had no token 26 s later, at its deadline, though its decode pod was sound.

**Cause.** The planner chose the slow pod, which held the prefix. It looks no further once it has any plan, and does not slow a prefill's fixed cost. The scheduler then offered a quicker plan each second.
The decode pod declined each for memory, which the stream's own waiting attempt held. A frozen prefill pod does the same. The seed passes at e4f938ee, and why was not examined.

**Fix.** None has been merged, for lack of time.

**Test.** `test_a_resume_leaves_a_prefill_pod_that_has_nearly_stopped` in `tests/scheduler/test_mass_failure.py`, and the two after it. They are expected to fail.
