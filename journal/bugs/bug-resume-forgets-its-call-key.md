# A resume without its call key had the call billed twice

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** A second try was completed by a resume that did not repeat `X-Call-Key`. Both tries were billed.

**Cause.** The settler read the key only from the leg that completed.

**Fix.** What a request needs lasts as long as the request. The key is taken from any leg, and the call is claimed by
whichever of the key and the completion's receipt reaches the log last.

**Test.** `test_a_resume_need_not_repeat_its_call_key` in `tests/records/test_bills.py`.

**A remainder.** The completion was settled at once, even if the first leg, which alone had the key, was still in a region
that was cut off. It now waits for that leg, or for marks which show that it will not come. The test is
`test_nor_need_one_whose_first_leg_is_in_a_cut_off_region`. Such a request is not final until the partition ends. The key
could have gone into event ids instead, but the last release would show it as part of a plan's reason, and the first leg also
has the cache hit.
