# New: A final answer had the old transport of a stream that was made again on the same pod

**Status:** fixed

**Found by:** an independent tester of the core, with the audit

**How it showed.** A region was cut off, and a pod in it restarted. Its streams were computed again there, and then resumed in another region. Their final answers said `reuse`, 16 times of 16. Tokens and usage were right.

**Cause.** A resume's event id outlines the latest plan, in case the record of that is cut off. But it was compared with the recorded plan only by its pods.

**Fix.** A transport that neither a recorded plan nor its measured hit explains shows a later plan too. The answer then has that transport, and `plan: null`.
Comparing the plans' reasons was tried, and did not show the move. To show every move, event ids would have to count the plans, which was not tried.

**Test.** `tests/api/test_request_log.py::test_a_resume_shows_a_move_to_the_same_pod_whose_record_was_cut_off`, whose case of an unchanged transport is expected to fail.

**Cost.** None.

**What remained.** If a stream is made again on the pods that it already had, by a transport that it has had before, and the record of that is cut off when it is resumed elsewhere, its final answer has the earlier `plan`, though the right pods and usage.

**Closed** by [the new records](../settling-from-the-log.md). Plans are numbered, and an event id names its plan's number. An answer has `plan: null` if that very plan is not on record (`tests/api/test_outcomes.py`).
