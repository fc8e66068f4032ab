# Tokens a minute

**The problem.** A tenant's limits were requests a second and streams, at each scheduler. Operators sell tokens, for the whole fleet, and no request may wait for a central counter.

| Option | Verdict, by argument |
|---|---|
| Divide the limit by the schedulers | With 216 of them, a limit of a million leaves each less than one mean prompt, and a client that keeps its connection gets 0.5% of what it paid for |
| Lease parts of the bucket from an owner | Exact, but a first request waits for a round trip or is refused while its tenant has tokens left. That `429` would be false |
| **Every scheduler has the whole bucket, and hears what the others spend** | Built. It errs in the tenant's favour, and the excess is a debt |

Spending rides on the reports that [fairness](floods-by-work.md) sends anyway. It is counted in seconds of the limit's rate, so an aggregator need not know any tenant.
Schedulers send changes and get levels back, so one that restarts is right after one message. The aggregator is the *oldest* scheduler, since one that had just
restarted would tell everybody that all buckets were full. The limit is part of a bucket's name, so raising it frees a tenant from a debt that would have taken hours.

**What counts.** Charging `max_tokens` at the start would refuse a chat that names none, for tokens that it will never use. Charging a reply at its end would let
thousands of ten-minute replies start for nothing. So replies are charged each second.

**Measured,** in virtual time: twelve schedulers in three regions were asked for five times a limit, for five minutes.

| Fault | Granted, over the limit plus one full bucket |
|---|--:|
| None | 1.007 |
| One aggregator killed | 1.007 |
| One aggregator frozen | 1.020 |

## How exact the count is

The count is exact at one scheduler, and others learn of it within 3 s. So a burst at N schedulers can take up to N buckets, but
that is a debt too, and the average holds. Each side of a partition allows the whole limit. A bucket starts full when its limit
changes. Each scheduler saves the levels on its disk every second, so a restart forgives no debt. When a scheduler fails, the others may miss what was spent in the next 3 s. A region that restarts asks each other region for the levels until it has them, for up to 30 s. With over 400 limits in use at once, the least used are counted late.
