# One chart for each region

## The problem

The chart knew one region, and the manifests for several ran only the simulated engine. Two regions of real engines took 16 commands by hand, and
`up` refused them without the lab. Only the chosen options were built. The others were rejected by argument, so they have no numbers.

## What a release is told

| Option | Verdict |
|---|---|
| Its own name and `peers: {us: URL}`, with each region publishing its own part | Not built. Link quotas follow from one fleet file that every node has read, so parts would need a merge in the store, and a rule for two that disagree |
| One release publishes, and the others only run nodes | Not built. The loss of that region would stop every change, and another region's restarts could come before the publication that they are for |
| The same values everywhere but for `region`, and each release publishes them | Chosen. No order matters, and a second publication of the same fleet changes nothing. The cost is that an upgrade with stale values undoes a change |

Every node must still dial every other. One address for each cluster would need a relay on the path of every token, which was not tried.

Regions must share a secret and a certificate, and the leading controller needs every region's API server. A chart cannot reach another cluster.
If each release made its own token, the operator would install, copy thirty Secrets among six regions, and wait for them. So `join-regions.sh` runs
first, and makes an account that the chart only binds. Two regions now take three commands.

## Keeping the store off spot machines

A preference is only a score, which the spread over machines can outweigh. A requirement would leave an upgrade's first store node pending in a cluster
that has only spot Nodes. So it is a requirement in a new release, and a preference in one that already runs without it.

## `up` without the lab

It emulates links if the lab is installed, and otherwise its regions dial each other. "Real engines on several machines are never emulated" would be the
better rule, but it changes the ports of a cluster that runs today, as one of its machines restarts. A machine whose neighbour differs stops, and says why.

## A machine that is lost while it boots

With `--commands`, nothing reports the loss, so the order was awaited for 900 s. A shorter timeout would never let a slow boot finish. An overdue pod is now listed
as under notice, which orders a successor and ends nothing. My first rule asked only that the pod was no member. An existing test showed that this
also orders stand-ins for a region that is merely cut off, so its schedulers must say that they do not hear it.
On Kubernetes, a pod that has not booted is ended as soon as its Node is tainted as unreachable. It used to wait 300 s more for its eviction.

## When a taint was written

A notice was timed from when the controller first saw the taint. `timeAdded` is set only for `NoExecute`, which these taints are not.

| Source of the time | What it misses |
|---|---|
| The Node's `managedFields` | An outage of the API server, during which the taint cannot be written either. A later change to any taint moves it, too |
| The last round that could see the Nodes | A change of leader |
| The earlier of the two | Chosen. It errs early by up to a round, or by the outage. It still misses a change of leader during an outage |

## A restored store that starts a pod twice

With stand-ins, a new leader could take each inherited order for one that has started, and never run `start` for it. But a backup from before the order
brings back the serial too, so the name is ordered again. And an order that was only waiting for quota would hold that quota for 900 s. It stays open.

## Results

