"""For the `stale-directory` scenario: late updates, pods that do not confirm a hit, and a yardstick."""

import dataclasses
from random import Random
from weakref import WeakValueDictionary

from lanternfall.engine.kv_events import Announcer
from lanternfall.pod.admission import Admission
from lanternfall.pod.agent import Pod
from lanternfall.pod.state import Job
from lanternfall.protocol.control_messages import KeyChanges
from lanternfall.protocol.node import Charter, Port
from lanternfall.protocol.request_blocks import BLOCK_TOKENS
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.cluster_state import FleetView
from lanternfall.scheduler.cluster_state_directory import Directory
from lanternfall.scheduler.planner import JointPlanner
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.stream_plan import Need, Plan
from lanternfall_lab.policies.baselines.exact_index import ExactIndex
from lanternfall_lab.workloads.stale_directory import LAG_S


class _Late(Directory):
    def __init__(self, directory: Directory, port: Port) -> None:
        super().__init__(0)
        self._directory, self._port = directory, port

    def note(self, pod: int, added: bytes, removed: bytes) -> None:
        self._port.call_at(self._port.now_s() + LAG_S, self._directory.note, pod, added, removed)

    def apply(self) -> None:
        self._directory.apply()

    def forget(self, pod: int, keys: bytes) -> None:
        self._directory.forget(pod, keys)

    def holders(self, hashes: bytes) -> dict[int, int]:
        return self._directory.holders(hashes)


def with_lag(cores: Cores) -> Cores:
    """Holds back the updates of any policy's directory, except the yardstick's."""

    def build(port: Port, charter: Charter) -> Scheduler:
        scheduler = cores.scheduler(port, charter)
        if not isinstance(scheduler.view.directory, _Fresh):
            scheduler.view.directory = _Late(scheduler.view.directory, port)
        return scheduler

    return dataclasses.replace(cores, scheduler=build)


class TrustingPlanner(JointPlanner):
    def plan(self, need: Need) -> Plan | None:
        """Sends the whole prompt, and asks for no hit to be confirmed."""
        plan = super().plan(need)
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

    def __init__(self, charter: Charter) -> None:
        self.charter = charter
        self.announcers: list[_Overheard] = []
        self.numbers: dict[str, int] = {}  # Of each pod's newest incarnation.
        self.indexes: dict[str, ExactIndex] = {}  # For each region that has a scheduler here.


_ORACLES: WeakValueDictionary[int, _Oracle] = WeakValueDictionary()


def _oracle_of(charter: Charter) -> _Oracle:
    return _ORACLES.setdefault(id(charter), _Oracle(charter))


class _Overheard(Announcer):
    oracle: _Oracle
    number: int

    @property
    def name(self) -> str:
        return self._pod

    def tell_oracle(self) -> None:
        if self._added or self._removed:
            for changes in super().take_changes():
                if index := self.oracle.indexes.get(changes.audience):
                    index.note(self.number, changes.added, changes.removed)

    def take_changes(self) -> list[KeyChanges]:
        if self.oracle.indexes:
            self.tell_oracle()
        return super().take_changes()


class OverheardPod(Pod):
    announcer_kind = _Overheard

    def __init__(self, port: Port, charter: Charter) -> None:
        super().__init__(port, charter)
        assert isinstance(self.announcer, _Overheard)
        oracle = self.announcer.oracle = _oracle_of(charter)
        oracle.numbers[port.me.name] = self.announcer.number = len(oracle.announcers)
        oracle.announcers.append(self.announcer)


class _Fresh(ExactIndex):
    """Simulated, it knows each change as it happens. Live, it is an exact index whose updates are on time."""

    def __init__(self, view: FleetView, oracle: _Oracle) -> None:
        super().__init__(view.by_number)
        self._view, self._oracle = view, oracle
        self._shared = oracle.indexes.setdefault(view.home.spec.name, ExactIndex(()))

    def holders(self, hashes: bytes) -> dict[int, int]:
        announcers, found = self._oracle.announcers, {}
        if not announcers:
            return super().holders(hashes)
        for announcer in announcers:
            announcer.tell_oracle()
        for number, blocks in self._shared.holders(hashes).items():
            name = announcers[number].name
            if self._oracle.numbers[name] == number and (pod := self._view.pods.get(name)):
                found[pod.number] = blocks
        return found


def fresh_scheduler(port: Port, charter: Charter) -> Scheduler:
    def planner(view: FleetView, rng: Random) -> JointPlanner:
        view.directory = _Fresh(view, _oracle_of(charter))
        return JointPlanner(view, rng)

    return Scheduler(port, charter, planner)
