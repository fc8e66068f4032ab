# What a record can know

## The problem

A live check of the promises (52,092 requests, 273 faults) found no wrong token, but two kinds of wrong ending:

- 72 unfinished requests stayed `unknown`. In 59 the last connection had died with its scheduler, so nothing more can be known. The other 13 had been
  resumed at another scheduler, where 10 timed out and 3 were hung up on.
- 6 clients lost the end of a completed reply, and could not fetch it.

All 13 had one cause. An earlier connection had died with its scheduler, and one missing end made the whole request `unknown` for six hours.

## Telling a dead scheduler from a silent one

A scheduler that is cut off or frozen may still hold a connection's end, and that end may be a completion. One that has been restarted cannot.

| Option | Why, or why not |
|---|---|
| Take the last resume's ending at the deadline, always | A client that also read an earlier connection, at a scheduler that is cut off, may have seen it complete. The record would say `cancelled` |
| Believe `X-Is-Latest`, as on real engines | It helps only the clients that send it |
| The settler reads the membership | An answer would depend on more than the log, and a member's start is by its own clock |
| **Each scheduler appends a mark as it starts** | Chosen. It costs four appends for each start, and no new kind of entry |

A connection is *lost* if its scheduler has started since its last fact. The request then takes the ending of the last try, if that opened after every lost one.
It keeps `usage_in_doubt`, since a client may have had more tokens on the lost connection than it resumed from.

The verdict still waits for the deadline. A start does not prove that the old process has gone: it may be finishing its streams, or be a second machine of that name.

A scheduler that dies within 0.1 s of a `200` has not recorded it, so no fact names that scheduler. Sixteen bits of the request's page number now do.

A rival reply also used to delay a verdict by six hours. No new connection can open after the deadline, so that wait gained nothing, and it is gone. That made it
cheap to flag more: [an error after a completion](bugs/bug-new-a-resume-gave-up-on-open-legs.md) is now a doubt too.

Live, on three cores, the check's `chaos` scenario on the same seed then left no resumed request `unknown`, and nor did `blackout` on a new one. `chaos` had one more lost ending across a partition.
A first run of `blackout`, beside three busy processes, got `503` for 7 of 8,526 look-ups with no fault under way, each after 3 to 12 s. With those processes paused it got none. We did not trace them further.

## Which of two completions counts

The shorter did, as the amount that is proven. But a client that counts its tries reads the last, so our own client could be given the length of a connection that it had left.
Now the highest rank counts, and the shorter only of equals. The record is in doubt either way.

One source of such rivals is closed too: [an attempt that was claimed during its prefill](bugs/bug-new-a-claim-names-no-attempt.md) ran on beside its successor.

## A third copy of a finished reply

A scheduler sends each finished reply to one neighbour, unconfirmed. If that copy went into a partition, one crash lost the reply 30 s later, when its pod forgot it.
Confirming the copy and sending it again would not help while the partition lasts. So a pod now keeps a reply that cannot be made again until its deadline, for at most ten
minutes and within 32 MiB. That needs no message. It keeps stopped replies too, so plain sampling goes on however long its client was away.

## What no system can do

Each argument gives two runs that the deciding node cannot tell apart, and that need different answers.

**Fetch a lost ending across a partition.** In all 6 cases the reply completed on one side of a partition, and its client resumed on the other. It then had 0.4 to 4.5 s
before the error was due, and the reply had taken longer than that to make (0.7 to 7.1 s). Nothing that one side learns after a partition begins can reach the other. So
that side has only the request, and must compute the tokens, and a client may resume with less time left than that takes. The only way out is to complete nothing during a partition,
which breaks the promise to serve on both sides. Even that fails if the partition begins just after the last confirmation was sent.
A client can narrow the gap. With `X-Delivered-Text` only a prefill and the lost tokens are needed, which would probably have saved the two replies of 250 tokens. It can also ask the scheduler that it left.

**Say `completed` only if the client has the ending.** A scheduler that is killed just before it writes the ending, and one that is killed just after, leave the same
records. A second record after the write only moves the gap, and a client's acknowledgement can be lost in its turn. We record first, so that a reply which was received is never unbilled or denied.

**Keep a completion through the loss of its region's disks, while no other region is in reach.** No copy can exist elsewhere. The alternative is again not to serve. The answer is then
`unknown`, and never a wrong status.

**Count the tokens that a dead scheduler sent.** The same two runs as for an ending, for each token. The record has `usage_in_doubt`, and bills what is proven.

**Be final while a region is silent, and right about what it served.** A region that is gone and one that serves a resume look alike from outside. A verdict must either wait for ever or risk
another length. After six hours it takes the risk, with `usage_in_doubt`.

**Order the tries of a client that does not count them.** Try A, given up and delayed on its way, followed by try B, arrives just as B followed by A does. So if one completes and the other
is told of an error, nobody knows which the client read. The same holds for a connection that completes into a proxy. The record is `completed` with `usage_in_doubt`, unless the error went to a try from an
earlier connection's event than the completion's. We take that for a late try. A client can make it a real one only by going back, and `X-Sent-Before` then puts it right.

**Bill a repeated call once, without a key.** Two calls with one body may be a retry or a second sample. With `X-Call-Key` the second is waived.

## A client that goes back

A leg's rank is one more than that of the event that it resumes from. The live audit had a client leave a leg of rank 2, go back to an event of its first
connection, and hear `deadline_exceeded` at rank 1. The record said `cancelled`. Now an error outranks a hang-up whose leg opened before it. If that error went to a try
which its client had given up, the record says `failed` where `cancelled` was truer, but that contradicts nothing that the client received.

## A store that comes back during a look-up

In a later check of 51,936 requests, two final answers were each followed by one that was not final, with another pod or cache hit. Both schedulers had just been frozen or cut off.
By reading, the store had failed for the verdict and then answered for the facts, which were taken for ones that had yet to be shipped. The verdict is now read again in that case.
That was not the whole cause, as the next section shows.

## What can be said without the store

On another seed, two more answers that were not final named other pods than a final one had. In both, two resumes had completed on the two sides of a partition, and the side with the
store had shipped its end, had it settled and forgotten it. Then the partition healed, and the other side's connections to the store came back last. For that second, every trio answered and the first
open was still at a recorder, which a look-up took for proof that nothing had been shipped. It proves that only of one trio.

The rule is now: **without the store, an answer has only what every possible verdict must agree with.** A verdict may have been made from more facts than the view has, or from fewer.

| Option | Why, or why not |
|---|---|
| `503` for every resumable request | True, and the simplest. But no reply to the shipped client could be looked up during an outage, which a live test requires |
| Recorders say how recent a fact or mark they have given the log, and the answer is whole if that is before the request | Our first choice, and not enough. A scheduler that reaches the store but no recorder saves its resumes in the log. To the recorders, that looks just like a store that is down. A test in virtual time shows the other pods |
| Ask every scheduler too | Exact, but it is the broadcast that the records were built to remove, and one dead scheduler would block every answer |
| Settle a resumed completion only after marks | The recorders would then know. Every such verdict would come 2 to 4 s later, and none while no trio runs |
| **Use the recorders' word, and leave out the plan and the hit** | Chosen. Two completions of a reply that repeats itself differ in nothing else. On other engines the answer already has `usage_in_doubt` |

The recorders' word is still needed. A verdict that lacks the completion needs marks past the deadline, so it protects the status, also of a request that cannot be resumed. And if the store is at work elsewhere, `503` tells a client to ask
again, where a vaguer answer after a final one would only confuse it. It costs one integer in each answer.

The campaign had compared final answers only with each other. It now compares every later answer with the first final one.

The answer with no plan was a mistake, and [is now a `503`](tracing-the-last-broken-promises.md).

## Unfinished requests that stayed unknown

Twenty live runs left 170 of them.

| How many | What happened | What we did |
|--:|---|---|
| 135 | Two disks of one trio were wiped together, so the marks had a gap, and every unfinished request of that time waited six hours | They now settle once every recorder has marked 5 s past the deadline. They are still `unknown` |
| 29 | The last connection died with its scheduler | Nothing can be known |
| 3 | The same, and they could not be resumed, but waited for a distant deadline | Kept. A start does not prove that a machine of that name has stopped serving, and a verdict would drop the bill of a reply that it completes |
| 2 | The scheduler died within 50 ms of the `200`, before any fact had left it | Kept. No settler knows of such a request, so it is never final or billed. Only a wait before every `200` would close that |
| 1 | Its client heard `deadline_exceeded`, and the scheduler died 50 ms later, while the end waited 0.1 s for company | An error's end now leaves in the same turn of the loop as the error, in a batch of its own if need be. To hold the error until it is saved would spend the margin that gets it there by the deadline |

**No system can give the 135 their status.** Take two runs in which a stream is hung up on. In one, nothing more happens. In the other, the two nodes are cut off with a pod, serve a resume to its end, and then lose their disks. All that
survives is the same, and `cancelled` would contradict the second run's client. Any region's request may be resumed there. Saving each resume in two regions would only raise the number of disks, and a region that is cut off could then serve none.
The timeline still shows each ending that is known.

The earlier verdict has one cost. A completion is no longer billed if its open was only on the two lost disks, and its scheduler stays cut off from every recorder and the store until after the verdict. Before, it had six hours to return.
A gap from a restore, or from a retired trio, still waits six hours, since the missing facts may yet exist.

In a live run after that change, two wiped disks made 141 of 363 unfinished requests final as `unknown`, and 5 with distant deadlines still waited. The gap was 30 s long, though the nodes were started again after 1.5 s, because a run on a new disk vouches only
from when the log has its mark, and the store was away. It could probably vouch from when both peers knew of it, if neither has restarted since. That would shorten such a gap but not close it, and it is not modelled, so we left it.

## A dropped try that could not be resumed

Such a try was final at once, so it was billed before its repeat had completed: 2 of 27 calls in a live run, and probably more had the store been up throughout. With a call key it now waits for its deadline, as a resumable try does.
Waiving it at once would give tokens to any client that sends a key and hangs up. Taking its tokens off the repeat's bill would need an amount for each remembered call, and the totals would no longer be sums of final answers.
