# New weights of an alias moved conversations needlessly

**Status:** fixed

**Found by:** the check of the promises

**How it showed.** From 50/50/0 to 50/0/50, a third of the first model's conversations moved.

**Cause.** Rendezvous hashing moves the fewest only if one weight changes. No function of the weights alone does better: if `a` keeps its half beside `b` and beside `c`, those two have the same half, and cannot both keep it.

**Fix.** When several weights change, `publish` records which stretches of a line each model has, and hands over only what a model has lost (`config/aliases.py`). A conversation's point lies in the stretch of its old model, so an upgrade moves none. At first a second `up` forgot that record, which a model found in testing this fix.

**Test.** `tests/api/test_models.py::test_no_model_both_loses_and_gains_conversations_however_the_weights_change`.

**Cost.** A new field in the catalog, which an older scheduler ignores. So change one weight at a time while releases are mixed.
