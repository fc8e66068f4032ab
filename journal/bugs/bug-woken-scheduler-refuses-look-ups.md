# A scheduler that had just woken answered look-ups with 503

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** Look-ups got `503` right after a pause, though the store was sound.

**Cause.** By reading, the pause timed its calls out or broke its connection, and it took that for an outage.

**Fix.** For 5 s after a pause, a look-up tries again.

**Test.** `test_a_look_up_waits_for_the_connection_to_the_store_that_a_pause_broke` in `tests/api/test_pauses.py`.
