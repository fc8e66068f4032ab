# An engine with another chat template served

**Status:** fixed

**Found by:** a model that tested the connectors, on vLLM

**How it showed.** 20 of 40 equal greedy chats got another prompt and another reply.

**Cause.** The examination sent only token ids, and no digest covered the template.

**Fix.** [An identity covers all that can change a reply](../what-proves-an-engine.md). The pod has six chats rendered, and compares digests of the prompts. Digits and the names of days and months are left out, or a template that prints the date would differ from its own record a day later.

**Test.** `tests/engine/vllm/test_whole_identity.py::test_of_two_engines_that_treat_text_differently_only_one_serves`.

**Cost.** About a dozen short calls at each start of an engine or its pod, which took 0.1 to 0.2 s on a CPU. A new template needs a new `revision`.
