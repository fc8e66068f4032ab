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
