# A backlog that was shipped again was billed twice

**Status:** fixed

**Found by:** a model that tested the records with a backlog.

**How it showed.** Marks stood still for ten minutes after an outage, and a recorder restarted. 1.4 to 2.3% of requests were billed twice.

**Cause.** A horizon was capped at 15 s after the newest mark, against a wrong clock. While marks stood still that was too early, so a repeat looked new once its verdict was dropped.

**Fix.** The cap holds only for a scheduler that is over an hour ahead of both the marks and every other scheduler.

**Test.** `test_a_request_is_not_billed_again_though_the_marks_stood_still_as_it_was_read` in `tests/records/test_expiry.py`.

**Cost.** A clock that is ahead by less than an hour, and by more than the archive keeps, makes look-ups of unsettled requests say `request_expired` for that long. Their bills are right.
