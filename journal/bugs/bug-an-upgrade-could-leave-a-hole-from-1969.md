# An upgrade could leave a hole from 1969

**Found by** a model that read the fixes to usage. It was never released, and was not seen on a running cluster.

**Cause.** A hole reaches back to the oldest pending request's arrival. A checkpoint of 0.4.0 has no arrivals, which read as 0 until their pages are loaded. A save before that, while the marks had a gap, would have stored a hole that nothing revises.

**Fix.** Such a page does not move a hole's start. `counted_through` is `null` until it is loaded, as before. It costs nothing.

**Test.** `test_a_hole_does_not_reach_back_to_1970_for_a_page_that_an_earlier_release_left_open`, in `tests/records/test_usage.py`.
