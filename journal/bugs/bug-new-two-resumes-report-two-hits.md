# New: Two resumes at once reported different cache hits

**Status:** partly fixed

**Found by:** an independent tester of the core

**How it showed.** Two resumes from the opening event ran at once in two regions, of which only one had the prefix. One of them reported another `cached_tokens` than the record, 40 times of 40.
Tokens, their counts and the status were right. A client with one connection at a time never saw it.

**Cause.** Each prefills on its own pod, and reports that pod's true hit. A resume takes the record's figure only from a completion that is there when it begins.

**Fix.** At its first token, such a resume asks every scheduler. It takes the hit of a completion, or else of the open connection whose first token was the earliest, and its ending waits for
the answer. Until then its event ids and running usage show its own. On real engines each resume already ends the others.
It uses each answer as it comes. At first it waited for all, so a third scheduler that was silent kept the two apart.

The rest cannot be fixed. A scheduler that is cut off hears the same whether or not a twin of its resume runs elsewhere, and must end the reply with its usage in both cases.

**Test.** `test_two_resumes_at_once_from_before_the_first_token_report_one_hit`, in `tests/api/test_cache_hits.py`. The case with a partition is expected to fail. `test_a_third_scheduler_that_is_silent_does_not_keep_two_such_resumes_apart` is beside it.

**Cost.** One more question to every scheduler for each such resume. A very short reply ends a round trip later, and at most 0.3 s.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
