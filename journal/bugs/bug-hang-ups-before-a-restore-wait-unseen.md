# Hang-ups from before a restore waited six hours

**Status:** fixed

**Found by:** a model that tested restores on a live cluster.

**How it showed.** Resumable requests that were unfinished at a restore stayed without a verdict long after their deadlines,
and nothing named what they waited for.

**Cause.** `Coverage.has_lasting_gap` was false across the void that a restore leaves, though nothing could fill it.

**Fix.** A void is a lasting gap like any other, once every recorder has shipped past its end.

**Test.** `test_a_hang_up_from_before_a_restore_settles_soon_after_its_deadline` in `tests/records/test_expiry.py`.
