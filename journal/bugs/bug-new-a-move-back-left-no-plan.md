# New: A stream that moved back to its first pod had a final record with no plan

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** With no fault, a stream went from one pod to another and back, and its end was fetched at another scheduler. 6 of 150 final records had `plan: null`.

**Cause.** A resume's completion was final once any stored plan had its pods. The first plan had, before the last move was stored.

**Fix.** It must be the latest plan so far. Otherwise a reader asks the schedulers first.

**Test.** `test_so_it_has_if_that_move_was_back_to_pods_that_it_had_before`, in `tests/api/test_request_log.py`.

**Cost.** One more question and one more write, at the first look-up of such a request.
