# The first audit from outside

The promises were listed from the specification and `docs/` alone, and `tools/audit` was written before any source
was read. It began on `df40d65` and was repeated on `cdd73a0`, with the fixes below. All runs are live, on the `laptop`
fleet, at 12 to 15 requests/s, on one 32-core machine whose load average was 30 to 50 from other work.

## What is promised, and what checked it

| Promise | Checked by |
|---|---|
| 1. Completed replies are exact: tokens, text, finish reason, stop strings, usage | `streams.exact` |
| 2. No delivered token changes, in broken streams and rewinds too | `streams.unchanged` |
| 3. An ending before the deadline; with time to spare, completion | `ends_in_time`, `fails_over` |
| 4. `429` or `503` with `Retry-After` before the `200`, and no shortage after it | `refuses_at_the_door`, a burst of 400 long prompts |
| 5. Pod memory and link shares | `within_limits`, which can only read the system's own meters |
| No clean close without an ending; a client that does not resume sees a break | `never_closes_quietly` |
| Any id resumes anywhere, under the same request id, never `429`; an empty first chunk | `resumes_anywhere` |
| A resume adds nothing to an ended reply; forged ids are refused | `stays_ended`, `probes.forged_ids` |
| A keep-alive every second | `keeps_alive` |
| Any scheduler knows any request; final within 30 s of the deadline; never changes; true; counted once; has a plan | `outcomes` |
| Serving goes on with no store or controller for 60 s | `serves_without_a_store` |
| Hanging up frees work; nothing leaks; memory is flat | `probes.disconnects`, `leftovers`, `memory_is_flat` |
| The alphabet and `/tokenize`; bad input names its field; keys guard the API and faults | `probes` |
| The routes, options, 128,000 tokens, `/health` and `/metrics` on every node, no keys in logs | By hand, about 60 requests |
| Commands, policies, sizers, result fields, traces and events, a seed repeating a run | By hand, about 130 odd or bad invocations |

**Not checked from outside:** tenants' limits and privacy, the size and time limits on HTTP and frames, retention, clock
skew, power loss, slow readers, `lanternfall.client`, `lanternfall node`, the controller's claims, and every speed figure.

## Findings

Each is fixed, with a test.

1. **A resume could finish a reply that had failed.** A stream is given up 1 s before its deadline, and the ledger calls
   that final. A resume in that second worked out a new, smaller margin and went on: with an 8 s deadline, a reply failed
   at 297 tokens and then completed at 300, while the ledger said `failed`. Found by hand; the audit now tries it.
2. **The same smaller margin made an error late,** by 1 ms: the request had taken 0.2 s to arrive over TLS, and the
   resume kept only 0.15 s. For both, every leg now gives up at the same instant (`Request.give_up_s`).
3. **A frozen scheduler accepted requests whose deadlines had passed.** They lay in its sockets, and the clock started
   when it woke: three ended 2 to 5 s late. The audit had excused them, so this came from reading its excuses. The kernel
   knows how long data lay unread, and that now counts. On the same seed there were then none late, and two `429`s.
4. **A final outcome could lack its plan** when a resume completed elsewhere, even if the first scheduler could be asked.
   It now is. *Still open:* while that scheduler is cut off, or if its disk is lost, nobody has the plan (2 of 3,287
   requests). Carrying it in every event id would mend that. We documented it instead, and the audit now excuses it.
5. **A trace stamped with Unix times ran for ever,** waiting 54 years for its first line. It now starts at once.
   A reply that had to be cut was also missing from `truncated`.

Left alone: `bench --cluster` ignores `--policy` and `--sizer` in silence, as documented, and events with an unknown
field, `count: 0` or `fraction: 0` are refused.

Three first alarms were the audit's own: a scheduler restarts faster than 0.6 s, so `/health` alone missed it; `prompt[0]`
does name the field; and a bad `Last-Event-ID` was sent without `stream`.

## It can fail

`tests/audit` spoils an honest record in 21 ways. Live, `--policy dropped-layer-unverified` broke promises 1 and 2.
`--policy no-failover` broke *none* at first, since an explicit error before the deadline is lawful. `fails_over` was
added for that; it has been shown to fail only on a spoiled record.

## Runs

| Commit | Run | Requests, resumes, faults | Verdict |
|---|---|---|---|
| `df40d65` | 100 s, a fault every 4 s | 1,535, 461, 23 | Finding 4; 38 outcomes lost with a disk wiped while the store was away, as documented |
| `3588a93` | 240 s, every 5 s | 3,181, 1,415, 46 | Findings 3 and 4 |
| `3588a93` | Three `up`s on loopback with TLS; one killed for 20 s, one killed and erased | 1,176, 582, 2 | Finding 2 |
| `cdd73a0` | The second again | 3,287, 1,425, 46 | Pass |
| `cdd73a0` | The third again | 1,143, 535, 2 | Pass |
| `df40d65` | 30 minutes, every 10 s | 21,666, 9,861, 186 | **Fail**; see below |

## The 30-minute run failed, and was not repeated

It ran on the commit before the fixes. No token was wrong or changed, no meter read over its limit, every request with
40 s to spare and a client that resumed completed, and nothing was held at the end. Four checks broke:

- **One error came 0.13 s late,** for a request sent to a frozen scheduler. That is finding 3. Six more late or missing
  endings, all with deadlines under 8 s, were excused because their scheduler was frozen or down.
- ***Open:* 13 look-ups were not final 30 s after the deadline.** Those that we read came in the seconds after a region's
  schedulers were killed, and were final 5 to 11 s later. Probably a restarted scheduler withholds verdicts for 10 s, as
  if the store had just returned (`Archive.steady_s`).
- ***Open:* 4 outcomes had no plan** while the scheduler that accepted them was frozen. It appeared later. That is the
  rest of finding 4, and the audit does not excuse it.
- ***Open:* scheduler memory was not flat.** By quarters, the longest-lived went 197, 234, 241, 254 and 261 MB, and was
  still growing by 1.5 MB a minute. The ledger's caches are bounded (32 MiB of pages, and 32,768 recent requests) and
  this run looks up every request, so they may just be filling. That is a guess. The gate (194 MB), prefill pod (195) and
  world (82) that lived throughout were flat. No decode pod, controller or store lived over 380 s, so their trend is unknown.

188 more cases fell under the ledger's documented limits: records on a wiped disk, or a plan that was cut off.

## A fault test that had been changed

The storm in `tests/link/test_share.py` once asked for a peak of 60% of the share, and then for 75% of the leased part.
That is 64% on the two wide links and 63% at 400 Mb/s, but only 43% at 150 Mb/s, so it was weaker there. The old figure
was indeed out of reach: cache alone peaks at 30.0% of that share (simulated), and all the pacers can add 23.2%. But the
storm reached only 44.6%, because senders that flood never save up a burst. It now ends with a rest and a salvo, reaches
52.1%, and must pass 50%. The other three have their 60% back, beside the 75%.

The planted bug that was replaced is in no commit, so it could not be compared. The two that stood remove pacing
altogether, and we added a finer one: a gate that paces to the whole share. The storm catches it only if it also forgets
framing; otherwise it peaks at 99.96%, which is within the share.
