# A refused restore erased the finished one

**Status:** fixed

**Found by:** a model that tested the operator's tools

**How it showed.** A second `store restore` was refused for one of its sources. `up` then founded an empty store, which billed 0 of 30 requests. A killed restore had the same effect.

**Cause.** The command deleted the earlier result before it read the sources, and a disk with no seed passed for a new one.

**Fix.** Rule 6. It merges into a folder of its own, and replaces the earlier result only at the end. A node does not start on a disk where a restore began and did not finish.

**Test.** `test_a_refused_restore_leaves_the_last_one_and_a_killed_one_founds_no_store` in `tests/cluster/store/archive/test_holdings.py`.

**Cost.** A second restore needs room for both results.
