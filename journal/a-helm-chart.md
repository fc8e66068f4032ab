# A Helm chart, with real engines

## The problem

The manifests wanted three clusters and ran only the simulated engine. Tried on a real API server, `--kubernetes` refused a fleet of real
engines, `kubectl drain` refused our pods ("declare no controller"), and a second apply failed on the immutable `publish` Job. Nothing found
engines that were already running, and a new image reached rented pods only if somebody deleted them.

Only the chosen options below were built. The others were rejected by argument, so they have no numbers.

## Who owns a rented pod

| Option | Why not |
|---|---|
| A Deployment for each model, scaled by the controller | Kubernetes would choose which pod goes. `pod-deletion-cost` is only a hint, and a pod's name picks its cell and fences old leaders |
| A ReplicaSet of one for each pod | It replaces an evicted pod while that still drains, so one rental would have two engines |
| A custom resource with a scale subresource | It needs rights over the whole cluster, and Helm does not upgrade its definition |
| **Its PodTemplate** | Chosen. `drain` accepts it, and an uninstall frees the GPUs |

The price is that Kubernetes neither rolls such pods nor takes `maxUnavailable` for them. The provider does both. It lists one outdated pod as under
notice, so the controller orders a successor with no new code, and it keeps the budget's `minAvailable`. Both wait for two slots with no change. Otherwise an idle pod, which
exits a second after its eviction, would lower the budget and let the next one go.

Two costs remain. A replacement counts as a preemption in the sizer's estimate, as an eviction does. And a roll takes a boot for each pod, which is hours for a hundred,
and does not advance in a region that changes in every two slots.

## Discovery

The first design had a `Discovery` feed the member list. That cannot work, since a member is an agent, and a labelled pod has none. Injecting one by a webhook needs certificates,
and restarts the user's engines. So `discover` runs ordinary agents as its children. With one replica, its restart would stop every engine, and with fixed shards, a part of them. Rendezvous
hashing over the ready replicas needs no lease, and an overlap of 30 s leaves no gap.

A fleet of one model lets an engine have any name. With a selector that is dangerous, since it may match another model's pods. So each agent is given its engine's own name as `--model`,
and refuses work until the fleet lists it.

## Publishing

A `post-install` hook would deadlock with `--wait`, since no node is ready before the fleet is published. An ordinary Job at an upgrade would race the nodes that restart. So it is an ordinary
Job at an install, and a `pre-upgrade` hook afterwards. It carries the fleet in an annotation, since a hook runs before any ConfigMap changes.

## Results

In one run, all 339 replies were exact. On two cores, the drain took 90 s until a new engine was ready, and the whole upgrade 271 s, nearly all of it
vLLM's starts. A second run took 89 and 242 s, with 204 exact replies and no error.

The first test of scaling took three streams with no pause for a surge. The controller kept one engine for the two minutes or so that we watched, since that met the test's SLO. The test now sends long, new prompts.
With those, `dpp` added an engine, and had drained it 25 s into the lull. When a new model was then asked for, the controllers had just restarted. They gave it the first model's only pod,
which had been idle for about 20 s, though `max_pods` had room for both.
