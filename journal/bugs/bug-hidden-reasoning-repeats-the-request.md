# A Responses stream repeated its request for each hidden token

**Status:** partly fixed

**Found by:** a model that tested the fixes of the dialects

**How it showed.** With 18 KB of instructions, 200 tokens of hidden reasoning took 3.8 MB.

**Cause.** Two fixes met. Hidden reasoning is streamed, and each token with no text had an event. Before the first block, the only such event is the whole response.

**Fix.** Such a token has an event only if a block is open, or the stream needs an event id or token ids.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None. A resumable stream still has the fault.
