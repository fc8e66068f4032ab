# A reply broke its schema, and completed as good

**Status:** fixed

**Found by:** a model that read vLLM's grammar backends.

**How it showed.** Xgrammar 0.2.8 allows `1` under `not`, `if`, `dependentRequired` and overlapping branches of `oneOf`. It also passes over `minimum` beside a `$ref`, beside `anyOf` or with no `type`, and `type` beside `enum`. vLLM lists none of those, so the reply came with `200`. A regex that only guidance compiles, such as `(?i)yes`, got `502` after seven tries.

**Cause.** We trusted vLLM's list of what a backend lacks. The engine reports a grammar that it cannot compile as an internal error.

**Fix.** The pod validates each choice that ended by itself, with the `jsonschema` library, before its ending leaves. A reply that breaks its schema, or a strict tool's, ends with `400 schema_broken`, which names the keyword and the place. A structural tag does not say which part of a reply a schema governs, so one with such a keyword is refused. A grammar that fails twice, while another compiles in between, gets `400`.

**What was rejected.**

- To refuse every schema with such a keyword. Pydantic writes `oneOf` and siblings of `$ref`, and Zod writes `not`. Models mostly keep to those unforced, so working programs would break. A list would also fall short again, and differs by backend.
- To validate in the pod's own process, or in a thread. A tenant's pattern can take any time in `re`, which holds the interpreter's lock. A subschema's `$schema` also makes the library drop any keyword that we override. So a child process does it, under a timer of CPU time, and tenants take turns.

**What failed.** A model that tested the fix showed that a valid reply of 320 characters under a recursive union ran out of time. The library finds every error of every branch, so its cost was exponential in the reply's depth. Each branch now stops at its first error, and its result is remembered. It also showed that `\W` was read as Unicode, where xgrammar reads ASCII, so a `pattern` may now match either way. A reply that still cannot be validated in time gets the error, since nothing has shown it to be good.

**Test.** `tests/engine/vllm/test_broken_schemas.py`, and `tests/real/test_grammar_backends.py` on vLLM.

**Cost.** On a shared core, an ending waited 2 ms for a small reply, 20 ms for an array of 500 numbers under three branches, and 1.7 s for one of 50,000. The first also waits 0.17 s for the process, which takes 23 MB. A hostile schema can hold up another tenant's ending by 0.25 s, and more in proportion to its own size and its reply's. A stream has sent its text by the time of its error.
