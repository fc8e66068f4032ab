# A fact that came after its time was dropped was not billed

**Status:** given up for a backlog that is itself dropped while it arrives, and otherwise fixed

**Found by:** reading.

**How it showed.** A region that stayed cut off for longer than the archive keeps records had requests that were never billed.

**Cause.** Such a fact looked like a repeat of one whose verdict was dropped, since one horizon stood for all schedulers.

**Fix.** Ids order things. A page's number names the scheduler that accepted its requests, so a settler now notes how late
each scheduler's requests began, and where that stood at the end of each long silence. A request that began later has had no
verdict, whatever was dropped.

**What is given up.** A fact can still come after later requests of its own scheduler were shipped, settled and dropped. That
takes a second long cut in the middle of a backlog, or a backlog that is larger than the archive. Only a list of every settled
id, kept for good, could tell it from a repeat, and the archive's bound exists because no disk holds that. The lesser bill is
chosen, and `RecordsCameTooLate` fires.

**Test.** `test_a_fact_that_comes_after_its_time_was_dropped_is_billed` in `tests/records/test_expiry.py`, for every order of
a backlog. The test after it is expected to fail.

**Cost.** A checkpoint has a few more numbers for each scheduler.
