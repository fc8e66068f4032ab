# The audits of tenants and doors fail on a crowded machine

**Status:** open

**Found by:** `python -m tools.audit.tenants` and `python -m tools.audit.doors`, on three virtual cores

**How it showed.** The honest tenant must be 99% good in each of 25 rounds.

| Seed | Rounds that failed |
|---|---|
| 7301 | Tiny requests (97.0%), hanging up (93.3%), hanging up to resume (98.7%), all at once (97.3%) |
| 7304 | Tokenizing (69.3%), pipelining (80.3%), unread answers (96.0%), tiny requests (98.3%) |

In the first run, three requests were refused for want of CPU time, which led to [a fix](bug-a-stall-gets-a-light-tenant-refused.md), and six for want of a pod. The second run had that fix. None was refused in it, and every failure was a late token.

In one run of `doors`, beside four real engines, strangers' unfinished handshakes added 407 MB to a scheduler, where 336 MB are allowed. The next run, without those engines, passed with 320 MB.

**Cause.** It is not known. The host took up to a third of each core during some of those rounds, and other tests shared the cores during part of the second run. Only the round of tiny requests failed both times, so trace its late requests first, on idle cores.

**Test.** None but the audits.
