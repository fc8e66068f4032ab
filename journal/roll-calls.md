# Resuming without the store

A resume without `X-Is-Latest` must match all that any connection was sent, so it needs every fact of its request. Recorders forget a fact once the log has it. So with only the store paused, such a resume timed out, though its scheduler, recorders and pod were well.

| Option | Verdict |
|---|---|
| Recorders keep facts until the deadline | Unsound. A scheduler that reaches no trio saves straight to the log, and no recorder hears of that |
| The same, and forbid those saves | It would stop resumes at a scheduler that reaches only the store, and release 0.4.0 makes such saves |
| The pod vouches that its attempt is the only one | Unsound. A latest resume that cannot reach the pod branches without its knowledge |
| **Ask every scheduler** | Chosen. Only a scheduler writes its connections' facts, so together they know all that the log could say |

Only the last was built. A roll call starts once the records have taken 0.75 s, or four round trips. It is complete if every scheduler of the fleet file and of the member list answers, all list the same schedulers, and none has started, left or dropped a fact since 2 s before the request arrived. A scheduler of 0.4.0 makes it incomplete.

The earlier of two open resumes also calls the roll, beside asking the records. There any answer that shows a later resume will do.

## What it costs

A scheduler keeps the last fact of each resumable connection on real engines, for half an hour and within 16 MiB. It makes at most eight roll calls at once for the store's sake, and none for a second after one has failed. A resume that begins a new attempt asks every scheduler twice, and its ending now waits the whole 0.75 s if neither source is complete.

## What is left

- With the store away and a scheduler dead too, such a resume still waits. So it does in a fleet of over 64 schedulers, which makes no roll calls.
- A scheduler that is in no other's fleet file or member list is not asked. It would have to join, and serve a resume, while it and the store are cut off from all the others. The client would then have to go back to an earlier event.
