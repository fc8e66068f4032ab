# A cut tool call passed as whole if its markers could not be read

**Status:** fixed

**Found by:** an expected failure, and then a model that tested it on vLLM with hidden reasoning.

**How it showed.** The stop sequence `/tmp` cut `delete("/data/tmp/old")`, and the client was told to run `delete("/data")`.

**Cause.** With no marker to read, a call counted as whole if it had every parameter. Some parsers close the JSON of a cut call.

**Fix.** A last call is whole only if the model's own text shows its end: a closing marker, or its very JSON just before the stop. The tools' schemas are no longer consulted.

**Test.** `test_after_a_stop_sequence_a_call_is_run_if_the_model_closed_it` in `tests/engine/vllm/test_dialects.py`.

**Cost.** A whole call that a stop sequence follows is reported as cut if the engine hides its tokens, or if its markers are unknown and it is not JSON.

To call every call with no known marker cut would be simpler. But some models close a call with only its JSON, and none of their calls could then precede a stop.
