# The fleet file merged its tenant with one that `add` had made

**Status:** fixed

**Found by:** a model that followed up leads from reading

**How it showed.** Two customers shared records and cache, and `publish` said nothing.

**Cause.** `TenantRecord.over` joined the keys of any two entries of one name.

**Fix.** Rule 5. They are one tenant only if they share a key. Otherwise `publish` refuses the file, and schedulers ignore its entry.

**Test.** `tests/cluster/tenants/test_tenant_ids.py::test_the_file_gives_an_added_tenant_a_key_only_beside_one_of_its_own`.

**Cost.** A file that merged them on purpose must list one of the added keys too.
