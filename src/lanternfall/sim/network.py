"""Carries messages between hosts: at once inside a region, and over a shaped link between two."""

import msgspec

from lanternfall.model.fleet import BYTES_PER_S_PER_GBPS, Fleet
from lanternfall.model.messages import Bulk, Message
from lanternfall.sim.clock import Clock
from lanternfall.sim.host import Host

IN_REGION_DELAY_S = 0.0003


class Network:
    def __init__(self, fleet: Fleet, clock: Clock) -> None:
        self.hosts: dict[str, Host] = {}
        self.cut: set[tuple[str, str]] = set()  # Directed pairs of regions between which all is lost.
        self._fleet, self._clock = fleet, clock
        self._encode = msgspec.msgpack.Encoder().encode
        self._gbps = {pair: k.emulated_gbps or k.reserved_gbps for pair, k in fleet.link_between.items()}
        self._busy_until_s = dict.fromkeys(fleet.link_between, 0.0)

    def set_capacity(self, source: str, target: str, gbps: float) -> None:
        self._gbps[source, target] = gbps

    def send(self, sender: Host, to: str, message: Message) -> None:
        receiver = self.hosts.get(to)
        if receiver is None:
            return
        pair = sender.me.region, receiver.me.region
        if pair[0] == pair[1]:
            at_s = self._clock.now_s + IN_REGION_DELAY_S
        elif pair in self.cut or not self._gbps[pair]:
            return
        else:
            size_bytes = message.charged_bytes if isinstance(message, Bulk) else len(self._encode(message))
            start_s = max(self._clock.now_s, self._busy_until_s[pair])
            self._busy_until_s[pair] = start_s + size_bytes / (self._gbps[pair] * BYTES_PER_S_PER_GBPS)
            at_s = self._busy_until_s[pair] + self._fleet.delay_s(*pair)
        self._clock.call_at(at_s, self._arrive, sender, receiver, message)

    def _arrive(self, sender: Host, receiver: Host, message: Message) -> None:
        if receiver.running:
            receiver.node.on_message(sender.me.name, message)
        elif receiver.alive:
            receiver.run(receiver.node.on_message, (sender.me.name, message))
        else:
            self.reset(receiver, sender)

    def reset(self, dead: Host, peer: Host) -> None:
        """Tells `peer` that its connection to `dead` broke, if the news can get there."""
        pair = dead.me.region, peer.me.region
        if pair not in self.cut:
            at_s = self._clock.now_s + IN_REGION_DELAY_S + self._fleet.delay_s(*pair)
            self._clock.call_at(at_s, peer.run, peer.node.on_peer_down, (dead.me.name,))
