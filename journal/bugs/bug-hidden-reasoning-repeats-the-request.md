# A Responses stream repeated its request for each hidden token

**Status:** fixed

**Found by:** a model that tested the fixes of the dialects

**How it showed.** With 18 KB of instructions, 200 tokens of hidden reasoning took 3.8 MB.

**Cause.** Two fixes met. Hidden reasoning is streamed, and each token with no text had an event. Before the first block, the only such event is the whole response.

**Fix.** The event for such a token repeats nothing of the request. It has about 400 bytes.

**What failed.** A first fix sent no event unless the stream needed an id, which left resumable streams as they were and made the others look dead. An event without `tools`, `tool_choice` and `parallel_tool_calls` fails the types of OpenAI's SDK, so those have their defaults.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
