# A scheduler that woke undid a confirmed setting

**Status:** fixed

**Found by:** a model that followed up leads from reading

**How it showed.** Two `tenants set` commands succeeded in turn. A frozen scheduler woke, and the first value was back everywhere.

**Cause.** The command sent its edit to a second scheduler, and the first later stamped its own copy as the newest.

**Fix.** Rule 6. Such an edit [names the revision](../confirming-a-command.md) that it was made for. A repeated `add` changes no settings.

**Test.** `tests/cluster/tenants/test_confirmed_edits.py::test_a_scheduler_that_wakes_with_old_edits_undoes_no_later_one`.

**Cost.** One more call for each such edit.
