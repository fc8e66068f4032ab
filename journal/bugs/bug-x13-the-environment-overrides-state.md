# X13: `--state` was ignored if `LANTERNFALL_STORE` was exported

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** `publish --state TEST` published to production, and let the tester's key in.

**Cause.** The commands could not tell an option that was typed from a variable, and any store went before `--state`.

**Fix.** The variable is read only if neither option is typed, and both together are refused. With `--state`, `publish`
uses only a secret that matches that `cluster.json`. `status`, `explain`, `drain` and `chat` share the code.

**Test.** `tests/cluster/test_publishing.py::test_a_cluster_that_is_typed_goes_before_one_in_the_environment`, and live in
`tests/cluster/test_up_again.py::test_a_fleet_file_that_is_written_after_a_publication_lets_in_only_its_own_unrevoked_keys`.
`environment_overrides_state_option` now exits with 0.

**Cost.** None known.
