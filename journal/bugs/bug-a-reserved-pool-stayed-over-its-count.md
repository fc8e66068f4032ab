# A reserved pool that was made smaller kept its extra machines

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** Under `dpp`, with `pods` lowered from 3 to 1, `status` said `3 of 1` for good.

**Cause.** Reserved pods cost the sizer nothing, and its search for what can go yet had no upper limit but the pods that serve.

**Fix.** Whatever a sizer asks for, a reserved pool's size is its `pods`.

**Test.** `test_a_reserved_pool_that_is_made_smaller_gives_up_its_extra_machines` in `tests/controller/test_pools.py`.

**Cost.** None.
