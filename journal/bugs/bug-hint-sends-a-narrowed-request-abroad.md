# A hint sent a narrowed request abroad

**Status:** fixed

**Found by:** a model that tested the clients and tenants on a live cluster.

**How it showed.** A scheduler with no room for an upload refused it with `X-Move-To: us-east`, though its `inference_geo` was `eu`. The client sent 4 of 16 bodies there.

**Cause.** The hint was checked only against the tenant's `geos`, since the body had not been read.

**Fix.** A request that is refused unread is named only the scheduler's own region, or one that every `inference_geo` and model would allow. The client also follows no hint out of a request's `inference_geo`, which covers `*`.

**Test.** `test_a_request_that_is_refused_unread_is_sent_to_no_region_that_it_may_forbid` and `test_no_hint_takes_a_request_out_of_its_inference_geo` in `tests/api/test_geos.py`.

**Cost.** In a fleet of several geos, a region's only scheduler that is out of CPU or buffers no longer names another region to an unbound tenant. Its `429` is retried as any other.
