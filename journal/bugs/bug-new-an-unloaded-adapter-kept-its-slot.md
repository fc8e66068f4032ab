# New: After an adapter was replaced, a CPU engine applied it to the base model's replies

**Status:** fixed

**Found by:** an independent tester of the clients and connectors

**How it showed.** With `--max-loras=2`, one adapter was unloaded and its next version loaded. Beside a request for that,
four of four replies of the base model completed with every token wrong.

**Cause.** vLLM's CPU build applies its last slot to the base model's rows, so the pod wants that slot empty. It counted
the adapters that were listed, but one that is unloaded keeps its slot. Nor did it look again while a reply ran.

**Fix.** The engine's count of unloads is added, and both are read afresh for each call with an adapter. On an engine that
loads adapters, whatever has run beside one is checked again at its end, and fails if the last slot has been filled.
The cache salts then change too. At first they changed only once, and a tester of this fix saw a retry complete wrong from
what was cached after that, beside an adapter that still ran. Now they change at each check until a second after the last
adapter's call, and a request is checked too if it could have hit what was cached beside one since the last check.
That failed base replies after a load on an engine that had long been idle, so each health check now looks too, until a second after an adapter's call.

**Test.** `tests/engine/vllm/test_passthrough.py::test_an_adapter_that_was_unloaded_still_has_its_slot`, and the three after it.
On vLLM the tester's case now gives `502` for the adapter, and exact replies of the base model.

**Cost.** Three more short calls to a CPU engine for each call with an adapter, and for those endings. Once the last slot is filled,
base requests can fail until a second after the last adapter's call has ended, and an unstreamed one is not cut short. Such an engine
must be restarted once it has loaded as many adapters as it has slots. Since [W3](bug-w3-another-model-was-spliced-in.md)'s last fix, a
stream's tokens wait for such a check too.
