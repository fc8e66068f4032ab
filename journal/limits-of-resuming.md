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

**A seeded, greedy or passed-through reply can get `resume_mismatch` after its client was away for 60 s.** [It is kept for that long](keeping-the-only-copy.md).

**The end of a completed reply cannot be fetched across a partition, or once its copies are gone.** [Nothing that one side
learns can reach the other](what-a-record-can-know.md#what-no-system-can-do), and no log may hold a reply. A connection that
is seen to break before the ending now leaves `cancelled`, and a reply that is not streamed is then not billed. Two cases in
an earlier live check were never shown to be of this kind, and we did not trace them.

**A checked resume needs the store and two recorders of every trio, or [every scheduler](roll-calls.md).** Any trio may have saved a resume that was sent more
tokens. To go on without its word could change a delivered token.

**A stream that is resumed before its first token reports a `null` cache hit, though its bill has the hit.** Its pod could say
what its present attempt found, but that may be a later attempt, which finds the cache that the first computed. Only the records
can tell, and such a resume must not wait for them. The test is in `tests/api/test_cache_hits.py`.

**A stream that cannot be resumed ends with its scheduler's drain.** The drain is bounded because whoever restarts a node has
a limit too, and a deadline may be hours away. The test is in `tests/api/test_draining.py`.

[A very late resume](bugs/bug-w11-end-of-reply-cannot-be-fetched.md) and [a lone scheduler's fast
clock](bugs/bug-new-an-unconfirmed-clock-timed-resumes-out.md) have entries of their own, whose arguments still hold.

## The shipped client's timers

- A silent connection is borne for up to 5 s more, or 10 s before its `200`, while its scheduler is heard on others, since the link may be full.
  Event ids about double the bytes of a stream, so allow for that on a narrow link.
- A call with no heartbeats, such as a count of tokens, leaves once another scheduler answers a probe that its own has missed.
- A stream leaves a silent scheduler 0.1 s after a heartbeat is due, or [later in a crowd](leaving-in-a-crowd.md). A new one waits 0.6 s for a first sign of life, and twice
  as long at each further try. Behind a proxy, a request that waits at admission gives no such sign, so each try queues anew.
  There an unstreamed call is sent once more after 10 s, and only if it has about a minute or more, and an earlier one has shown that the proxy does not hold answers back.
- A scheduler that fails is ejected for 1 to 30 s, and until it answers `/health`. Retries and moves have budgets, so that
  they cannot feed an overload (`client/endpoints.py`).
- A call has one deadline, across schedulers and the SDK's retries. Just before it, the SDK raises `deadline_exceeded`,
  even if no scheduler is left. A broken stream also raises after 60 s with no scheduler. An unstreamed call with several
  prompts learns its default deadline only with its reply, so there the SDK's `timeout` alone applies.
- A call that has had its `200` is resumed, or it raises: with `resume_refused` if a proxy has spoiled the resume.

## When the shipped client leaves a scheduler

The client leaves a silent scheduler 0.1 s after a heartbeat is due, or later if that asked for patience, and avoids one that failed for 1 to 30 s. While one scheduler after another falls silent, it waits up to 3 s longer.
