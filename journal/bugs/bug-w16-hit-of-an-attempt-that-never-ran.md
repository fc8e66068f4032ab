# W16: The usage gave the cache hit of an attempt that never ran

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A server granted a request with 19,968 tokens cached, and evicted them. The next attempt computed them all, and the usage
still said 19,968.

**Cause.** A later placement replaced the request's hit only if that was unknown. Likewise a measured hit corrected only the first plan, a
resume kept the figure in its event id whatever its pod said, and the metrics counted the quote.

**Fix.** One rule, in `ResponseStream.place`: the request's hit is that of the attempt which makes its first token. Every plan takes its own
measured hit. A pod tells a resume the hit of the attempt that it attaches to. The metrics count a hit once the prefill has run.

A review found a sibling. A correction that came while its attempt was being raced was dropped, although that attempt went on to win. It is
now taken.

**Test.** `tests/api/test_cache_hits.py`, and
`tests/pod/test_corrected_hits.py::test_a_resume_is_told_the_hit_of_the_attempt_that_it_finds`. `cached_tokens_of_an_evicted_prefix` exits
with 0.
The sibling: `test_the_true_hit_of_an_attempt_that_is_being_raced_is_not_lost`, in the second file.

**Cost.** One small message for each resume, and one more record for a failover whose hit is corrected. The prefix cache's metrics move at
the first token, and no longer at the `200`.
