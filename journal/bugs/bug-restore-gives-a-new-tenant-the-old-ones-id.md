# A restore can give a new tenant an old one's id

**Status:** fixed

**Found by:** a model that tested the fixes to tenants

**How it showed.** A backup is taken, the file drops `acme`, and a new customer gets the name. The store and every node's disk are then lost. After a restore and a publication, the new key reads the old customer's usage and records.

**Cause.** Every copy of the drop is gone. What is left is a tenant whose keys all changed in one publication, which is how a leaked key is replaced.

**Fix.** Rule 4: a restored publication does not show that a name never left. `store restore` marks it with `is_restored`. In the next publication, only a key shows that a name has the same holder. A scheduler whose own copy outlived the restore writes that back, which removes the mark. A name with no such key is a new tenant at the first `up`, which must start after a disaster. Any other publication of it is refused, with both ways out. At first it always made a new tenant, and a model that tested the fix so lost a tenant's id and limits by replacing its key long after a restore.

**Test.** `test_after_a_restore_only_a_key_shows_that_a_name_has_the_same_holder` in `tests/cluster/tenants/test_tenant_ids.py`, and `test_only_a_scheduler_that_outlived_a_restore_vouches_that_no_publication_was_lost` in `tests/cluster/test_following_settings.py`.

**Cost.** Under `up`, a tenant that replaced all its keys after the backup gets a new id too. Listing one of its old keys gives it the old id again.
