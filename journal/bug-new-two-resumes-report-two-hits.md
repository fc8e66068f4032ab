# New: Two resumes at once reported different cache hits

**Status:** open

**Found by:** an independent tester of the core

**How it showed.** Two resumes from the opening event ran at once in two regions, of which only one had the prefix. One of them reported another `cached_tokens` than the record, 40 times of 40.
Tokens, their counts and the status were right. A client with one connection at a time never saw it.

**Cause.** Each prefills on its own pod, and reports that pod's true hit. A resume takes the record's figure only from a completion that is there when it begins.

**Fix.** None. A scheduler that is cut off hears the same whether or not a twin of its resume runs elsewhere, and must end the reply with its usage in both cases. With no fault the two could agree, but only if
every resume ended its request's other connections or waited for them, as on real engines. That was not tried.

**Test.** `test_two_resumes_at_once_from_before_the_first_token_report_one_hit`, in `tests/api/test_cache_hits.py`, is expected to fail.

**Cost.** None.

**Known issue.** If two resumes from before the first token run at once, as with a client that hedges, each reports its own pod's `cached_tokens` and the record has only one of those, so bill from the record.
