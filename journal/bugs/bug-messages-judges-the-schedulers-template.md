# Messages judged a chat template by the scheduler's copy

**Status:** fixed

**Found by:** a model that tested the fixes of the dialects

**How it showed.** With `--chat-template` on the engine, `thinking: disabled` got the greatest effort, and a later system message could be lost or refused.

**Cause.** The scheduler probed its own copy of the template, though the engine renders the prompt.

**Fix.** A `Render` that depends on the template's habits says which it assumed. The pod probes its engine once for each start. If the habits differ it answers with the true ones, and the scheduler makes the chat again.

**What failed, or was rejected.** To have the pod adapt the chat was rejected: a pod of the release before would then not adapt it at all. Probing the template alone was not enough: vLLM's own probe fails on Llama 3's, so its route joins system messages there. The pod now also compares that route's count of tokens. A first version also guessed `low` for a template that the scheduler lacks, which an earlier release's pod never corrects.

**Test.** `tests/engine/vllm/test_dialects.py`, and `tests/real/test_lenient_engines.py` on vLLM.

**Cost.** Eight short renderings for each start of an engine, and one more round trip for each scheduler. Format: a last field in `Render` and in `Rendered`.
