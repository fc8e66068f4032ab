# A19: `revoke` overlooked a scheduler that was cut off

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** It said "2 of 2", while a third scheduler that `node` had started served the key.

**Cause.** The command knew only `cluster.json`, or the members that the store still heard. It exited with 0 in any case.

**Fix.** Rule 6. `tenants` and `publish` share [one list of who must confirm](../confirming-a-command.md), and exit with 1 if any has not. `status` lists a silent scheduler of any name. One that nobody reaches still takes the key: it cannot tell that a key was revoked, and it must go on serving.

**Test.** `tests/cluster/tenants/test_confirmed_edits.py::test_every_scheduler_that_may_be_serving_must_confirm`.

**Cost.** Both commands exit with 1 while a scheduler is down.
