# A stream that moved before its first token kept another attempt's cache hit

**Status:** fixed

**Found by:** the fault campaign

**How it showed.** In the campaign, a stream was raced before its first token, and its second attempt was at once asked to migrate. The usage
gave the hit of the first attempt, which never ran.

**Cause.** A racing attempt's plan is reported only if it wins, and the migration's plan replaced it meanwhile. The pod that is handed a stream
does not know its hit either.

**Fix.** A scheduler migrates a stream only once it has had a token, which brings the hit.

**Test.** `tests/pod/test_corrected_hits.py::test_a_stream_that_is_raced_and_at_once_asked_to_move_reports_the_hit_of_its_prefill`. The review
has no script for it.

**Cost.** A stream on a draining pod moves up to a second later if it had no token yet. On a pod that is too slow to make one, it waits for its
timeout, and is then raced.
