# Short deadlines waited behind a crowd of resumes

**Status:** partly fixed. The order is mended, but a saturated neighbour still ends some requests late

**Found by:** the simulator's scorer, and then a model that repeated it on real processes.

**How it showed.** A scheduler was killed with about 3,500 streams, of which some hundreds had a deadline of 4 s. In two live runs, 28 and 44 of those heard no ending in time.
The simulator lost 44 with only 750 streams.

**Cause.** Every queue on a resume's way was in order of arrival: the client's turns, the tenant's wait for CPU time, and its thread for large bodies. So a short deadline was sent with 0.4 s left,
to the one neighbour that the whole crowd had chosen. The simulator also had no limit on resumes in flight, and no last call.

**Fix.** All three queues are in order of deadline, and a long line spills to other schedulers. The simulator uses the same `Turns`, `Search`, `Line` and last call. [The design](../turns-by-deadline.md) has the figures.

**Test.** `tests/api/test_crowds_of_resumes.py`, `test_large_resumes_get_the_thread_by_deadline` in `tests/api/test_queued_resumes.py`, and `test_a_short_deadline_hears_its_ending_in_a_crowd_of_resumes` in `tests/lab/sim/test_deadlines.py`. None depends on timing.

**Cost.** In a crowd, some streams go on through a scheduler in another region. A client with mixed deadlines may have more than 64 resumes in flight at one scheduler.

**What failed.** With 3,336 resumes, 45 requests were still lost. They were sent at once, but to a neighbour that was busy with 3,500 streams of its own.
