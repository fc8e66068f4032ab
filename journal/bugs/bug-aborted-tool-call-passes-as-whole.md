# A tool call that its engine aborted passed as whole

**Status:** fixed

**Found by:** a model that tested the connectors on real vLLM

**How it showed.** SIGTERM reached vLLM during an unstreamed chat with tools. The client got `200`, `tool_calls` and two calls of six, of which the last lacked an argument. The request was billed as completed.

**Cause.** Unstreamed, vLLM says `tool_calls` whenever its parser has found a call. An earlier fix saw that this hides `length`, and missed that it hides `abort` too.

**Fix.** Rule 4. Such an ending is believed only if the last token is an EOS. Otherwise it is `length` at the limit, and a failed attempt below it. The pod asks the engine once about each last token. Where hidden reasoning hides the token ids too, the engine must answer a probe after the reply, which one that is shutting down cannot.

**What failed.** At first the pod asked about the last token only after the reply. A model that tested the fix showed that an engine which drains gracefully cannot answer then, so a whole reply was lost. The pod now tries the tokens that end the template's turn beforehand. The probe for hidden reasoning also waited in a full engine's queue, so any later token now does as well.

**Test.** `tests/engine/vllm/test_true_replies.py::test_an_unstreamed_tool_call_that_its_engine_aborted_is_made_again`. The stand-in for vLLM had said `abort` there, which is why no test saw it.

**Cost.** One more call for each such reply with hidden reasoning. An engine that drains gracefully fails the probe too, so that reply is made again elsewhere, and fails if there is no other engine. That stays listed.

**Later.** With the plugin, an unstreamed chat now asks for its reasoning and hides it in the pod, as a stream does. So it has its token ids, and is neither thrown away nor reported as cut. On a stock engine, only `include_reasoning: false` makes a grammar apply from the first token, and that hides the ids. Two other signs of an EOS were considered. The engine's count of aborts also rises with each probe that a draining engine turns away. To name the EOS in `stop_token_ids` shows it as the `stop_reason`, but only with `ignore_eos`, which would let a reply run past any EOS that the pod does not know.

**Later still.** We had assumed that any chat with tools may have a grammar. In vLLM 0.32 an optional tool has one only if it is strict, with `parallel_tool_calls: false`, under `--tool-strict-level`, or with GLM's parser. So where the pod knows the engine's flags, it now asks a stock engine for the reasoning of any other chat, and has its token ids. That also lets it read the end of such a call after a stop sequence. After a call that was `required`, vLLM's ending is true, so that needs no probe. What is left is an optional call under a grammar, whose answer is the same bytes whether it ended or was aborted.
