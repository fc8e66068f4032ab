# A store leader with a slow disk kept its lead

**Status:** fixed

**Found by:** a model that tested the store at its limits, with syncs of 2.5 s at the leader of `usage`.

**How it showed.** For 70 s, no call to `/v1/usage` was answered. With syncs of 30 s, all were.

**Cause.** The keeper asked whether its server was mute only once a sync had taken 3 s. A call waits 2 s, for its own sync and for the one under way.

**What failed.** The first fix only lowered that limit to 1 s. A model that tested it found that syncs of 0.9 s kept the lead, with about half of the calls unanswered, and that three disks at 1.1 s caused 47 elections in two minutes, against none before. No fixed limit can tell whether an election would help.

**Fix.** Keepers tell each other the longest of their last three syncs. A node steps down if each of its last three took over 0.2 s, and three times as long as at most of the peers that answer. While a sync is under way, it steps down from a stream that fails to commit: after 1 s if its peers are that much faster, and otherwise after 3 s.

**Result.** In one run each, with syncs of 0.9 s at the leader, 32 of 32 calls for usage were answered. With three disks at 1.1 s there were 8 elections, and calls still failed.

**Cost.** A disk that is slow but commits in time leads for about 12 s more. A peer of 0.4.0 tells no time, and counts as fast. A settler that spreads leaders may hand a partition back to the slow node, which gives it up again within seconds.

**Test.** `test_a_leader_whose_sync_takes_as_long_as_a_call_waits_steps_down`, `test_a_slow_leader_makes_way_for_faster_peers` and `test_calls_that_fail_on_equally_slow_disks_cause_no_election`, in `tests/cluster/store/test_failing_nodes.py`.
