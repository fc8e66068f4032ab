# A restore succeeded though its bucket refused the latest keys

**Status:** fixed

**Found by:** a model that tested the operator's tools, with a mock bucket that answered `403` for the tenants' newest file.

**How it showed.** `store restore` warned, printed `Restored` and exited with 0. A revoked key then got `200`.

**Cause.** Only a bucket's silence failed the command. A refusal was taken for cold storage, which no second try mends. But an expired signature or a missing right answers the same.

**Fix.** Any needed file that is there and cannot be fetched fails the command, which names the streams. The two kinds of error are one again.

**Cost.** A script that restores from a bucket whose tables are in cold storage now stops. The rest is still restored, so an operator can start the store knowingly.

**Test.** `test_a_bucket_that_fails_for_a_needed_file_fails_the_command_though_the_rest_is_restored`, in `tests/cluster/store/archive/test_restoring_a_bucket.py`.
