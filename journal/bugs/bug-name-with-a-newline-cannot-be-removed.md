# A name or a hash could end with a line break

**Status:** fixed

**Found by:** a model that followed up leads from reading, and a model that tested typed input

**How it showed.** The admin route made a twin tenant that no command could remove, and a key that never worked.

**Cause.** In Python, a pattern's `$` also matches before a last line break.

**Fix.** Rule 6. Files and edits refuse that for every pattern. The types still read it, since stricter ones would refuse what is stored. `revoke` and `remove` take such a name.

**Test.** `tests/cluster/tenants/test_odd_values.py`.

**Cost.** None.
