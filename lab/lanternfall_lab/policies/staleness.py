"""For the `stale-directory` scenario: late KV events, pods that do not confirm a hit, and a reference policy."""

import dataclasses
from collections import deque
from collections.abc import Callable
from random import Random
from weakref import WeakValueDictionary

from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.pod.admission import Admission
from lanternfall.pod.agent import Pod
from lanternfall.pod.state import Job
from lanternfall.protocol.control import KeyChanges
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.tokens import BLOCK_TOKENS
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.state.prefix_index import PrefixIndex
from lanternfall_lab.policies.baselines.exact_index import ExactIndex
from lanternfall_lab.workloads.stale_directory import LAG_S


class LateIndex(PrefixIndex):
    def __init__(self, prefix_index: PrefixIndex, io: NodeIO) -> None:
        super().__init__(0)
        self._prefix_index, self._io = prefix_index, io
        self.delayed = 0
        self._waiting: deque[tuple[int, bytes, bytes]] = deque()

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        self.delayed += 1
        self._waiting.append((pod, added, removed))
        self._io.call_at(self._io.now_s() + LAG_S, self._pass_on_oldest)

    def _pass_on_oldest(self) -> None:
        if self._waiting:
            self._prefix_index.note(*self._waiting.popleft())

    def catch_up(self) -> None:
        while self._waiting:
            self._pass_on_oldest()

    def apply(self) -> None:
        self._prefix_index.apply()

    def forget(self, pod: int, keys: bytes) -> None:
        self._prefix_index.forget(pod, keys)

    def retire(self, pod: int, on_swept: Callable[[], None]) -> None:
        self._prefix_index.retire(pod, on_swept)

    def holders(self, hashes: bytes) -> dict[int, int]:
        return self._prefix_index.holders(hashes)


def with_lag(cores: Cores) -> Cores:
    """Delays the updates to any policy's prefix index, except the reference policy's."""

    def build(io: NodeIO, config: ClusterConfig) -> Scheduler:
        scheduler = cores.scheduler(io, config)
        if not isinstance(scheduler.pool.cluster_state.prefix_index, _Fresh):
            scheduler.pool.cluster_state.prefix_index = LateIndex(
                scheduler.pool.cluster_state.prefix_index, io
            )
        return scheduler

    return dataclasses.replace(cores, scheduler=build)


class TrustingPlanner(JointPlanner):
    def plan(self, routing: RoutingRequest) -> Plan | None:
        """Sends the whole prompt, and asks for no hit to be confirmed."""
        plan = super().plan(routing)
        return plan and dataclasses.replace(plan, first_block=0)


class _TrustingAdmission(Admission):
    def can_prefill(self, job: Job) -> bool:
        """Judges the work that the plan expects. The rest comes to light only when the prefill runs."""
        assert job.task is not None
        believed = max(job.offer.route[0].expected_blocks * BLOCK_TOKENS, job.task.done_tokens)
        job.task.work_s = self.prefills.profile.work_s(job.task.end_tokens - believed, believed)
        return super().can_prefill(job)


class TrustingPod(Pod):
    admission_kind = _TrustingAdmission


class _Oracle:
    """Shared by the nodes of a cluster that are in one process, which in the simulator is all of them."""

    def __init__(self, config: ClusterConfig) -> None:
        self.config = config
        self.announcers: list[_Overheard] = []
        self.numbers: dict[str, int] = {}  # Of each pod's newest incarnation.
        self.indexes: dict[str, ExactIndex] = {}  # For each region that has a scheduler here.


_ORACLES: WeakValueDictionary[int, _Oracle] = WeakValueDictionary()


def _oracle_of(config: ClusterConfig) -> _Oracle:
    return _ORACLES.setdefault(id(config), _Oracle(config))


class _Overheard(KvEventPublisher):
    oracle: _Oracle
    number: int

    @property
    def name(self) -> str:
        return self._pod

    def tell_oracle(self) -> None:
        if self._added or self._removed:
            for changes in super().take_changes():
                if index := self.oracle.indexes.get(changes.subscribers):
                    index.note(self.number, changes.added, changes.removed)

    def take_changes(self) -> list[KeyChanges]:
        if self.oracle.indexes:
            self.tell_oracle()
        return super().take_changes()


class OverheardPod(Pod):
    kv_publisher_kind = _Overheard

    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        assert isinstance(self.kv_publisher, _Overheard)
        oracle = self.kv_publisher.oracle = _oracle_of(config)
        oracle.numbers[io.me.name] = self.kv_publisher.number = len(oracle.announcers)
        oracle.announcers.append(self.kv_publisher)


class _Fresh(ExactIndex):
    """Simulated, it knows each change as it happens. Live, it is an exact index whose updates are on time."""

    def __init__(self, cluster_state: ClusterState, oracle: _Oracle) -> None:
        super().__init__(cluster_state.by_number)
        self._cluster_state, self._oracle = cluster_state, oracle
        self._shared = oracle.indexes.setdefault(cluster_state.local.spec.name, ExactIndex(()))

    def holders(self, hashes: bytes) -> dict[int, int]:
        announcers, found = self._oracle.announcers, {}
        if not announcers:
            return super().holders(hashes)
        for kv_publisher in announcers:
            kv_publisher.tell_oracle()
        for number, blocks in self._shared.holders(hashes).items():
            name = announcers[number].name
            if self._oracle.numbers[name] == number and (pod := self._cluster_state.pods.get(name)):
                found[pod.number] = blocks
        return found


def fresh_scheduler(io: NodeIO, config: ClusterConfig) -> Scheduler:
    def planner(cluster_state: ClusterState, rng: Random) -> JointPlanner:
        cluster_state.prefix_index = _Fresh(cluster_state, _oracle_of(config))
        return JointPlanner(cluster_state, rng)

    return Scheduler(io, config, planner)
