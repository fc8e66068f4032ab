# A resume without its call key had the call billed twice

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A second try was completed by a resume that did not repeat `X-Call-Key`. Both tries were billed.

**Cause.** The settler read the key only from the leg that completed.

**Fix.** What a request needs lasts as long as the request. The key is taken from any leg, and the call is claimed by
whichever of the key and the completion's receipt reaches the log last.

**Test.** `test_a_resume_need_not_repeat_its_call_key` in `tests/records/test_bills.py`.
