# One hang-up stopped the archive from dropping anything

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A stream with a day's deadline was hung up on, and the archive grew on a nearly full disk.

**Cause.** The log keeps everything from the oldest page with a pending request.

**Fix.** A full archive says which entry it wants to drop. The settler appends the pending facts of older pages again, and
releases the rest once it has read the copies back.

**Test.** `test_a_request_that_waits_is_carried_so_that_the_rest_can_be_dropped` and
`test_drops_restarts_and_repeated_facts_change_no_bill` in `tests/records/test_expiry.py`. The second also found that a page
which closed, lost its start and opened again could bill a repeated fact.

**Cost.** `Fact` has one more field. A settler of 4dbbd817 does not bill a request whose original facts were dropped.

**What was rejected.** Releasing the originals as soon as the copies were appended lost about one request in a thousand in
that test, since a page could be loaded without them.
