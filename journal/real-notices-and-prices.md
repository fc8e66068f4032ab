# Real notices and prices

## The problem

The emulated cloud tells every pod of a reclaim, so no study saw that real ones do not. On a real control plane with the
chart's budget, 1 of a reclaimed machine's 8 pods was under notice after 120 s: the other evictions got `429`. And a pod
that did get SIGTERM believed that it had 300 s, so its last chance to move streams, 6 s before the end, never came.

## Notices on Kubernetes

| Option | Verdict |
|---|---|
| Leave spot pods out of the budget | Not built. The chart's pods are all spot by default, so a drain of two Nodes could take every engine |
| Give spot pods the notice as their `drainSeconds` | Not built. Every upgrade would then cut streams after 15 or 30 s |
| Have the controller call each pod | Not built. It has no connection to pods, and may be in another region |
| Watch Nodes, delete a tainted one's pods, and send the deadline through the schedulers | Chosen. All 8 are told in the first round after the taint |

The deletion is what no budget can refuse, and it works even if no scheduler hears the pod. The message only shortens the
time. Its cost is that Karpenter has one taint for a reclaim and for consolidation, so on spot Nodes both pass the budget.

A wrong guess: I took the client library's watch to report `410` in one way. It raises one error for an event, and
another for a response whose body it has not read.

## Notices elsewhere

The agent polls, and does not guess its cloud: a probe of the wrong address is slow, and may reach something else. Deadlines
are measured against the service's `Date`, since a clock that is ahead would cut every stream at once. Azure's reboots are
ignored, since the event is still listed when the machine is back, and would stop the new agent.

## Prices

Both real providers quoted the fleet file's prices for ever, so the controller's loop had no input in production.

| Option | Verdict |
|---|---|
| Each cloud's SDK in the controller | Not built: three large dependencies, and no private contract's price |
| Pools in the fleet file now, with only their prices | Not built. A list of only a spot pool would change its meaning once pools decide what is rented |
| One wrapper around either provider, and two pools named after their markets | Chosen. A later pool adds a name, and keeps the command's variables and the stored shape |

Every replica runs the command, or each new leader would decide its first slot on the file's prices. A region whose prices
are still being read has no quote, for the same reason. A set price expires, since a script that sets it may die unnoticed.

On real processes with stand-in engines, slots of 1 s and boots of about 2 s, a rise from $1.60 to $4.80 against $2 took the
two regions from 3 and 1 pods to 1 and 2, and in another run from 4 and 2 to 1 and 3. Successors were ordered within 3 s.
The first try had both regions at their quota, and rightly moved nothing. It also showed that the example `stop` failed when two ran at once.
