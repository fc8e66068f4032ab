# Tightening the audit

An outside review of 0.2.0 listed what `tools/audit` let pass. This is what became of each row. The tests are in
`tests/audit/test_excuses.py`, and each spoils an honest record.

| What passed | Now |
|---|---|
| A scheduler that missed `/live` excused itself | Only a recorded fault excuses, or as much time as the kernel says that it, or the auditor, waited for a core. Time in which it was busy never counts. A stall of a second, or a restart, with no such cause is a breach |
| CI's run required no failover to complete, and never overloaded | Three deadlines in five are 40 s and the rest 15 s, and its burst goes on until requests are refused. A burst that gets no refusal fails |
| With `--no-faults`, running out of time and overdue outcomes were excused | That mode excuses nothing. Faults from outside are listed in a file, and judged as the audit's own |
| The deadline of an unstreamed request was not checked | It is, and a third of them have only 4 s |
| `sdks` sent only streams, always with a deadline, and did not time them | Streamed or not, with 6 s, 40 s or no deadline. Each must end in time, and no proxy may send a waiting stream twice |
| A resume could get `503` any number of times | Only from a scheduler that was told to stop |
| `completed` after an error on a resume | Only if that resume left in the last 0.6 s, or 1.5 s while nodes were held up, and then it is shown. So the probe's earlier resumes must complete |
| A plan need only be present, a hit only in range, and the timeline was not read | The pods must be the last plan's, and alive. A hit is one figure, and no more than other requests had of the prompt. The first token is dated no later than its client had it. **Left:** a plan that is false but consistent, and a hit that is too low, cannot be seen from outside |
| Memory was the pod's own gauge, every 5 s | Every second, through a real overload, and it must have been read. **Left:** it is still the pod's own word. `sim`, `bench` and the campaign recount |
| With no store, 51% served was enough | Every refusal then needs another fault as its cause |
| Growth was judged after 600 s, and a run had 300 | A run has 600 s, and a shorter one says that it did not check |
| `unknown` after any stop of a scheduler | Not after an orderly one of under 9 s with the store there |
| A `null` hit after an early resume; 0.6 s of connecting | Legitimate, and unchanged |
| CI skipped the tests of alerts, the browser and nginx in silence | It installs all three, lists skipped tests, and ends with a `NOT TESTED` line for each that is missing, and for real vLLM (`tests/audit/test_ci.py`) |

The review's other rows are about the store's audit, the lab and single tests.

## Broken connections

A scheduler with no pod [lets its resumable streams go](bugs/bug-a2-cut-off-scheduler-strands-streams.md), so the audit's plain
clients had been made to resume whenever their own region's decode pods had been struck. The case behind that was lawful,
but the rule was looser than 0.2.0's and than the system's own, which is no pod *anywhere* in reach. An eviction counted
as a strike too, and the break went unjudged. Now every client's broken connection is judged, and passes only if its
scheduler was hindered or had no pod in reach.

## A steady run in CI

- It asked for a lawful `unknown` for 180 s. It now stops 40 s after the last fault, by when the judge has called any
  other overdue.
- Killed by a time limit, it left its cluster running. The kernel now stops the cluster and the proxies with it.
- It once failed beside the rolling restart's test, while the whole machine stood still for seconds. The two now run in
  turn. That record was not kept, so why two endings were over a second late is not known.

It takes about 150 s on two cores, and passed in 174 s beside three busy loops.

## The security review's attacks

| Rows | Run live by |
|---|---|
| X1, X3, X6, X8 | `doors --engine URL`. X1's fetch can show only on a model that takes images |
| X2, X17, and X20's flood and open routes | `tenants` |
| X4, X5, X7, X16 | `doors`, which reads each node's memory from the kernel, with and without TLS. X5 and X7 are in `tenants` too |
| X9 to X15 | Their own live tests, in `tests/cluster/test_publishing.py` and `test_up_again.py` |
| X18 | `doors` |
| X19 | `campaign --hostile`, in the simulator. It needs the cluster's secret, so no caller can try it |
| X20's salts and containers | Neither: only by their own tests |

## What the runs found

On 0.2.0, 20 s of the audit now fails, on a misdated first token and on an ending that could not be fetched. On this code
`sdks` (1,461 calls) and `doors` passed, the latter on two CPU engines too, with a model that takes no images. One run of 600 s
(seed 4105: 7,715 requests and 63 faults) gave no wrong reply and no late ending, but failed:

- **An orderly restart left hang-ups `unknown`.** The scheduler served before its first report was in, so the other five left
  gaps as its witnesses. A restart now waits longer for that report.
- **So did a wipe while the store was away, for three requests that arrived just after the restart.** That is the same
  witnessing, and part of [a known issue](bugs/bug-l12-a-restart-leaves-outcomes-unknown.md). The audit does not excuse it.
- **Two schedulers still grew by 1.7 MB a minute after ten minutes.** It is [fixed](bugs/bug-new-cancelled-reads-keep-pages.md), and the audit does not excuse it.
- **Seven of 1,240 clients that hop had a live connection broken off.** In the three that were read, the client had left a resume
  at once, and its claim reached the pod after that of the next resume, since claims have no order. All completed by resuming
  again. It is [fixed](bugs/bug-new-an-older-resume-takes-a-stream.md), and the audit does not excuse it.
- Three streams were let go by a scheduler that was wiped while the store was away, and so knew of no pod. That is lawful.

A later run of 230 s (2,832 requests, 34 faults) passed. Besides:

- Unfinished TLS handshakes added 320 MB to a scheduler. That is bounded, but the guide said 32 KiB each, and OpenSSL
  holds about 310 KB. The guide is corrected.
- `tenants` kept all 25 rounds on three cores of its own. Its "tiny chunks" and "all at once" rounds break when the
  scheduler under attack is short of a core and the attacker is not. That scheduler needs 0.6 of a core in the first. Held to
  0.3, it gave 82% and 71% good, and 100% with no attack. The rest were late or refused, and none was wrong.

## A second reading

Three of the new checks had been relaxed after they fired. Each doubt has a spoiled record in `tests/audit/test_excuses.py`.

| What passed | Now |
|---|---|
| Any two figures for a cache hit, once a request had been replayed, resumed or moved | They must agree. Only a resume from before the first token may have its own, since it may compute that token again. The plan may be a replay's only if the first plan had not reached the store, which is what had fired. The 600 s record passes, and a new run found [a bug](bugs/bug-new-a-resume-reports-a-later-hit.md) |
| A live connection that was broken off by a resume that its client had left | It is a breach. It still befell 6 of 600 clients that hop after the first fix, and none after the second |
| Letting a stream go after a wipe beside any fault of one store node, or beside a fault of any scheduler anywhere | Half of the store must have been away, or the schedulers of the pods' own region struck |
| A stall in which a scheduler's own threads kept each other from a core | Its time on a core is taken out of what starvation can excuse |
| 400 MB of unfinished handshakes | 336 MB, which is what containers leave room for. The first bound, of 100 MB, came from the guide's wrong figure |
| With deadlines of 40 s, only the few hurried requests had one fall during a fault | Two requests in five have 15 s again |
