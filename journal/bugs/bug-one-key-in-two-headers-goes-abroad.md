# One key in two headers went abroad

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** The front had learnt a key's `geos` from `Authorization`, and sent a prompt abroad when the key came in `x-api-key`.

**Cause.** Bindings went by the raw bytes of three headers.

**Fix.** They go by the digest of the key's value, and the tenant that it names. With two keys, the scheduler says if it passed over the first.

**Test.** `tests/api/test_leaks.py`, of whose 20 stories 14 failed before the fixes.

**Cost.** One SHA-256 for each call. The front's table no longer holds keys.
