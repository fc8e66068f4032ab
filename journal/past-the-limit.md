# Past the limit

**Problem.** On racks, more load gave fewer good requests. On a trace of long sessions that 12 racks held at 431 requests a second, 587 offered gave 384 good, and
858 gave 291 and falling. Nearly all of the 8–32k band was refused, after 3.4 offers a request. [docs/overload.md](../docs/overload.md) says what was built. [The final figures](#the-final-figures) are below.

All figures here are simulated, one run each. Unless a row says otherwise they are on **a third of the fleet** (its first two regions at scale 0.025: four racks, or 72 servers),
with that trace scored from 240 s to 480 s. That fleet holds about 144 a second of it. "1.4×" offers 197, and "2×" offers 290.

**Cause.** A request's limit grows with its prompt, so a long cold prompt has seconds of slack. A rack admitted anything that was on time and made nobody late. Its queue therefore grew
until everything in it was about to be late. Then nothing could pass, and the only newcomer that fitted was one with even more slack. Cached turns were refused, and came back cold.

## The bound on a rack's queue

With `--shed 0`, at 1.4×:

| A new prefill is declined if | Good a second | Conversations served whole |
|---|--:|--:|
| it would be late, or make another late (as it was) | 130 | 42% |
| it would wait over 1.5 s | 90 | 33% |
| the queue holds over 1, 2 or 3 s of work for each lane | 109, 136, 145 | 20–41% |
| it would use over 40% of its slack, with cached turns moved up the queue | 96; 115 with the 1.5 s too | 26–29% |
| it would wait over 1.5 s plus twice what its cache saves | 181 | 86% |
| **it would wait over 0.5 s plus twice what its cache saves** | **183** | **89%** |
| `llm-d`, whose pods have had that last bound all along | 155 | 48% |

The code states the winner by slack: `max(ttft_base, slack − own work)`. That is nearly the same at the default objectives, and lets patient tenants and `flex` work wait as they should.

**Wrong guesses.** I expected a bound that is the same for everyone to work. It is worse than none: a refused turn's tokens are only added to the next turn's, so refusing at random
frees almost nothing. I also expected ordering to do it, but the cold prefills that are passed again and again reach the brink just the same.

**Is it shedding?** It looks at how long a request would queue and at what it has cached, never at other requests' costs, and it has the form that every baseline's pod has under `--shed 0`.
But in effect it falls on long cold prompts, and that should be known when goodputs are compared.

**It is sensitive.** With `slack − 0.85 × own work`, 2× gave 151 with no shedding, against 209. With shedding both gave 200.

**What it costs.** Near the limit it moves the misses to the longest band. On the whole fleet, `peak` at load 0.99 (seeds 7 and 8, 120 s after 150 s) went from 98.5% and 98.2% good to
99.8% and 99.7%, but prompts over 32k from 97% and 96% to 93% and 92%. So that load is held neither way, 0.975 is held, and goodput is about what it was. Spreading a long
prompt's offers over its slack won back one or two points of that band for 20% more traffic, and was left out.

**Servers do without it.** Their queues are bounded by memory. It helped on `peak` (98.1% to 99.5% at load 0.85) and hurt on Mooncake's conversations (99.5% to 98.7%).

**The baselines** already had it on racks. For `llm-d` at 1.4× (155), a tighter wait gave 153, more patience 143, refusing what would be late 151, and first come first served 154. So they stay as they were.

## Refusing cheaply

At 2× with no shedding, for each request offered:

| | Good a second | Plans | Offers | Prompt tokens sent |
|---|--:|--:|--:|--:|
| The bound alone | 218 | 2.9 | 2.3 | 52,800 |
| With a budget of one retry for ten requests | 221 | 1.1 | 1.1 | 12,900 |
| **With a throttle, and a planner that knows the bound** | 209 | 1.1 | 0.8 | 4,200 |
| As built, with shedding | 200 | 0.8 | 0.7 | 2,900 |

The rows with more good requests starve the longest band (29% good against 75%). A plain budget would also bite on servers, which decline a fifth of all offers at loads that they hold.
So the throttle follows refusals, as gRPC's does. It first allowed one offer, and `tool-loops` on servers fell from 361 to 259 with 13% of lanes idle: the throttle made the refusals that kept it on. It now allows three.

## Shedding, on by default

With the bound, shedding buys few requests. It is there because the bound alone starves long prompts, and because a request that is shed costs no plan and no offer.
[The old shedder](objectives-and-shedding.md) could not be a default: it started at the first sign of a queue, knew nothing of tenants, and with a generous limit had no floor for any length.

| Tried | Result |
|---|---|
| A floor for each length of 0.65, or 0.55, of the overall share | 154 or 165 good on `sessions`. Each tenth costs about 5%. We took 0.6, which leaves some slack over the half that we aim for |
| Marking a conversation as under way (its cached prefix ends where no other request's did), and counting it at a quarter of its cost | No gain. Conversations served whole went from 47% to 44% on the trace, and from 44% to 42% on `tool-loops` |
| Ranking by cost times the uncached share | No gain: 52% to 50%, and 51% to 50% |
| Never shedding what is cheaper than the mean | No gain, and it starved long prompts in a cold start |
| Releasing faster when lanes are idle | 237 against 249 on `flex-batch` |
| Exempting `flex` work | 204 against 249: it took the lanes while interactive requests were shed around it |
| Leaving `Fairness` to act first, unseen by the shedder | It hid the overload, and 0.4% was shed while 56% was refused |

So a conversation under way is favoured only because it is cheap. On `tool-loops`, where a new conversation is cheap too, it is a turn with a very large tool output that goes, and the rest of its conversation with it.

**The floor has a price.** At 2×, the bound alone serves 221 a second and 69% of conversations whole. With the floor it is 200 and 53%, because one long cold prompt takes the room of several new conversations.

## Traffic that broke it

- **One tenant with nine tenths of the trace** fell to 70 a second, and began refusing below goodput. A dominant tenant's requests were all best effort, so it lost cached turns at random.
  Its share now goes to its short prefills first, which gives 161. That is still under the 178 or so of a lone tenant, since its long prompts may not queue at all.
- **A small tenant beside a flood** was served 15–50% of the time on half of all seeds, when the shedder took over from `Fairness` at once. `Fairness` now eases off at its usual pace.
- **A cold start at twice the load or more** on `sessions` leaves the longest band at or under half of the overall share for the first minute or so (one rack: 20% against 40% at 2×, and 10% against 32% at 3×).
  Everything is cold then, and the floors together ask for more than there is. This is not fixed.

| Other traffic, at about twice its goodput | Ours | Baseline, with the same shedding |
|---|--:|--:|
| Racks, against `llm-d`: the trace | 199 | 196 |
| `mixed` | 305 | 257 |
| `long-documents` | 153 | 151 |
| `short-chats` | 935 | 901 |
| `flash-crowd` | 301 | 277 |
| `flex-batch` | 249 | 225 |
| `laptop`, against `llm-d`: Mooncake's conversations | 275 | 226 |
| Mooncake's synthetic trace | 398 | 256 |
| Azure's conversations | **1,210** | 1,239 |
| Servers, against `mooncake` with its split for `peak`: `peak` | 253 | 208 |
| `mixed` | 224 | 185 |
| `long-documents` | 87 | 63 |
| `tool-loops`, with `prefill_share=0.62` | 367 | 351 |

No band of ours was under half of the overall share in those runs. Azure's trace lasts 12 s at that speed, so shedding had hardly begun. With its split for `peak`, `mooncake` left 13–53% of its lanes idle, and another split would do better.

## The final figures

The manual gave these for release 0.2.0.

### Good requests against load

![Good requests a second against offered load, for three workloads on four fleets](overload.png)

Simulated at scale 0.025 on seed 7, one run each, from a cold start. Workloads are scored for 60 s after 150 s, which is too short to fill host memory. The trace is of long
sessions, like the workload `sessions` but starting from none, and is scored from 240 s to 480 s. The runs were made on several commits, from just after these mechanisms
were built until the release. Two that were repeated at the end moved by 1% or less. The grey points are from `30afe4a`, on seed 1.

    lanternfall sim --fleet lanternfall --scale 0.025 --workload peak --load 1.95 --warmup 150 --seconds 60 --seed 7

Each cell is good requests a second, of those offered. The first column has `--shed 0`, and the rest have the defaults. We did not search for each goodput: it is at least
the first figure where that was held, and lower where it is marked †. A dash was not run.

| Traffic | Fleet | Near the limit | About 1.1× | About 1.4× | About 2× | There: worst band ÷ overall | There: conversations served whole |
|---|---|--:|--:|--:|--:|--:|--:|
| `peak` | `lanternfall` | 607 of 608 | 655 of 662 | 789 of 853 | 965 of 1,203 | 0.61 | 80% |
| | `lanternfall-tiered` | 671 of 676† | 696 of 703 | – | 1,023 of 1,301 | 0.60 | 79% |
| | `servers` | 536 of 550† | 563 of 591 | 658 of 741 | 796 of 1,065 | 0.63 | 75% |
| | `servers-tiered` | 599 of 602 | 650 of 668 | – | 896 of 1,214 | 0.63 | 74% |
| `tool-loops` | `lanternfall` | 1,059 of 1,059 | 1,146 of 1,204 | 1,243 of 1,538 | 1,296 of 2,194 | 0.64 | 50% |
| | `lanternfall-tiered` | 1,058 of 1,059 | 1,148 of 1,204 | – | 1,311 of 2,194 | 0.67 | 53% |
| | `servers` | 912 of 974† | 959 of 1,006 | 1,036 of 1,253 | 1,121 of 1,807 | 0.65 | 56% |
| | `servers-tiered` | 964 of 974 | 1,021 of 1,067 | – | 1,183 of 1,926 | 0.66 | 55% |
| The trace | `lanternfall` | 430 of 430 | 466 of 470 | 544 of 599 | 591 of 846 | 0.63 | 52% |
| | `lanternfall-tiered` | 468 of 468 | – | – | 648 of 935 | 0.64 | 53% |
| | `servers` | 345 of 352† | 350 of 357 | – | 444 of 646 | 0.62 | 52% |
| | `servers-tiered` | 424 of 430† | – | – | 548 of 767 | 0.65 | 58% |

At 2× on `lanternfall`, `llm-d` with the same shedding serves 911, 1,216 and 581 a second of those three. The other baselines and fleets were compared only on a third
of the fleet, [in the journal](past-the-limit.md#traffic-that-broke-it), where we are behind in one row of thirteen.

**Emptied caches.** On a third of the fleet at about 95% of what it holds, every cache was emptied at once. The first half minute was 78–85% good, and 99% were good again after
90 s on racks with the trace, 120 s on racks with `mixed`, and 60 s on servers with the trace.

**Below the limit.** At about 90% of goodput, on that fleet or on `laptop`, nothing was shed after the warm-up in ten runs of eleven. In the other, `long-documents` on racks, 0.01% was, as a cold start ended.

**Live.** Six racks were offered 1.4 times `peak` with `--shed 0`, for 25 s after 10 s from cold, on a busy machine. 82% were good, all but 8 of the others were refused, and a request took 3.4 ms of scheduler CPU. At `30afe4a`, run once just after, it was 70% and 3.6 ms.

## The rules for a fleet that is short of GPUs

1. **Queues are bounded.** On a rack, a new prefill may join a queue of `ttft_base_ms`, or a longer one if it has the slack.
   A server's queue is bounded by its memory.
2. **Retries are throttled** (`scheduler/admission/waiting.py`). While over about a tenth of a tenant's requests find no room,
   or the scheduler is saturated, a new request gets three offers and one wait, instead of six and four.
3. **The costliest requests are shed** (`scheduler/admission/shedding.py`), before any plan is made.
   - Shedding starts when requests have kept finding no room, which takes about four seconds at twice the load. It stops about ten seconds after a surge, and within a minute of any overload's end.
   - A request costs the lane time that it would take, given what is cached. So new conversations go before those under way.
   - The work comes off the tenants that ask most for their weight. One that is within its share loses nothing.
   - Prompts of one length, to within a power of two, are not shed if they are being served less than 0.6 times as often as prompts in general.

`--shed X` is the largest share of requests that may be shed, and 0 turns shedding off.

## The rules of overload, in brief

| What is short | Who notices | What a refused request gets |
|---|---|---|
| [Lanes or GPU memory](../docs/overload.md#a-fleet-that-is-short-of-gpus) | Pods decline offers | `429`, `overloaded` or `shed` |
| [A scheduler's CPU](../docs/overload.md#a-scheduler-that-is-short-of-cpu) | Its queue of new requests | `429`, `overloaded`, from its headers |
| [A pod's CPU](../docs/overload.md#a-scheduler-that-is-short-of-cpu) | Its agent's timers | `429`, `overloaded`, if no other pod has room |
| Recorders and the store | A scheduler has saved nothing for 2 s, or has 100,000 facts unsaved | `503`, `ledger_unavailable`, from its headers |

Queues are bounded, and a request that finds no room is offered to fewer pods while many others find none. Beyond that, the costliest requests are *shed* before any plan is made.

- Shedding starts when requests have kept finding no room, which takes about four seconds at twice the load. It stops within seconds once lanes stand idle, and within a minute of any overload's end.
- A request costs the lane time that it would take, given what is cached. So new conversations go before those under way.
- The work comes off the tenants that ask most for their weight. One that is within [its share](../docs/tenants.md#across-the-fleet) loses nothing.
- Prompts of one length, to within a power of two, are not shed if they are being served less than 0.6 times as often as prompts in general.

`--shed X` is the largest share of requests that may be shed, and 0 turns shedding off. [The journal](past-the-limit.md) has the designs that lost.

A scheduler first writes the tokens that are due, and serves resumes and probes. New requests wait in one queue, where the tenant that has lately used least CPU time for its weight goes first.

- **With 100 streams or more, and over 70% of a core in use,** it gathers new requests for up to 30 ms, since a few together cost less CPU.
- **A burst** of up to 1,024 requests waits, and is served whole unless more keep coming.
- **An overload** begins when the queue is full, or still holds 32 after a second. Requests that would wait for over 0.25 s then get `429` from their headers, the heaviest tenant's first.
- **Once it has lasted 2 s,** and while over a fifth of requests are refused, a `429` has `X-Should-Retry: false` beside its `Retry-After`. The stock SDKs then raise
  the error at once, since their retries would triple the refusals.

`--shed` has no bearing on any of this. The cure is more schedulers, or more CPU for each.

A pod whose agent keeps running late declines new requests, but still takes streams that are failing over or migrating. `scheduler_declines{reason="cpu"}` counts those declines.

- At ten times what its CPU can carry, refusals take a third to a half of a scheduler's time, so [it serves less](../docs/benchmarks.md#short-of-cpu).
- A refusal on a new connection costs two and a half times as much, so pool connections in front of schedulers.
- Give machines CPU to spare. Open streams are late if CPU is taken away after they began, and pods that are already full at the usual load serve a surge unevenly.
- A cold start of long sessions at twice the load can leave the longest prompts at under half of the overall good share, for the first minute or so.
- With `--shed 0` nothing protects the longest prompts, and they are the first to find no room.
- A tenant with most of the traffic may not queue its long prefills while another tenant is active. So in an overload it is served about a tenth less than if it were alone.
