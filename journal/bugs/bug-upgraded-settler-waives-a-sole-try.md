# An upgraded settler waived a call's only try

**Status:** fixed

**Found by:** a model that tested these fixes beside the earlier release.

**How it showed.** In a rolling upgrade, streams that were left just before their endings were waived, with all their tokens.

**Cause.** The old settler let the unsent completion claim the call. Its successor claims only on a receipt, and took that
claim for another try's.

**Fix.** In the entries that an earlier release read, any completion counts as having made its claim.

**Test.** `test_a_sole_try_is_billed_though_an_earlier_release_took_it_for_completed` in `tests/records/test_bills.py`.
