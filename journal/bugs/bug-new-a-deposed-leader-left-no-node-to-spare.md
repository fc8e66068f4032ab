# New: After a leader was cut off, replacing another disk stopped the store for minutes

**Status:** fixed while every node runs, and given up for a second fault, after the attempt below

**Found by:** an independent tester of the core

**How it showed.** A leader was cut off for 20 s under light load, and 8 s later another node came back with an empty disk. Two minutes on, the store still took no record.

**Cause.** NATS undoes a deposed leader's unconfirmed entries one at a time, 2.3 s apart, and it had hundreds. Meanwhile the store had no node to spare, and nothing showed that.

**Fix.** A node that starts asks its peers where their logs pass its own last term. A later leader has replaced whatever it has from there on, so that was never confirmed, and
it cuts its log there, as Raft would. A running node with more than eight such entries ends its server so as to do that, if every node answers.

**Test.** `tests/cluster/store/test_unconfirmed_tails.py`.

**Cost.** A leader that was cut off under load restarts, about 6 s after the link is back, so something must start it again. If another node is dead, it does not, and writes wait for NATS.

**Known issue.** If a store leader is cut off under load, and another of three nodes dies before or within about 6 s of its return, writes stop for about 2 s for each one that it took while cut off (minutes, at 25 requests a second), so bring the dead node back; nothing is lost.
An independent tester of the fix saw none of 2,863 completions become final in 120 s. In one attempt the keeper saw the other streams commit, froze its server, and had an open
peer note its logs in memory, so that it could restart at once. Writes came back within the test's 25 s in 7 of 8 runs. It must wait for an election in every stream before the
restart, or a Raft log that was damaged unseen could lose a confirmed write, and for another after it. Nor can a container's first process be frozen. It was left out.
Nor would it help enough to have the leader step down sooner. By arithmetic, at 25 writes a second each second that it takes to notice costs 57 s, and a keeper needs two.
`test_a_leader_that_was_cut_off_confirms_writes_when_it_is_back_and_another_is_dead`, in the same file, is expected to fail. It keeps the link cut until the fault is set up, and no longer skips itself on a slow machine (T9).
Sending one probe at a time after an unanswered write has the same flaw: a client needs 2 s to notice.
