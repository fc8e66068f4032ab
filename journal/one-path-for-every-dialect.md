# One path for every dialect

## The problem

Of 42 calls by common clients that vLLM 0.32 answered, 20 failed behind us. The Agents SDK and everything built on Anthropic's SDK got `404`.
Others got `400` for fields such as `store`, with the false reason that to ignore them would change the reply.

## Where to translate

| Option | Why it lost or won |
|---|---|
| Send each dialect to the engine's own route | Not built. Simulated pods have no such routes, and failover would need a transcript for each dialect |
| Rewrite a chat's finished events | Not built. Each event would be parsed and written again in Python, which gives up the native writer |
| **Translate the body into a chat's fields, and spell neutral events** | Chosen. Nothing after parsing knows the dialect |

On real vLLM, with a tiny random model under Qwen3's template, 15 requests gave the same blocks, reasons and token counts as vLLM's own routes, streamed and not
(`tests/real/test_dialects.py`). With SmolLM2-135M, 40 of those 42 calls now work. The API campaign passed 280 seeds of 280 with clients of both dialects.

## What was hard

- **Responses numbers every event.** The native writer has one more placeholder, for a counter. The count is not in the signed id, so a resume starts from a bound:
  the tokens sent, plus the events that had none. Numbers therefore rise, and skip at a resume.
- **Responses ends with the whole text,** which a scheduler that serves a resume has never written. It is made again from the core's tokens, or from the deltas that the pod replays.
  A resume from the very last event used to need no pod. The first idea was to give that event the position of the one before it. Then `X-Is-Latest` would be a lie, and a lost pod could branch
  behind what the client has. So such a resume now waits for the tokens, as any other does.
- **Blocks come one after another, and an engine's deltas need not.** One delta may hold reasoning, text and two calls. Each is parted, so that every event with text has its own id.
  Text that comes in the middle of a call waits for its end.

## Wrong guesses

- We named a reasoning part's events `response.reasoning_part.*`, from memory of vLLM. Python's SDK took them, and our own strict reader did too. OpenAI's JavaScript SDK threw.
  They are now `content_part`, and a test validates reasoning streams against the SDK's types.
- `truncation: "auto"` first did as vLLM does. A test by another model sent the model's largest `max_output_tokens`, and a prompt of 12 tokens was cut to one and answered. It now never cuts.
- OpenAI ends a stream that met its limit with `response.incomplete`. The Agents SDK treats that event as a failure, and vLLM does not send it, so we follow vLLM.

## Several prompts

They could run one after another on one pod, as `n` does. That would give up routing by prefix, and would need real engines. So each is its own request, and they share a connection.
None is accepted until all are granted, and no unstreamed one is recorded as completed until all have ended. Otherwise a call that got `429` or `504` would have completed parts on its bill.
An event id cannot cover several replies, so such a call is not resumable.

## Still refused, though vLLM answers

- `priority`. We do not order a tenant's requests by it, and to take it would be to ignore it.
- `echo` with `logprobs`, as lm-eval sends. Prompt logprobs [killed an engine](bugs/bug-w3-another-model-was-spliced-in.md) that other requests shared, and no pod reserves their memory.
- Numbers in strings, such as `"max_tokens": "7"`. Whole numbers written as floats are taken.

## CPU

Milliseconds of scheduler CPU for a streamed request of 200 tokens, less its idle use. Live, on three cores of a busy machine, in three alternating rounds.
Simulated pods had 300 streams at once, and a fake vLLM 80, so compare only within a group. Requests with tools also have a longer conversation.

| Engine | Request | One event for each delta | Deltas joined |
|---|---|--:|--:|
| Simulated | Chat | 2.6, 3.0, 2.4 | |
| | Messages | 2.5, 3.1, 2.5 | |
| | Responses | 3.4, 3.3, 2.4 | |
| Fake vLLM | Plain chat | 5.3, 5.4, 4.8 | 5.4, 4.3, 4.7 |
| | Chat with tools | 10.1, 11.2, 10.6 | 7.4, 7.2, 8.2 |
| | Messages with tools | 13.3, 12.1, 12.5 | 9.4, 9.7, 10.4 |
| | Responses with tools | 13.5, 13.5, 14.1 | 9.3, 8.6, 10.8 |

Plain text goes through the native writer in every dialect. A passthrough used to cost a decode and a write for each token. Neighbouring deltas are now joined as bytes, which alone saved about 30%.
The aim was the cost of a plain chat, and that is missed by 1.6 to 2 times. In a profile, the rest is spread thinly: each stream has a message of its own in each frame, which goes through the sequencer,
the transcript and the dialect in Python. To remove it, a pod's frame would have to carry text, for the native writer to copy.
