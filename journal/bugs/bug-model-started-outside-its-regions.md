# A model was started outside its regions

**Status:** fixed

**Found by:** a model that tested the core, and a model that followed the manual on real engines

**How it showed.** A model with `regions = ["eu"]` was started on a cheaper pod in the US, and got none in the EU.

**Cause.** The sizer had one floor for the whole fleet. For the dealer, a barred pod cost as much as a missing one, and the reconciler did not ask.

**Fix.** [Needs are constraints](../needs-as-constraints.md). No step, stored intent or waiting order may put a model where `may_run` forbids it.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, check `barred`.

**Cost.** Such a model is rented where it may run, at any price.
