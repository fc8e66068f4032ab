# A reply with hidden reasoning was billed for no tokens

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** With `include_reasoning: false`, usage and the record had 0 completion tokens where vLLM had 100.

**Cause.** vLLM gives no token ids for such a reply, and only those were counted.

**Fix.** Missing evidence is not zero. The pod asks for the reasoning and hides it, with the logprobs, and the scheduler hides the ids. That alone was wrong for a chat with a grammar, since the option also makes a grammar apply from the first token. Any tool counts, since some parsers give even an optional one a grammar. There the engine hides, and zeros stand for the tokens that it counts. Any other reply without ids is an error.

**Test.** `tests/engine/vllm/test_true_replies.py::test_hidden_reasoning_is_counted_and_stays_hidden_through_a_failover`.

**Cost.** The pod decodes each such event twice, and a stream has empty deltas while it reasons.
