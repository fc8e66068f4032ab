# Messages could lose a later system message

**Status:** fixed in part

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** With a template that skips such a message, the instruction never reached the model.

**Cause.** The template was probed only for whether it raises.

**Fix.** The message joins the first unless the probe's text shows in the prompt. The scheduler still probes its own copy of the template, so the place can differ from that on vLLM's own route.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
