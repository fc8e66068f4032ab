# A stop sequence hid a whole tool call

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** A message with a whole call and then a stop sequence said `stop_sequence`, so an agent did not run the tool.

**Cause.** The encoder looked at the stop string before the calls.

**Fix.** `BlockEncoder` decides once, for both dialects, whether the calls are to be run. After a stop string they are if text followed them, or if the reply's tokens show the last one's closing marker. With markers that are not known, it must have every parameter of its tool. Responses marks any other call `incomplete`. The decision is in the event id, so a resume of the ending agrees.

**What failed.** The first fix took whole JSON for a whole call, as vLLM does. A model that tested the fix showed that the `qwen3_coder` parser closes the JSON of a cut call, so a tool ran without its last argument.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** A parsed stream of Messages keeps its text in memory, as one of Responses does. With stop strings it keeps its tokens too.

**What I got wrong.** I first gave up on a whole call that omits an optional parameter, since the parser gives the same JSON for one that was cut, and drops its own markup. But the token ids still have that markup. They also show a call that was cut inside its last value, which has every parameter and was being run.

**Markers inside a value.** Counting markers took a value's `</function>` for the end of its call, and fell back on the parameters when the counts differed. Both ran a cut call. The text is now scanned in order, and markers inside a value's tags or quotes are passed over. An unclosed value counts as cut, even if the model only forgot its tag. Where no markers can be read, a call that is cut in its last value still passes, and that is a known issue.

**More markers.** We compared the list with vLLM 0.32's parsers, and added those of OLMo 3, Llama 4 and Step 3. MiniCPM 5 and the plain pythonic form are still missing, since we cannot tell their values from their markup. To take any pair of tags for markers was rejected: a call that is cut after a value's own tags would then be run.

## The exact conditions of the limit

**After a stop sequence, a whole tool call that omits an optional parameter is reported as cut short if its model's markers are not [known](../../src/lanternfall/api/dialects/call_markers.py), or its reasoning is hidden.** Messages says `stop_sequence`, and Responses `incomplete`. Do not combine such tools with stop sequences. *Why:* Only the tokens show whether the model or its parser closed the call.
