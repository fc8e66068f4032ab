# A resume could be sent other tokens than an earlier connection was

**Status:** fixed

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

A scheduler that was cut off from all the others and the store still went on after a move, and from the other side that
looks as if it had died before any. Now such a stream waits until a peer or the store has the record. A resume that needs
it waits, with keep-alives, until it has heard from all schedulers but one, and then read the store. So the loss of one
scheduler still ends no stream. A request with `X-Call-Key`, which the shipped client's all have, never waits after a
move. Its id says so, and a resume of it without `X-Is-Latest` must hear from every scheduler.

A partition can also leave two connections with different tokens on record. A resume from before they parted must match
both, and so gets `resume_mismatch`.

The record of a move is as durable as a completion's: it is lost if its scheduler and every holder of a copy lose it
before the store has it, or if the store is rolled back.

**Test.**
`tests/engine/vllm/test_resumes.py::test_a_resume_from_an_earlier_event_sends_no_other_tokens_than_were_sent_before` and
the tests after it, above all `test_a_move_that_nobody_else_knows_of_gives_no_resume_other_tokens`.

**Cost.** On real engines a resume waits for the other schedulers' answers: a round trip, or 0.75 s if one is silent,
and never over a quarter of its time. Tokens that were sent and never arrived must be matched too. After a move, a
resumable stream's tokens wait for a sync and for its peers, as an ending does. In half precision, while any scheduler is
silent or has just restarted, a resume without `X-Is-Latest` gets `resume_mismatch` if its pod is lost, even before the
first token, and may if the stream has moved since an earlier resume. `AskOutcome`, `Replay` and a record's outline have
new last fields.

Two waits are new, both only on engines that do not repeat themselves, and either may last until the deadline. A
resumable stream with no call key that loses its pod stands still while its scheduler reaches neither another nor the
store. And a resume without `X-Is-Latest` stands still while two schedulers are unaccounted for, or one and the store, or
with a call key just one. If its pod gives the attempt up meanwhile, it then gets `resume_mismatch`. One bit of a request
id's nonce now says whether it had a call key.
