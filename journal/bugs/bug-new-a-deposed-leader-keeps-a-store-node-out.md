# New: A deposed leader kept a waiting store node out, and stopped writes

**Status:** fixed

**Found by:** the project's developers; how is not recorded

**How it showed.** A leader was cut off for 20 s under load, and another node restarted. With all three running and linked again, the store took no
write for 90 s.

**Cause.** NATS 2.15 undoes a follower's unconfirmed entries one at a time, 2.3 s apart. Until then the two nodes that voted could not commit, and the
third waited for them to.

**Fix.** A node whose log stays a term behind that of a waiting peer ends its server, if every node answers. Both then wait, and the later log goes
first, as after any two restarts. Letting the third in without that would be unsafe, since its disk may have been rolled back.

**Test.** `tests/cluster/store/test_last_copies.py::test_a_deposed_leader_with_many_unconfirmed_writes_makes_way_for_a_node_that_waits`. The review has no
script.

**Cost.** One more restart, 3 to 6 s after the link returns. It did not help [if the third node was blank](bug-new-a-deposed-leader-left-no-node-to-spare.md).
