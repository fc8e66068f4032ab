# A4: Two gates owned one link after the store was wiped

**Status:** fixed

**Found by:** the outside review of 0.2.0

**How it showed.** The store lost its disks as the standby gate restarted. Both granted the link for 9 s: 12.9 Gb/s on a
share of 10.

**Cause.** A node became the owner as soon as it had written its claim, on the strength of what it had read before. A
store that is wiped or rolled back can hide an owner from any reader: it shows no lease, or a node's own old claim, or
just what a standby last saw. Rules about which reads to trust each left a case open.

**Fix.** A node now writes its claim first, which stops any earlier owner from renewing, and is the owner only when it
has kept that claim up for longer than a term. Meanwhile it reads before each write, since a store that is rolled back uses
its revisions again, and could give that of the claim to the owner's next write. Otherwise reads only decide when to try: at once if the lease is missing or has the
node's own name, and otherwise after two missed renewals (four for the controller). This holds for gates, quota leases
and the controller. The one exception is the first 10 s of gates and controllers that `up` on one machine, or the
simulator, has started all together. What no lease in a store can survive is a store that takes two nodes' writes in
turn, by being wiped or swapped between each of them.

**Test.** `tests/protocol/test_lease.py`, from
`test_a_newcomer_that_finds_the_store_wiped_waits_for_the_owner_that_it_may_have_had` on. The last but one wipes the store, or
puts it back, at random. With its revisions put back too, 4 seeds of 400 had two owners before that read, and none has now. `two_gates_after_the_store_is_wiped` exits with 0.

**Cost.** By arithmetic, a standby gate or guest takes over 18 to 20 s after the owner's last write, where it took 14 to
16, and a controller after 10 to 11 s, where it took 7 to 8. An owner that has not renewed for 4 to 6 s may lose its
lease, where it had its whole term. In a new cluster, KV cache first crosses a link 14 s later, and the controller leads
6 s later. The same waits follow an outage of the store that outlasts a term (12 s, or 6 s for the controller).
