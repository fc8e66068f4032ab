# A bound tenant used one scheduler

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** 45 calls went to three schedulers of one region as 0, 45 and 0.

**Cause.** Only a failure made the client probe, so it never learnt the others' geos.

**Fix.** Once any key is bound, endpoints whose geo is unknown are probed in the background, as ejected ones are.

**Test.** `test_a_bound_keys_requests_are_spread_over_a_region` in `tests/api/test_geos.py`.

**Cost.** One probe for each endpoint, or one a second for an endpoint that never names its geo.
