# One tenant's grammars could take an engine's whole compiler

**Status:** fixed

**Found by:** a model that read the manual for admitted faults

**How it showed.** A tenant could send any number of costly grammars, and hang up on them.

**Cause.** Nothing counted compilations.

**Fix.** Among several tenants, each has one at a time on an engine, and it counts until the engine answers.

**Test.** `tests/engine/vllm/test_harmful_requests.py::test_a_tenant_has_one_grammar_compiled_at_a_time_though_it_hangs_up`.

**Cost.** A tenant's different grammars and sets of tools enter an engine one after another, about a step apart. One compilation still cannot be interrupted.
