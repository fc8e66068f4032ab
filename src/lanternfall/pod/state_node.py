"""What all parts of a pod's agent share: its identity, its engine, and the scheduler of that engine's prefills."""

from collections.abc import Callable
from typing import Any

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.engine.interface import Engine
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.pod.prefill_queue import PrefillQueue
from lanternfall.pod.prefill_scheduler import PrefillScheduler
from lanternfall.pod.state_kept import KeptContexts
from lanternfall.protocol.control_messages_cloud import PodRole
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO

BuildEngine = Callable[[NodeIO, ClusterConfig, Profile, KvEventPublisher], Engine[Any]]


class PodNode(Node):
    # These parts are policy, so a subclass may name others.
    kv_publisher_kind: type[KvEventPublisher] = KvEventPublisher
    queue_kind: type[PrefillQueue] = PrefillQueue
    prefill_scheduler_kind: type[PrefillScheduler] = PrefillScheduler

    def __init__(self, io: NodeIO, config: ClusterConfig, build_engine: BuildEngine) -> None:
        super().__init__(io, config)
        self.objectives = config.fleet.objectives
        self.role: PodRole = "prefill" if io.me.role == "prefill" else "decode"
        self.open = True  # To new work.
        self.winding_down = False  # It is about to go, so it takes no new streams even while it is open.
        self.empty_by_s = 0.0  # While it is not open: when its streams must have gone.
        self.migrations_from_s = float("inf")  # From then on, a draining pod hands its streams to others.
        self.turned_away_s = 0.0  # Prefill work declined since the last report.
        self.kept = KeptContexts(self.profile)
        self.kv_publisher = self.kv_publisher_kind(io.me.name, io.me.region, config.fleet)
        self.engine = build_engine(io, config, self.profile, self.kv_publisher)
        self.prefills = self.prefill_scheduler_kind(io, self.engine, self.objectives, self.queue_kind())

    @property
    def profile(self) -> Profile:
        return self.config.fleet.profile_of(self.io.me.region, self.role)

    @property
    def decodes(self) -> bool:
        return self.role == "decode" and not (self.open and self.winding_down)

    def reconfigure(self, fleet: Fleet) -> None:
        super().reconfigure(fleet)
        self.objectives = fleet.objectives
        self.prefills.set_objectives(fleet.objectives)

    def region_of(self, name: str) -> str:
        """Empty for a stranger, who is then treated as far away."""
        member = self.members.get(name)
        return member.region if member else ""

    def delay_to_s(self, name: str) -> float:
        here = self.io.me.region
        return self.config.fleet.delay_s(here, self.region_of(name) or here)
