"""What all parts of a pod's agent share: its identity, its engine, and the scheduler of that engine's prefills."""

from collections.abc import Callable
from typing import Any

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.engine.interface import Engine
from lanternfall.engine.kv_events import Announcer
from lanternfall.pod.prefill_queue import PrefillQueue
from lanternfall.pod.prefill_scheduler import PrefillScheduler
from lanternfall.pod.state_kept import KeptContexts
from lanternfall.protocol.control_messages_cloud import PodRole
from lanternfall.protocol.node import Charter, Node, Port

BuildEngine = Callable[[Port, Charter, Profile, Announcer], Engine[Any]]


class PodNode(Node):
    # These parts are policy, so a subclass may name others.
    announcer_kind: type[Announcer] = Announcer
    queue_kind: type[PrefillQueue] = PrefillQueue
    prefill_scheduler_kind: type[PrefillScheduler] = PrefillScheduler

    def __init__(self, port: Port, charter: Charter, build_engine: BuildEngine) -> None:
        super().__init__(port, charter)
        self.objectives = charter.fleet.objectives
        self.role: PodRole = "prefill" if port.me.role == "prefill" else "decode"
        self.open = True  # To new work.
        self.winding_down = False  # It is about to go, so it takes no new streams even while it is open.
        self.empty_by_s = 0.0  # While it is not open: when its streams must have gone.
        self.moves_from_s = float("inf")  # From then on, a draining pod hands its streams to others.
        self.turned_away_s = 0.0  # Prefill work declined since the last report.
        self.kept = KeptContexts(self.profile)
        self.announcer = self.announcer_kind(port.me.name, port.me.region, charter.fleet)
        self.engine = build_engine(port, charter, self.profile, self.announcer)
        self.prefills = self.prefill_scheduler_kind(port, self.engine, self.objectives, self.queue_kind())

    @property
    def profile(self) -> Profile:
        return self.charter.fleet.profile_of(self.port.me.region, self.role)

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
        here = self.port.me.region
        return self.charter.fleet.delay_s(here, self.region_of(name) or here)
