# New: After a leader was cut off, replacing another disk stopped the store for minutes

**Status:** fixed

**Found by:** an independent tester of the core

**How it showed.** A leader was cut off for 20 s under light load, and 8 s later another node came back with an empty disk. Two minutes on, the store still took no record.

**Cause.** NATS undoes a deposed leader's unconfirmed entries one at a time, 2.3 s apart, and it had hundreds. Meanwhile the store had no node to spare, and nothing showed that.

**Fix.** A node that starts asks its peers where their logs pass its own last term. A later leader has replaced whatever it has from there on, so that was never confirmed, and
it cuts its log there, as Raft would. A running node cannot restart beside a dead peer (K21), so its keeper has the server cut the log in place
(`cluster/store/tails.py`). The follower opens an inbox for each request to its leader. The keeper answers there with an empty heartbeat, which
says that the leader has a later term where the logs part. The follower then drops the whole tail by Raft's own rule.

**Test.** `tests/cluster/store/test_unconfirmed_tails.py`.

**Cost.** The keeper knows two of NATS's Raft messages, and has a user in its system account. If a later NATS changes them, the tests fail, and a
node falls back to restarting when every peer answers. A tail of up to eight entries is left to NATS, which takes about 20 s.

**What failed.**

- Freezing the server, and having a peer note its logs so that it could restart at once, worked in 7 of 8 runs. It needs two elections to be safe, and a container's first process cannot be frozen.
- Keeping the tail short was not built. A client or a keeper needs 2 s to notice, and at 25 writes a second each second costs 57 s.
- Repeating the follower's request to the leader from an earlier index worked only about every other time. The entries that are still in flight open and close inboxes in turn, and the last is often closed.
