# New: A resumed request became final without its plan, though nothing was lost

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** A final answer had `plan: null`, with every scheduler in reach. Its pods were right.

**Cause.** The stream had moved, and was then resumed at another scheduler, whose completion reached the store before the record of the move. A
completion waited only for the acceptance, and no later record counts.

**Fix.** A resume's completion also waits for a plan with its pods, or for a reader that has asked the schedulers for one.

**Test.** `tests/api/test_request_log.py::test_an_outcome_has_its_latest_plan_though_a_resumes_completion_is_stored_before_the_move`.

**Cost.** The first look-up of such a request asks the schedulers, and waits 0.75 s if one is silent. One that 0.2.0 called final with no plan may now show it.
