# The promises, checked for 0.4.0

A model that wrote none of the product recorded what clients sent and got back while nodes failed under load, and judged
the records against each promise. The recorders and judges are kept outside the repository.

**At `0fe7275d`, no reply was wrong, no completion was lost, no final answer changed, every total matched, and no bound content left.**
Of the 143 older promises, 83 held, 14 raised an alarm and 46 were not judged. This round's held as far as they were judged, and no old bug is back.
Later commits were not checked. When this was written, the only one that changed the product was `332f1fff`, in how a store node starts.

## Method

**The older promises.** 143 were listed from the manual of `4dbbd817`, as P1 to P143. 26 scenarios run real processes with
simulated pods, for about 90 s of load each. Their clients use all four routes, by hand, through both SDKs, the shipped
client and the front, and hang up, resume, repeat calls and forge ids. The judge works out each reply by itself, and compares
replies, look-ups and usage totals, also after `kill -9` of every node. A known issue excuses nothing in it.

**Residency, gateways and pools.** The same clients and judge ran on three regions, two of them in `eu`, each with a reserved,
a spot and an on-demand pool. Half of the tenants were bound, others narrowed requests with `inference_geo`, and half of most
tenants' connections came through a gateway's key with `X-Tenant`. The faults were the usual random ones with price changes
and reclaims, or in turn the loss of a region inside, of every pod inside, a partition and a drain. Every byte that crossed a
link, and every file that the cluster wrote, was searched for runs of four tokens of a prompt or three of a reply, whether
packed, spelled or in decimal. Unbound requests that had to cross show that the search finds what is there. The rules are those of
[residency](keeping-content-in-its-geography.md#what-it-promises) and [gateways](tenants-behind-a-gateway.md#what-it-promises),
and that no reserved pod is retired and no pool passes its quota.

**Continued replies and transfers.** Three vLLM 0.32.0 servers on CPUs, with the plugin, served the tiny random model in two
regions. One only prefilled, behind a link of 0.15 Gb/s. Each run had 200 s of load and 22 faults: pods and schedulers were killed or
drained, pods and engines frozen, engines killed, the link cut or collapsed, and bits flipped on the shelves. A forward pass in NumPy
that shares no code with vLLM judged every token of every completion, with its penalties and logprobs. A greedy token must be the
likeliest, and a sampled one among its `top_k` of 3, within 0.005 of a logit in float32 and 1.5 in bfloat16. Chats with tools, schemas and
reasoning must be valid, and in float32 the greedy and seeded ones must equal an undisturbed engine's. One tenant was bound to the near region.

**The checkers were checked** by planting faults in true records, one at a time. The older judge caught 142 of 142, that of residency 19 of 19,
and that of real engines 14 of 14, among them a skipped token, KV cache of another prompt and forgotten penalties.

## The final pass

It took 20 minutes on 32 cores, with about eight scenarios at once beside the real engines and the scripts of old bugs. The host withheld 1% of the time on average, and 11% at worst.

| Part | Seeds | Runs | Requests | Completed | Faults |
|---|---|--:|--:|--:|--:|
| The older promises | 582940 | 26 | 80,694 | 65,497 | 436 |
| Residency, gateways and pools | 582941 to 582943 | 3 | 8,357 | 6,617 | 74 |
| Real engines, in float32 and in bfloat16 | 582944, 582945 | 2 | 701 | 686 | 44 |

Many requests are meant not to complete: their clients hang up, or allow only 2 to 5 s.

- **Bills.** 12,521 rows of usage had to match their final answers exactly, and the others had a margin for calls whose ids no client learnt. Two things
  pass that the manual admits: 51 streams were billed for less than was delivered, with `usage_in_doubt`, and 113 calls of which no try completed had several bills.
- **Residency.** 3,320 requests were bound and 1,944 narrowed, and 14,562 calls came through the gateway. 180 MB left `eu`, and 107 MB of files were
  written, with none of their content. The search found all 317 prompts and 179 replies that had to cross.
- **Real engines.** The forward pass accepted all 74,776 tokens. 76 replies were continued, of every kind, and none ended with `resume_mismatch`. In float32, all 117
  that were compared equalled an undisturbed engine's, 18 of them continued. 129 first plans streamed KV cache across the link and 52 shipped it, and
  engines loaded 205,184 tokens from their shelves. The link carried at most 40% of its share, so that limit was not pressed.
- **Old bugs.** All 77 scripts for wrong replies, lost data, wrong bills and security say that their bugs are gone, 13 of them on real vLLM. Each could be set up.
  The 17 older ones that cannot were not run, and [their tests](cases-of-the-stale-scripts.md) still exist.

**The check crowded itself at first.** Linux gave all its recorders one session's share of the cores, and each cluster a share of its own. So in the first eight runs on
simulated pods the recorders stalled for 1 to 5 s at a time. Later runs had more cores, and most a session each. Five of the eight were then made again on the same seed, with
stalls of about 0.2 s at most. That is the last column below, and it replaces nothing. One run, `standbys`, was made twice because the checker crashed as it read `/proc`.

### What broke

The cases are from all 29 runs on simulated pods.

| Promise | Cases | Cause | In the five made again |
|---|--:|---|---|
| P36, a look-up describes any request | 32,339 of 751,604 | `503` while the store was out of reach, [as documented](../docs/api.md#outcomes). The promise as it was listed is not kept | The same |
| P36 and P108, the same and usage, with a sound store | 132 | All in one crowded run, 15 to 22 s after links had been at 1 Mb/s, where the judge allows 15 s | None |
| P40, an unfinished request gets its true outcome | 135 | 134 are `unknown` after two recorders of a trio lost their disks, which is [a limit](../docs/limits.md#statuses). One is `failed` by a late resume whose answer its stalled client never read | None like the last |
| P106, the first completed try is billed | 2 | The first try's region was cut off for 20 s, which is a known issue. Each call had one bill | Not run |
| P9, a fault costs only time | 2 | Overloaded servers lost 10 pods of 12, and replies missed 40 s by 2 and 11 tokens. That is [a limit](../docs/limits.md#resumes-and-deadlines) | Not run |
| P48, metrics count what clients got | 2 | **Not traced.** In two runs `lanternfall_unfinished_total` was one short, of 311 and of 578. Bills were right. Each run had a resumable request that was hung up and still had minutes left, but one had eleven | Not run |
| P33, a client can fetch a lost ending | 28 | 23 asked in the last 1.5 s and 4 across a partition, which are limits. One's client was stalled | None |
| P11, P14, P34, P35 and P121, on timing | 297 | Errors and hang-ups were late. All but nine, of P11, were in the crowded runs | None |
| P63, `max_streams` | 4 | The recorder read late. The schedulers' timelines show at most two | None |
| P16, on refusals | 187 | 163 are the scenario's: it sends traffic to a model that is still loading, and to one that it has removed. 24 got `no_pods` after a reclaim had taken or put on notice the pods that the judge counts as well | Not run |
| P121, the front carries a call | 1 | A call under the alias of that loading model waited out its deadline, and got `no_scheduler`. `no_pods` would have been more helpful | Not run |
| P117, a scheduler restarts with no refused connection | 32 | That fleet has no `guests`, which the promise requires | The same |

On real engines one rule failed once, by the checker's fault. A client hung up just after the `finish_reason` and resumed, and the judge added the two endings up. Its 24 tokens were right.

### What was not checked

- **46 older promises have no scenario:** P6, P24, P49, P51, P56, P58, P64, P67 to P69, P77 to P87, P94, P95, P113, P115, P120, P123 to P141 and P143. They need Kubernetes,
  backups, floods, TLS, two releases or many machines, or do not show in a client's record. The test files that the list names for them all exist, and were not run here.
  The runs on real engines cover P80 and P82, and part of P79. P134 to P136 are the targets of scale.
- **Of the six [reworded promises](../CHANGELOG.md#reworded-promises),** P94 and P140 were not judged, P97 not for images, and P142 only for pods.
- **P27 names a pod with 3,000 streams.** The pod that was preempted had 1,529 when it was sampled, in a crowded run. All 3,359 streams that were open during a preemption completed.
- **Of residency:** a model's `regions`, images, traces, the refusal beside 0.3.1, that the sizer keeps pods inside, hints within a stream, and that clients call only schedulers inside after one answer.
  KV cache was judged by the pods that plans name, and not by its bytes. Of gateways: a tenant's `models`, and requests that wait at admission as a right is withdrawn.
- **Of real engines:** GPUs, stock engines, NIXL and trained models. A sampled token was checked to be allowed, but not for its probability.

## A first pass, on crowded cores

It ran at `73a16748` on the seeds 910001 and 910002, on four cores that other work shared, at a load average of up to 570.
Seven runs on simulated pods sent 19,577 requests through 146 faults, and two on real engines sent 552. No reply was wrong,
no completion was lost, every total matched, and no bound content left. These broke:

| Promise | Cases | Cause |
|---|--:|---|
| P36, a look-up describes any request | 4,385 | `503` while the store was out of reach, [as documented](../docs/api.md#outcomes), and twice while it was only slow |
| P7, P11, P12 and P33, on timing | 77 | Errors, keep-alives and last resumes came late. The recorder's own processes stalled too |
| P40, an unfinished request gets its true outcome | 192 | 191 after two recorders of a trio lost their disks, which is [a limit](../docs/limits.md#statuses). One hung up 0.22 s before its scheduler was killed |
| P16, on refusals | 22 | The scenario sent traffic to a new model about a minute before its first pod had loaded, and to one that it had removed |
| P106, the first completed try is billed | 1 | Its region stayed cut off for 20 s, which is a known issue. The call had one bill |
| P119, `roll` succeeds | 1 | A store node was behind at the highest load, so `roll` stopped before the store and said so. No stream was cut |
| P121, the front carries a call | 2 | `503 ledger_unavailable` before a deadline of 2 s, once with two trios down |

## On starved cores

An earlier check on a machine that was short of CPU had left five kinds of alarm untraced, and its records are gone. So four runs
were made at once on four shared cores, at `663cf525` on the seed 910003. In one, `up` took longer to start than the check's 90 s. The other three
sent 7,556 requests. Their recorders stalled for up to 13 s at a time, and needed about 300 s to send 90 s of load. Still no reply, final answer
or total was wrong, and no completion was lost. 19 promises broke, and those of the earlier alarms were traced:

| The earlier alarm | Now | What the records show |
|---|--:|---|
| A tenant exceeded `max_streams` | 13 | The rule goes by when the client read its tokens. By the schedulers' own timelines, at most two of those streams ever overlapped, which is the limit |
| A look-up named a decode pod that was down | 2 | Each reply had been made by the time its pod was struck, and the client read it 4 to 8 s later |
| Calls got no answer | 120 | The recorder was stalled for at least 73% of each wait, and nearly always for all of it. 22 were never sent |
| Calls failed during a roll | 10 | Eight such calls, and two of `503 ledger_unavailable`. `roll` itself refused to begin, since it took a controller for down |
| Replies were billed without an ending | 0 | A scheduler now [withdraws such completions](withdrawing-after-a-crash.md), which it did not then. That this was the cause is a guess, so the known issue stays |

So a starved checker raises the first four by itself. That does not prove that it raised the earlier ones.
