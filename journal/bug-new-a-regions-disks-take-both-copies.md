# New: Losing a region's disks took both copies of a completion

**Status:** partly fixed

**How it showed.** Both schedulers of a region were wiped at once, 0.4 s after three replies were seen complete. Those
were `unknown` for good. With the store away, it would have taken all of the outage's.

**Cause.** L6's copy goes to the nearest scheduler, which shares its region's fate.

**Fix.** Another region gets a copy as well (`FarCopySender`), in batches at least 0.1 s apart. No ending waits for it.
To close that window, add its `copied` to the safeguards of `HeldEndings` and drop the pause. Every reply would then end
a round trip between regions later, and copies could fill a scheduler's quota on a narrow link. That was not tried.

**Test.** `tests/api/test_record_safety.py::test_a_completion_outlasts_its_region_while_the_store_is_away`.
`test_no_reply_is_seen_complete_before_another_region_has_its_record` is expected to fail. The review has no script.

**Cost.** Records cross a link once more, at no more than about 320 KB/s for each scheduler. Beyond that rate the far
copy falls behind. An outage's records are logged and stored three times.

**Known issue.** If all the schedulers of a region lose their disks at once, replies that completed there in the last
few tenths of a second can stay `unknown`.
