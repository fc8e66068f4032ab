# A32: A link's share could be exceeded while counts change, or by two nodes of one name

**Status:** partly fixed

**How it showed.** By reading, and then by tests. Nodes with old and new counts divide a link differently, and two nodes
of one name each spend its quota.

**Cause.** Each node works its quota out from the fleet that it started with, and trusts its name.

**Fix.** Members state their counts, and a gate leases nothing while its region's differ. That leaves only the fixed
parts, which fit if each is at most half of the share: usually it is 15%. A node exits when the store lists a newer one
of its name. A frozen pod's engine keeps to the declared memory since A10, as all that a reply may grow to is reserved
unless the engine keeps the limit itself. Two things remain. On a link that is barely wide enough, old and new fixed
quotas can add up to more than the share; the lead is for running nodes to take the lesser of their own and the
published quota. And a twin that is cut off from the store does not hear that it must go. Peers could drop its
connections, but its bytes would have crossed the link by then; the lead is for a handshake to name the newest start
that the listener hears.

**Test.** `tests/link/test_changing_counts.py`, whose second test is expected to fail, and
`tests/runtime/test_membership.py::test_of_two_running_nodes_of_one_name_the_older_stops`. There is no script.
`tests/runtime/test_rpc.py::test_a_node_whose_name_was_taken_stops_spending_its_quota_though_it_has_no_store` is
expected to fail. For the memory,
`tests/engine/vllm/test_attempts_kept_apart.py::test_an_engine_keeps_to_the_declared_memory_while_its_pod_reads_and_stops_nothing`.

**Cost.** No KV cache leaves a region while it restarts with other counts. `Member` has one more field.

**Known issue.** A link's share can still be exceeded by a second node of one name that cannot reach the store, or on a
very narrow link if you change counts in another order than operations.md gives.
