# X20: A small tenant's refusals, open routes, salts and memory limits

**Status:** partly fixed

**How it showed.** By reading, four things. Beside a flood a small tenant was refused 2% of the time. Other nodes' open
routes had no rate limit. A scheduler's quotas came to more than its container. Salts share a tokenizer's word cache.

**Cause.** A small tenant's request that was late became best effort, and so came behind the flood. Nothing counted the
second, or added up the third. The tokenizers cache every word: one that they have seen is 5 to 12 times as quick.

**Fix.** Beside a flood, a request is offered for longer, and stays ordinary work when late: 99.5% are accepted, from
97.9%. Some of those are late, and the first second of a flood is as before. Callers with no key get 5% of any node's
time. All that a stream keeps is charged, and the containers are sized from the quotas; the kernel's socket buffers are
not counted. Salts are not fixed. Neither library can turn its cache off, filling it with 300,000 words does not stop it
learning, and an instance for each salt takes 10 MB and half a second. The lead is a library with such a switch. A
tenant whose work is only deferred still counts as active, which cost another 0.1%, within the promise.

**Test.** `tests/scheduler/test_admission.py::test_a_small_tenant_is_served_while_a_large_one_floods_the_fleet`, which
now asks for 99%;
`tests/cluster/test_strangers.py::test_strangers_keep_to_their_share_of_the_cpu_and_delay_no_probe_or_operator`;
`tests/deploy/test_exposure.py`. `tests/api/test_cache_domains.py::test_two_salts_share_no_engine` is expected to fail.
The review has no script.

**Cost.** The flood has 10.05% of its requests accepted, from 10.2%. A scheduler's memory limit is 10 GiB, and a gate's
or controller's 1 GiB.

**Known issue.** Within one cache domain, timing can tell which words another `cache_salt` has sent, so give users who must not learn that a domain each.
