# Resolving a resume, and a reply as a pipeline

## The problem

A resume had no home. The HTTP layer, the server, the stream and the output processor each decided a part of it, with up to four tasks and
timers at once. To learn what other connections had been sent, it asked every scheduler, and so did a repeated call, a late resume and a resume that lacked its cache hit.
Silence passed for "nothing", which was the root of eleven open bugs. One figure, `cached_tokens`, had seven state fields, and one class wrote OpenAI's JSON, matched stop
strings, signed ids, paced the socket and wrote records.

The records now make one thing certain: a resume that was served is on record first. This entry is about what the API server builds on that.

## The resolver

`api/resume/resolver.py` runs one coroutine for each resume, under one timeout. `rules.py` is the pure part.

| Question | Options | Choice |
|---|---|---|
| Save the resume and then claim its pod, or both at once? | In turn is simpler. But the core's own reactions (letting go when it has no pod, the exact deadline) would not cover the wait, and the pause would be the sum of two waits | Both at once. The stream holds its tokens, by the same counter that holds them after a move |
| How does a latest resume learn that its pod has *stopped* the attempt, which a tenant can arrange, and not *failed*? | Ask the pod first: one more round trip, and a race that a tenant could aim for. Put a flag in `Resume`: the core would have to know of branches | One callback, `attempt_stopped`. The resolver takes the request back, reads the records and submits it again from the last token sent |
| How is a restarted pod told from one that has forgotten? | By the id's age, since a pod keeps a reply for 30 s. But a replay or a slow reader renews an id without renewing the pod's copy | The id carries 16 bits of the pod's incarnation. If the member list lags, the resume is checked, which is the safe side |
| A latest resume is being checked, and the records are out of reach | Wait, as any checked resume does. The shipped client would then stall in a partition whenever its attempt had not begun | After about a second it is held to the records that it has, if they show more than it was sent, so that an outage of the store lowers no bill. Otherwise it fails over on a new branch, as any fault may |
| A client says `X-Is-Latest`, but its event is old and a dead scheduler's leg has no end | Refuse, as the model does | Make the reply again on the same branch, held to every digest on record. It is not marked latest, so it drops no leg from the bill |
| Where is a finished reply kept? | Only at its pod: one lost node loses it. At every scheduler if it ends just in time, as before: a broadcast | At its scheduler and one keeper, both named in the record. One that ends just in time also goes to two schedulers of each region |
| Which cache hit does a resume report? | Its own pod's, which after a second prefill is the first one's cache. Or ask everyone, as before | That in its event id, or `null`. The verdict takes the hit of any standing leg that made a token |
| Who counts a resumed completion in the metrics? | The settler: exact, but on another node, and 35 s late on real engines | The scheduler, once every leg that opened earlier has ended without completing, or is no longer served. In a partition it waits, for up to ten minutes, where it used to guess |
| A repeated call | Ask everyone for the first try's id, as before | A new request. The settler waives the second completion |

## Wrong guesses

- **A rank of "event's rank + 1 + tries" seemed to order a client's tries.** It does not once the client goes back: a later try from an earlier event ranked lower, and
  was refused although its reply had completed. The campaign found it. The rank is now one more than the larger of the two.
- **A kept reply that matches the resume's event seemed safe to send.** The campaign found a wrong token: a first connection, cut off, completed a short reply on another attempt, while a checked
  resume had already sent 33 tokens of the old one. A kept reply must now begin with every standing leg's digest, and a checked resume uses none without a complete view.
- **"Keep the branch for one placement" seemed enough.** A remade reply that diverges is placed again, and may fail, with no fault at all. The branch is kept until a new token arrives.
- **A complete view with no earlier completion seemed enough to count a resume.** With no fault at all, a live run counted 2,717 successes for 2,709 requests: a client may read two
  connections, and the first may complete last. Legs are now ordered by when they opened.
- **The broadcast of replies that end just in time seemed dispensable.** Without it, 26 of 717 clients that lost an end and resumed 0.3 to 1.1 s before a 3 s deadline timed out (live, on busy cores): they have
  60 to 300 ms, and finding the record and fetching the reply take two round trips. Two copies in each region cost one trip inside it, and do not grow with the number of schedulers.
  With them, 1 of 336 timed out, whose two schedulers froze just as it completed. The last release had none in one run of the same seed.
- **A latest leg that fails seemed always to follow a fault, and so to start a branch.** A tenant could arrange for the records to refuse one, which dropped its earlier legs and billed 0 of 124 tokens. A leg
  that has been checked now never branches by failing.
- **One kept reply for each request seemed enough.** An abandoned attempt that completed later displaced the one that stood. They are kept by attempt.
- **Any failed latest leg seemed a rival of a completion.** A timeout tells its client that the outcome is open, so it is not one.
- **A late try seemed to be stopped by the rule on latest legs.** A ported test showed a later try that had failed without `X-Is-Latest`. That now stops a checked resume too.

## The pipeline

A source gives neutral events, a dialect's encoder spells them, and a writer signs and sends them. The encoder returns a pattern with holes and not bytes, so the native writer
still writes a plain token's event with no Python call. An encoder whose events differ from one to the next, as numbered ones will, gives no pattern and keeps its counters in a mark
that each event id carries. Ids have a version.

Responses were compared with the last release's in 128 combinations of route, streaming, resuming, token ids, usage and ending. With ids, times and keep-alives masked, the bytes
and header names were identical. Passthrough replies are compared with an engine's own by the existing tests.

Scheduler CPU for each request, live, on `laptop` at 100 requests/s with 1,024-token prompts and 100-token replies, on four shared cores, in alternate runs: the last release took 7.8, 9.0 and 6.9 ms, and
this one 6.2, 5.7 and 7.0 ms. The newer figures include the recorders inside the schedulers and every other change since, so they show only that the pipeline costs nothing that can be seen through the noise.

## The two kinds of resume

A real engine may make another reply each time, and an event id covers only the tokens up to its event. So there are two
kinds of resume.

| | Latest | Checked |
|---|---|---|
| When | It has `X-Is-Latest`, and its event is under 28 s old | Any other |
| It must match | Its own event | All that any connection was sent |
| It waits for | Its own record | Also the store, and two [recorders](../docs/records.md#recorders) of every trio |
| If the pod has failed | It fails over as any stream does | The reply is made again if every other connection has ended, or the client sent `X-Is-Latest`. Otherwise it gets `resume_mismatch` |

At `max_streams`, a resume first takes the place of any request that still waits for admission.
