# The later of two completed tries was the one that was billed

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** A call completed, and then again elsewhere 3 s later. The second try was billed, and the first waived. It
took a partition of 8 s, an outage of the store, or only two recorders that shipped at different times.

**Cause.** The first completion in the log claimed the call.

**Fix.** A timer never stands in for a proof. A call's first claim can be contested until two recorders of each trio have said
that they have shipped all that they had when it completed. A try that completed earlier takes its place. [The
decision](../choosing-the-billed-try.md) has the options.

**A region that is cut off** looks the same whether or not it has completed an earlier try, and to wait for it would stop nearly
all final answers. So the later try is billed, and [a correction moves the bill](../moving-a-calls-bill.md) once the region is back.
Tries cannot be ordered that complete closer together than the fleet's clocks agree.

**Test.** `test_the_try_that_completed_first_is_the_one_that_is_billed` and the three after it, in
`tests/records/test_bills.py`. So does `test_the_first_try_is_billed_though_its_region_was_cut_off_for_long`.

**Cost.** Measured live, a keyed completion is final about 1 s later than another at the median, and up to 2.5 s later as a
partition begins. Marks and checkpoints have one more field.
