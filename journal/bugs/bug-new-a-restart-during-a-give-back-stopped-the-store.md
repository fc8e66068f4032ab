# New: A restart during a give-back stopped the store for good

**Status:** fixed

**Found by:** an independent tester of the store's fixes

**How it showed.** All three disks were set aside, and the nodes were killed before the last stream had been made again. None opened afterwards.

**Cause.** Two kept their ports shut until they had made that stream, for which NATS wants every node. The third waited to see them commit, through those ports.

**Fix.** A node that is shut out like that reaches its peers by their routes, through a server that has none of its data and is deaf to every Raft group.

**Test.** `tests/cluster/store/test_giving_back.py::test_two_that_have_a_stream_to_make_again_let_the_third_in`.

**Cost.** A folder `DISK/relay`, for those seconds.
