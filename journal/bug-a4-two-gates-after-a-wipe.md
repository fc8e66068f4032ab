# A4: Two gates owned one link after the store was wiped

**Status:** partly fixed

**How it showed.** The store lost its disks as the standby gate restarted. Both granted the link for 9 s: 12.9 Gb/s on a
share of 10.

**Cause.** A new process took a missing lease at once. Two siblings did the same: an owner that woke after its term, and
a standby whose reads had failed, each wrote on the strength of what it had last seen, and a wiped store takes any
write.

**Fix.** A missing lease is waited out like any other, and only a current owner writes without having just read. This
holds for gates, quota leases and the controller. The one exception is the first 10 s of gates and controllers that `up`
on one machine, or the simulator, has started all together. A store that is rolled back was a third sibling: a former
owner found its own old claim there, and renewed it at once. It now waits out any claim older than its last write, or
seen after a rival's. A backup from just before a takeover shows a node that slept through it exactly what it last saw,
so a node that has not heard from the store for a term now starts its wait again. A shorter gap cannot be told from a
slow store, and to start again after each might keep a standby from ever taking over.

**Test.**
`tests/protocol/test_lease.py::test_a_newcomer_that_finds_the_store_wiped_waits_for_the_owner_that_it_may_have_had`, and
`test_a_node_that_wakes_to_a_wiped_store_does_not_trust_what_it_last_saw`. `two_gates_after_the_store_is_wiped` exits
with 0. For the rollback, `test_a_former_owner_does_not_trust_its_own_claim_in_a_store_that_was_rolled_back` and
`test_a_node_that_missed_a_takeover_does_not_trust_a_backup_from_just_before_it`, whose last case is what is left. A wipe
does the same to a node that last saw the lease missing, as the last case of
`test_a_node_that_missed_the_taking_of_a_missing_lease_does_not_trust_a_second_wipe` shows.

**Cost.** In any other new cluster, KV cache first crosses a link 14 s later, and the controller leads 6 s later. A
guest waits 14 s for a quota lease that was never used, as it did for any other. After an outage of the store that
outlasts a term (12 s, or 6 s for the controller), gates and guests resume 14 s later than they did, and the controller
6 s later.

**Known issue.** If a restore or a wipe puts the store back as it was just before a lease was taken, and it is back
within 12 s of that (6 s for the controller), the lease can have two owners for one term, so keep the store stopped
for 15 s when you restore or erase it.
