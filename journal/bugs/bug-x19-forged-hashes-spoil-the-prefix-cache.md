# X19: Forged block hashes crashed a pod's prefix cache

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** Two seeds of the hostile campaign raised `KeyError` in an eviction. (A third was the controller's, and is O5.)

**Cause.** Hashes that form no chain can stand in two places. Splitting a radix node then overwrote another node's entry, or its own.

**Fix.** A node is not split where its lower half's first hash is taken. The match ends before it.

**Test.** `tests/engine/simulated/test_eviction.py::test_hashes_that_form_no_chain_cannot_spoil_the_tree`. `forged_messages_crash_nodes`
exits with 0.

**Cost.** None known.
