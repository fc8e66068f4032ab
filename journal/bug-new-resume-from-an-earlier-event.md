# A resume could be sent other tokens than an earlier connection was

**Status:** partly fixed

**How it showed.** On a fake engine that does not repeat itself. A client has 30 tokens, its pod is lost, and it resumes
from the event at token 10. The new attempt matches those 10, and differs before the 30th. In the same way a reply that
was on record as completed, streamed or not, was answered with another, and a first connection that was still open went
on with a sample of its own.

**Cause.** An event id covers only the tokens up to its own event.

**Fix.** The record of a connection's end has the position and digest of the most that has been sent. A resume on real
engines first has every scheduler end the request's other connections, and asks them and the store for those records. It
goes to the pod that made the furthest, and sends nothing until an attempt has matched all of it.

What is left is a scheduler that is lost, or does not answer in 0.75 s, together with the pod. Nothing then knows what
was sent. Only storing each token before it is sent would, and refusing all such resumes would end those that a client
makes from its last event, on engines that do repeat themselves.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before`,
whose case `died with its scheduler` is expected to fail, and the three tests after it.

**Cost.** On real engines a resume waits for the other schedulers' answers: a round trip, or 0.75 s if one is silent,
and never over a quarter of its time. Tokens that were sent and never arrived must be matched too. `AskOutcome` and a
record's outline each have a new last field.

**Known issue.** On a real engine that does not repeat itself, always resume from the last event that you received: if
the scheduler and the pod are both lost, a resume from an earlier one may send other tokens after it.
