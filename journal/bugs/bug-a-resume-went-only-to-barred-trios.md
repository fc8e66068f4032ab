# With the store away, a resume went only to trios that its ids barred

**Found by:** [the drill of 480 racks](../the-racks-for-ten-minutes.md).

**How it showed.** While the store was down, 128 streams ended with `resume_timed_out`, after up to 18 tries at sound schedulers. Their ids named 14 trios of 32, whose marks had been behind.

**Cause.** A trio that a request's ids name may not save its resume. The writer knew that as it counted answers, but not as it chose whom to ask. It tried the nearest trio, the next, and then the store.
No test had more than one named trio together with an absent store.

**Fix.** Such a resume also goes to the nearest trio that its ids allow, at once, and then to the next such.

**Test.** `test_a_resume_is_saved_without_the_store_by_whichever_trio_its_ids_do_not_name`, in `tests/records/test_silent_trio.py`.

**Cost.** None for a request whose ids name no trio.
