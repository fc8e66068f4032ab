# Tools, grammars and reasoning, through a failover

Pods sent schedulers only token ids, so we refused tools, JSON schemas, logprobs, `n` and adapters, and no real application could use us.
Parsing tool calls is different for each model, and we wanted to write none of it. All figures are live, on vLLM 0.32's CPU build with a
two-layer model, on two cores of a busy machine.

## Who parses

`python -m lanternfall_lab.studies.relay_race` gives CPU in ms for one streamed reply of 300 tokens to a prompt of 3,004. Each figure is the
mean of three replies, and there were two rounds. A reply took 2 to 3 s, and the figures include what each process does anyway in that time.

| Way | Scheduler | Pod | vLLM's HTTP process |
|---|---|---|---|
| Idle for 3 s | 47, 47 | 30, 20 | 37, 33 |
| Straight to the engine | | | 330, 433 |
| Tokens alone, with nothing parsed | 60, 67 | 127, 130 | 380, 380 |
| **Relayed: the engine's chat route, given our tokens** | 80, 83 | 133, 137 | 423, 390 |
| `/derender` every five tokens, on top of tokens alone | not built | not built | 353, 463 more |

- `/derender` keeps no state in the engine, which suits failover. But it doubles the CPU of the engine's HTTP process on a short reply, and each call resends
  the prompt and all the output. It needs `--enable-scale-out`, and something else would still have to carry logprobs.
- Proxying the client's whole request has the engine render the prompt again. If its tokens ever differed from ours, a hand-off would bring
  another prompt's KV cache. I did not build it. The chat route turned out to take `kv_transfer_params.prompt_token_ids`, which removes the question.
- Relaying every reply would be simpler, but a greedy reply could then neither be continued nor moved with its KV cache. So plain requests go as before.

On simulated pods the only cost is in reading a body: 2.3 µs in two runs, where it was 1.9 and 2.0.

## Carrying on in the middle of a call

A grammar and a parser both start with the reply, so it is made again from its start, as a sampled one is, and its tokens are checked.
Counting deltas would not say where to carry on: a busy vLLM merges them, and each attempt gives a call a new id. So each field that a client adds
up has a length and a checksum, which go in the event id (`api/transcript.py`).

Deltas and tokens travel in separate messages, and either may be lost. If a frame of tokens could end the reply, a lost delta would leave
a completed call with a hole in its JSON. So only the message with the last delta can end one, and a gap has the pod send them all again.

`n` choices are made in turn. In one request their tokens would interleave differently each time, and the checks need one order. It takes `n` times as long.

## The adapter that leaked

The first test that killed an engine ended 2 of its 8 streams with `resume_mismatch`. I suspected the adapter's bfloat16 arithmetic, and was wrong.
Sent straight to one engine, the two adapter requests were the same alone and in a batch, and **all six others changed within five tokens.**
Without the two they did not. vLLM gives the base model's rows the slot -1, and its CPU kernels read that as the last slot, which by default is the only one.
Had no engine been killed, those replies would have been wrong in silence.

Keeping the two kinds out of one batch would make each wait for the other's whole replies. One spare slot costs a flag, and the pod can see it in `/metrics`.
So it asks a CPU engine for no adapter without one. The test's engines now have `--max-loras=2`, and another test shows both the leak and the refusal.

## What is not the same

I expected a stream, added up, to equal the engine's unstreamed reply. It does not: unstreamed, vLLM parses a call's arguments and writes them out again.
At first we always asked for a stream, since only tokens show that an engine is alive. The two [differ in more than spacing](unstreamed-replies.md), so we no longer do.

`include_reasoning: false` is refused because vLLM then hides the token ids that a failover needs.
