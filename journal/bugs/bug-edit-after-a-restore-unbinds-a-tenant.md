# An edit after a restore unbound a tenant

**Status:** fixed

**Found by:** a model that tested the operator's tools.

**How it showed.** After a restore, `tenants set acme weight=2` erased the `geos` that a scheduler's disk still had.

**Cause.** Of two versions of a record, the later had its whole map of settings kept.

**Fix.** Each setting has its own date, which a withdrawal keeps too, and records merge key by key. A record of 0.4.0 dates all of its keys by its last edit, so the two releases settle on the same bytes.

**Test.** `test_an_edit_after_a_restore_undoes_no_edit_of_another_setting`, and the seeded test of merges after it, in `tests/cluster/tenants/test_edits.py`.

**Cost.** About 30 bytes for each setting of a record. Taking up 50,000 records took 1.7 s of CPU, against 1.1 s, in one run on a busy machine. While a scheduler of 0.4.0 runs, its copies still merge whole.

**What failed.** Merging by key only within one holder of a name is not associative, so the dates go by holder and key.
