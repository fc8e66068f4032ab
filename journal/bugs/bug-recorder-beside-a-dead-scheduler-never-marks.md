# A recorder that restarted beside a dead scheduler never marked again

**Status:** fixed

**Found by:** a model that tested the records on a live cluster.

**How it showed.** One of three schedulers was dead, and another was restarted. No later hang-up became final.

**Cause.** Its clock counted as confirmed only once most other listed schedulers had answered, and the dead one was still
listed.

**Fix.** A node that has taken the time from a settled peer is settled, once the others have had a second to answer.

**Test.** `test_a_recorder_that_restarts_beside_a_dead_scheduler_marks_again` in `tests/records/test_departures.py`.
