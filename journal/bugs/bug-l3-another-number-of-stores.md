# L3: `up` with another number of store nodes dropped final outcomes

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The README's `up` has three store nodes, and its `up --engine` has one. Run in turn in one directory,
they lost every final outcome.

**Cause.** NATS drops a clustered stream when it runs alone, and the other way round. Nothing checked what a directory
held.

**Fix.** `up` reads the number from the store's disks before it touches anything. A `--fleet` with another is refused by
name. Without `--fleet`, which covers both of the README's commands, it uses the number that is there.

**Test.**
`tests/cluster/test_up_again.py::test_another_number_of_stores_is_refused_and_a_default_fleet_keeps_the_number`.
`up_forgets_after_store_count_changes` and `other_store_count_loses_outcomes` now exit with 0.

**Cost.** A change of number needs a new state directory. A plain `up` after an `up --engine` has one store node.
