# A store leader with a slow disk kept its lead

**Status:** fixed

**Found by:** a model that tested the store at its limits, with syncs of 2.5 s at the leader of `usage`.

**How it showed.** For 70 s, no call to `/v1/usage` was answered. With syncs of 30 s, all were.

**Cause.** The keeper asked whether its server was mute only once a sync had taken 3 s. A call waits 2 s, for its own sync and for the one under way.

**Fix.** The limit is half of a call's time. The node still steps down only from a stream that fails to commit.

**Cost.** If every disk takes over a second for a sync, leaders change more often.

**Test.** `test_a_leader_whose_sync_takes_as_long_as_a_call_waits_steps_down`, in `tests/cluster/store/test_failing_nodes.py`.
