"""Carries messages between hosts: at once inside a region, and over an emulated link between two."""

from dataclasses import dataclass
from random import Random

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.link.pacer import FRAMING_BYTES, Pacer
from lanternfall.link.trunk.ends import TRUNKED
from lanternfall.protocol.links import Reading
from lanternfall.protocol.message import Bulk, Message
from lanternfall.protocol.trunks import TrunkBatch
from lanternfall_lab.emulation.link import EmulatedLink
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.connections import Connections
from lanternfall_lab.sim.host import Host

IN_REGION_DELAY_S = 0.0003
_FILLER = Message()  # No node has a handler for it.


@dataclass(frozen=True)
class Mischief:
    """The chance that a message, on any path, is lost, late (and so passed by others) or delivered twice."""

    rng: Random
    lost: float = 0.0
    late: float = 0.0
    repeated: float = 0.0
    max_late_s: float = 2.0

    def extra_delays_s(self) -> list[float]:
        """One for each copy that arrives."""
        draw = self.rng.random
        if draw() < self.lost:
            return []
        delays_s = [draw() * self.max_late_s if draw() < self.late else 0.0]
        if draw() < self.repeated:
            delays_s.append(draw() * self.max_late_s)
        return delays_s


class Network:
    def __init__(self, fleet: Fleet, clock: Clock) -> None:
        self.hosts: dict[str, Host] = {}
        self.cut: set[tuple[str, str]] = set()  # Directed pairs of regions between which all is lost.
        self.cut_nodes: list[tuple[str, str]] = []  # The same, of single nodes. Cuts may overlap.
        self.mischief: Mischief | None = None
        self.connections: Connections | None = None  # Without them, dials and packets cost nothing.
        self.links = {
            pair: EmulatedLink(fleet, link, lambda: clock.now_s, clock.call_at, self._deliver_at)
            for pair, link in fleet.link_between.items()
        }
        self._fleet, self._clock = fleet, clock
        self._encode = msgspec.msgpack.Encoder().encode

    def set_capacity(self, source: str, target: str, gbps: float) -> None:
        self.links[source, target].set_capacity(gbps)

    def readings(self) -> list[Reading]:
        return [link.reading() for link in self.links.values()]

    def send(self, sender: Host, to: str, message: Message) -> None:
        receiver = self.hosts.get(to)
        if receiver is None or (self.cut_nodes and (sender.me.name, to) in self.cut_nodes):
            return
        region = receiver.me.region
        if region == sender.me.region:
            at_s = self._clock.now_s + IN_REGION_DELAY_S
            if self.mischief is None:  # The hottest path of the simulator.
                self._clock.call_at(at_s, self._arrive, sender, receiver, message)
            else:
                self._deliver_at(at_s, sender, receiver, message)
        elif isinstance(message, Bulk):
            self._enter(message.charged_bytes, True, sender, receiver, message)
        elif not (type(message) in TRUNKED and sender.trunk_end and sender.trunk_end.take(to, message)):
            size_bytes = len(self._encode(message))
            entry = size_bytes + FRAMING_BYTES, False, sender, receiver, message
            if isinstance(message, TrunkBatch):
                self._enter(*entry)
            else:
                self.pacer(sender, region).send(size_bytes, *entry)

    def pacer(self, sender: Host, region: str) -> Pacer:
        if region not in sender.pacers:
            sender.pacers[region] = Pacer(sender, self._fleet, region, self._enter, None, self._enter_piece)
        return sender.pacers[region]

    def _enter_piece(
        self,
        start: int,
        end: int,
        size_bytes: int,
        bulk: bool,
        sender: Host,
        receiver: Host,
        message: Message,
    ) -> None:
        """The message arrives with its last piece."""
        is_last = end + FRAMING_BYTES == size_bytes
        self._enter(end - start + FRAMING_BYTES, bulk, sender, receiver, message if is_last else _FILLER)

    def _enter(self, size_bytes: int, bulk: bool, sender: Host, receiver: Host, message: Message) -> None:
        pair = sender.me.region, receiver.me.region
        now_s, entry = self._clock.now_s, (pair, size_bytes, bulk, (sender, receiver, message))
        self.links[pair].meter.add(size_bytes, now_s, now_s)
        if self.connections and not bulk:
            self.connections.write(sender.me, receiver.me, size_bytes, self._cross, *entry)
        else:
            self._cross(*entry)

    def _cross(
        self, pair: tuple[str, str], size_bytes: int, bulk: bool, item: tuple[Host, Host, Message]
    ) -> None:
        if pair not in self.cut and not self.links[pair].is_full(bulk):
            self.links[pair].enter(self._clock.now_s, size_bytes, bulk, item)

    def _deliver_at(self, at_s: float, sender: Host, receiver: Host, message: Message) -> None:
        for delay_s in self.mischief.extra_delays_s() if self.mischief else (0.0,):
            self._clock.call_at(at_s + delay_s, self._arrive, sender, receiver, message)

    def _arrive(self, sender: Host, receiver: Host, message: Message) -> None:
        if receiver.running:
            receiver.node.on_message(sender.me.name, message)
        elif receiver.alive:
            receiver.run(receiver.node.on_message, (sender.me.name, message))
        elif (
            self.mischief and (heir := self.hosts.get(receiver.me.name)) and heir.alive and heir.node.members
        ):
            self._arrive(sender, heir, message)  # So late that it reaches the next incarnation.
        else:
            self.reset(receiver, sender)

    def reset(self, dead: Host, peer: Host) -> None:
        """Tells `peer` that its connection to `dead` broke, if the news can get there."""
        pair = dead.me.region, peer.me.region
        if pair not in self.cut and (dead.me.name, peer.me.name) not in self.cut_nodes:
            at_s = self._clock.now_s + IN_REGION_DELAY_S + self._fleet.delay_s(*pair)
            self._clock.call_at(at_s, peer.run, peer.on_peer_down, (dead.me.name,))
