# A restore that might lack a key's revocation exited with 0

**Status:** fixed

**Found by:** a model that read the restore, and one that tested the operator's commands.

**How it showed.** A revoked key worked again after a restore that had exited with 0. It took a backup with a lost file of `tenants`, or one that had lost its manifest and its newest file of keys.

**Cause.** The command failed only for a gap in `control`, though `lanternfall tenants` writes to `tenants`. And only a manifest shows that a table's last file is missing.

**Fix.** Both tables count. A source with no readable manifest fails the command too, unless it is the archive of a node whose own files are read. All else is still restored. The command also says when it has made up lists of billed calls.

**Test.** `tests/cluster/store/archive/test_restoring_a_bucket.py` and `test_restoring_calls.py`.

**Cost.** A backup that has lost only its manifest now exits with 1, since nothing tells it from one that has lost more. Backups from before there were manifests are restored as before.
