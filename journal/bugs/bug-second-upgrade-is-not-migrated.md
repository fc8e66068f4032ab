# A second upgrade was not migrated

**Status:** fixed

**Found by:** a model that tested restores and migration on a live cluster.

**How it showed.** After a return to 0.2.0, `migrate` said that nothing was left, and 20 requests were never billed.

**Cause.** It returned once its progress said that it was done.

**Fix.** A command checks what it claims, and can be run again. It first reads each old stream past that progress.

**Test.** `test_what_the_old_release_served_after_a_migration_is_migrated_too` in `tests/migrations/test_request_log.py`.
