# `set` gave a key that outlived its tenant

**Status:** fixed

**Found by:** a model that followed up leads from reading

**How it showed.** A key that came with the action `set` worked after the file replaced it, and for the name's next holder.

**Cause.** Only `add-key` refused keys for a tenant of the file.

**Fix.** Rule 6. Every action does.

**Test.** `tests/cluster/tenants/test_edits.py::test_a_wrong_edit_is_refused`.

**Cost.** A key that was stored in that way no longer works, unless the file lists it.
