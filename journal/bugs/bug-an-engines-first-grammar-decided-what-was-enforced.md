# An engine's first grammar decided which schemas were enforced

**Status:** fixed

**Found by:** a model that tested the changes to engines' identity, on vLLM. The case of `guidance` came from reading vLLM.

**How it showed.** After any plain schema, one with two branches of `allOf` got a reply that broke it, with status 200. So did a strict tool with `pattern` beside `maxLength`. After a first schema that needed `guidance`, one with `not` got an empty reply.

**Cause.** vLLM's frontend picks a backend for each request, but its core keeps that of the first. Xgrammar passes over keywords that it lacks, and guidance allows only EOS once it has failed to compile. A strict tool's schema goes in a structural tag, whose keywords vLLM never checks.

**Fix.** A pod already has each grammar compiled by a one-token request. If the schema has a keyword that xgrammar lacks, or that request ended at once, the pod then sends a probe that only guidance keeps to. A schema that the backend cannot enforce gets `400`, which names the keyword. vLLM gives some schemas with `patternProperties` to a third backend, outlines, which would then ignore even `minimum` for everybody. For those the probe goes first, so that a fresh engine takes guidance. A failure of that first request is no longer passed over.

**A wrong guess.** We first let a client's schema choose guidance on any fresh engine. A model that tested the fix showed that every tenant's forced and strict tool calls then got `502` until the engine restarted, as with vLLM alone. So on an engine with a tool parser, the pod now forces a call before the first grammar of a client's. It is a call, and not a schema, since Mistral's parser needs guidance. Such an engine refuses the schemas that only guidance can enforce, unless its operator names that backend.

**What was rejected.** To settle engines with no tool parser on xgrammar too would give all engines of a model one answer, but would refuse schemas that a fresh engine enforces today. To check the reply comes too late for a stream, and would run tenants' patterns in the pod. A backend for each request, in the plugin, would leave stock engines as they were, and the two backends' masks can differ in width. To probe with a grammar that xgrammar cannot compile would put an exception in the engine's log each time.

**Test.** `tests/engine/vllm/test_unenforced_schemas.py`. `tests/real/test_grammar_backends.py` has both orders on vLLM, and compares our list of keywords with vLLM's own.

**Cost.** One more call of up to eight tokens, only for such a schema. Two engines of a model can have different backends, so one may refuse what the other serves.

**What is left.** A tool that is not `strict` is not checked. The keywords that vLLM leaves to a backend which ignores them are now [caught in the reply](bug-a-reply-broke-its-schema.md).
