# Removing a drained region made `publish` exit with 1

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** It said that the region's scheduler had not confirmed.

**Cause.** It expected as many schedulers as the old file counted.

**Fix.** It expects those that both files count, and any that has not left in order.

**Test.** `tests/cluster/test_publishing.py`.

**Cost.** None.
