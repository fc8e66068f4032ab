# A probe made replies break their JSON schema

**Status:** fixed before it was released

**Found by:** a model that tested the changes to engines' identity, on vLLM

**How it showed.** On an engine with a tool parser, a strict schema with `allOf` got `88` in place of `"yes"` or `"no"`, with status 200, 8 times of 8.

**Cause.** The examination forced a tool call, which was the engine's first grammar. vLLM keeps the backend of that one, here `xgrammar`. Its frontend still accepts schemas that only `guidance` can enforce.

**Fix.** The probe is removed. To send it only to unproven engines would have left the fault on those.

**Test.** `tests/engine/vllm/test_unlisted_settings.py::test_an_examination_fixes_no_backend_but_the_one_that_a_tool_parser_needs`.

**Cost.** An engine whose settings are hidden can again serve with another tool parser, as in 0.4.0. A client's own first grammar still settles the backend, and [what that cannot enforce is refused](bug-an-engines-first-grammar-decided-what-was-enforced.md).

**Later.** With those refusals, and [replies validated](bug-a-reply-broke-its-schema.md), the probe does no harm, and [is back](../everything-but-the-harmless.md).
