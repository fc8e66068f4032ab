# An attempt that a resume awaits

## The problem

A seeded story failed after an unrelated change had shifted its timing. A client with logprobs resumed 0.3 s after a hang-up, without
`X-Is-Latest`, while the store was away for 12 s. Such a resume claims nothing until it has read the request's records, since it may be
a stale try that would end a live stream. The scheduler that the client had left cancelled the attempt after 10 s, and the reply that
was made again differed.

The first guess was that continuing replies had broken it. A story written for the case failed in the same way on 0.3.1.

## The options

None but the last was built.

| Option | Why, or why not |
|---|---|
| Excuse it in the checker, as two known limits together | The client did all that the docs ask |
| Claim the attempt at once, and give it back if the records disagree | A claim ends the connection that has the attempt |
| Let every abandoned attempt run for longer | Each hang-up would cost more unbilled work |
| Ask the scheduler that was left to put off its cancellation | An event id names the pod, and not that scheduler |
| **Tell the pod each second that a resume is waiting** | Chosen. A resume that reads its records within a second sends nothing |

The pod puts off a cancellation until 3 s after the last such message. In virtual time, a seeded reply now completes after outages of 12 s and 35 s.
A pod of 0.3.1 drops the message, and behaves as before.
