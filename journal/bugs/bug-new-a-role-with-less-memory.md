# New: A pod took a role with less memory while it held more

**Status:** fixed

**Found by:** the fault campaign, with seed 7015680

**How it showed.** A simulated pod changed to a role whose profile has 12 blocks of memory, and kept 84 in it.

**Cause.** The change waited for the pod's jobs, but not for the KV cache that it was handing to its neighbours. That was pinned, so it
was not evicted when the memory shrank, nor later, until something else needed room.

**Fix.** The change waits until what is pinned fits the new role's memory.

**Test.** `tests/lab/fuzz/test_campaign.py::test_a_pod_takes_a_role_with_less_memory_only_once_what_it_is_sending_fits`.

**Cost.** Such a change is later by as long as those transfers take. One to a role with as much memory never waits.
