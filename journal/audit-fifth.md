# The fifth audit: after the fixes for false answers, lost requests and hostile callers

The checker wrote none of those fixes. Everything here is live, on two or three cores of a machine whose other cores were full,
unless it says otherwise. It found six defects, all now fixed, and two ways in which a final answer can still be false.

## What is promised

| Promise | Checked by | Result |
|---|---|---|
| A completed stream is the reference's, and no token is ever changed | Own recorder, `tools.audit`, campaign | Kept |
| An accepted request ends by its deadline, from 2 s up, while any scheduler runs | The same, with up to five of six schedulers frozen | Kept |
| Shortage is met at admission; a resume never gets `429` | The same | Kept |
| No memory and no link's share is exceeded | `tools.audit`, campaign | Kept, but a gauge said otherwise: finding 6 |
| No clean close without an ending, behind nginx's defaults too | Own recorder, with the stock SDK | Kept |
| A final answer never changes, and its usage covers all that was delivered | Own recorder, `tools.audit` | Kept |
| A final answer never contradicts what the client received | Own recorder, brief freezes | **Broken**: finding 1, and "Still open" |
| What is not known is `unknown`, until the truth replaces it | Own recorder, the partition script | Kept |
| An option is honoured or refused | By hand | **Broken** for two service tiers, now refused |
| Real engines give their own reply; their errors are passed on; hits and health are true | `tests/real/test_vllm_requests.py`, on real vLLM | Kept, 8 of 8 |
| The store comes back after a full disk, and health shows whether it takes writes | A full tmpfs, polled every 3 s | Kept |
| A disk that is too small gets one clear message | By hand | Kept |
| All work is charged to a tenant or to the strangers; an honest tenant stays 99% good | `tools.audit.tenants`, three new attacks | **Broken**: findings 2 to 5 |

Not checked: chat templates against Hugging Face, TLS, Envoy under attack, alerts, and rotating keys.

## The runs

- **The issue's nine scripts** passed, before the fixes below and again after findings 1 to 5.
- **Our own recorder** shares no code with `tools/audit`. It sent 10 requests/s for 170 s: the shipped client with deadlines of 2, 3, 5 and 20 s, clients that
  hop or hang up, and the stock SDK behind nginx, beside a hostile tenant and strangers. Each run had 18 faults: kills, pauses, wipes, partitions,
  preemptions, slow pods, and a scheduler killed on a full disk. On `laptop` (1,665 requests) and on 15 tiered servers (1,762, of which 358 hit host memory),
  nothing was wrong, lost or silently short, and no answer contradicted a client. An earlier pair was as clean, but by our mistake its honest load used the hostile tenant's key.
- **`tools.audit`**, 220 s: `laptop` passed (2,993 requests, 37 faults). 18 tiered servers (1,810 requests, 36 faults) failed on finding 6. After that fix, the same seed passed.
- **`tools.audit.tenants`** failed one round, on finding 4. That round passed after the fix. "All at once" only just passed, at 99.0%, before findings 3 and 4 were fixed.
- **The campaign** passed 600 of 600 seeds (simulated).

## Findings

| | What happened | Fix | After |
|---|---|---|---|
| 1 | A scheduler was frozen for 0.4 s near a 3 s deadline. Its clients left, and heard `deadline_exceeded` elsewhere. It woke, read its pod's tokens before their hang-ups, and recorded `completed`, final: 54 of 200 requests | Ask the kernel whether the client is there before completing | 0 of 200 |
| 2 | A tenant limited to 5 requests/s replayed one finished request 40,000 times in 20 s, then looked it up. Each look-up decoded every record on the event loop. The honest tenant fell to 0% good | `503` after some 200 connections of one request; stop reading at the final record; long histories one at a time | 100% |
| 3 | Writing tokens was charged to nobody. 5,000 unread streams with stop strings, or 12,000 plain ones, filled a scheduler's core. The honest tenant fell to 0% | Charge it to the tenant's CPU share, which holds back its new work. A charge takes 0.7 µs. There is one for each table, and each row that is not written natively | 100% |
| 4 | 4 MB of `[],` holds the GIL for 0.06 to 0.29 s, thread or no thread. The honest tenant was 97.7% good | Count brackets and colons before decoding | 100% |
| 5 | With 2,000 strangers scraping it, `/health` on a kept connection, which is how Envoy asks, took 5 s | Answer at once, and close the connection | 0.01 s |
| 6 | A server's `vllm:kv_cache_usage_perc` read 1.03, since it included memory that waiting work had yet to take. The controller also drops a report above 1.01 as corrupt | Leave that out of the gauge, and cap the report | |

None was starvation. Findings 1, 2 and 5 went away with the fix at the same load, the scheduler had 98% of a core in 3, and 4 was measured in thread time.
We first tried finding 1 with a freeze of 0.7 s and saw nothing: the scheduler must wake before it would give the stream up.

## The authors' three admissions

- **A restart leaves overlapping hang-ups `unknown` for good.** Not false. It is costly, though: with four restarts in 170 s, 30% of the requests that did not
  complete stayed `unknown`, with no usage. With the default deadline, a rolling upgrade does that to every hang-up of the last ten minutes.
- **`completed`, although the client later saw an error.** False: we promise that a final answer never contradicts what the client received. Finding 1 was the common way to it.
- **A false verdict for about 2 s after the store loses confirmed writes.** False too, but it takes the loss of two disks of three, and a survivor that is
  seconds behind on the records while up to date on the coverage. We judged that by reading, and did not produce it.

## Still open

Items 1, 2, 4 and 5 have since been dealt with in [keeping-final-answers-true](keeping-final-answers-true.md).

1. **A reply whose end is lost on the way.** Ask for 30 tokens with a 3 s deadline, read one event, wait 2 s, drop the connection, and resume. The client
   gets `deadline_exceeded`, and the record is `completed` and final. HTTP has no receipt, so the scheduler cannot tell this from a replay by a client that has everything.
   The cure is to let a late resume fetch a reply that its pod has finished, and that narrows it without closing it.
2. **The store's lost writes**, above.
3. **The store's room for outcomes is not divided between tenants**, and a patient tenant can still grow one request's history by 400 records a scheduler every 90 s. Both are by reading.
4. `lanternfall_store_writable` stays 1 for 8 s after writes stop. The stores' `/health` changed within 3 s.
5. A deadline above a day is cut to a day, and not refused. Fields of the other route (`messages` on `/v1/completions`) are accepted, and do nothing.
6. The issue asks `make bench` to show what the fixes cost in CPU. Only a smaller run is on record, in [charging-every-caller](charging-every-caller.md).

## The tests that were changed

| Test | As strict? | Was the old one wrong? |
|---|---|---|
| `tools/audit/outcomes.py`, and its wiped-disk test | Stricter. But it still let `completed` pass for a client whose resume got an error, so it could not see finding 1. Now it can, and it shows open item 1 as a limit | Yes: it excused false failures |
| `tests/api/test_request_log.py` | Stricter. Its fixture sets `has_heard_most` and empties the fleet's schedulers, so only live runs reach those branches | Yes: it required a false `failed` to stand |
| `tools/audit/store/faults.py` | Yes. It only stops taking the new watchdog for an apprentice | It would have crashed |
| `test_a_stream_outlives_its_engine_and_then_its_scheduler` | Yes for tokens. An expected hit of 0 shows less than 2,944 did | Yes: 2,944 was the pod's guess |
| `test_a_file_that_fastokens_rejects...` | Yes for the tokenizer. It no longer goes through a template | Yes: its prompt was not Hugging Face's |
| `test_a_resume_never_gets_429...` | Yes, with three pools for two | No: what it set is gone |
| `tests/link/test_share.py` | The check for violations sees all that it did, and a second salvo. The check that the storm pressed hard is easier: one seed gave 0.746 against 0.75, and now gives 0.757 | It hung on one lost slice, and no promise had failed. The margin is still thin |
| `tests/engine/simulated/test_kv_cache_manager.py`, `test_a_pod_that_holds_too_much_is_caught` | Stricter: host memory, and a real recount for a stub | No: ported |
| `tests/engine/simulated/test_lanes.py` | Ported, **but one limit was loosened** afterwards, in 14a9202: the wait behind a cancelled prefill, from 0.5 s to 0.597 s. It takes 0.531 s | No. Batches on one lane were made longer on purpose. That short request's own limit is 0.556 s |
| The campaign's fleets | Yes: more kinds, and the other draws unchanged | No |
| The campaign's unseen deadlines | Stricter about `lost`. Its clients' probes take no time, and a resume no longer lands on a frozen scheduler, so only live runs cover that | Yes |

The authors did not name these:

| Test | Verdict |
|---|---|
| `test_triage.py`, now `test_shedding.py` | It had lost its upper bound on what an overload sheds. That still holds (0.549 against 0.6), and is back |
| `test_live_clients.py`: "silence, then a resume" | Sound. The client now leaves sooner, and a new case keeps `stalled` covered |
| `test_resume.py`: the margin of 1.155 s, and `stagger_s=100` | Sound. Both follow the new rules for deadlines |
| `tools/audit/{client,traffic,streams}.py` | Stricter about deadlines. Its client now probes, as the shipped one does |
| `test_sizing.py`: debt, now two tests | Stricter: 99.5% good for 98% |
| `test_jams.py`, `test_vllm.py` | Stricter: an expected failure is gone, and reported hits must equal the engine's |
