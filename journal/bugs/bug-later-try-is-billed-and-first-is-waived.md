# The later of two completed tries can be the one that is billed

**Status:** open

**Found by:** the check of clients' records against the promises.

**How it showed.** A call completed in a cut-off region, and again elsewhere 3 s later. The second try was billed, and the
first waived. There was one bill.

**Cause.** The first completion in the log claims the call.

**Fix.** None. To know that no earlier try completed, every completion with a call key would have to wait for every region's
marks. Our client gives each call a key, so one cut-off region would stop nearly all final answers, only to choose which id
carries the same bill.

**Test.** `test_the_try_that_completed_first_is_the_one_that_is_billed` in `tests/records/test_bills.py`. It is expected to
fail.
