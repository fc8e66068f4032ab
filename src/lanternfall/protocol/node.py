"""The interface between a node's decisions and its I/O, so that the same code runs live and in the simulator.

A core (scheduler, pod, gate or controller) has no sockets, clock or global randomness. It is handed a
`NodeIO`, and a runtime calls it with one event at a time. The socket runtime makes each core a process; the
simulator runs the same code in virtual time.

The network promises little. A message may be lost, late, repeated or overtaken by a later one, and may reach a
later incarnation of the node that it was sent to. Clocks agree on the length of a second and nothing else,
so messages carry durations, never times.
"""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from math import inf
from random import Random
from typing import Any, Literal, Protocol

from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.config.models import ModelSpec
from lanternfall.config.settings import KNOWS_GEOS, KNOWS_TRUNKS
from lanternfall.protocol.message import Message
from lanternfall.protocol.reference import Tokens, unpack_alphabet
from lanternfall.protocol.residency import Residency

Role = Literal["scheduler", "prefill", "decode", "link", "controller", "store", "world"]
POD_ROLES = ("prefill", "decode")
_FOREIGN_CONTENT_S = 30.0  # For so long after a request has ended, its pod may still send some of it.


class Member(Struct, frozen=True):
    name: str  # Kept across restarts.
    role: Role  # A pod's may change while it runs; its own `Status` has the last word.
    region: str
    incarnation: int  # New at each start. Nothing known about one incarnation holds for the next.
    address: str = ""  # host:port for messages. Only the socket runtime reads it.
    url: str = ""  # Its admin HTTP server, for operators.
    fleet_digest: str = ""  # Identifies the fleet file that it read as it started.
    model_digest: str = ""  # Nodes that differ in it never speak, or list each other.
    sender_counts: tuple[int, ...] = ()  # By which it divides its region's links. See `LinkQuotas`.
    cell: int = 0  # Its part of the region. See `cell_of`.

    @property
    def ignores_geos(self) -> bool:
        """Whether it runs a release before 0.4.0, which no node speaks to. A simulated node has no digest."""
        return bool(self.fleet_digest) and not self.fleet_digest.startswith(KNOWS_GEOS)

    @property
    def ignores_trunks(self) -> bool:
        return bool(self.fleet_digest) and KNOWS_TRUNKS not in self.fleet_digest


@dataclass(frozen=True)
class ClusterConfig:
    """What every node of one cluster is told at its start."""

    fleet: Fleet
    secret: bytes
    alphabet: Tokens
    model_digest: str = ""
    is_founding: bool = False  # Every node is being started at once, so none is left from before.
    pod_model: str = ""  # The model that a pod was launched for. By default, as `starting_model` says.

    def for_model(self, model: ModelSpec) -> "ClusterConfig":
        """Returns what an engine of that model is told."""
        packed = self.fleet.alphabets.get(model.tokenizer or "")
        alphabet = unpack_alphabet(packed) if packed else self.alphabet
        return replace(self, fleet=self.fleet.for_model(model), alphabet=alphabet)


class StoreEntry(Struct, frozen=True):
    value: bytes
    revision: int  # Rises with every write to the key. 0 means that the key does not exist.


class Store(Protocol):
    """A replicated map. Each call answers exactly once, later, with `None` if the store did not reply."""

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        """The answer may be stale, so it proves nothing about ownership."""

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        """Writes if the key is still at `revision`. Answers the new revision, or 0 if it was not.

        After `None` the write may or may not have happened.
        """


class NodeIO(Protocol):
    me: Member
    rng: Random

    @property
    def store(self) -> Store: ...

    def now_s(self) -> float:
        """Monotonic, and it keeps running while the node is paused."""

    def send(self, to: str, message: Message) -> None:
        """Never blocks, raises or calls back. The message must not be changed afterwards."""

    def broadcast(self, to: Iterable[str], message: Message) -> None: ...

    def ready_for_bulk(self, to: str) -> bool:
        """Whether `Bulk` for that remote node would enter the link at once. If not, this starts connecting."""

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        """Timers cannot be cancelled; a callback checks whether it still matters."""

    def call_near(self, at_s: float, slack_s: float, callback: Callable[..., None], *args: Any) -> None:
        """As `call_at`, but up to `slack_s` later, or sooner if that is negative, to share another wake-up."""


class Node:
    """A core. It receives the kinds of message that it lists in `handlers`, and ignores the rest."""

    in_step: Callable[[float], float] = float  # With it, a runtime may have `every` share wake-ups.

    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        self.io = io
        self.config = config
        self.members: Mapping[str, Member] = {}  # It is replaced on each change, and never edited.
        self._named_from: Mapping[str, Member] | None = None
        self._names: dict[tuple[Role, str | None], list[str]] = {}
        self.handlers: dict[type, Callable[[str, Any], None]] = {}
        # Until then it has content that no other node of its region may see.
        self.has_foreign_content_until_s = -inf

    def start(self) -> None:
        """Called once, after the first `on_members`."""

    def on_message(self, sender: str, message: Message) -> None:
        if handler := self.handlers.get(type(message)):
            handler(sender, message)

    def on_members(self, members: Mapping[str, Member]) -> None:
        """Takes the latest member list. It may list dead nodes, and does not change while the store is away."""
        self.members = members

    def reconfigure(self, fleet: Fleet) -> None:
        """The same fleet, with other tenants or objectives. A core that keeps anything from them extends this."""
        self.config = replace(self.config, fleet=fleet)

    def on_peer_down(self, name: str) -> None:
        """A connection to that node broke or was refused. A frozen or cut-off node gives no such sign."""

    def note_content(self, residency: Residency | None) -> None:
        """A scheduler calls it as each request comes, and then now and again for as long as it serves it."""
        if residency and not residency.allows(self.io.me.region):
            self.note_foreign_content()

    def note_foreign_content(self) -> None:
        self.has_foreign_content_until_s = self.io.now_s() + _FOREIGN_CONTENT_S

    def every(self, interval_s: float, callback: Callable[[], None]) -> None:
        """Repeats for ever, from a random phase so that nodes do not act in step."""

        def run() -> None:
            self.io.call_at(self.io.now_s() + self.in_step(interval_s), run)
            callback()

        self.io.call_at(self.io.now_s() + self.io.rng.random() * interval_s, run)

    def incarnation_of(self, name: str) -> int:
        """Returns 0 if it is not known."""
        member = self.members.get(name)
        return member.incarnation if member else 0

    def heard_of_s(self, member: Member) -> float:
        """When a member that reports to this node through another last did so. It then counts as heard."""
        return 0.0

    def region_of(self, name: str) -> str:
        """Empty for an unknown node, which is then treated as remote."""
        member = self.members.get(name)
        return member.region if member else ""

    def names_of(self, role: Role, region: str | None = None) -> list[str]:
        """Returns the names in order. They are worked out once for each member list."""
        if self._named_from is not self.members:
            self._named_from = self.members
            self._names = {}
        if (role, region) not in self._names:
            members = self.members.values()
            names = [m.name for m in members if m.role == role and region in (None, m.region)]
            self._names[role, region] = sorted(names)
        return self._names[role, region].copy()


def scheduler_names(fleet: Fleet, region: str) -> list[str]:
    return [f"{region}-scheduler-{n}" for n in range(fleet.region_named[region].schedulers)]


def recording_gates(fleet: Fleet, region: str) -> list[str]:
    """Returns the gates that only record: each whole three after a region's first two."""
    gates = fleet.region_named[region].gates if len(fleet.regions) > 1 else 0
    return [f"{region}-gate-{2 + n}" for n in range((gates - 2) // 3 * 3)]


def starting_nodes(fleet: Fleet) -> list[tuple[str, Role, str]]:
    """The name, role and region of each core that a fleet starts with."""
    nodes: list[tuple[str, Role, str]] = []
    for region in fleet.regions:
        place = region.name
        nodes += [(name, "scheduler", place) for name in scheduler_names(fleet, place)]
        if len(fleet.regions) > 1:
            nodes += [(f"{place}-gate-{n}", "link", place) for n in range(region.gates)]
        for n, name in enumerate(region.starting_pods):
            nodes.append((name, "prefill" if n < region.prefill_pods else "decode", place))
    for n in range(fleet.controllers):
        nodes.append((f"controller-{n}", "controller", fleet.regions[n % len(fleet.regions)].name))
    return nodes


def starting_model(fleet: Fleet, pod: str) -> ModelSpec:
    """The model that a simulated pod starts with. One that the fleet file does not name gets the default."""
    return fleet.starting_models.get(pod, fleet.default_model)


def engine_urls(fleet: Fleet) -> dict[str, str]:
    """Each real engine's URL, by the name of the pod that wraps it."""
    return {pod: url for place in fleet.regions for pod, url in place.engine_urls.items()}


def paced_regions(fleet: Fleet) -> list[str]:
    """Where each of a store node's paces leads: to each store node in turn, and then to each region with none."""
    regions = store_regions(fleet)
    return regions + [name for name in fleet.region_named if name not in regions]


def store_regions(fleet: Fleet) -> list[str]:
    """The region of each store node."""
    in_turn = (fleet.regions[n % len(fleet.regions)].name for n in range(fleet.stores))
    return list(fleet.store_regions or in_turn)
