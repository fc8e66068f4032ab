# The refusal of a server's tool did not name it

**Status:** fixed

**Found by:** a model that tested the everyday use of a gateway

**How it showed.** Codex lists `web_search` by default, and got a `400` that did not say what to change.

**Cause.** The message named only the tool's place.

**Fix.** The message names the tool, and the manual says how to turn it off.

**What failed, or was rejected.** Serving the request without the tool would ignore an option.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
