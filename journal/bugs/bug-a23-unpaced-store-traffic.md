# A23: Some of the store's traffic is not paced

**Status:** fixed for answers and for large writes, and given up for the opening of a connection, heartbeats and leases

**Found by:** a model that read the manual

**How it showed.** Membership, settings and backups cross links unpaced. So did reads of records from a store of one node, or from one that was started by hand.

**Cause.** Only a node with peers had a pacer, and only `up` knows which link lies between a store node and its client.

**Fix.** Every connection to a store node in another region goes through that node's pacer (`runtime/relays.py`), a lone node's included.
The pacer serves its connections in turn, and records have one of their own, so leases need no separate quota. Nobody need know a region: an answer
that takes under half of the least `rtt_ms` has crossed no link, and any other client is charged to every one of the node's paces.

A large answer can then take longer than a request's 2 s, and its repeats would never end. So after that time a client sends a ping, and waits for
whatever is ahead of the pong, for as long as bytes keep coming.

In the other direction, schedulers and commands write settings and tenants. The kernel holds each to its part of the link's spare quota.

**What is left.** A process learns its quota from the store, so its first calls cannot keep to it, and any number of commands may run. Heartbeats, leases and
a waiting store node's questions are unpaced too. All of these fit in the spare quota unless a twin is using it, which is [A24](bug-a24-more-pods-than-quotas.md).
A client that could not reach the pacer's port used to warn and go on unpaced, for deployments of `4dbbd817`. It now does without that store node, and names the port.

**Why small calls stay unpaced.** These were worked out from the quotas of the fleets `laptop`, `lanternfall` and `servers`, and none was run.

| Option | Why not |
|---|---|
| Pace each node at its part of what is left for small calls | On `servers` that is 341 bytes a second, so a pod would take seconds to open a connection |
| Pace each at a scheduler's part | The parts no longer add up to any bound, and a controller's lease waits behind its own large writes |
| Keep their part apart from the twin's quota | It takes 0.1 to 0.9% of the bandwidth for KV cache at all times. The excess that it prevents is some tens of KB a second, and only while a twin sends at its full rate |
| Keep a second spare quota for all calls | It takes 1.7 to 3.8% of that bandwidth |

**Test.** `tests/cluster/store/test_far_clients.py` and `test_pacer.py`.

**Cost.** A store that was started by hand gives all of a node's far clients together the narrowest link's quota, so far backups and far pods' starts are slower.
Those clients need its route port, and about six more round trips to connect. The first version cut far nodes off from a lone node of an earlier release, which has no pacer.
A model that tested the fix found [two more regressions](bug-far-nodes-that-start-together-all-exit.md).
