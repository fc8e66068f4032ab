# New: A store node with an empty log, or that had lent its vote, could elect a laggard

**Status:** fixed

**Found by:** a developer, while fixing L20, and an independent reader of that fix

**How it showed.** One node lagged, and a second restarted without its files of one stream. It had copied a little from the leader when that froze. It then elected the
laggard, and a confirmed write was gone, in three runs of four. Reading found three more ways, which were shown only with stand-ins for the servers.

**Cause.** NATS counts the vote of an empty log only when all agree, so such a node was let into that group at once. But a log is no longer empty after its first entry. The three others:

- A lender first learns the list of streams, and did so with routes to all. It could elect a peer whose list lacked the stream, and NATS deletes a stream that is not listed.
- Afterwards it was not deaf to the groups of which it had just learned, though it had not joined them.
- A running peer's log is read from its files. If NATS compacted it meanwhile, it seemed shorter, and a node that lacked a write could take itself for the latest.

**Fix.** An empty log stays out by the same rules as any other. A lender learns only from the peers with the latest list, and stays deaf to what it has learned of.
A log is read again until its snapshot has stayed the same.

**Test.** `tests/cluster/store/test_empty_logs.py::test_a_node_whose_files_have_gone_does_not_elect_a_laggard_once_it_has_copied_some`, and `test_lending.py` beside it.

**Cost.** If all nodes restart just as a stream is being made, the store takes up to a minute to come back.
