# A rollout seemed to refuse requests beside sound pods, and to lose pods

**Status:** no bug

**Found by:** the check of the promises (in its `models` scenario).

**How it showed.** The judge counted 35 requests that got `no_pods` though their region had sound pods, and two pods of four in one region at the end.

**Why it is no bug.** The scenario gives a new model weight in an alias without waiting for its pods, which `docs/models.md` says to do. Every refusal was for that alias, and came before the new model's first reply.
Up to 56 s no controller led, since both had been killed. The ten later ones had short deadlines, and waited until those were near. Both answers are documented.
The judge does not ask which model a pod runs. The record does not name the model that the alias chose for a refused request, so that is inferred.

The judge also counts running processes, and a simulated pod that changes model is absent for 5 or 120 s. The controller had four pods in that region. One of the two was back within 5 s.
The other had left about 50 s before, just after a model was removed, and the cluster was restarted before its 120 s were over.

**Test.** None was added.
