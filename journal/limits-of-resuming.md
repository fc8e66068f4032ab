# Limits of resuming

These faults were looked at again for a fix, by reading and argument. No fix was built. Each has a test that is expected to
fail, in `tests/engine/vllm/test_limits_of_resuming.py` or `tests/api/test_two_completions.py`.

**A client that sends `X-Is-Latest` though it has later tokens can be sent others.** A client whose connection died, and one
that goes on reading it across a partition, send the same resume, and the scheduler that gets it can see nothing else. To
check every resume would stop all failover during a partition. Where the pod is well, the resume is already checked.

**A record can say `completed` though the client's last resume failed.** A client that read the completion and then resumed
looks like one that lost it. If the failure voided the completion, any tenant could void its bills. The case is now rarer,
since [a completion is withdrawn](recording-before-telling.md) if its connection is seen to be gone before the ending.
Keeping replies until their deadlines was proposed, but schedulers and pods already do that, within 32 MiB each.

**A seeded, greedy or passed-through reply can get `resume_mismatch` after its client was away for 10 s.** The engine's
request is stopped then, and such a reply may go on only from its own KV cache. To let it run until the deadline would give a
tenant that hangs up any amount of unbilled work. To continue it from its tokens would give a reply that the seed never
makes. The tokens that were written stay billed, since a tenant can stay away at will.

**The end of a completed reply cannot be fetched across a partition, or once its copies are gone.** [Nothing that one side
learns can reach the other](what-a-record-can-know.md#what-no-system-can-do), and no log may hold a reply. A connection that
is seen to break before the ending now leaves `cancelled`, and a reply that is not streamed is then not billed. Two cases in
an earlier live check were never shown to be of this kind, and we did not trace them.

**A checked resume needs the store and two recorders of every trio.** Any trio may have saved a resume that was sent more
tokens. To go on without its word could change a delivered token.

**A stream that is resumed before its first token reports a `null` cache hit, though its bill has the hit.** Its pod could say
what its present attempt found, but that may be a later attempt, which finds the cache that the first computed. Only the records
can tell, and such a resume must not wait for them. The test is in `tests/api/test_cache_hits.py`.

**A stream that cannot be resumed ends with its scheduler's drain.** The drain is bounded because whoever restarts a node has
a limit too, and a deadline may be hours away. The test is in `tests/api/test_draining.py`.

[A very late resume](bugs/bug-w11-end-of-reply-cannot-be-fetched.md) and [a lone scheduler's fast
clock](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md) have entries of their own, whose arguments still hold.
