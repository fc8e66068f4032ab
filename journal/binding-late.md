# How late to bind a prefill

**Problem.** A rack has one queue for 18 lanes, so a short prompt never waits behind a long one while a lane is free.
Eighteen servers have 18 queues, and a stock engine takes its own in order of arrival and cannot pause a request.
There are two choices to put off: *when* a prefill runs on its server, and *which* server runs it.

All figures are simulated: `servers`, `peak`, scale 0.025, seed 1, load 0.865, no shedding. That is just at the limit, so
that differences show. Two runs of the same design, before and after an unrelated change, differ by about 0.15 points.

| Design | Policy | Good |
|---|---|---|
| The server is chosen on arrival. Its agent holds the prompt, and gives the engine slices in order of slack | `lanternfall` | 98.96–99.1% |
| The same, but a long prompt goes to the engine whole | `whole-prompts` | 97.0% |
| A long prefill also waits at the scheduler, for up to 0.4 s, until some server is nearly free | `shared-queue` | 98.77% |
| A prefill that has not started is also offered to a server that has run out of work | `stealing` | 98.72% |

On seed 101 at load 0.85, with the final planner, the four were 99.43%, 98.69%, 99.19% and 99.13% good.

**Chosen: the first.** Putting off *when* is worth one or two points. Putting off *which* gained nothing, and both ways stay as policies.

**Our wrong guess** was that idle servers beside queued work would be the largest loss. Near the limit, servers with no
stream are idle for only 1–2% of the time, because the planner picks from the least occupied third, and a server that
cannot finish in time declines at once. So there was next to nothing to win. Moving a prefill also has a price: it leaves
the server that holds its prefix, and a second copy is made.

**A shared queue has a limit of its own.** A request is accepted only when its pods have granted it, and a client that
waits long for its `200` tries another scheduler. So the scheduler can hold it for much less than the slack of a long prompt.

**What does help is a second choice within the offer.** A scheduler in another region pays a round trip for each refusal.
Its offer names a few `alternates`, and the decode pod tries those itself. At scale 0.05 and load 0.875 that made no
difference on `peak` (98.4% with, 98.5% without). On `short-chats`, which has no time for a second offer, it gave 99.33% against 98.58% on one seed, and 99.91% against 99.86% on another.

**How long a slice?** Each costs 20 ms before it does anything, which is 4% of all lane time. Longer ones keep urgent work
waiting, but among many servers one is always about to finish its slice. So a slice grows with the region, from 0.15 s to 0.7 s.
Prompts that are cheap go first if the others can spare the time, since they hold as much memory as dear ones while they wait.
