# `roll` restarted a store node beside a hung one

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** The store then took no writes.

**Cause.** The check looked only for nodes that were down, and the supervisor answers for a hung store node.

**Fix.** Rule 6. Before each store node's restart, every other must take a write, even with `--force`.

**Test.** `tests/dashboard/test_roll_checks.py::test_no_other_store_node_is_restarted_beside_a_hung_one`.

**Cost.** A forced roll then leaves those nodes on the old release, and exits with 1.
