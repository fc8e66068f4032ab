# A resume stays on a crawling prefill pod until its deadline

**Status:** open

**Found by:** the campaign (seed 241011225, at 9efb3413 and dcc6e5d4).

**How it showed.** One of a model's two pods was a thousand times too slow, and two schedulers were cut off from each other. A resume waited 8.5 s, and was then given a prefill on the slow pod.
It had no token 26 s later, at its deadline, though its decode pod was sound.

**Cause.** Not traced, for lack of time. That seed passes at e4f938ee, which may be chance.

**Fix.** None was tried.

**Test.** `tests/scheduler/test_mass_failure.py::test_a_resume_leaves_a_prefill_pod_that_has_nearly_stopped`, which is expected to fail.
