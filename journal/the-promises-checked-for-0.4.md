# The promises, checked for 0.4.0

A model that wrote none of the product recorded what clients sent and got back while nodes failed under load, and judged
the records against each promise. The recorders and judges are kept outside the repository.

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

**The checkers were checked** by planting faults in true records, one at a time. The judge of residency caught 19 of 19, and that of real
engines 14 of 14, among them a skipped token, KV cache of another prompt and forgotten penalties.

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

The final pass, on the release's last commit and a quiet machine, is still to be made.
