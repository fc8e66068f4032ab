# The door: a cheaper path to real vLLM

## The problem

On short calls, our processes and vLLM's API servers took 98 ms of CPU a request, where smg and the same servers took 52. The aim was 1.2 times smg's. The cost also
made first tokens late: at 11.5 requests a second only 40% were good, against all of smg's.

All figures are *live*, on vLLM 0.32's CPU build with a two-layer model. Each of three engines shares one core with its API server, on a machine that was otherwise about 60% busy.
`calls` have about 900 tokens in and 120 out.

## Where it went

| Step, one run each | Agents | Scheduler | Store and the rest | API servers | Total | Over smg |
|---|--:|--:|--:|--:|--:|--:|
| smg, in the first and the last race | | 6.9, 7.4 | | 44.8, 46.6 | 51.7, 54.0 | |
| Stock engines | 27.8 | 9.9 | 3.1 | 57.3 | 98.1 | 1.90 |
| No scrape after an answer, no call for the hit, no text, and one event a tick | 16.9 | 9.9 | 2.8 | 43.5 | 73.1 | 1.41 |
| **And the core sends its steps once a tick** | 15.2 | 9.0 | 2.5 | 35.9 | 62.6 | 1.16 |

That last run flattered it. Three alternating runs on a busier machine gave 1.30, 1.24 and 1.36. So the tick went from 40 ms to 50, a health check lost its scrape, and plain replies lost one layer of generators. These were not timed apart.
Three more runs then gave **1.05, 1.23 and 1.26,** which is 1.18 on average, so the aim is only touched. Our total varies from 57 to 70 ms while smg's stays at 55 to 56, and I did not find out why. One more race was thrown away, since
a test suite had its cores too: we then had 2% and 76% good, and smg, between those, 100%.

I expected HTTP to be the cost, as a prototype with a socket of its own had suggested. It was not. One engine with a bare client, at 4 streams a second, took these
milliseconds in its API server for each request:

| Path | API server | Client |
|---|--:|--:|
| A stock stream | 47.3, 43.0 | 11.6, 12.3 |
| Only tokens, once a tick | 32.7 | 4.8 |
| The same on a kept connection | 33.5 | 4.2 |
| Only tokens, with the core's steps in bursts and no tick in the API server | 18.8, 20.7 | 6.0, 6.4 |
| **Only tokens, with both** | 18.2, 22.1 | 4.5, 5.6 |
| `/tokenize` for a chat, alone | 6.5 | 1.8 |

With lean events, three quarters of the server's time was still in the interpreter, at about 0.9 ms for each step of the engine. Each step woke it to decode a message and update some 30 metrics,
just after the model had emptied the core's caches. The same messages cost about half as much when four come together. They are held and not merged, so vLLM's own metrics of each step stay true.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a pod reach it? | vLLM's own routes, with a header and two fields | A Unix socket with its own frames, prototyped at 1.2 times smg. It needs its own guard, errors, aborts, ranks, adapters and hand-offs, one socket for each API server, and a pod on the same machine. Images and passthroughs would have bypassed it |
| Kept connections? | No | They saved 0.6 ms a call in the client, and nothing in the server. A kept connection can lead to a replaced engine, and a hand-off must never be sent twice after a reset |
| How are tokens batched? | By the clock, every 50 ms, after a stream's first two events | [`stream_interval`](the-shelf.md#left-out) counts steps, so slow steps made long gaps. In virtual time, with 60 streams and steps of 8 to 45 ms, the six longest gaps were the same with a tick of 40 ms as with no door. At 50 none is over 250 ms |
| Where is the tick? | In the core and in the API server | The core holds nothing while any stream in its step begins, ends or wants text, so the server's own tick is what helps a mixed or very busy engine |
| What proves that an engine was not replaced? | A random name for each API server, in each answer's headers. A pod believes a name once it has come with the engine's start time, and otherwise scrapes as before | One name for the whole engine would have to pass between its processes. The start time itself is not shown by an engine with several servers |
| How does a hit come first? | In the stream's first event, for chats too | A header would have to wait for the prefill, and a pod takes the headers as the engine's acceptance |

The test of gaps first failed at 250.0 ms with steps of 45 ms, and I blamed the tick. An engine with no door has the same gap, when its pod goes from frames every 50 ms to every 200.

## What a second reader found

Through a pod on real vLLM, 72 kinds of request had the same tokens, text, logprobs and endings with the door as on a stock engine, each cold and warm. So did replies that were preempted, or whose engine was killed.

One fault was older than the door. Two engines that one script launches often have the same `process_start_time_seconds`, since Linux counts it in ticks of 10 ms. A proxy swapped one for the other, and a client got
a whole reply from the wrong model before the next health check saw its path. A start's mark now includes the time at which its HTTP server was built, which is to the microsecond.

## What is left

- The door proves that an answer came from the process that was examined. It does not show that process's files or flags, so an engine on another machine is still unproven.
- `lanternfall_only_tokens` is for one prompt and one choice, which is all that a pod sends. With more, its events do not say whose tokens they are.
- A reply that is passed through gets the name and the hit, but still one event for each token, since a parser's output can depend on where deltas end.
- One-token calls show their hit only with `--enable-prompt-tokens-details`, so a prompt that is prefilled in chunks or handed off still needs that flag.
- Our own processes still take 25 to 32 ms where smg takes 8, and the API servers make up for only part of that. Half of an agent's samples are in no Python frame, which suggests wake-ups: it has 40 ticks a second for 4 requests.
- A longer tick would cut most of what is left in both the agent and the API server, but beyond 50 ms it could hold a token past its time.
- On a GPU the API server has its own cores and warmer caches, so the bursts may gain less. That is not measured.
