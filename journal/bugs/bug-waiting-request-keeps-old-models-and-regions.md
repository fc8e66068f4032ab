# A waiting request kept its old `models` and `regions`

**Status:** fixed

**Found by:** a model that read the API server.

**How it showed.** A request that waited at admission ran on a model that its tenant had lost, in a region that its model had lost, or in its old `cache_domain`.

**Cause.** Only its key and `geos` were checked again.

**Fix.** One function checks them all, and refuses with `503 geos_changed`.

**Test.** `test_narrower_settings_bind_a_request_that_waits_at_admission` in `tests/api/test_gateways.py`.

**Cost.** If a tenant may name only an alias, and that moves, its waiting requests are sent again.
