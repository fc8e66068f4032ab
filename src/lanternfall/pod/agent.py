"""A pod: one agent, around any engine. `Jobs` bring contexts into it, and `DecodeStreams` decode them."""

from collections.abc import Mapping

from lanternfall.engine.simulated.engine import SimulatedEngine
from lanternfall.engine.simulated.kinds import simulated_engine
from lanternfall.pod.admission import Admission
from lanternfall.pod.agent_reporter import USAGE_INTERVAL_S, StatusReporter
from lanternfall.pod.decode import DecodeStreams
from lanternfall.pod.jobs import Jobs
from lanternfall.pod.kv_replication_cache_handover import CacheHandover
from lanternfall.pod.state_node import BuildEngine, PodNode
from lanternfall.protocol.control_messages_cloud import PodRole
from lanternfall.protocol.control_messages_control import (
    NOTICE_DRAIN_S,
    NOTICE_MIGRATIONS_S,
    Drain,
    Prices,
    Usage,
    prefills_for_s,
)
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, NodeIO


class Pod(PodNode):
    admission_kind: type[Admission] = Admission
    jobs_kind: type[Jobs] = Jobs
    cache_handover_kind: type[CacheHandover] = CacheHandover

    def __init__(
        self, io: NodeIO, config: ClusterConfig, build_engine: BuildEngine = simulated_engine
    ) -> None:
        super().__init__(io, config, build_engine)
        self.reporter = StatusReporter(self)
        self.streams = DecodeStreams(self, self.reporter.on_frames_sent)
        self.jobs = self.jobs_kind(self, self.streams, self.admission_kind(self.engine, self.prefills))
        self._cache_handover = self.cache_handover_kind(self)
        self._term = 0  # Of the newest controller heard from.
        self._leaving = False
        self._next_role: PodRole | None = None
        self._refitting = False
        self.handlers |= {Drain: self._on_drain, Prices: self._on_prices}

    @property
    def hardware(self) -> SimulatedEngine:
        """For the emulated world, which slows it, evicts from it and audits it behind the agent's back."""
        assert isinstance(self.engine, SimulatedEngine)
        return self.engine

    @property
    def jobs_now(self) -> int:
        return len(self.jobs.by_attempt) + len(self.streams.by_attempt)

    def usage(self) -> Usage:
        """A cache handover counts as a job, since the controller ends a leaving pod that has none."""
        return self.reporter.usage(self.jobs_now + self._cache_handover.is_running)

    def start(self) -> None:
        self.reporter.start()
        self.every(USAGE_INTERVAL_S, self._each_second)

    def on_members(self, members: Mapping[str, Member]) -> None:
        super().on_members(members)
        here = self.io.me.region
        self.prefills.planned_servers = self.config.fleet.region_named[here].planned_pods
        self.prefills.servers_in_region = sum(
            [m.region == here and m.role in POD_ROLES for m in members.values()]
        )

    def on_peer_down(self, name: str) -> None:
        self.jobs.on_peer_down(name)

    def _each_second(self) -> None:
        self.jobs.expire()
        self.streams.expire()
        for task in self.prefills.queue.tasks:
            self.engine.refresh(task.sequence)
        self.prefills.measure_slowdown()
        if self._next_role and not self._refitting and not self.jobs_now:
            self._refitting = True
            self.io.call_at(self.io.now_s() + self.config.fleet.role_change_s, self._change_role)
        self.reporter.send_usage(self.usage())

    def _on_prices(self, _: str, prices: Prices) -> None:
        self._term = max(self._term, prices.term)

    def _on_drain(self, _: str, drain: Drain) -> None:
        if 0 < drain.term < self._term or (drain.then_role == self.role and self.open):
            return
        if drain.then_role and (self._leaving or not self._could_serve_as(drain.then_role)):
            return
        self._term = max(self._term, drain.term)
        self._next_role, self._leaving = drain.then_role, drain.then_role is None
        self.empty_by_s = self.io.now_s() + drain.within_s
        works_for_s = prefills_for_s(drain.within_s) if drain.term == 0 else 0.0
        self.io.call_at(self.io.now_s() + works_for_s, self._close)
        if works_for_s:
            self.io.call_at(self.empty_by_s - NOTICE_DRAIN_S, self._wind_down)
        if drain.term == 0:
            starts_s = max(self.empty_by_s - NOTICE_DRAIN_S, self.io.now_s())
            self.io.call_at(starts_s, self._cache_handover.start)
        # Most streams end within a notice. Moving them sooner would only load pods that are already short.
        keeps_for_s = max(drain.within_s - NOTICE_MIGRATIONS_S, 0.0) if drain.term == 0 else 0.0
        self.migrations_from_s = min(self.migrations_from_s, self.io.now_s() + keeps_for_s)

    def _could_serve_as(self, role: PodRole) -> bool:
        if self.engine.capabilities.is_external:  # A real engine's role is set where it is started.
            return False
        return self.config.fleet.profile_of(self.io.me.region, role).engine == self.profile.engine

    def _wind_down(self) -> None:
        self.winding_down = True
        self.reporter.send_status()

    def _close(self) -> None:
        self.open = False
        self.reporter.send_status()

    def _change_role(self) -> None:
        self._refitting = False
        if self._next_role:
            self.role, self._next_role, self.open = self._next_role, None, True
            self.migrations_from_s = float("inf")
            self.engine.refit(self.profile)
            self.prefills.refit()
