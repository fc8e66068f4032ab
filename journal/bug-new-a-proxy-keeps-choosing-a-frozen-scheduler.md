# New: Behind nginx, one frozen scheduler of two failed streams of the shipped client

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Of 200 streams with a deadline of 15 s, 2 ended with `resume_timed_out`. With the default deadline
others stood still for 20 to 40 s, and one raised.

**Cause.** nginx has no health check, so a frozen scheduler gets every second try. The client waited twice as long each
time, so seven unlucky tries used up its minute.

**Fix.** Unless it is known to reach a scheduler directly, a resume makes four short tries after each long one, with no
pause between them. In the same trial all 200 then completed, the slowest in 7 s.

**Test.**
`tests/api/test_one_call.py::test_a_resume_outlasts_a_proxy_that_gives_it_to_a_frozen_scheduler_again_and_again`, and
the one after it.

**Cost.** A resume that is always slow to be answered is sent five times as often, and takes 2.4 s longer for each
doubling that it needs. Which scheduler gets a try is still the proxy's choice: the first 10 s now hold twelve tries,
where they held four. Envoy's health checks avoid those tries, and so does giving the client each scheduler's URL.
