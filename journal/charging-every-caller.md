# Charging every caller

## The problem

Five scripts from outside showed that one caller could shut out the rest: 33 unfinished uploads with no key, a flood of `/tokenize`,
any `Last-Event-ID`, and hanging up to resume. Each limit that we had was one total for the whole scheduler, and the key was checked only
once the body was in. So I looked for everything that a client can make a scheduler hold or do, and gave each an owner.

## At the scheduler

| Choice | Taken | Not taken, and why |
|---|---|---|
| Memory and connections | Common pools. A tenant may take more while it holds less than a multiple of what is free | Fixed slices by weight: a busy tenant could not use what idle ones leave, and weight 1 beside weight 100 would not fit one large body |
| CPU time | A token bucket for each caller, charged with the time that its work really took | Counting requests or bytes: the same 250 KB costs a fraction of a millisecond as padding and 52 ms as one word. One queue for all in virtual time: an honest request would wait out the flood's debt |
| Large bodies | A thread for each caller, which rests after each job | One thread with a fair queue: a job cannot be interrupted, and the worst takes 3.3 s |
| Too many strangers | The longest silent connection is dropped | Refusing the newcomer: every tenant's connection is a stranger's until its headers are in |

I reasoned the right-hand column out, and did not build it. Relatives found on the way: bodies on the thread did not count against `max_streams`;
TLS connections were invisible until their handshake ended; one read of one-byte chunks made 40,000 calls; and the peer port
allowed 1,024 strangers while only 512 descriptors were set aside for everything that is not a client.

## Across the fleet

I expected resumes to be the only hole. They were not: a tenant with no limits needed no trick. Simulated, 36 lanes in two regions, an honest
tenant at 10 requests/s, and its share of good requests over the 30 s of a flood:

| The flood | Before | Prefill averaged over 8 s | A leaky bucket, burst 2 s |
|---|--:|--:|--:|
| 100,000-token prompts, same scheduler | 60% | 100% | 100% |
| The same, through another scheduler | 16% | 100% | 100% |
| 20,000-token prompts, same scheduler | 90% | 94% | 100% |
| The same, through another scheduler | 51% | 87% | 100% |
| 100,000-token prompts, hung up and resumed, same scheduler | 31% | 100% | 100% |
| 20,000-token prompts, hung up and resumed, another scheduler | 27% | 100% | 100% |

`Fairness` acts on refusals, by which time long prompts have committed every lane, and a scheduler that sees one tenant holds back nobody.
So schedulers now exchange what each tenant was granted. The average was too slow to start. On 16 lanes the 2 s burst still cost one refusal,
so it is 1 s, drained continuously.

Long replies took three tries. Making them best effort was not enough: they filled the decode pods to 88%, which on small pods left no lane for prefill.
A cap that counted streams overshot, 76% for 70%, because the pods' reports lag, and it would have blamed a tenant with many small streams for another's
few large ones. It now adds up each stream's cost by the model. That cap is the one rule here that can leave capacity idle.

[running-nearly-full](running-nearly-full.md) found that holding back whole tenants can keep an overload going, so the share is generous: 70% between equals.
Simulated `peak` at scale 0.05, one seed, no shedding, good requests with the rule and without: 45,990 both ways at load 1.0, and 54,329 against 54,988 at load 1.6.
So it costs about 1% in a deep overload. Later, best-effort prefills on every lane cost the honest tenant 2 of 90 requests, so one of over a second now leaves a lane free.
With both rules and without, load 1.0 gave 45,641 and 45,844.

## Live

`tools.audit.tenants` on the `laptop` fleet, four cores, the honest tenant at 20 requests/s. The first run (15 s rounds) had 100% good in 19 of 21 rounds, 99.3% under
hanging up to resume, and 99.5% with everything at once and a kill. The second (12 s rounds, after the last changes) had 100% in 21 of 22, and 99.6% under long prompts.
The code from before, on two cores at 10 requests/s, failed 9 of the 12 rounds that `greedy` is in, the worst with 32% good. Look-ups, tiny requests and plain
hanging up did it no harm at that size.

The accounting is not free. A minimal request through the HTTP server alone took a median of 237 and 247 µs before, and 283 and 296 µs after. `peak` at scale 0.0125 and
load 0.4, on two cores of a busy machine, took 2.65 and 2.71 ms of scheduler CPU a request before, and 2.90 and 2.91 after. That is more than the first figure explains, and
attacks were running on the neighbouring cores during the later pair; I did not get to repeat it on a quiet machine.

## HTTP/1.0

A killed scheduler's sockets are closed by the kernel, and in HTTP/1.0 a close is the end of the reply. Sending chunks anyway would suit nginx and break
real HTTP/1.0 clients; refusing HTTP/1.0 would break nginx's defaults. A zero linger time makes the kernel reset instead. Through nginx 1.22 with only `proxy_pass` set,
the stock SDK now raises for 20 of 20 streams, after SIGKILL and after SIGTERM.

## The rules of fair shares, and the bounds at each scheduler

Fair sharing needs no configuring. Each model's lanes are divided by `weight`, and what one tenant leaves goes to the others.
Schedulers add up their heaviest tenants' demand once a second.

While another tenant is active, a tenant's share is 1.4 times its share by weight against the heaviest other: 70% between equals.
Beyond that its new requests are *best effort*, which pods take only where they delay nobody. Once streams fill 70% of all lanes, it
gets `429` for more, since a running stream cannot be made to wait. When the fleet is short of room, schedulers also throttle, and
then shed, the costliest requests of the tenants that ask most for their weight.

Some room is kept even for tenants that are not active. In a fleet of several, a tenant's new stream must leave as much free as that tenant
holds already. That is at most 12% of a pod's memory and decode time, or 20% of the servers of a region that has a decode pool. So a
tenant that holds little finds room, even when many others flood together.

A resume that needs new work waits where a new request would be refused, unless its pod has failed. So hanging up and resuming gains
nothing. A tenant's share goes to its resumes first. Once one has waited a second for room, that tenant's new requests for the same
pods, usually one cell's, get `429`. If it waits because the tenant has too many streams, all its requests for that model do.

### Floods

A tenant *floods* when it asks for 1.4 times its share of lane time and far more than the others, while they are busy too. All its
requests are then best effort, and long ones get `429` once it has what the others leave. The others are neither throttled nor shed,
if the fleet could hold them alone. A flood's requests and prefill move no pod to its model, but its running streams keep theirs. A flood takes two to four seconds to notice,
and longer in a pool of a few servers. One of long replies takes 10 to 20 s, and what it was granted by then can still delay others.

Every queue, buffer and thread is charged to a tenant before any work is done. Callers with no key share one small quota.

| | All tenants | One tenant, if there are several | Callers with no key |
|---|---|---|---|
| Connections | 22,000, within the limit on open files | Three quarters | 4,096 |
| Request bodies, and unread passthrough deltas | 128 MiB | Half | 16 MiB |
| Finished answers that are not yet read | 256 MiB | Half | 16 MiB |
| Large headers | 64 MiB | Half | |
| Prompts of open streams | 2 GiB | Three quarters | |
| Look-ups under way | 2,048 | Half | |
| CPU for placing new requests | What open streams leave | What others leave, the lightest first | |
| CPU for reading requests, resumes and look-ups | | Half | 5%, and 5% for probes and scrapes |
| CPU for writing tokens | | Half | |

A caller that is out of CPU time waits, while its streams go on. After 5 s of that, or at another limit, it gets `429`, or `503` for a
resume or a look-up. A reply that goes unread beyond the limit ends with `reply_not_read`, and can be resumed. A body's JSON may hold
150,000 opening brackets, as many colons, 1.6 million digits and 65,536 fractional numbers.

With all of this full, a scheduler with five tenants fits 16 GiB, half of it in the kernel's socket buffers. Other nodes' HTTP ports
keep at most 1,024 connections that have shown no key, and every port at most 512 unfinished TLS handshakes.

Live, on three cores of a busy 2.1 GHz Xeon VM:

| Tenants | 1 | 10,000 | 100,000 |
|---|--:|--:|--:|
| A scheduler's memory, MB | 133 to 137 | 138 to 149 | 211 |
| Its CPU for a request, ms | 2.88 | 2.95 | not measured |
| `tenants add --from` | | 11 s | 85 s |

A tenant that is removed [leaves only a small record](bugs/bug-new-departed-tenants-kept-threads.md), so that its name and keys are never used again.

`python -m tools.audit.tenants` takes about seven minutes. It runs one attack after another beside an honest tenant, and then all at
once while it kills a scheduler. The honest tenant must be 99% good in every round. Those attacks are on schedulers. For a flood of
the GPUs while a region is also cut off, the aim is 97%.
