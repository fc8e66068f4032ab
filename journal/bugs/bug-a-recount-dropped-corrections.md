# A restore that counted usage again dropped its corrections

**Status:** fixed

**Found by:** a model that tested backups and restores.

**How it showed.** One byte was damaged in a backup's file of the usage table. The restore counted the totals again and succeeded, but 67 calls then had 70 bills, with no hole.

**Cause.** A recount made up only what verdicts imply. Corrections and lasting holes were in the table alone.

**Fix.** A settler also appends both to the log, in entries that release 0.4.0 takes for empty marks (`records/spares.py`). The recount finds them in the files that it reads anyway, and puts back those that the table lacks.

**What was rejected.** To run the settler's rules over the verdicts again would need its credits, its contests and the late withdrawals, and so could give other corrections than the customer had been shown. A hole for every lost file would put sound bills in doubt.

**Test.** `test_lost_corrections_and_lasting_holes_are_put_back_from_the_log` in `tests/cluster/store/archive/test_recounting_usage.py`.

**Cost.** One more append for each save that has a correction or a new lasting hole. The checkpoint does not wait for it, since a full log gets room only after a checkpoint. So a copy is lost if the log refuses it and its settler then dies. At first that also lost the late truths that travel in those entries, and a model that tested the fix had 37 of 1,200 tokens billed. The checkpoint now keeps those until the log has them, though a rollback to 0.4.0 at that moment drops them.
