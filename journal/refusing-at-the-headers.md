# Refusing at the headers

**Problem.** Two schedulers on one core, which carried about 300 requests a second, served none at four times that, and none in the 10 s afterwards. A request could be refused only after it had
waited in its tenant's unbounded queue, with heartbeats. Each refusal told its client to try another scheduler, so there were 3.2 tries a request, and 2,347 streams moved.

Figures are live, from `lanternfall_lab.studies.overload`, one run each. The machine's speed changed twofold during the work, so only rows of one table compare, and we did not
make the three alternating runs that would settle small differences. [The docs](../docs/benchmarks.md#short-of-cpu) have the final figures.

## The limit

If serving costs `s` and refusing `r`, then at `k` times its capacity a scheduler can serve `(s - k r) / (s - r)` of it. For 80% at ten times, `r` must be under 2.2% of `s`.
With a body of 25 KB, `r` is 70 µs in a tight loop, and 160 to 190 µs on a new connection. `s` was then about 3 ms, which allows 78%. We measured 70 to 75%, so **that target is missed at ten times.**
The profile is flat, and we guess that 30 µs are the kernel's. Only refusing in C would come near that, at the price of a second reader of HTTP.

## Schedulers

Good requests a second in each 5 s, for two schedulers on one core, with two tenants:

| Design | 1.2× or 2× | 4× or 10× | The next 10 s |
|---|---|---|---|
| Before | 354, 196, 109, 161 at 1.2× | 136, 2, 0, 0 at 4× | none good |
| No hints, and refusal at the headers by time waited in the kernel | 303, 394, 329 | 120, 208, 252 at 10× | 99% |
| The same, under a profiler | 210, 267, 142 | 39, 1, 0 | 7% |
| **One fair queue, served in what is left of each turn** | 389, 407, 371 | 208, 214, 314 | 100% |

The first attempt needed no queue, since the kernel says how long a request has waited. But it could tell a burst from a flood only after serving for 0.8 s in one turn, and by then clients had timed out
and were connecting again. Reading everything into a queue keeps turns short from the first moment. Its code is in the commit "Try refusing new requests by how long they waited in the kernel".

The earlier code does not always collapse. A lone scheduler on a fast core, with nobody to send clients to, served 517, 453 and 502 at four times 640, and was late with 120 more. It now serves
582, 518 and 590, there with 10,000 tenants in place of two.

| Later change | What it did by itself |
|---|---|
| Refusals are not charged to their tenant, and served work is charged its thread's time | Not measured alone. On a shared core the kernel switches just as the thread's clock is read, so tenants were paying for the neighbour |
| A tenant's half of the loop no longer limits what the queue serves | In virtual time, a flood beside a light tenant had 174 good, up from 72 |
| A queued request makes its tenant heavier only while it is queued | In virtual time, floods of 1.1, 2 and 5 times had 55, 38 and 17 good when it stayed counted. They are now within a quarter of their shares |
| At most 128 connections are accepted in a turn | Not measured alone. Before it, a run that had only two thirds of its core spent a fifth of its time on connections, and served 1 to 7 a second |
| A place is kept while a body is read, and ranks count from arrival | With 10,000 tenants, prompts over 8,000 tokens had a seventh of the overall good share when only places were kept. They now have the same share, on a faster machine |
| No stream is moved to a neighbour that is refusing | 277 resumes in a run before it, and 0 to 142 in those after, with CPU short at schedulers |

## Pods

With 20 racks on a quarter of a core, at 1,200 requests a second, the earlier code had 155, 88 and 64 good, with about 280 late each second. It now has 389, 440 and 482. That includes the changes to schedulers.

| Tried | Result |
|---|---|
| Declining when 30 ms late, with starved pods shown as full | Beside 60 spinning processes, most requests were refused at the usual load. Each still cost the pods three offers, and the shedder went on after the surge |
| 100 ms; schedulers plan without those pods, and do not shed for them | On a third of a core, 199 to 267 good at 1,500 offered, but a third of those served were late in one 5 s |
| 70 ms, for 0.6 s | On a quarter of a slow core, 23 to 203 good. The pods were deep in trouble before they said so, and hundreds of streams failed over |
| **50 ms, for 0.25 s, with 16 requests or more** | The same setting gave 31 to 194, so it is not shown to be better. Those pods were full even at the usual load |

A pod cannot tell its own work from its neighbours', so it may decline when that does not help. A limit on streams that follows lateness should swing less than this switch does. We did not try it.

## Wrong guesses about the study

- It first sent refused calls again, to save composing. That would fill a surge with whatever is shed, and composing takes only 42 µs.
- Runs that overlapped, or left the store's server unpinned, lost part of the short core. One with 10,000 tenants and everything on one core served 6 to 15 a second for 20 s while its nodes had
  about half of that core. We did not find what had the rest. An earlier one, on the slow machine, had 66 to 205, and refused up to a fifth of the usual load after a surge.
- The run with a new connection for each request had not finished after 330 s. The machine had run out of ephemeral ports meanwhile, almost surely because of it, so it says nothing of the scheduler.

## Accepted streams that still run out of time

We read the two recorded misses of a 40 s deadline on overloaded servers with four tenants. Each had no token for 16 s, then lost its scheduler, and resumed in another region with 11 to 13 s left and without its text.
That is [the known shortage](bugs/bug-a24-overloaded-servers-miss-deadlines.md), and nothing here changes it.

## The thresholds for a node that is short of CPU

With 100 streams or more, a scheduler wakes every 6 ms, and not for each packet. Each turn of its event loop writes all tokens that are due, and serves resumes and probes. New requests, `/tokenize` included, get what is left of 40 ms, and the
rest wait in one queue (`api/overload.py`). The tenant that has lately used least CPU time for its weight goes first.

- **A burst** of up to 1,024 requests waits, and is served whole unless more keep coming.
- **An overload** begins when the queue is full, or still holds 32 after a second. The queue is then cut to about 0.12 s of work, and nothing stays in it for over 0.25 s.
  Other new requests get `429` from their headers, and their bodies are thrown away. A lighter tenant's request takes the place of the heaviest's.
- **Once it has lasted 2 s,** and while over a fifth of requests are refused, a `429` has `X-Should-Retry: false` beside its `Retry-After`. The stock SDKs then raise
  the error at once, since their retries would triple the refusals.
- **It ends** half a second after the last refusal.

A refusal has `X-Move-To` only while most of the scheduler's neighbours say that they have room. It names their region, and is about that one request. `--shed` has no bearing on
any of this. The cure is more schedulers, or more CPU for each.

A pod's agent is *starved* once its timers have kept firing late for 0.25 s, by over a tenth of `ttft_base_ms`, while it has 16 requests or more (`pod/starvation.py`). It then declines
new requests whenever it is late, and says so in its reports, so schedulers plan without it. It still takes streams that are failing over or migrating.
`scheduler_declines{reason="cpu"}` counts these.

## Five shortages of CPU

    python -m lanternfall_lab.studies.overload schedulers 640 --schedulers 1 --tenants 10000 --seconds 15 --seed 4

This runs 20 racks live on four cores of a 2.1 GHz Xeon, two of which send the load. It offers `peak` at 70% of the
capacity that you name, and surges to 2, 4 and 10 times that capacity. `shipped` clients follow the shipped client's
rules, and `plain` ones send once. Each cell is good requests a second over a surge of 15 s, with its worst 5 s in
brackets. These are single runs at about `0b3e0341`, on a machine whose speed varied, so compare only along a row.

| Short of CPU | Tenants | Clients | Named capacity | 2× | 4× | 10× |
|---|--:|---|--:|--:|--:|--:|
| One scheduler, on a core | 10,000 | shipped | 640 | 628 (521) | 563 (518) | 440 (425) |
| The same; one tenant sends the surge | 2 | plain | 320, half of the true one | 633 (618) | 711 (658) | 682 (618) |
| Pods, on a quarter of a core | 1 | shipped | 300 | 410 (291) | 437 (389) | 418 (399) |
| Two schedulers, pods and store, on one core | 2 | plain | 350 | 471 (444) | 419 (394) | 353 (335) |
| The same | 10,000 | shipped | 170, half of the true one | 343 (336) | 354 (348) | 344 (305) |

No accepted stream failed, and in the first 5 s after each surge at least 97% of requests were good. In the second row the
other tenant stayed 99% good. A refusal at the headers took 70 µs, and serving a request about 3 ms.
[The journal](refusing-at-the-headers.md) has the worse runs.
