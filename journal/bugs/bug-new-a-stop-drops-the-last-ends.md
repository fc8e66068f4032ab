# A scheduler that stops just after losing its trio drops its last ends

**Status:** fixed. Every late batch now goes to the log while no trio is in reach. What follows was written before that.

**Found by:** an independent tester

**How it showed.** Live, a second scheduler was started under the name of one that served 25 requests/s. Two replies that their clients received whole had no end on record.

**Cause.** `Writer._on_late` appends a batch to the log only if it is the one that finds the trio gone. The others wait 2 s to be sent again, and a stop waits 1 s.

**A fix that was tried.** Appending every late batch while there is no trio makes the test pass. No other test was run with it.

**Test.** `tests/api/test_last_facts.py` is expected to fail.
