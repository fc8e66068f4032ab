# After a restore that lost a chunk of calls, their further tries were billed again

**Status:** fixed, but for the case below

**Found by:** a model's reading of [the change that keeps checkpoints through a restore](bug-a-recount-drops-long-requests.md). It was then shown with real settlers on a store in memory, and not on a cluster.

**How it showed.** The sources lacked a file of the usage table that held a chunk of claimed calls. A further try of any call in that chunk, or in an earlier one, was billed.

**Cause.** A settler takes a missing chunk to have been replaced, and forgets all before it. A restore used to drop the checkpoint where it could, so that the settler began again from the log.

**Fix.** The restore makes lost chunks up (`cluster/store/restored_calls.py`). It reads verdicts and receipts back from the checkpoint, and takes the latest billed calls that no surviving chunk has.

**What was rejected.** Passing over the missing chunk in the settler would save only the earlier ones. We first read only verdicts, since claims in facts seemed to need the settler's rules for withdrawals. But a receipt can no longer be withdrawn.

**Cost.** Such a restore reads the log back to the lost chunk's calls, or further if it cannot find them all. That was not timed.

**What is left.** A call in a lost chunk is still forgotten if its verdict and its receipt are lost too. No fix is possible then: the sources are the same whichever call that was, so its next try looks like a new call.

**Test.** `tests/cluster/store/archive/test_restoring_calls.py`.
