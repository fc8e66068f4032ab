# New: A machine whose fleet file was copied afresh ignored the published tenants

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**How it showed.** Under `up --machines`, a tenant was published, and one machine was restarted on a new copy of the same
fleet file. Its schedulers answered `401` to that tenant, while the others served it.

**Cause.** A file that is written after a publication replaces it, and each machine judged that by its own file.

**Fix.** Only the date of the first machine's file counts. If it replaces a publication, that machine's nodes make new
settings of the file, less the revoked keys, once they have read the store. These reach the other machines as any others do.

**Test.** `test_a_machine_whose_file_is_copied_afresh_keeps_the_published_tenants`, in `tests/cluster/test_machines.py`,
and `test_a_file_that_replaces_a_publication_on_one_machine_does_so_on_all`, in `tests/cluster/test_following_settings.py`.

**Cost.** A new copy of the file on the first machine drops the published tenants on all, and not only there.
