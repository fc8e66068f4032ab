# A request on cold caches

**Problem.** On `make bench` a scheduler took 0.80 of `5f4403d7`'s CPU a request, and the whole run 1.23. We aimed at 0.45 for the scheduler and 0.55 for the cluster.
**Both were missed by far.** After the work below the scheduler takes 0.76 to 0.81 (three pairs), which shows no gain. The cluster takes 1.07 to 1.14, and the whole run 1.09 to 1.17.
The overload gate, cells, models and two dialects were added between the two measurements, and their cost was not measured apart.

## The profile

We ran half of `make bench` (three regions, 463 requests/s) on six cores of a busy AMD machine, and sampled Python's stack at each millisecond of CPU time. Its speed
drifted by about 15% between runs, and each figure is from one run.

| A scheduler's main thread, before this work | ms a request |
|---|--:|
| Writing 61 events (0.76 of it in the kernel) | 1.1 |
| Parsing, tokenising and hashing | 0.7 |
| Opening the stream, admission, planning and the offer | 0.7 |
| The grant and the `200`, the first token, and the ending | 0.9 |
| The event loop, sweeps, HTTP, messages, timers and the recorder | 2.0 |

The kernel's part is 1.2 ms, and tokenising, hashing and JSON add about 0.5. So the floor is about 1.7 ms, or 0.27 of `5f4403d7`. Most of the rest is
some 1,450 calls of Python functions, none of which takes 2%.

**Those calls are slow because they are cold.** A small Python program took this long on that machine:

| Run | µs |
|---|--:|
| In a loop | 292 |
| After writing 4 MB | 420 |
| After sleeping 1 ms | 576 |
| After spinning for 13 ms | 907 |
| After sleeping 13 ms, which is the time between a scheduler's requests | 1,192 |

We infer that other guests of the host empty the caches, since even spinning loses them. There are no hardware counters here to confirm it. It would explain why
compilers gained nothing: the cost follows how much different code a request touches, and repeated calls are nearly free.

## What each change gained

| Change | By itself | |
|---|---|---|
| Ends of streams gather for 100 ms, busy recorders ship once a second, and a leaner disk thread | Gates 0.70 to 0.47 ms, NATS 0.95 to 0.75, pacers 0.66 to 0.53, schedulers 5.41 to 5.26. The three were measured together | Kept. A busy scheduler's `[DONE]` comes up to 75 ms later, and a verdict up to 0.75 s. No token waits longer |
| Tokens counted in C, and not by numpy | About 85 µs | Kept |
| `TCP_INFO` from the real socket, and not uvloop's stand-in | The sweep's checks 103 to 57 µs | Kept |
| Prefetching each token row's objects | None shown: 1,066 µs before and 1,048 after, in a run whose unchanged pods took 13% more | Kept |
| Splitting words with no branch, and the tokenizer's tables on huge pages | In a loop, ns a token: random words 48 to 27, prose 51 to 38, code 63 to 46. Live, only 280 to 251 µs | Kept |
| Block hashes in C | 120,000 tokens: 1.6 to 0.56 ms | Kept |
| Remembering recent prompts' tokens | 120,000 tokens: 4.0 to 1.0 ms | Kept; see below |
| Counting a body's brackets with numpy | Reading 480 KB of JSON: 1.04 to 0.65 ms | Kept |
| Large reads of a tenant's body, one trip to its thread, and one look-up of a key | Together, a long turn 8.5 to 8.15 ms, which is within the noise | Kept |
| Pods join a frame's deltas | A passthrough reply of 40 tokens: 38 writes to 16, and 3,183 calls to 2,252. Plain text takes 15 and 1,826 | Kept. Each frame still passes through Python, so a long passthrough costs more than text |
| Heaps on huge pages | 2% of a scheduler or a pod, against unchanged ones in the same run | Dropped: 70 MB more for each process |
| The store's pacers on uvloop | 0.53 to 0.36 ms | Reverted: routes under TLS never opened, and a pacer grew by 40 MB under bad input |

**Wrong guesses.** We expected these to take a fifth off a scheduler. They removed repeated work, which was the cheap kind.

**What is left.** For 0.45, most of a request's Python would have to go, or requests would have to be served in batches, which first tokens would pay for. The cluster's excess
is in the store: 2.1 ms a request on five nodes, against 0.5 on three, with the pacers over a third of it on the small rig. No one subject dominates its traffic.

## Remembering tokens

A text is cut into pieces of about 4 KB, and each piece's tokens are kept under a hash of the piece and of the prompt's root. That root covers the cache domain, the salt, the model
and the adapter, so a request gains only from those whose KV cache it could share. Tenants share the 32 MiB, so timing can show how much others send, but not what.

A cut must change no token. `always_splits` proves from the tokenizer's own tables that no word spans the place between an `e` and a space, or depends on what follows it.
That holds for the five families in our tests. Where it does not, only whole messages are remembered.

Keeping block hashes too was not built. Finding them would take a hash of the same tokens, 0.46 ms, to save 0.56.

A cached turn of 120,000 tokens now takes 6.2, 7.7 and 7.0 ms, where `5f4403d7` took 10.2, 15.2 and 10.2. The aim was 5.

## Against smg

At 300 requests/s a scheduler took 0.64, 0.70 and 0.79 of smg's CPU, against an aim of 0.75. We do not count that as met. The scheduler used about 85% of its one core, and 8 to 1,466
of 8,700 requests failed where none of smg's did. In the one run whose failures we read, all were `429` from the overload gate. Also, smg had twelve cores, and an earlier
measurement on one core of another machine had it at 2.1 ms, against 3.7 to 4.6 here.
