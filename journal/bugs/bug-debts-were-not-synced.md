# A power cut could forgive tenants' debts of tokens

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** In a test that empties whatever was not synced, a scheduler started with no debt. It takes the loss of every scheduler at once, since the others know the levels too.

**Cause.** The file was renamed into place without a sync.

**Fix.** The file and its folder are synced.

**Test.** `tests/cluster/tenants/test_debts.py::test_a_debt_outlasts_a_power_cut`.

**Cost.** Two syncs a second, on a thread, while any limit on tokens is in use. On a slow disk the file is that much older.
