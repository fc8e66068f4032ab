# A21: A recovery crawled on a full server, beside an idle one

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** A context of 30,000 tokens waited 41 s on a full server, and missed its deadline. An idle one had declined it for a wait
of 5 s.

**Cause.** A pod judged a recovery by its queue alone, so a slow pod with no queue took it. The planner also took an idle server on standby
to be as slow as a full one.

**Fix.** A decline says when the prefill would have ended. The next offers carry the best such time, and a pod that would be clearly slower
declines too. The planner's guess about a server on standby adds at most 3 s.

**Test.** `tests/scheduler/test_accepted_work_first.py::test_a_recovery_waits_for_an_idle_server_rather_than_crawl_on_a_full_one`.
`recovery_crawls_beside_an_idle_server` exits with 0.

**Cost.** `Offer` and `Declined` each have a new last field.
