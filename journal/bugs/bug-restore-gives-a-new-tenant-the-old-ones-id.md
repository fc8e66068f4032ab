# A restore can give a new tenant an old one's id

**Status:** open

**Found by:** a model that tested the fixes to tenants

**How it shows.** A backup is taken, the file drops `acme`, and a new customer gets the name. The store and every node's disk are then lost. After a restore and a publication, the new key reads the old customer's usage and records.

**Cause.** Every copy of the drop is gone. What is left is a tenant whose keys all changed in one publication, which is how a leaked key is replaced.

**Why it is not fixed.** The two cases leave the same store and the same file. Taking both for a new tenant would split the bill of each one that replaces its only key, and end its resumes. An id in the file would tell them apart, but only for an operator who writes it. Neither was built. A backup after the drop avoids the fault.

**Test.** `tests/cluster/tenants/test_tenant_ids.py::test_a_second_holder_keeps_its_id_after_a_restore_to_before_the_first_was_dropped` is expected to fail.
