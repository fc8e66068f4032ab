# Beside a flood, a light tenant was refused for want of CPU time

**Status:** fixed

**Found by:** `python -m tools.audit.tenants`

**How it showed.** In the round of tiny requests, 3 of the honest tenant's 300 got `429`. The host was taking a fifth of each core.

**Cause.** Reading the queue's code showed two ways, and a test showed each. We do not know which those three took. One turn of over 0.25 s made the whole queue stale, and all of it was refused, whoever had filled it. And at its headers a request was compared only with the last in the queue, which could be its own tenant's, while the flood held every kept place.

**Fix.** A stale request stays if the last in the queue is of a tenant that is half as heavy again. A new one is also compared with the heaviest that has a place kept.

**Test.** `tests/api/test_light_tenants.py`. Pausing a simulated scheduler under a flood did not show it.

**Cost.** After a stall, a light tenant's request may be served late where it was refused.
