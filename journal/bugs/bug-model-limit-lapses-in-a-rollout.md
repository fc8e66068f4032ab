# A limit on a model lapsed in its rollout

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Once `chat` was an alias, a tenant got 20,000 tokens in 3 s on a limit of 3,000 a minute.

**Cause.** Limits were looked up by the model that the alias chose.

**Fix.** Rule 6. A limit on an alias's name covers the models that it stands for. `publish` names the tenants that are limited on a name which it drops.

**Test.** `tests/api/test_token_limits.py::test_a_limit_on_a_model_holds_once_its_name_is_an_alias`.

**Cost.** Requests that name such a model directly count too.
