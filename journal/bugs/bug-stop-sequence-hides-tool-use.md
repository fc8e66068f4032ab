# A stop sequence hid a whole tool call

**Status:** given up in part

**Found by:** a model that tested the clients and dialects

**How it showed.** A message with a whole call and then a stop sequence said `stop_sequence`, so an agent did not run the tool.

**Cause.** The encoder looked at the stop string before the calls.

**Fix.** `BlockEncoder` decides once, for both dialects, whether the calls are to be run. After a stop string they are if text followed them, or if the last has every parameter of its tool. Responses marks any other call `incomplete`. The decision is in the event id, so a resume of the ending agrees.

**What failed.** The first fix took whole JSON for a whole call, as vLLM does. A model that tested the fix showed that the `qwen3_coder` parser closes the JSON of a cut call, so a tool ran without its last argument.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** A parsed stream of Messages keeps its text in memory, as one of Responses does. A whole call that omits an optional parameter still ends with `stop_sequence`, since nothing tells it from a cut one.

**Given up.** The parser gives the same JSON for a whole call without that parameter and for one that was cut before it. `include_stop_str_in_output` cannot show where the string fell, since parsers drop both their markup and the text after a call. To run a cut call is the worse mistake.
