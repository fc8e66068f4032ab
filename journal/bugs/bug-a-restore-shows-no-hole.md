# Two kinds of restore lost bills and showed no hole

**Status:** fixed

**Found by:** a test of the recount that was expected to fail, and a model that tested the operator's tools.

**How it showed.** A backup lacked a file of the usage table, and a lifecycle rule had removed the records of its totals: 0 of 20 requests were billed. Or the only backup was older than the first mark: 20 billed requests were gone. `holes` was empty in both.

**Cause.** Only settlers wrote holes, from their marks. No mark shows that a total is gone, and a log that is restored empty has no mark from which to date the loss.

**Fix.** The restore writes such holes itself, under `holes.restored`, which settlers never revise (`cluster/store/restored_usage.py`). It does so for verdicts that the recount needs and cannot read, for entries that were dropped though the restored checkpoint had not reached them, and for an empty log.

**What was rejected.** Listing empty logs in a backup's manifest would not help the backups that exist. A hole from the start of time is always safe, but would put every invoice in doubt after the loss of one hour. So a hole begins nine days before the missing verdicts, which is as long as a request with no new fact stays open. Records can come later than that, so each checkpoint also has the longest time from any request's arrival to its verdict, and the hole reaches back as far. With no checkpoint, it begins at the start of time.

**Cost.** Holes are wider than the loss. Release 0.4.0 does not read the key, so after a rollback it does not list them.

**What is left.** A rollback to 0.4.0 forgets that longest time. A restore's own hole is a key, and is lost if a later restore lacks its file.

**Test.** `tests/cluster/store/archive/test_recounting_usage.py`.
