# New: A long resume never learnt the hit of a completion that a short fault had hidden

**Status:** partly fixed

**Found by:** the check of the promises under faults

**How it showed.** Once in 4,469 requests, an unstreamed reply said `cached_tokens: 0` and its record 2432. A scheduler had completed it and was killed before its client had the answer. The client
resumed in another region, while the link between the two was paused. That resume made the reply again in 6 s, of which the link was down for under 2.

**Cause.** A resume with no token looked for a completion only when it began and at its first token.

**Fix.** It looks again after 0.5 s, at doubling intervals from then on, and at its end. As `docs/api.md` says, a record that is not found in time cannot be used: a scheduler that stays cut off
must still end the reply, as in [two resumes at once](bug-new-two-resumes-report-two-hits.md).

The rest cannot be fixed. Such a scheduler hears the same whether the first connection completed or died before its first token. The record is final and cannot change, and waiting for it would
fail a reply that can be served. To report `null` would still differ from the record, and would lose the hit of every resume that follows a scheduler's death.

**Test.** `test_a_resume_that_began_cut_off_from_a_completion_has_its_hit_once_it_can_hear`, in `tests/api/test_cache_hits.py`. `test_so_has_one_that_stays_cut_off_from_it_until_it_ends`, after it, is expected to fail.

**Cost.** On simulated pods, such a resume asks the schedulers and the store a few more times (five in 10 s). If it ran for over 0.5 s it ends a round trip later, and at most 0.3 s.

**Since closed.** [Resolving a resume from its records](../resolving-a-resume.md) replaced this mechanism, and removed what was left of the bug.
