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
shipped client says so too when it repeats a call that had no answer. A pod whose attempt stopped short does not know
either, since the stream may have gone on elsewhere.

What is left is a resume from before the first token, whose pod answers that it has nothing. The pod may have restarted,
or the stream may have left it. But that is also what every scheduler's death during a prefill looks like, so refusing it
would end streams at one ordinary fault. Only storing a record before each reply's first token could tell them apart, and
no request may wait for the store. The same holds for a pod that was cut off, and whose attempt ran on while another
replaced it. To that pod it looks as if only its scheduler had died.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before` and
the tests after it, of which `test_a_resume_from_the_first_event_sends_no_other_tokens_after_its_pod_has_restarted` and
one case of `test_a_pod_that_a_stream_has_left_does_not_vouch_for_what_was_sent` are expected to fail.

**Cost.** On real engines a resume waits for the other schedulers' answers: a round trip, or 0.75 s if one is silent,
and never over a quarter of its time. Tokens that were sent and never arrived must be matched too. In half precision, a
resume without `X-Is-Latest` whose pod is lost gets `resume_mismatch` while any scheduler is silent or has just
restarted. `AskOutcome`, `Replay` and a record's outline each have a new last field.

**Known issue.** On a real engine that does not repeat itself, resume only from the last event that you received: from
an earlier one you may be sent other tokens, if the stream's scheduler is lost and its pod has either forgotten it (for
its first, empty event) or been cut off while it moved to another.
