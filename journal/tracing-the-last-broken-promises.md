# Tracing the last broken promises

## The problem

A live check at 784714fc (28 runs, 70,702 requests) found no wrong token, but raised the alarms below. We traced them from its records.

| Alarm | What the records show | What we did |
|---|---|---|
| 3 look-ups, of 2 requests, had no pods after a final answer had named them | A partition had healed 2 to 3 s before, and those schedulers did not have the store yet | Fixed, below |
| A hit of 6,144 tokens, where other requests could have left 5,888 | Two schedulers were killed 80 ms after the call began, and its `200` allowed 39,895 of 40,000 ms. So the client had sent it again, and by all signs it hit what its first try had computed. The check allows that only if the `200` takes 0.6 s | Nothing. The pod had that hit |
| 2 clients could not fetch a lost ending | Each reply completed on one side of a partition, and was resumed on the other, 0.4 and 0.7 s before the error was due | Nothing. [No system can](what-a-record-can-know.md#what-no-system-can-do) |
| A stream missed a deadline of 40 s | On overloaded servers it lost its pod, was cut off, and had its scheduler frozen. Its resume had 10 s, and got a plan after 13 offers that predicted 1.2 s. No token came in 7.2 s, while its decode pod recomputed 6,624 tokens for another recovery | Still a known issue. We did not find why the prediction missed that wait |
| 51 requests got `503` while their region had sound pods | All were in or just after a partition, in fleets of several models. The check counts pods of any model. We did not go through which model each pod ran | The error and the manual now say that no pod *of the model* is in reach. A `429` would tell the client to wait where it should go elsewhere |
| 6 requests have no record | Each scheduler was killed within 0.1 s of the request, while the open waited for company | Left, below |
| 2 hang-ups are final as `unknown` | Each scheduler was killed 10 to 20 ms after the hang-up | Left, below |

## Part of an answer

Without the store, a look-up of a completed resumable request gave `200` with a null plan and hit. A client cannot tell that from a final answer that has changed.

| Option | Why, or why not |
|---|---|
| Show the plan that the recorders have | Another connection's plan may be the final one |
| A bare `503` | True, but nobody could learn during an outage that a reply had completed |
| **A `503` with `last_known`** | Chosen. It says that the answer cannot be given, and still has the status and the token counts |

## The last tenth of a second

No system can know of a hang-up that its scheduler had no time to see, but ours could know of more. We tried sending a hang-up's end within 25 ms of the last batch, instead of after 0.1 s.
In virtual time it then outlasted a kill 30 ms later. But `test_two_uncounted_resumes_from_one_event_must_agree` failed in every run, with a verdict that was made before the marks covered it.
That test gives recorders a fixed half second between two jumps of the clock, which is the likely cause. We did not prove that, so the change was taken out.

A request with no record **could** be avoided, by saving its open before its `200`. That puts two recorders' syncs before every first token, and makes admission depend on them. We did not measure it.
None of the six had been sent a token, none is billed, and `unknown` is true of each.

## Three smaller faults

**A resume with `truncate_prompt_tokens: -1` got `400`.** The prompt was cut to the smallest window that the scheduler had heard of, and another scheduler may know another, or none yet.
Cutting to the fleet file's window would refuse the prompt wherever engines have a smaller one. So such a request's event ids now carry the prompt's length, after the plan's reason, where 5dd928bc still parses them.

**A restarted region was sent the buckets' levels once.** Repeating them for 30 s would bring back tokens that had been given back meanwhile. Now the new region asks in each report, and takes one answer from each region.

**A revoked key worked for 0.6 s during a hand-over.** The command confirms each URL, but two processes then share one. The process that confirms now sends the records to the other before it answers.
Waiting for a receipt would close the gap wholly, but a predecessor that has just died is still a member, and would delay every revocation.

## The drill's bills

The drill excused any null `cached_tokens`. It now excuses only a resume's. A reply that moved needs no excuse, since one connection reports the figure that it records.
