# A fine-tuned model's own tokens were missing from its replies

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** The fleet file named the base model's tokenizer. Every `<answer>` token of the fine-tuned model was left out of the text, and a stop string that had it never matched.

**Cause.** A pod checked only that 32 common tokens spell words. Only `up --engine` compared the whole vocabulary.

**Fix.** A pod reports a checksum of the added tokens in its engine's `tokenizer.json`. If the fleet's differ, replies are passed through, so the engine makes their text. A resume is tried both ways, since its scheduler may not have heard from a pod yet.

**What failed, or was rejected.** To refuse the engine would need the checksum in the stored fleet, and would stop a fleet that nearly works at its upgrade. To ask the engine about every token, as `up --engine` does, would take hundreds of calls at each start. A first version missed tokens that only `tokenizer_config.json` adds, and kept the checksum in the pod's stored proof, which lacks it after an upgrade.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_an_engine_with_other_added_tokens_than_the_fleets_makes_its_own_text`.

**Cost.** Replies of such a fleet cannot move. Format: a last field in `ServedModel`. An engine whose files cannot be read is not covered, and stays listed as unproven.
