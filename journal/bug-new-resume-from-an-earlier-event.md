# A resume could be sent other tokens than an earlier connection was

**Status:** partly fixed

**Found by:** the project's developers, on a fake engine that does not repeat itself

**How it showed.** On a fake engine that does not repeat itself. A client has 30 tokens, its pod is lost, and it resumes
from the event at token 10. The new attempt matches those 10, and differs before the 30th. In the same way a reply that
was on record as completed, streamed or not, was answered with another, and a first connection that was still open went
on with a sample of its own.

**Cause.** An event id covers only the tokens up to its own event.

**Fix.** The record of a connection's end has the position and digest of the most that has been sent. A resume on real
engines first has every scheduler end the request's other connections, and asks them and the store for those records. It
goes to the pod that made the furthest, and sends nothing until an attempt has matched all of it.

If a scheduler is lost too, or does not answer in 0.75 s, only the pod knows what was sent. Without it no new attempt is
made, unless the engines repeat themselves, or the client says with `X-Is-Latest` that it has no later event. The
shipped client says so too when it repeats a call that had no answer.

A pod knows only if its attempt is still running, or if it was offered the reply's start and has made no token. One that
has restarted, or whose attempt stopped short, does not. But to a pod that was cut off while the stream moved, it looks
as if only its scheduler had died. So no token follows a move until its record is as safe as a completion's, and a
resume looks for that record at the store and among the schedulers' copies. It goes to the pod that the stream moved to,
or to none if the records leave that in doubt.

What is left is a move whose record cannot be reached, as when a partition cuts the old pod off from its scheduler, and
the client then changes sides. The resume's side sees exactly what it would if that scheduler had died before any move.
So one side would have to end its streams whenever it cannot reach the store: either every stream that loses its pod,
or every one that loses its scheduler. That would stop ordinary clients in any partition, for the sake of one that
resumes from an event older than its last.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before` and
the tests after it, of which one case of `test_a_pod_that_a_stream_has_left_does_not_vouch_for_what_was_sent` is
expected to fail.

**Cost.** On real engines a resume waits for the other schedulers' answers: a round trip, or 0.75 s if one is silent,
and never over a quarter of its time. Tokens that were sent and never arrived must be matched too. After a move, a
resumable stream's tokens wait for a sync and for its peers, as an ending does. In half precision, while any scheduler is
silent or has just restarted, a resume without `X-Is-Latest` gets `resume_mismatch` if its pod is lost, even before the
first token, and may if the stream has moved since an earlier resume. `AskOutcome`, `Replay` and a record's outline have
new last fields.

**Known issue.** On a real engine that does not repeat itself, resume only from the last event that you received: from
an earlier one you may be sent other tokens, if the stream had left a pod that was cut off, and its scheduler is now out
of reach together with every copy of the record of that move.
