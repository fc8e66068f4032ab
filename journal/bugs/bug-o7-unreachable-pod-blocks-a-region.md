# O7: A pod that could not be reached, or one cut pair, blocked a region

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** One server of six reported but could not be dialled, or two could not reach each other. An idle region refused 20 to 100%
of its requests, and `status` showed nothing.

**Cause.** An unanswered offer taught the scheduler nothing beyond that request. The request had then missed its objective, so it asked only
as best-effort work, of the same pods.

**Fix.** `scheduler/reachability.py`. After an unanswered offer or a broken connection, each pod on the route is asked a question. One that
reports and does not answer gets no work, and `status` says why, until it does. Each pair on the route is kept apart for 2 s, then 8, 32 and
60. A request whose offer was lost inside the region asks again as if it were on time.

A review found that a scheduler which could not reach its pods told other regions that they were closed, though those could reach them. Its
summaries now leave that verdict out, and each scheduler finds out for itself.

**Test.** `tests/scheduler/test_unreachable_pods.py`. `undiallable_pod_blocks_region` and `cut_between_two_pods_blocks_requests` exit with
0.

**Cost.** Only a request can try a cut pair again, so about a second's requests on that pair are a second late each minute. This also backs
off from a congested link, so the lab's `no-back-off` now turns it off too.
