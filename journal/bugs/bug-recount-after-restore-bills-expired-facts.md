# A recount after a restore billed expired facts again

**Status:** fixed

**Found by:** a model that tested the fixes for restores and expired facts.

**How it showed.** A restore discarded the checkpoints, a recorder returned on an old disk, and 20 requests were billed as
40.

**Cause.** With no checkpoint, a settler's [horizons](bug-fresh-facts-are-taken-for-expired.md) said that the dropped start
of the log had held no request.

**Fix.** Missing evidence is not agreement. For a start that it never read, a settler goes by the store's dates.

**Test.** `test_a_recount_from_the_start_bills_no_dropped_request_again` in `tests/records/test_expiry.py`.

**What that fix broke.** The store's dates have a minute's slack, so new requests could pass for expired. Each total now says
how late the requests began that its settler had read, and a recount goes by that. The test is
`test_a_new_request_is_billed_just_after_a_recount_began`. Totals have one more field.
