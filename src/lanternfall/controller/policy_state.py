"""What the leader keeps in the store: what it means to do, and what it lately decided.

An intent is written before it is acted on, and every act is harmless to repeat. So a new leader simply
carries out whatever it finds here. What is *rented* is not kept at all: the provider's listing says that.
"""

from msgspec import Struct, field

from lanternfall.controller.policy import NO_PRICES, RegionObservation
from lanternfall.protocol.control_messages_cloud import LaunchOrder, PodRole
from lanternfall.protocol.control_messages_control import Prices

STATE_KEY = "controller.state"
LEASE_KEY = "controller.lease"
KEPT_DECISIONS = 40


class Decision(Struct, frozen=True):
    slot: int
    actions: list[str]
    doubts: list[str]  # Inputs that were not believed.


class Snapshot(Struct, frozen=True):
    """For the operator. Its size depends only on the number of regions."""

    leader: str = ""
    regions: dict[str, RegionObservation] = field(default_factory=dict)
    gauges: dict[str, float] = field(default_factory=dict)
    decisions: tuple[Decision, ...] = ()  # Those that changed something, oldest first.


class Intents(Struct, frozen=True):
    launch: tuple[LaunchOrder, ...] = ()
    retire: tuple[str, ...] = ()  # Drain, then end.
    turn: dict[str, PodRole] = field(default_factory=dict)  # Drain, then serve in this role.
    next_serial: int = 0  # For pod names, which are never used twice.


class State(Struct, frozen=True):
    term: int = 0
    slot: int = 0
    intents: Intents = field(default_factory=Intents)
    sizer_memory: bytes = b""
    prices: Prices = field(default_factory=lambda: NO_PRICES)
    snapshot: Snapshot = field(default_factory=Snapshot)
    account: int = 0  # The provider's, which all of this is about.
