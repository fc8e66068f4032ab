# New: Behind nginx, one frozen scheduler of two failed streams of the shipped client

**Status:** given up, for what our nginx file cannot cover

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

Our nginx file now asks `/live` before each request, through `auth_request`, and sends the request to the scheduler that answered. That serves stock clients too. Marking a scheduler as failed instead would let one tenant's request shut it out. A scheduler that freezes after that answer and before the `200` is left once, after 9.6 s, if the call has six times that long and an earlier unstreamed call has had its `200` long before its end. That outlasts a wait at admission, and calls that may be deferred are left alone. A first version also left at half of a short deadline, and a model that tested it saw a healthy call with a slow upload fail. Until such a call has shown what the proxy does, nothing tells a freeze from a healthy reply that is held back.

We then tried leaving after 9.6 s even if nothing is known of the proxy. Behind one that holds answers back, a healthy call of 12 s took 21 s and was computed twice. If the proxy also dropped the call's key, both tries were billed. To race a second try has the same bill. To stream the call and join its events would bill a failed call for tokens that its caller never got, and an engine's parsers give other tool calls in a stream.

**Test.** `tests/api/test_nginx.py::test_behind_it_our_client_leaves_a_frozen_scheduler_that_has_not_answered`. Also the last two tests of `tests/api/test_one_call.py`, of which the last is expected to fail.

**Cost.** Behind nginx, each request takes one more connection to a scheduler, and 0.3 s more for each frozen one that it meets. A resume that is always slow to be answered is sent five times as often.

**Known issue.** Behind a proxy that may hold answers back, an unstreamed call whose scheduler freezes after taking it and before accepting it waits until its timeout or deadline.
