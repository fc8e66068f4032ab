# A request whose resume had failed stayed unknown

**Status:** fixed

**Found by:** the check of clients' records against the promises.

**How it showed.** Its first scheduler was killed and stayed away. The client resumed and was told `resume_timed_out`, but
look-ups said `unknown`.

**Cause.** Only a scheduler's restart showed that the client had left its connection.

**Fix.** A later resume's error shows that too, and so does any later ending once the deadline has passed. The usage stays in
doubt.

**Test.** `test_a_resumes_ending_is_the_requests_though_the_first_scheduler_stays_away` in `tests/records/test_lost_legs.py`.
