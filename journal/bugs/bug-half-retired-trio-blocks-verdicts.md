# A trio that was half retired blocked verdicts

**Status:** fixed

**Found by:** a model that tested records and bills on a live cluster.

**How it showed.** `recorders --retire` lost the store after one of its four writes, and refused to run again.

**Cause.** The command, and `up`, read only partition 0.

**Fix.** A command checks what it claims, and can be run again. Both read every partition.

**Test.** `test_a_retirement_that_reached_one_partition_can_be_finished` in `tests/records/test_regrouping.py`.
