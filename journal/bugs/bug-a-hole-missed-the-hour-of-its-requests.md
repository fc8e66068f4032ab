# A hole missed the hour of its requests

**Status:** fixed

**Found by:** a model that tested restores on live clusters.

**How it showed.** Ten calls arrived just before an hour ended, and a restore lost their completions. Their hour had them as waived, with no hole and no doubt.

**Cause.** Rows go by arrival, and holes went by the time of the loss.

**Fix.** A hole reaches back to the oldest pending request. A verdict in doubt whose life a gap cut leaves a lasting hole from its arrival, which is saved before its total.
The void of a backup from just after a trio's first marks begins at that trio's start, and no longer at 0, where it passed for no hole.

To widen every hole by the longest deadline would need no state, but would put a whole day in doubt for each loss.

**Deferred work** has no record until it is accepted. So a scheduler notes in the usage table, once an hour, the hour in which its oldest waiting request arrived, and a hole
that begins in that hour reaches back to it (`tests/api/test_deferred_holes.py`). A fact for each waiting request would be exact, but 0.4.0 would settle it as refused.

**Test.** `test_a_hole_reaches_back_to_the_arrival_of_a_request_whose_end_it_may_have_had` in `tests/records/test_usage.py`. The campaign through the API now holds
exports of random moments to the rule that a request which had completed by `counted_through` is in the rows or in a hole. The release before broke that in 13 of 24 seeds.

**Cost.** Each export reads one more key. A hole is wider while an older request is pending, and begins on the hour if deferred work has waited.
