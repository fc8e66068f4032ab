# The audits of tenants and doors fail on a crowded machine

**Status:** open for crowded cores, with two causes fixed

**Found by:** `python -m tools.audit.tenants` and `python -m tools.audit.doors`, on three virtual cores

**How it showed.** The honest tenant must be 99% good in each of 25 rounds.

| Seed | Rounds that failed |
|---|---|
| 7301 | Tiny requests (97.0%), hanging up (93.3%), hanging up to resume (98.7%), all at once (97.3%) |
| 7304 | Tokenizing (69.3%), pipelining (80.3%), unread answers (96.0%), tiny requests (98.3%) |

In the first run, three requests were refused for want of CPU time, which led to [a fix](bug-a-stall-gets-a-light-tenant-refused.md), and six for want of a pod. The second run had that fix. None was refused in it, and every failure was a late token.

In one run of `doors`, beside four real engines, strangers' unfinished handshakes added 407 MB to a scheduler, where 336 MB are allowed. The next run, without those engines, passed with 320 MB.

**Cause.** Two were in the product: [a tenant's share of the CPU did not hold on part of a core](bug-half-a-core-was-no-limit.md), and [dropped handshakes kept their memory](bug-dropped-handshakes-keep-their-memory.md). Three cores are also too few for the cluster and its clients. In a calm round the scheduler waited 8.6 s of 15 for a core, against 0.2 s on six.

**Fix.** With both fixed, `tenants` kept every round in its one run on six cores (seed 4103). The round of all at once was 99.2% good, and the others 100%.

**What is open.** `tenants` has not been run whole on three cores since. `doors` was run only on one core, where it kept its first six checks and was stopped after 500 s, before it had measured memory.

**Test.** Each of those two bugs has its own.
