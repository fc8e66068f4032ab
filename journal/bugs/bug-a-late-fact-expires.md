# A fact that comes after its time was dropped is not billed

**Status:** open

**Found by:** reading.

**How it showed.** A region that stays cut off for longer than the archive keeps records can have requests that are never
billed.

**Cause.** Such a fact looks like a repeat of one whose verdict was dropped.

**Fix.** None. Telling them apart would take every settled id for good, so the lesser bill is chosen. [Fresh
facts](bug-fresh-facts-are-taken-for-expired.md) no longer pass for such ones.

**Test.** `test_a_fact_that_comes_after_its_time_was_dropped_is_billed` in `tests/records/test_expiry.py`, which is expected
to fail.
