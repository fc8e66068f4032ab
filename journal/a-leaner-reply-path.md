# A leaner reply path

**Problem.** A scheduler took 5.3 ms a request on `make bench`, and should take 3.2. Half of that was the reply path: HTTP and JSON, the way from grant to ending, facts, events and sweeps.

**Result.** This work takes a scheduler to 0.90, 0.94 and 0.91 of its CPU, in three pairs. A chat makes 385 Python calls in `api/`, for 553, and 1,030 in all, for 1,240. **The aims of 600 calls and of 0.55 are missed.**

Live figures are from one region of `make bench`: two schedulers at 75 requests/s each, on a crowded AMD machine. For a pair, both versions ran at once for 20 s, on two cores each.

## Where the time goes

Python's stack was sampled at each millisecond of CPU time, the kernel's included. These are µs a request, from the first pair.

| A scheduler | Before | After |
|---|--:|--:|
| Writing about 60 events. Three quarters of it is the kernel's | 995 | 956 |
| The other writes to a client | 126 | 116 |
| Tokenising | 242 | 229 |
| `reply/stream.py`, `reply/outcome.py` and `intake.py` | 469 | 339 |
| Everything else, in which only the event loop has over 110 | 2,915 | 2,618 |
| In all | 4,747 | 4,258 |

**What stands in the way.** A quarter is writes that the 250 ms limit on gaps forces. The rest is flat, and [cold](a-request-on-cold-caches.md): a function that runs once a request takes 5 to 15 µs, and one that runs nine times in a row takes 1 µs each.
So removing 170 calls, most of them repeated properties, gained only about 4%, if gathering's share is taken away. Halving the rest would take batches of ten requests or more, which first tokens would pay for, or moving the whole path into C.

## Gathering new requests

Each scheduler had a core of its own, and changed its setting every 2 s, in turn, for 64 s.

| | Scheduler, ms a request | Beside a test run |
|---|--:|--:|
| As it was | 4.58 | 4.84 |
| **New requests gathered for 25 ms** | 4.30 | 4.63 |
| For 50 ms | 4.21 | 4.51 |
| No gathering, and ticks of 25 ms in place of 6 | 4.07 | 4.38 |

Longer ticks gain most, but add their length to the gaps between tokens. Gathering delays only a first token, by about 15 ms on average, and we did not measure that cost live. It runs only with 100 streams or more, or a lone client that sends one request after another
would be held to 33 a second. It stops at about four requests, so that a batch holds up no frame for long.

## Changes of design

| Change | What it did |
|---|---|
| A stream's SSE encoder says when it next needs a look, and one native scan finds those that are due | It replaced three lists, and a visit to every stream for its progress. Sweeps and progress records fell from about 80 µs to 50 |
| A wait for the record gets a timer only once its limit is under a second away | Two timers fewer for each request. Held endings are swept, so they get keep-alives in a long turn too, which closed [a bug](bugs/bug-every-token-but-no-ending.md) |
| A request's times, its plans' stored form and its flags are computed once | Most of the 170 calls. It was not timed alone |
| One table of a reply's stages, and one method that changes them | No CPU |
| The `AdmissionQueue` is apart from the connection | No CPU, and 100 more lines |

## A frozen request, and batches of events

We first rejected this by reasoning, and later built it as the lab's policy `event-batches`. The core gets a frozen copy of each request. All that it would call back or write waits in a queue, and is handed over once it has returned.
Two of its callbacks are questions, and stay calls. All 36 recorded stories give the same bytes and facts with it.

| Python calls at the scheduler, in virtual time (`tests/api/test_request_cost.py`, three seeds, with the queue's own calls counted) | As shipped | `event-batches` |
|---|--:|--:|
| A chat | 1,025 | 1,049 |
| A chat with an engine's deltas | 2,205 | 2,279 |

It saves no message, wake-up or system call, because tokens already cross in tables, and only about three other events cross for each chat. It would also lose the packing of an accepted prompt, which changes the request. So it stays in the lab, and we did not time it live.
It changes only the boundary: `ResponseStream` still has its socket and timers.

**No rebuilding of the reply path can reach 600.** Of the 1,025 calls, `api/reply` has 155, `api/http` 69, `api/resume` 19 and `scheduler/streams` 85. With none of those, about 700 would remain, of which the records have 193, the pods' state 103 and routing 100.

## Not built

- **Sending from C, straight to the socket.** The event loop's own `write` is 1.1% of a scheduler. A descriptor that had been closed and reused would send one tenant's tokens to another.
- **A `ResponseStream` with no I/O.** A reply must ask its socket whether it is alive between saving and writing, and each write that it returned would be one more cold object and call.
- **The resolver as one state machine.** No request of `make bench` reaches it. Its waits are for the records' coroutines, so each state would still need a task.

## Short turns in a flood

One scheduler had a core, and 10,000 tenants sent `peak` with the stock SDKs' retries. Its capacity was between 350 and 510 requests/s, as the machine's other load varied. It changed its turn every 10 s. Each cell is good requests a second, and then late ones.

| Turn | Offered 2,000/s | Offered 4,000/s | Offered 4,000/s, another run |
|---|---|---|---|
| 40 ms, as it was | 310, 50; 250, 44 | 164, 80 | 73, 43 |
| 25 ms | 342, 12; 353, 10 | 188, 10 | |
| 15 ms | 302, 1; 211, 1 | 204, 2 | 222, 1 |
| 10 ms, with a smaller allowance for refusals | | | 172, 0 |
| 40 ms, with half the queue | | | 97, 41 |

We expected the queue to be what made requests late. It was the turns: a first token waits for about six, and refusals make each longer. **Turns are now 20 ms,** between the two best.

| One whole run each, with a capacity of roughly 400 | Good at 2,250/s | Good at 4,500/s |
|---|--:|--:|
| The earlier code | 237 | 45 |
| Turns of 15 ms, and gathering even in a flood | 172 | 84 |
| **Turns of 20 ms** | 262 | 223 |

Other processes shared the core in the first two, and the host withheld up to a fifth of a core in the last, which also had later changes to the records.
So **80% at five times is missed,** at about 65%. Half at ten times was reached in that one run, and in two of its three 5 s.
A refusal takes about 130 µs, of which the kernel's reads and write are about 50, and no Python function has over 10. At five times the load that is a quarter of a core, and at ten times a half.
