# L4: A store of five nodes lost writes, and could stop for good

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** With five nodes one restored disk lost 10 of 10 writes, and two restarts stopped the store.

**Cause.** The request log had three copies, while the rules for rejoining counted five voters.

**Fix.** Every stream is kept on every node, and a scheduler raises those that 0.2.0 made. A count other than 1, 3 or 5 is refused by name, in the
fleet file and by `lanternfall store`: NATS keeps at most five copies.

**Test.** `tests/cluster/store/test_last_copies.py::test_five_nodes_each_have_everything_and_any_two_may_restart`,
`tests/cluster/store/test_last_copies.py::test_a_count_of_nodes_that_cannot_work_is_refused_by_name`, and the audit with `--stores 5` (16 rounds of
four plans). `five_stores_deadlock` and `five_stores_outvote_confirmed_write` exit with 0; the second only asks for the number of copies.

**Cost.** Each of five nodes stores the whole request log, where it stored three fifths.
