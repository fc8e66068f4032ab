"""What all parts of a pod share: its identity, its memory and its lanes."""

from lanternfall.model.cost import Profile
from lanternfall.model.messages.cloud import PodRole
from lanternfall.model.node import Charter, Node, Port
from lanternfall.pod.announcer import Announcer
from lanternfall.pod.lanes import Lanes
from lanternfall.pod.memory import Memory
from lanternfall.pod.prefill_queue import PrefillQueue
from lanternfall.pod.retention import Retention


class Rack(Node):
    announcer_kind: type[Announcer] = Announcer
    lanes_kind: type[Lanes] = Lanes

    def __init__(self, port: Port, charter: Charter, retention: Retention, queue: PrefillQueue) -> None:
        super().__init__(port, charter)
        self.role: PodRole = "prefill" if port.me.role == "prefill" else "decode"
        self.open = True  # To new work.
        self.empty_by_s = 0.0  # While it is not open: when its streams must have gone.
        self.turned_away_s = 0.0  # Prefill work declined since the last report.
        self.moves_from_s = float("inf")  # From then on, a draining pod hands its streams to others.
        self.announcer = self.announcer_kind(port.me.name, port.me.region, charter.fleet)
        self.memory = Memory(self.profile, retention, self.announcer)
        self.lanes = self.lanes_kind(port, self.profile, queue)

    @property
    def profile(self) -> Profile:
        return self.charter.fleet.profile_of(self.port.me.region, self.role)

    def region_of(self, name: str) -> str:
        """Empty for a stranger, who is then treated as far away."""
        member = self.members.get(name)
        return member.region if member else ""

    def delay_to_s(self, name: str) -> float:
        here = self.port.me.region
        return self.charter.fleet.delay_s(here, self.region_of(name) or here)
