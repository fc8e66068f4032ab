# New: A mended store node led a stream, and answered no purge

**Status:** fixed

**Found by:** an independent tester

**How it showed.** The same file was spoiled on two of three stopped store nodes. All three opened, with every message. But one led that stream and answered no
purge of it, so look-ups in that shard failed or never became final, and a node that restarted was not let in. It could lie hidden until a later election.
A restricted server that was made to lead such a stream kept its own node out in the same way.

**Cause.** A replica whose files end before its Raft snapshot fetches the rest from a leader. With none for 5 s, NATS logs `Draining and replaying snapshot`.
Such a server can then apply purges without answering them, until it restarts. From reading NATS, the drain drops the entry that ends its recovery; that was not
instrumented. Reads and rejoining both confirm a leader by a purge.

**Fix.** The watchdog tells the keeper of that line. The keeper ends the server once its files have reached the snapshot, so that the next has nothing to
replay, and only while every peer answers, or it could not come back. Until then it gives up the lead of that stream if a purge goes unanswered. A restricted server has no
keeper, and would wait for its own answer, so the watchdog kills the node if that comes to lead such a stream. No rule about who may vote has changed.

Keeping such a node shut until it has settled was not tried: its restricted server replays just the same, and a stream that needs a lender needs it open.

**Test.** `tests/cluster/store/test_replayed_snapshots.py`. It does not run NATS, whose elections decide whether there is a replay.

**Cost.** One more restart of such a node, even if it would have answered, with an election for each stream that it led. With two damaged disks the store worked
about 15 s after all had first opened. While a peer is away, that stream stops for about 3 s whenever this node is elected. It relies on the wording of three lines of NATS's log.
