# Operating without `up`

**The problem.** `status`, `drain`, `explain` and the dashboard read `cluster.json`, which only `up` writes, and `drain` worked through the emulated cloud. A real
deployment had none of them. Revoking a key meant restarting every scheduler. And a scheduler with no pod answered `/health` with `200`.

## Finding the nodes

| Option | Verdict |
|---|---|
| A daemon that writes `cluster.json` | One more process to keep alive, and a file that is stale just when it matters |
| Ask one scheduler, which knows the members | Needs a scheduler's address, and that scheduler may be the thing that is broken |
| **Read the store's member list** | Chosen. Every node already needs the store's address and the secret. Each member now lists its HTTP URL, and any one replica answers |

## Changing settings

The first thought was for nodes to poll the invitation. That holds the tokenizer's alphabet, and the store's part of a link cannot be paced, so the settings got a small
key of their own. Two keys cannot be written together, so both carry one serial number, and a node keeps the highest.

Cores had copied objectives and weights into nine places, several as derived numbers, and one more was added while this was being written. So a test builds each core
twice, reconfigures one, and compares every number that either can reach.

A new cache domain needs a tokenizer engine of its own, which takes seconds to build, so that is done on a thread before the key is honoured. Live, on two busy cores, the slowest
answer to a probe sent every 5 ms was 61 ms during such a change, and 7 ms during a change of limits. `publish` returned in 3.1 and 3.3 s, with all 7 nodes confirming.

Regions, links and counts still need a rolling restart. They size each node's part of a link, and changing that in place would need every node to agree on the moment.

Two things were found by reading. Nothing refused one key under two tenants. And a node would have listed the members of a region that it did not know, and failed at its first broadcast to them.

## Health

Making `/health` fail with no pod, and nothing else, would have broken the third promise: the shipped client resumes only at a scheduler that passes its probe, and Kubernetes would
have restarted every scheduler and emptied the Service. So `/live` now says that the process runs, and Kubernetes and the audit use that. The `503` carries a hint, which the client takes as "running, but
prefer another". Envoy needed no change, since it tries every host when all fail.

## Tried

Once by hand, live, in two network namespaces joined by a veth pair, with TLS and three store nodes: a region was added, the four older nodes were drained and restarted, a tenant was
added, both of the first region's pods were drained, and two store nodes were stopped. `status` and the dashboard still answered, and named what was down. All 137 streams were exact.

The link had no delay, since that kernel has no `netem`. Nothing was run on Kubernetes.
