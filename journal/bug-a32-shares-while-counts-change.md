# A32: A link's share could be exceeded while counts change, or by two nodes of one name

**Status:** partly fixed

**How it showed.** By reading, and then by tests. Nodes with old and new counts divide a link differently, and two nodes
of one name each spend its quota.

**Cause.** Each node works its quota out from the fleet that it started with, and trusts its name.

**Fix.** Members state their counts, and a gate leases nothing while its region's differ. That leaves only the fixed
parts, which fit if each is at most half of the share: usually it is 15%. A node exits when the store lists a newer one
of its name. Three things remain. On a link that is barely wide enough, old and new fixed quotas can add up to more than
the share; the lead is for running nodes to take the lesser of their own and the published quota. A twin that is cut off
from the store does not hear that it must go. And a frozen pod cannot stop its engine's replies, which was not attempted
here.

**Test.** `tests/link/test_changing_counts.py`, whose second test is expected to fail, and
`tests/runtime/test_membership.py::test_of_two_running_nodes_of_one_name_the_older_stops`. There is no script.

**Cost.** No KV cache leaves a region while it restarts with other counts. `Member` has one more field.

**Known issue.** A link's share can still be exceeded by a second node of one name that cannot reach the store, or on a
very narrow link if you change counts in another order than operations.md gives; and a frozen pod's engine can pass the
declared memory, unless all of its memory is declared.
