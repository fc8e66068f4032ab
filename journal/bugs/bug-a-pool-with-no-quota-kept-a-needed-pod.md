# A pool with `max_pods = 0` kept its pod while a need relied on it

**Status:** fixed. No release had it.

**Found by:** a model that tested [the table of needs](../needs-as-constraints.md) on real processes, with `--commands`.

**How it showed.** The only pool of large pods was published with `max_pods = 0`, beside a smaller successor. While long prompts kept coming, both pools were paid for, and the old one could not be removed.

**Cause.** Only a region's quota could take a need's last pod. A pool's own quota could not.

**Fix.** A pool that is over its quota keeps a pod for a need only while another pool could serve that need. So a successor still comes first, where one is possible.

**Cost.** Requests that only the emptied pool could hold are refused, as the operator's quota implies.

**Test:** `tests/controller/test_pools.py::test_a_pool_with_no_quota_is_emptied_though_long_prompts_need_its_pod`.
