# New: After the store lost its data, pods and schedulers ignored the controller

**Status:** fixed

**Found by:** the project's developers, by reading the code

**How it showed.** By reading, and then by tests. With `--commands`, a controller that first led after a wipe or a
rollback had a lower term than the nodes remembered. Pods ignored its drains, and were ended an hour later with their
streams. Schedulers ignored its prices, and its questions about silent pods.

**Cause.** Terms went on from the provider's, and that provider keeps its term in the store too.

**Fix.** Pods and schedulers report the term that they obey. A leader that hears of a higher one than its own starts
again above it, if it still holds the lease.

**Test.**
`tests/controller/test_keeping_pods.py::test_a_leader_outranks_a_term_that_the_store_and_the_provider_have_both_forgotten`,
and `test_real_pods_and_schedulers_report_the_term_that_they_obey`. There is no script.

**Cost.** Two messages have one more field.
