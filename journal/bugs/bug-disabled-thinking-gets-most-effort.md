# Disabled thinking got the greatest effort

**Status:** fixed

**Found by:** a model that tested the clients and dialects

**How it showed.** With a template like GLM-5.3's, `thinking: disabled` gave the prompt of `effort: max`.

**Cause.** The effort `none` was always sent, and such a template takes what it does not know for `max`.

**Fix.** The model's template is probed as vLLM probes it. If it refuses `none`, or renders it as another effort, the least effort is `low`.

**Test.** `tests/api/test_dialects.py`.

**Cost.** None.
