# New: An adapter's stream stands still while its engine has no free slot

**Status:** fixed

**Found by:** an independent tester, on a real vLLM with `--max-num-seqs=4`, runtime loading of adapters and no fault

**How it showed.** Beside three base streams, an adapter's stream had gaps of 14 and 64 s, where they had been under 4 s. A reply that ended at a stop string took 41 s, and not 10.
One lost connection held all of an adapter's streams for 20 s. Every token was right.

**Cause.** An adapter's tokens [wait for a glance at its logprobs](bug-w3-another-model-was-spliced-in.md), and its ending for an examination. Each is an ordinary request, which needs a slot and has no time limit.

**Fix.** None has been tried. To send the tokens without the glance would bring back wrong answers, which are worse. A time limit would help with a lost connection, but would cost a glance that is only queued its place.
A pod could keep a slot free if it were told `--max-num-seqs`.

**Test.** `tests/engine/vllm/test_one_model.py::test_an_engine_that_can_replace_its_weights_while_it_runs_is_refused_by_name`.

**Cost.** None.

**Later.** [A declared identity](../a-declared-identity.md) removed the watching for loads, and its tests with it. Such an engine is now refused as it starts.
