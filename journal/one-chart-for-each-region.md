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

All are from `make test-kubernetes` on four cores, mostly beside one or two other tests. Engines are vLLM on CPU, except where 18 pods run.

| What | Result |
|---|---|
| A stream whose whole region freezes, with the shipped client | Exact, after a pause of 1.1 to 1.8 s, whichever region is lost (two runs) |
| New requests in the region without the store's majority | 18 of 18 exact, and billed once the other was back |
| A tainted Node's 8 pods, with 10 and 16 streams (two runs) | Under notice in 0.5 and 0.4 s, successors made in 2.5 and 2.4 s, drained in 9.7 and 5.1 s. Every reply was exact |
| A drain, upgrades, a lull and restarts under discovery (one run) | 398 of 398 replies exact |
| `up` from a wheel on two loopback addresses, with one killed (one run) | The stream was resumed exactly at the other |

**A quiet round over 1,440 pods** took 25.5 ms of CPU, where the aim is 20. I guessed that fetching the book was most of it, but that is 2.4 ms. The rest is several
walks over every pod, which take 5 ms with warm caches. Now a round with no order and no news from a watch does nothing, and one in five seconds still reads the book and checks the timeouts.
The mean is 5.7 and 7.8 ms in two runs. That fifth round still takes 12 to 41 ms, by the machine's load, and so does any round with news. Only a book that is updated pod by pod would end that.

**Successors take 2.5 s** because a listing is given at the tick after its round, and an order is written at the tick after that. It is 1% of a boot, so it was left.

The full run found one fault elsewhere. Schedulers waited 12 s for a word from a controller before refusing the requests for a model with no pod, and a change of leader takes up to 12.7 s.
An upgrade that adds a model restarts the controllers, so that model's first request could get `503`. They now wait 18 s.

I first had the provider refuse a pod beyond a reserved pool's size. The controller never orders one, so that was removed.

## The audit, and the watch's campaign

`python -m tools.audit.market` passed on seeds 1 and 2, each with all seven episodes, about 2,060 exact streams and no refusal. It failed, as it should, when absurd prices were believed,
and when a notice's deadline was a minute late. The model of the API server found no fault in 150 seeds, and finds both of its planted bugs.
Files saved in 46 other ways showed no misreading of a price command's output or of the book. A book that is damaged is refused, and `status` now says so.

## What a second reader found

| Fault | How it showed | Fix |
|---|---|---|
| One pool's broken template ended all of its serving pods | Another pool's pods, whose template had not changed, counted as proof that new pods start | Proof is a pod that started after the failure, or from the same pool's new template |
| So did a reserved pool's | Rented stand-ins started, and hid the failures | A reserved pool that is short loses no pod. On real processes, a wrong selector cost one pod of three |
| One failed boot, long made good, stopped a full pool's upgrade for ever | It was still the last ending | The first fix covers it |
| Boots slower than twice `boot_s` got a chain of stand-ins | By the defaults, a boot of 14 minutes would order four machines | The stand-ins of a region's first overdue pod get none. If one is lost too, it waits until that pod has been given up |
| A pool's `engine` was merged with the model's | A pool of AMD GPUs also asked for an NVIDIA one | It replaces, as the values said |
| A pool could have its own `--dtype` | Its engines would be rented, and refused for their identity | The chart refuses it |
| The Jobs ignored `steady` | Where every Node is tainted, `publish` could never run | They run where the store does |
| Other regions were not admitted to discovered agents | Those take any free port, and the policy had four | They have a policy of their own |
| With more controllers than regions, the chart and the fleet disagreed on their regions | The plan could put a region's recorder on a controller abroad | One controller for each region at most |
| `join-regions.sh` dropped a region that a second run did not name | It rewrote `access` | It refuses, as it does a repeated name |
| Helm could not take over the script's Secrets when one region was left | They lack its labels | The chart leaves them alone |
| Under `discover`, `status` listed `REGION-pod-N` as not answering | It awaited the fleet file's pods wherever there was no controller | It awaits none |
| A pool named `4090` or `g5.xlarge`, a host with a port, or `notices: AWS` failed only after the install | Helm checked no value | `values.schema.json`. It also refuses to send a region's token over plain HTTP |

No secret, key or token was in any argument, ConfigMap, manifest or log of two regions under discovery. Skipped rounds delay only timeouts, by up to 5 s.

The audit failed on seed 90417 by its own fault: the pod had stopped in time, and [was still a zombie](changed-tests-checked.md). One install timed out since kube-scheduler missed the binding
of a claim, and looks again only after five minutes, which is Helm's timeout too.
