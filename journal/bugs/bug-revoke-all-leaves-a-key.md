# `revoke --all` left a key working

**Status:** fixed

**Found by:** a model that tested the operator's commands

**How it showed.** During a partition the command said "2 of 2 schedulers", and a newly published key worked for good.

**Cause.** It revoked the keys that one scheduler knew, and that one was cut off.

**Fix.** Rule 6. The command reads the tenant back from every scheduler, and revokes what is left.

**Test.** `tests/cluster/tenants/test_confirmed_edits.py::test_a_key_is_revoked_though_the_first_scheduler_has_not_heard_of_it`.

**Cost.** One more call to each scheduler.
