# Recording before telling

## The problem

Three open bugs had one cause, which was that a client could be told something before it was on record.

- A `200` waited for nothing, so a request whose scheduler died within 0.1 s had no record.
- Two timers sent a completion's ending though its record was unsaved, and past 200,000 unsaved facts the writer dropped
them. A reply that was received whole could be on no bill.
- A completion that was saved, and whose ending was then never written, was billed as `completed` with no doubt.

A connection's state was spread over two flags, a callback and a timer, and a call with several prompts overrode some of
them. Five more bugs came from that.

## The options

| Option | Why, or why not |
|---|---|
| Keep the timers, and flag the answer | A scheduler that dies leaves nothing to flag |
| Save the open when the request arrives, before admission | It would hide the wait, but every refusal in an overload would cost two facts |
| Save on the scheduler's own disk | One disk is not enough, and most schedulers host no recorder |
| Record a completion only after its ending is written | A crash between the two would lose the bill of a reply that was received |
| **Wait for the open. Save a completion as unsent, and then receipt or withdraw it** | Chosen |

`api/reply/stages.py` has the table. The prompts of one call enter each stage together.

## What timers still do

A timer may cause a retry or an explicit error. An open that is unsaved after 5 s gets `503`, and an end that says so, in
case the open lands. A completion that is unsaved at its deadline becomes `deadline_exceeded`.

The far copy is the exception. The writer stops waiting for it once a trio of every region and the store have had 0.5 s more, or
when the deadline has come and two disks of the region have the completion. To fail such a reply would trade a sure error for
a small chance of losing both disks.

## The cost

- A scheduler that reaches no two recorders and no store serves nothing. That includes a fleet whose disks are all full.
- A stream has four facts where it had two, and one more for every 10 s. A reply that is not streamed has three.
- At 75 requests/s a recorder syncs 0.7 to 0.8 times for each request, where it synced under 0.3 times (simulated).
- At that rate a scheduler exchanges 10.3 messages and wakes 8.8 times for each request, where the test allowed 9 and 8 (simulated).
- A `200` waits for one sync, and at a busy scheduler up to 25 ms more. The prefill runs meanwhile.
- The first endings after a region is cut off wait 0.75 s, and not 0.25 s.
- A settler of the release before ignores the two new flags. It may settle a completion that is then withdrawn, or bill the
prompt of a refused request.

## What failed

Receipts first waited up to 25 ms for company. A region that was cut off just after a reply then kept its receipt, and the
verdict waited for that region. A receipt now leaves in the same turn of the loop as its ending.

At first a reply that is not streamed waited for its open too. On a scheduler that is short of CPU, two saves in a row take
several long turns of the loop, and the replies that were on time in an overload fell to between 75 and 142, where the test
needs 160 (simulated). Its `200` already waits for the completion, so it no longer waits for the open.

Two things were seen in time. An engine's error can come while the open is being saved, and would have been a status on a
slow disk and an event on a quick one, so it waits for the `200`. And a resume must still find a reply whose completion was
withdrawn for a broken connection, so the rules for resumes skip such withdrawals.

## Measured live

This is `make bench` with `--warmup 15 --seconds 40`, on 32 AMD cores, three times each and alternately. It includes every other fix of that
time. The host was busy in the first three of the six runs, and neither commit's first run was held. No reply was wrong or lost.

| | `4dbbd817` | `93fc7a16` |
|---|---|---|
| A scheduler's CPU ms a request | 7.49, 7.26, 6.50 | 8.58, 8.07, 7.68 |
| The cluster's cores | 13.4, 12.6, 11.6 | 14.9, 13.7, 12.9 |
| Good, of 35,233 requests | 99.87%, 99.98%, 99.97% | 98.94%, 99.99%, 99.73% |
| Refused | 0, 0, 0 | 225, 0, 44 |

The refusals were [later put down to a shortage of CPU](bugs/bug-busy-machine-refuses-its-load.md).
