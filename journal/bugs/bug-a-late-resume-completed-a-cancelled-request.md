# A late resume got the ending of a request that was final as cancelled

**Status:** fixed

**Found by:** the check of clients' records against the promises, and a model that tested billing.

**How it showed.** About one resume in 25 from a reply's last event, after its deadline, got `[DONE]`.

**Cause.** Such a resume checked no deadline and saved no open, so no verdict waited for it. Only a timer of 1 ms stopped it.

**Fix.** It fails after the deadline, and before that it saves its open as every other resume does.

**Test.** `test_a_resume_from_the_last_event_gets_no_ending_once_its_request_is_final` in `tests/api/test_frozen_past_the_deadline.py`.

**Cost.** Such a resume waits for one more save.
