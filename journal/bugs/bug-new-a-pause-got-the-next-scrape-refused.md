# New: A garbage collection during one scrape got the next refused

**Status:** fixed

**Found by:** a run of the suite, in which `test_a_broken_collector_costs_only_traces[dead]` once found no counter at `/metrics`.

**How it showed.** That run kept no status. The same failure came when one full collection of a test worker's heap (0.42 s) was forced inside a scrape: the next waited 5 s, and got `429`. Polling alone is only slowed, and 8 s of it got `200` every time.

**Cause.** Since [costly text](bug-x17-costly-text-gets-others-refused.md), a request is charged all the CPU time of its handler, a collection included. Probes have 5% of the loop, so 0.3 s is a debt of over 5 s.

**Fix.** A probe is charged 0.1 s at most, like any other work that its caller cannot make long. A scrape takes about 4 ms. Other requests are still charged in full, since a body can cause collections.

**Test.** `tests/api/test_costly_input.py::test_a_pause_during_one_scrape_does_not_get_the_next_refused`.

**Cost.** None.
