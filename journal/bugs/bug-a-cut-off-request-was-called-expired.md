# A request in a cut-off region was called expired

**Status:** fixed

**Found by:** a model that tested look-ups on live clusters, with shifted clocks.

**How it showed.** A reply completed in a region that then stayed away for 48 hours. Its look-up got `404 request_expired`, and it was billed once the region was back.

**Cause.** A request with no record was taken to be older than the log after 47 hours, even while a trio had not vouched for its time.

**Fix.** It is `unknown` while a trio's marks have yet to get past its life. To require a complete view was wrong, since marks are forgotten after eight days.

**Test.** `test_a_request_of_two_days_ago_with_no_record_has_expired_unless_a_trio_may_have_it` in `tests/records/test_facts_on_their_way.py`.

**Cost.** None.
