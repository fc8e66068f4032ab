# A reply that was resumed before its first token lost its cache hit

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** The bill had no cached tokens, though the plan showed a hit of 7,936 of 8,000.

**Cause.** Only a first leg that had made a token could give the hit.

**Fix.** What a request needs lasts as long as the request. If no leg states the hit, `outcome` takes the least of the hits
that pods granted before the first token.

**Test.** `test_a_resume_from_before_the_first_token_keeps_the_cache_hit` in `tests/records/test_bills.py`.

**What was rejected.** The resume's own hit can include what the request itself had just computed, so a tenant could hang up
to make a cold prompt cheap.
