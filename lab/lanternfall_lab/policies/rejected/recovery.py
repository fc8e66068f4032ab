"""Other ways to notice a lost pod, and to keep a second copy of its contexts. See journal/a-second-copy.md."""

from msgspec.structs import replace

from lanternfall.pod.agent import Pod
from lanternfall.pod.kv_replication import CacheHandover
from lanternfall.protocol.control import Load
from lanternfall.protocol.serving import Hop
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.pool import Pool
from lanternfall.scheduler.routing.plan import Plan
from lanternfall.scheduler.routing.replicas import ReplicaHolders
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.health import PodHealth


class NoReplicaHolders(ReplicaHolders):
    def protect(self, plan: Plan, context_tokens: int) -> None:
        pass


class PrefillCopy(ReplicaHolders):
    """A context is never decoded where it was prefilled, so the prefill pod's copy outlives the decode pod."""

    def protect(self, plan: Plan, context_tokens: int) -> None:
        first = plan.route[0]
        pod = self._cluster_state.pods[first.pod]
        others = [other for other in pod.region.light_decoders if other is not pod and other.usable]
        if first.computes and others and context_tokens >= self.min_tokens:
            decode = self._rng.choice(others)
            decode.add_stream(context_tokens)
            plan.route = (Hop(decode.name, False), replace(first, layered=True), *plan.route[1:])


class _TrustingScheduler(PodHealth):
    """Only a whole second of silence counts against a pod."""

    def on_status(self, load: Load, now_s: float) -> Load:
        return load


def _scheduler(
    replica_holders: type[ReplicaHolders], min_tokens: int = 0, health: type[PodHealth] = PodHealth
) -> Cores:
    class OwnPool(Pool):
        replica_holders_kind = replica_holders

    class OwnScheduler(Scheduler):
        pool_kind = OwnPool
        pod_health_kind = health

        def start(self) -> None:
            self.pool.replica_holders.min_tokens = min_tokens
            super().start()

    return Cores(scheduler=OwnScheduler)


class _NoHandover(CacheHandover):
    def start(self) -> None:
        pass


class _ForgetfulPod(Pod):
    cache_handover_kind = _NoHandover


RECOVERY_POLICIES = {
    "no-cache-handover": Cores(pod=_ForgetfulPod),
    "trusting": _scheduler(NoReplicaHolders, health=_TrustingScheduler),
    "no-replicas": _scheduler(NoReplicaHolders),
    "replicas-from-2k": _scheduler(ReplicaHolders, 2000),
    "replicas-from-8k": _scheduler(ReplicaHolders, 8000),
    "prefill-copy": _scheduler(PrefillCopy),
    "prefill-copy-from-8k": _scheduler(PrefillCopy, 8000),
}
