# O18: Values passed the fleet file's checks, and then broke the cluster

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With `inf`, `cluster.json` could not be read. With seven stores `up` waited for ever.

**Cause.** Most numbers had no upper bound.

**Fix.** Every number has both bounds, which are checked again after `--scale`. `stores` may be 1, 3 or 5. Each field
was simulated alone at each of its bounds, and a live cluster served with the largest links, prices, times and limits
together.

**Test.** `tests/config/test_fleets.py::test_every_number_in_a_fleet_file_has_bounds`,
`tests/config/test_fleets.py::test_a_mistake_is_named`. `fleet_values_pass_then_break` now exits with 0.

**Cost.** A file with a value beyond the bounds, such as a `boot_s` of over a day, must be changed.
