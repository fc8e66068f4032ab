# An unstreamed call that could not be recorded got `504`

**Status:** fixed

**Found by:** the check of clients' records against the promises

**How it showed.** At a scheduler that could record nothing, a call with a deadline of 5 s got `504 deadline_exceeded`, where `503 ledger_unavailable` is promised.

**Cause.** An unstreamed call runs while its open is being saved, since its `200` waits for its completion anyway. Nothing limited that wait, so with the default deadline it could last ten minutes.

**Fix.** Such a call gets `503` once its open has been unsaved for 5 s, as a stream does, or at its deadline if that is at least 0.5 s after the open. It keeps its id, and is on record as failed and waived.

**Test.** The last of `tests/api/test_held_endings.py`.

**Cost.** A stall of every recorder for over 5 s now fails unstreamed calls that began in it, which used to outwait it.
