# A cloud whose starts failed got every order

**Status:** fixed

**Found by:** a model that tested the core

**How it showed.** A model had no pod for 199 s, though another region had quota.

**Cause.** Only a listed pool with no working pod was passed over, and an order that waited out a backoff counted as booting.

**Fix.** Any pool is passed over after two failures in a row, or one while it has no working pod. A need tries the pool that failed longest ago. An order that would wait more than a slot for a backoff is refused.

**Test.** `tests/lab/fuzz/test_needs_campaign.py`, `test_a_failing_pool_that_keeps_every_order_is_caught`.

**Cost.** After a passing failure, a dearer pool may be rented for a while.
