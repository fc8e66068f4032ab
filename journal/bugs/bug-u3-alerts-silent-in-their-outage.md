# U3: Two alerts were silent in the outage that they name

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `NoScheduler` ended after an hour with no scheduler. `LinkHasNoOwner` never fired with both gates
dead. Nothing watched `engine_error` or `internal_error`.

**Cause.** Both rules needed series that only living nodes have.

**Fix.** Each remembers its region through its own `ALERTS` series, until a node is back. `StreamsEndInErrors` is new,
and its counters start at 0. A Prometheus that is down for over an hour of such an outage forgets the region.

**Test.**
`tests/deploy/test_prometheus.py::test_each_alert_fires_when_it_should_and_only_then_and_the_guide_says_what_to_do`. Its
new cases are in `deploy/prometheus/alerts_test.yml`. `alerts_silent_in_the_outage_they_name` now exits with 0.

**Cost.** A region that is removed on purpose must have both alerts silenced.
