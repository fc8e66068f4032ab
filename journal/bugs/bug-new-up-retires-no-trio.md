# `up` does not retire the recorders of an earlier fleet

**Status:** fixed. `up` now tells its schedulers too that every node is starting at once. What follows was written before that.

**Found by:** an independent tester

**How it showed.** Live, `up` ran two schedulers and a controller, and then one scheduler in the same state directory. The old trio stayed listed, and new requests that were hung up on stayed `unknown`.

**Cause.** The first scheduler retires earlier trios if its config `is_founding`, and the supervisor sets that only for gates and controllers.

**A fix that was tried.** Setting it for schedulers too makes the test pass. No other test was run with it.

**Test.** `tests/cluster/test_earlier_trios.py` is expected to fail.
