# The second audit from outside

By someone who wrote neither the system nor [the first audit](audit-first.md), whose list of promises stands. This one
takes up what that left open or unchecked. Runs are live unless marked, on the `laptop` fleet, on one 32-core machine
whose load average was 30 to 50 from other work.

## What the first left open

All three are fixed in `735427f`, with tests in `tests/api/test_request_log.py`.

**Late verdicts.** All 13 late look-ups went to a scheduler that had restarted in the last 10 s. A verdict waits until
the store has been steady for 10 s, so that spools can reach it, and a new process counted from its own birth. Dropping
the wait would fail requests that had completed during an outage. Now each scheduler that is asked says how long the
store has answered *it*, and the longest counts. That is no laxer, since any of them could have given the verdict.
A scheduler also waits up to 1.5 s for the store and its peers before it listens. That made a bug of our own: `up`
called it ready meanwhile, which `test_drain.py` caught (fixed in `0c35770`).

**Memory.** Three things grew, by tracemalloc on one scheduler, with the fleet at 30 requests/s:

| What | MB a minute | Why | Now |
|---|---|---|---|
| Cached ledger pages | 3.7 | Bounded only by size, 32 MiB, which a quiet fleet takes an hour to reach | Dropped 60 s after the last read |
| Dead NATS subscriptions | about 2 | One without a callback is a reference cycle, each look-up made one, and we had told the collector to run seldom | They have a callback, and die at once |
| Recent records | 0.4 | Bounded only by count | Dropped after 90 s, once the store has them |

The first audit's guess was therefore two thirds right. The tokenizer was innocent: flat over 12,000 prompts. A
scheduler also steps up once, by about 37 MB, under its first load. Python's own heap does not show that, and we did not
trace it. Failed connections to an absent store still leave cycles, about 0.5 MB a minute, until the collector runs.

**Outcomes with no plan.** The excuses were not justified. Any scheduler must give the plan, and the one exception is
for records that are destroyed before the store has them; a partition destroys nothing. We weighed three ways. Calling a
resume a `reuse` would be untrue. Asking the pod fails when the pod is gone too. So each event id now carries the pods,
transport and reason, for about 90 bytes an event, whose cost in CPU we did not measure. Only the full `plan` object can
still be `null`.

The audit is tighter to match. Nothing excuses a missing plan, a missing or late verdict, or a false `completed`. A
wiped disk excuses a wrong status only if the store had no calm 2 s between the reply and the wipe. Judged so, the first
30-minute record has 46 outcomes without a plan, not 4.

## What the first did not check

| Promise | Result |
|---|---|
| No tenant reads or resumes another's request, even in one cache domain | Kept |
| No hit across cache domains or salts, even for a domain named after a tenant | Kept, but see the tokenizer |
| Limits on a tenant's streams and rate | Kept |
| Orders need the operator's key, on every port | Kept |
| Every listener is on loopback | Kept |
| `408`, `413`, `431`; every port hangs up on silence or half a request | **Broken**: the three wires kept a silent connection for ever. Fixed in `ed7324c` |
| No prompt or key in logs, traces, metrics or on disks | Kept |
| Clock skew breaks no promise | **Broken**; fixed in `ed7324c` |

All but the last are `python -m tools.audit.doors`, which passed on `0c35770`.

**Skew.** Three `up`s on loopback, with libfaketime putting one 120 s ahead and one 120 s behind, and the first of
those killed for 15 s. Of 100 accepted streams that hopped between schedulers, 37 ended in `deadline_exceeded`, because
each scheduler read a deadline by its own clock. The audit *passed* that run, since with `--no-faults` it excuses
running out of time: read its excuses. Deadlines are now written in the median of the schedulers' clocks
(`api/clock.py`), and in the same run none of 82 failed. Trusting the event id's time left alone would have added each
break in the connection to the deadline. The store's clocks were not skewed: libfaketime does not reach a Go program.

**The tokenizer remembers words for all tenants.** 500 rare words took 0.20 ms to read at first, and 0.03 ms again. Its
two cache settings do not turn that off. It tells of words, not their order, and a probe spoils its own evidence. We
documented it and left it, and [closed it later](a-tokenizer-for-each-domain.md).

Still unchecked from outside: retention, power loss, slow readers, separate real machines, and every speed figure.

## Fault tests that were changed

**`tests/link/test_share.py`, changed in the first audit, is as strict as any committed version.** Every old assertion
stands, and the salvo comes after the old storm. The two old planted bugs are caught without it (9 and 10 violations), so
it does not hide a weakening. At 150 Mb/s the peak is 44.6% without the salvo and 52.1 to 52.7% with it on three seeds,
so the 50% floor does test it (all simulated). We found one older gap: pacers that let four times too much through break
no share in the storm, and at twice, no test of `tests/link` failed. A new one does.

**We replaced a check in the campaign, and someone else should review that** (`ac0d85b`). Seed 4138 failed on `735427f`
with `keeps replies`. An offer had lain on a dead link, and arrived 0.02 s *after* the check put the pods' clocks
forward. The reply was 0.85 s old, and rightly kept. Now a reply that starts after the jump gets one jump of its own.
Replies kept for 90 s or for ever are still caught. [The review](the-fault-campaign.md#a-third-look) has since been done.

## Runs

| Commit | Run | Requests, resumes, faults | Verdict |
|---|---|---|---|
| `735427f` | 10,000 seeds, simulated | 872,367, 82,962, 138,809 | **Fail**: seed 4138, above |
| `8c54214` | The same, with the replaced check | The same | Pass |
| `ed7324c` | 30 minutes, a fault every 10 s, seed 1, as the first | 21,977, 10,961, 184 | Pass, on its only run |
| `7565822` | 240 s, every 5 s | 3,226, 1,533, 48 | Pass |

In the 30 minutes, the two schedulers that lived throughout went 203, 248, 248, 249, 249 MB and 202, 251, 251, 251, 251 MB
by quarters. No decode pod, controller or store lived over 380 s, so their trend is still unknown, and stores grew by 2
to 4 MB a minute in the short runs.

The only cases excused were 243 outcomes in the long run and 83 in the short one. Each was on a scheduler's disk that
was wiped before the store could have it, as documented. Most of those clients saw a complete reply, and the ledger says
`failed`.
