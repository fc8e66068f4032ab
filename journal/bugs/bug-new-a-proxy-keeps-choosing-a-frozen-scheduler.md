# New: Behind nginx, one frozen scheduler of two failed streams of the shipped client

**Status:** partly fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** Of 200 streams with a deadline of 15 s, 2 ended with `resume_timed_out`. With the default deadline
others stood still for 20 to 40 s, and one raised.

**Cause.** nginx has no health check, so a frozen scheduler gets every second try. The client waited twice as long each
time, so seven unlucky tries used up its minute.

**Fix.** Unless it is known to reach a scheduler directly, a resume makes four short tries after each long one, with no
pause between them. In the same trial all 200 then completed, the slowest in 7 s.

A call that is not streamed, and has had no `200`, still waits as the stock SDK would. To the client, a frozen scheduler
looks just like a proxy that holds the answer back until it is whole. Call keys do not make it safe to hang up and send
it again: behind such a proxy that would interrupt every healthy call that takes over 0.6 s, and if the proxy drops the
key, each try would run and be billed anew. Nor is it enough to know that a proxy holds nothing back. A call that waits at
admission is silent there too, and tries at a stream's pace [get calls refused](bug-new-the-clients-tries-got-flex-calls-refused.md) for their tenant's rate.

**Test.**
`tests/api/test_one_call.py::test_a_resume_outlasts_a_proxy_that_gives_it_to_a_frozen_scheduler_again_and_again`, and
the one after it. One case of
`tests/api/test_nginx.py::test_behind_it_our_client_leaves_a_frozen_scheduler_that_has_not_answered` is expected to fail.

**Cost.** A resume that is always slow to be answered is sent five times as often, and takes 2.4 s longer for each
doubling that it needs. Which scheduler gets a try is still the proxy's choice: the first 10 s now hold twelve tries,
where they held four. Envoy's health checks avoid those tries, and so does giving the client each scheduler's URL.

**Known issue.** Behind a proxy with no health check, such as nginx, a call that is not streamed and is given to a
frozen scheduler waits until its timeout or deadline, so stream it, use Envoy, or give the client each scheduler's URL.
