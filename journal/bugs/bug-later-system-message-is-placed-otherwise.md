# Messages could lose a later system message

**Status:** fixed

**Found by:** a model that tested the clients and connectors on real vLLM

**How it showed.** With a template that skips such a message, the instruction never reached the model.

**Cause.** The template was probed only for whether it raises.

**Fix.** The message joins the first unless the probe's text shows in the prompt. [The engine's own template](bug-messages-judges-the-schedulers-template.md) is probed now.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
