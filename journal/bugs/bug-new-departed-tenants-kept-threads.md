# New: A scheduler kept a thread and a quota for tenants that had gone

**Status:** fixed

**Found by:** an independent tester

**How it showed.** Two simulated hours were run through the API, one on simulated pods and one on fake vLLMs. In each, 720 tenants were added, sent about 2,150 requests, and were removed within a minute. Every container that a node could reach was counted each ten minutes. Three grew for no reason: `TaskPool._workers` (to 55), `TaskPool._turns` (72) and `Resumes._left_by_tenant` (1,606), summed over three schedulers.

**Cause.** Each was a `defaultdict` by tenant or by quota, from which nothing was removed. One body of over 256 KiB cost a thread for good, and one call to `/v1/usage` kept the tenant's quota.

**Fix.** The first two hold their quotas weakly, and the third drops an empty entry.

**Test.** `tests/api/test_tenant_churn.py` searches all that a scheduler or a pod can reach for the name of a tenant that has gone.

**What still grows.** Caches and the tables of recent requests had not reached their bounds in an hour at that rate. Two things stay for each tenant by design: its record with its revoked keys at each scheduler, and its credit for waivers at the settlers. One run also started about 100 nodes under new names. Pods left nothing. Each scheduler's name left one small entry in a few tables (`OwningSchedulers`, `CompletedReplies`, `DigestPublisher`, `Coverage` and the controller's `Cell`), which was left as it is, since schedulers usually keep their names. The runs count objects, and so say nothing of a live process's allocator, or of the member lists and connections that the simulator replaces.
