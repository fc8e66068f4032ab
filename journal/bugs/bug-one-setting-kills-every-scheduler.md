# One setting crashed every scheduler at every start

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** After `tenants set acme model_tokens_per_min.=null`, no scheduler started.

**Cause.** Settings were checked in the order typed, and stored sorted. In that order they raised a `TypeError`, which nothing caught.

**Fix.** Rule 6. Each setting is read alone, so no order matters. A stored one that is bad is passed over, logged, and shown by `tenants list`, and can be withdrawn.

**Test.** `tests/cluster/tenants/test_edits.py::test_a_stored_setting_that_is_bad_is_named_and_passed_over_and_can_be_withdrawn`.

**Cost.** None.
