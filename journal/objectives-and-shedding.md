# Objectives in the fleet file, and shedding as a limit

**Problem.** The latency limits were constants that the product shared with the scorer, so nobody could run a slower
model or a more patient tenant. Shedding was worse. It was always on, its budgets were 0.9% overall and 4% of a prompt band,
chosen to sit just inside the scorer's 1% and 5%, and it used the scorer's own bands. The 0.9% was not even a limit: in an
overload it grew to 80%. Only our policy shed, so part of our lead over the baselines was a difference in rules.

**What changed.** The scorer's limits are in `bench/limits.py`, which the product cannot import. The product reads
`[objectives]`. Shedding is asked after planning, in the placer, so every policy has the same.

**Which objectives a tenant may have.** TTFT and shedding concern one request. TPOT is the step of a batch that tenants share, so
a tenant's own would need batches of its own, and each batch pays 23 ms a step whatever it carries. We left that out.

**The default was no shedding,** until [a collapse under overload](past-the-limit.md) led to a new shedder that is on by default. We weighed three:

| Default | For | Against |
|---|---|---|
| 0.9%, as before | The best score | It is the scorer's number, not a user's |
| Some round share, such as 5% | The quickest way out of a deep overload | Near its limit the fleet would refuse requests that it could serve, and nobody had asked for that |
| **None** | A request that can be served on time is served, as in any other server | Some goodput, until the operator chooses |

Shedding takes from people with long, cold prompts and gives to the rest. That is the operator's choice to make.

**How the limit is kept.** Each scheduler has a token bucket that earns the share for each request, starts empty, and holds four
at most. So from its start it never sheds more than the share, and in any later interval at most four requests more.
Prompts are grouped by powers of two, not by the scorer's bands, and each group may lose `shed_length_factor` times the share.

**What it is worth.** Simulated, racks, `peak` at scale 0.05 and load 0.98, 60 s after 150 s, seed 11: 98.5% good with no shedding, and 99.35% with
`--shed 0.009`, of which 0.6 points were shed. With `--shed 0.05` it was 99.4%, but prompts over 32,000 tokens fell to 94.4%.

**Wrong guess.** We kept the old test for saturation, any two of queues, no idle lanes and requests finding no room. A baseline with a fixed split then
never shed, even with two thirds of its requests refused, since its decode pods always look idle. Several requests that find no room are now enough alone.
