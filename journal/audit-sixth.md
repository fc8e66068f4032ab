# The sixth audit: after hedging, replicas, relayed replies and live reconfiguration

The checker wrote none of those. It found one broken promise, now fixed. All runs are live on a shared machine, unless marked.

## What is promised

| Promise | Result |
|---|---|
| A completed stream is the reference's, and no token is ever changed | Kept |
| An accepted request ends by its deadline, and never closes cleanly without an ending | Kept |
| Shortage is met at admission, and a resume never gets `429` | Kept. But the audit's burst does not overload `laptop` (400 of 400 served), so it is the servers that show this |
| No memory and no link's share is exceeded | Kept |
| A resume adds nothing to a reply that had ended | **Broken** at a deadline of exactly 1 s. Fixed |
| A final answer never changes, covers all that was delivered, and never contradicts the client | Kept, but see "A lost ending" |
| A stuttering pod is noticed and left | Kept: 1,997 of 2,000 good |
| Published keys take effect at once, and on a frozen scheduler when it wakes. They outlast a restart with no store. A bad file changes nothing | Kept |
| With no pod, `/health` is `503` and `/live` is `200` | Kept |
| Tool calls and logprobs survive a hedged failover | Kept in 41 of 42 in-process runs on the fake engine. In the other our recorder crashed with an `IndexError`, probably on a refusal, which it did not expect. It did not recur, so that is a guess. After 0.2.0, 42 of 42 such runs were exact |

Not checked: real vLLM, and so grammars and LoRA; the bound on a server's prefill queue; the published pauses and goodput; the store's and tenants' own audits; TLS and Envoy.

## The runs

| `tools.audit`, 200 s | Seed | Requests | Faults | Verdict |
|---|---|---|---|---|
| `laptop`, before the fix | 6101 | 2,783 | 20 | **Failed** |
| 18 tiered servers, before the fix | 6102 | 2,054 | 20 | Passed |
| `laptop`, after it | 6101 | 2,721 | 20 | Passed |
| `laptop` with host memory, and so replicas | 6106 | 2,758 | 33 | Passed |
| `laptop`, at 16b01f5 | 6201 | 2,859 | 34 | Passed |
| 18 tiered servers, at 16b01f5 | 6202 | 2,006 | 33 | Passed |

At 16b01f5 the nine reproductions and the stuttering pod's passed, and so did the campaign's first 600 seeds and 600 new ones (simulated).
The fifth audit's recorder, with the shipped client and nginx, found nothing wrong, lost or contradicted on 15 tiered servers (1,490 requests) or on `laptop` (1,097).
On `laptop`, with a full disk, a kill and a wipe among its faults, 27 of 791 completions stayed `unknown`. So did 40 to 50% of the requests that did not complete, in both runs.

## The finding

A request with `X-Deadline-Ms: 1000` got `deadline_exceeded` after 18 tokens, and a resume took it to 29. The margin before a deadline steps from 0.15 s to 0.5 s
at an allowance of 1 s. A resume adds its allowance up from two floats, got a hair under 1, and so was given up 0.35 s later than the first try.
By hand, 99 of 100 such resumes added tokens. With the allowance rounded, none of 100 does. The heartbeat's step at 7 s had the same flaw.
The audit draws that deadline about once in 14,000 hurried requests, so its later passes say nothing of this. `tests/api/test_resume.py` does.

## A lost ending

We repeated the fifth audit's open item 1: 30 tokens, a 3 s deadline, one event read. A resume at 1.7 s gets the rest. From 2.0 s on it gets `resume_timed_out`
with `request_status: unknown`, and the record is `completed` and final, with 30 tokens.

So the false statement is gone, and a program can tell the two errors apart. What happens is unchanged: the client has one token, an error and a bill for 30.
That holds with a second of its deadline left, and at the very scheduler that completed the reply. If "what the client received" means tokens, the gap is still open.

## The tests that were changed

| Test | As strict? | Was the old one wrong? |
|---|---|---|
| `tools/audit/outcomes.py`, both changes | Stricter. But a lost ending is no longer counted and shown as a limit | Yes: it let `completed` pass after any error on a resume |
| `lost_endings`, and `streams.py`'s codes | Stricter: both fail when the fix is taken out. The probe does not require its early resumes to complete | Yes |
| The audit's `/live` | The same as `/health` was. Keeping `/health` would have excused a scheduler with no pod. The audit now reads no `/health` | It became so |
| `test_shedding.py` | Stricter: the old bound of 0.6 is back | Too loose |
| `test_recovery.py`, the ejected server | Yes. It leaves 20 of 38 streams when restarts are taken out | Its first client's pod now has 32 streams, under its own floor of 35. That pod is emptied too |
| `test_resume.py`, `test_quotas.py` | Yes: only the code's name | They required the false words |
| `test_live_clients.py`, `tests/api/test_hints.py` | Yes: additions, beyond what the fifth audit judged | No |
| `tests/lab/sim/test_hints.py` | Stricter on hints, looser on the baseline, which now has 79 stalls and 46 that fall behind | It required over 100 stalls of the baseline, which no promise does |
| `test_sized_engines.py` | **No**: its first three actions would hide a launch after the lull. The exact list held in 10 of 10 runs, and is now required | Not shown |
| `test_replicas.py`'s expected failure | It was an honest miss (1.17 s against 1 s). The system was fixed in 9bdc355, and the test is otherwise unchanged | No |
| `test_lanes.py` | The bound of 0.5 s is back, and holds | No |
| `test_real_engine_paths.py`, `fake_vllm.py`, `tests/real` | Yes, by reading: two options that are now relayed gave way to two that are still refused | They became so |
| `test_relayed_replies.py` | Yes: it asks for the finish reason of two replies, for the status of one | No |
