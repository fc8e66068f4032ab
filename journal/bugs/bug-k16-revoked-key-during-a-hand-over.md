# K16: A revoked key worked for a moment during a hand-over

**Status:** fixed

**Found by:** the check of promises under faults

**How it showed.** Live, a key worked for 0.6 s after `revoke` returned.

**Cause.** Two processes share the port. The one that confirmed told the other, and waited for no receipt.

**Fix.** Rule 2. It waits for a `TookTenants` from each, and after 3 s reports the port as unconfirmed. A successor catches up from the port's holder before it takes the port.

**Test.** `tests/cluster/tenants/test_following_tenants.py::test_a_port_is_unconfirmed_while_one_of_its_two_processes_has_not_heard`.

**Cost.** A new message. A process of the last release sends no receipt, nor does one that has just died, so the command then exits with 1.
