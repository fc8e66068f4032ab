# `client_metadata` was refused

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** Responses answered `400` if that field held a path.

**Cause.** It was not listed as a label, so it was checked as a field for the engine.

**Fix.** It is a label.

**Test.** `tests/engine/vllm/test_dialects.py`.

**Cost.** None.
