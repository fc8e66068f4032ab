# A record was in doubt though no fact was lost

**Status:** not a bug

**Found by:** the campaign through the API (seed 230006027).

**How it showed.** A reply completed into a connection that its client had left. Its copies were lost in restarts, and the client's
resume got `resume_mismatch`. The record was `completed`, with `usage_in_doubt`.

**Why it is right.** The client was told of an error in place of that completion, which `outcome` counts as a rival on purpose.
Without the doubt, the record would contradict the client. [The mismatch itself](bug-an-absent-client-gets-a-mismatch.md) is a known
issue. The campaign's checker does not allow for this doubt, so it still fails that seed.

**Test.** `test_a_completion_is_in_doubt_if_its_client_was_then_told_that_it_failed` in `tests/records/test_lookups.py`.
