# `revoke` denied that a working key existed

**Status:** fixed

**Found by:** a model that followed up leads from reading

**How it showed.** During a partition it exited with 2, while the other region served the key.

**Cause.** A scheduler refused from a stale copy, and the command took that as final.

**Fix.** Rule 4. A refusal says whether a majority of the store was read. If not, the command tries each scheduler that has another view.

**Test.** `tests/cluster/tenants/test_confirmed_edits.py::test_a_key_is_revoked_though_the_first_scheduler_has_not_heard_of_it`.

**Cost.** A refusal takes one more read of the store.
