# O9: A step of the controller's clock stopped all renting

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The clock was an hour fast for 3 s. A booting engine was stopped, and nothing was rented there for an
hour.

**Cause.** Both providers kept their timers in wall time, in state that outlives the process.

**Fix.** With `--commands`, each leader counts on from the latest stored time by its monotonic clock. With Kubernetes, a
boot is timed from when this process first saw it. The stored formats are the same.

**Test.** `tests/providers/test_commands.py::test_a_fast_wall_clock_fails_no_boot`,
`test_a_failure_under_a_fast_wall_clock_delays_the_next_start_no_more_than_usual`, and
`tests/providers/test_kubernetes.py::test_each_way_of_not_getting_a_pod_is_named`. That one, and the test of a start
that its leader did not see end, now pass their time on the leader's own clock. `controller_clock_step_stops_renting`
exits with 0.

**Cost.** A change of leader can start a timeout again.
