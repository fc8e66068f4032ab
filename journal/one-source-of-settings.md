# One source of settings, and one order

**The problem.** Under `up`, a node's tenants came from either of two sources: the fleet file or the last publication. Every node worked out for itself which
counted, on 15 lines that asked whether it ran under `up`. A node that was added by hand followed a third source, the bootstrap config. Three bugs came of that:

- An added node ran on with the old tokenizer if `up` was started again with an untouched fleet file.
- A key that 0.2.0 had revoked worked again if the fleet file was edited at the upgrade.
- A `publish` to a store that had been made anew could give the cluster's own API key to another tenant.

**The choice.** `up` publishes its file, once, before it starts any node that follows settings (`cluster/settings/fleet_file.py`). Nodes then follow publications
and nothing else. The first bug goes because a new model is a new publication. The second goes because the publisher can read the last `up`'s fleet in the store
before anything overwrites it, and so sees which keys 0.2.0 removed. An earlier entry called that impossible, but it looked only at what a node knew.

| Option | Why not |
|---|---|
| `up` works its publication out from the nodes' disks alone | It needs no store. But 0.2.0's revocations can be told only from the store, and a machine that was down misses publications |
| Every machine publishes its own file | A machine with a stale file would revive keys that an edit had dropped |
| Revocations as a set that only grows, with no history | A store that was wiped publishes without knowing the key, so the set never gets it |
| A running node refuses a publication of another model that does not descend from its own | One frozen node of the old fleet would then stop a whole new fleet that was meant. Nothing tells a slip from a decision, so the publication wins, and the nodes stop |

For the cluster's key the same doubt has a safe side, so it is taken: a node that sees the key move, by a publication that never knew its owner, merges the two
into one in which nobody has the key. The next publication settles it.

**What it costs.** `up` with a new or changed fleet file starts its cores only once a majority of the store has taken the publication. It already waited for that
before it called itself ready. With an unchanged file it starts from the nodes' copies, and needs no store. An added node no longer stops when `up` comes back with
other sizes or timings: like any other node, it is named as needing a restart.

**A trap that we nearly fell into.** A publication names its fleet file by a digest of every key, defaults included. So any release that adds a key would have dropped every
publication under `up`. The publisher now digests the stored fleet as it was encoded, compares the decoded fleets, and carries the publication over.

**Without a majority.** After 15 s, `publish` hands tenants and objectives to the nodes that any one store node lists, and schedulers write them to the store when it
is back. Our first version handed them only to schedulers. Pods and gates then stayed behind, since they ask peers only when their store node is silent.
