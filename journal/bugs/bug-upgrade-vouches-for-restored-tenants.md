# An upgrade removed the mark of a restored publication

**Status:** fixed

**Found by:** a model that read the code

**How it showed.** The first `up` of another release kept a restored publication's tenants, and stored them without `is_restored`. A later file could then give an old customer's id and records to a new one.

**Cause.** `FleetFile._successor` never carried the mark, even when it compared no keys.

**Fix.** Rule 4: the mark stays for as long as the tenants are only carried over.

**Test.** `tests/cluster/test_after_a_restore.py`.

**Cost.** None.
