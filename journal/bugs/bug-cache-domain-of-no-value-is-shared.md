# `cache_domain=null` named a shared cache

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** Two tenants that a script added with no domain got hits on each other's prompts.

**Cause.** `null` meant no value only for settings that are numbers.

**Fix.** Rule 6. `null` and `none`, in either case, mean no value for every setting, stored ones included.

**Test.** `tests/cluster/tenants/test_edits.py::test_no_word_for_an_absent_value_names_a_cache_domain`.

**Cost.** No command can name a domain `null` or `None`.
