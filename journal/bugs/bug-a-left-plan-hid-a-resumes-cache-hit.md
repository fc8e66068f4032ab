# A plan that was left hid a resume's cache hit

**Found by** the audit in CI, once. A client hung up 6 ms after its `200` and resumed elsewhere. With no fault, it was billed with an unknown hit.

**Cause.** When a resume makes the first token, its hit is the least of all its plans' hits, so that a client gains nothing from its own abandoned prefill. The first plan waited for a prefix that another request was computing, and was left before that was confirmed. Any unconfirmed plan made the hit unknown.

**Fix.** Only the plan that made the token must be confirmed. The earlier ones cap it with what they quoted.

The next run of CI found the other half. A resume went on with such an attempt, and its pod told it the hit. It had no plan of its own to correct, so it dropped that, and the final answer's transport stayed `unknown` too. It now records the hit in the plan's outline, where look-ups and settlers find it.

A second reading found that "the plan that made the token" was taken to be the last in the order of the legs. With two resumes at once it can be another's, so a known hit was billed as unknown, or an unconfirmed one as known. It is now the last plan of the leg that sent the first token.

**Test.** `test_of_two_resumes_at_once_only_the_plan_that_made_the_token_must_be_confirmed` in `tests/records/test_bills.py`, `tests/api/test_claimed_hits.py`, and `test_a_resume_knows_its_hit_though_the_attempt_that_was_left_had_waited_for_a_prefix` in `tests/api/test_cache_hits.py`.

**Cost.** If the awaited prefix never came, and the first attempt computed it before it was left, the resume is credited with it. A settler of 0.4.0 still bills such a hit as unknown.
