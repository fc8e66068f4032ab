"""The two ends of a path: they put a stream's messages in envelopes, and take them out.

Each end keeps what it has sent in the last few seconds. When a path fails, both send that again by the new one, and
each drops what it has had already. So a relay's failure is a delay, and no core hears of it.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Any, Union

from msgspec import msgpack

from lanternfall.link.pacer import FRAMING_BYTES, Pacer
from lanternfall.link.trunk.paths import IN_USE_S, PathChooser, trunks_to
from lanternfall.link.trunk.relay import DIRECT, Path, Relay, size_of
from lanternfall.protocol import attempts, pieces, serving
from lanternfall.protocol.message import Bulk, Message
from lanternfall.protocol.node import POD_ROLES, Member, Node
from lanternfall.protocol.trunks import (
    Envelope,
    FromRelay,
    Reroute,
    ToRelay,
    TrunkBatch,
    TrunkEcho,
    TrunkProbe,
    Unreached,
)
from lanternfall.protocol.versions import all_kinds

# Reports and registrations go directly, since their connections show who is alive.
TRUNKED = frozenset(
    kind
    for kind in all_kinds()
    if kind.__module__ in (serving.__name__, attempts.__name__, pieces.__name__)
    and not (kind.stays_in_region or issubclass(kind, Bulk))
)
# A search for a pod with room may take several of these in turn, all before its first token is due.
_URGENT = serving.Offer, serving.Declined
_KINDS: Any = Union[(*TRUNKED, TrunkProbe, TrunkEcho, Reroute, Unreached)]
_encode, _decode = msgpack.Encoder().encode, msgpack.Decoder(_KINDS).decode

_TICK_S = 0.06
_SWEEP_S = 1.0
_KEPT_S = 3.0
_UNHEARD_S = (
    15.0  # By then a pod has stopped a silent scheduler's streams, so a slow link makes it dial nobody.
)
_REMEMBERED_S = 10.0  # At least: a peer that is not in use, and the numbers of its messages.

Deliver = Callable[[str, Message], None]


@dataclass(slots=True, eq=False)
class _Peer:
    name: str
    pacer: Pacer
    region: str
    used_s: float = -inf
    sent: deque[tuple[float, Envelope]] = field(default_factory=deque)
    incarnation: int = 0
    seen: set[int] = field(default_factory=set)
    seen_before: set[int] = field(default_factory=set)
    is_direct: bool = False  # For a pod that the far relay does not reach.
    # For a scheduler: its path, and the number and the time of the message that showed it.
    path: Path = DIRECT
    path_number: int = 0
    path_s: float = -inf

    def is_new(self, envelope: Envelope) -> bool:
        if envelope.incarnation != self.incarnation:
            self.incarnation, self.path_number = envelope.incarnation, 0
            self.seen, self.seen_before = set(), set()
        if envelope.number in self.seen or envelope.number in self.seen_before:
            return False
        self.seen.add(envelope.number)
        return True


class TrunkEnd:
    """A runtime offers it each message of a `TRUNKED` kind, and sends those that it does not take."""

    def __init__(self, node: Node, pacer_to: Callable[[str], Pacer], deliver: Deliver) -> None:
        self._node, self._io, self._pacer_to, self._deliver = node, node.io, pacer_to, deliver
        self._peers: dict[str, _Peer] = {}
        self._number = 0
        self._aged_s = node.io.now_s()
        self.handlers: dict[type, Callable[[str, Any], None]] = {FromRelay: self._on_from_relay}

    def take(self, to: str, message: Message) -> bool:
        raise NotImplementedError

    def relays_to(self, name: str) -> bool:
        return name in self._peers and self._path_to(self._peers[name]) != DIRECT

    def on_peer_down(self, name: str) -> None:
        """As for a core."""

    def _path_to(self, peer: _Peer) -> Path:
        raise NotImplementedError

    def _receive(self, path: Path, envelope: Envelope, message: Message) -> None:
        raise NotImplementedError

    def _peer(self, name: str, region: str) -> _Peer:
        if (peer := self._peers.get(name)) is None:
            if not self._peers:
                self._io.call_at(self._io.now_s() + _SWEEP_S, self._sweep)
            peer = self._peers[name] = _Peer(name, self._pacer_to(region), region, self._io.now_s())
        return peer

    def _sweep(self) -> None:
        now_s = self._io.now_s()
        if is_aging := now_s - self._aged_s > _REMEMBERED_S:
            self._aged_s = now_s
        for name, peer in list(self._peers.items()):
            while peer.sent and now_s - peer.sent[0][0] > _KEPT_S:
                peer.sent.popleft()
            if is_aging:
                peer.seen, peer.seen_before = set(), peer.seen
            if now_s - peer.used_s > _REMEMBERED_S:
                del self._peers[name]
        if self._peers:
            self._io.call_near(now_s + _SWEEP_S, _SWEEP_S, self._sweep)

    def _numbered(self, to: str, message: Message) -> Envelope:
        self._number += 1
        return Envelope(self._io.me.name, to, _encode(message), self._io.me.incarnation, self._number)

    def _send(self, peer: _Peer, message: Message, now_s: float) -> Envelope:
        peer.used_s = now_s
        peer.sent.append((now_s, envelope := self._numbered(peer.name, message)))
        self._post(peer.pacer, self._path_to(peer), envelope, is_urgent=type(message) in _URGENT)
        return envelope

    def _send_again(self, peer: _Peer, missed_s: float) -> None:
        since_s = self._io.now_s() - missed_s
        for envelope in [each for sent_s, each in peer.sent if sent_s > since_s]:
            self._post(peer.pacer, self._path_to(peer), envelope)

    def _signal(self, region: str, path: Path, to: str, message: Message) -> None:
        self._post(self._pacer_to(region), path, Envelope(self._io.me.name, to, _encode(message)))

    def _post(self, pacer: Pacer, path: Path, envelope: Envelope, *, is_urgent: bool = False) -> None:
        if not path:
            self._io.send(envelope.to, FromRelay("", [envelope]))
        elif (size_bytes := size_of(envelope)) + FRAMING_BYTES <= pacer.burst_bytes:
            pacer.call(
                size_bytes,
                self._to_relay,
                path[0],
                ToRelay(path[1], envelope, is_paid=True, is_urgent=is_urgent),
            )
        else:
            self._to_relay(path[0], ToRelay(path[1], envelope, is_paid=False))

    def _to_relay(self, relay: str, message: ToRelay) -> None:
        self._io.send(relay, message)

    def _on_from_relay(self, relay: str, message: FromRelay) -> None:
        self._open((relay, message.via) if message.via else DIRECT, message.envelopes)

    def _open(self, path: Path, envelopes: list[Envelope]) -> None:
        for envelope in envelopes:
            try:
                message = _decode(envelope.body)
            except (ValueError, RecursionError):  # It is of a newer kind, or malformed, and so as if lost.
                continue
            self._receive(path, envelope, message)

    def _is_far(self, region: str) -> bool:
        return (self._io.me.region, region) in self._node.config.fleet.link_between


class PodEnd(TrunkEnd):
    def take(self, to: str, message: Message) -> bool:
        peer = self._peers.get(to)
        if peer is None or not self._path_to(peer):
            return False
        if message.residency and not message.residency.allows(peer.region):
            return False
        self._send(peer, message, self._io.now_s())
        return True

    def _path_to(self, peer: _Peer) -> Path:
        """Its scheduler watches a path only while that is in use, and its word to leave one may have been lost."""
        now_s = self._io.now_s()
        if now_s - peer.used_s > IN_USE_S or now_s - peer.path_s > _UNHEARD_S:
            peer.path = DIRECT
        return peer.path

    def _receive(self, path: Path, envelope: Envelope, message: Message) -> None:
        if not self._is_far(region := self._node.region_of(envelope.sender)):
            if path and envelope.number:  # A direct connection's handshake will say who it is.
                reply = Envelope(self._io.me.name, envelope.sender, _encode(Unreached(self._io.me.name)))
                self._to_relay(path[0], ToRelay(path[1], reply, is_paid=False))
            return
        if isinstance(message, TrunkProbe):
            self._signal(region, path, envelope.sender, TrunkEcho(message.asked_s))
            return
        peer = self._peer(envelope.sender, region)
        if not (envelope.number and peer.is_new(envelope)):
            return
        peer.used_s = self._io.now_s()
        if envelope.number > peer.path_number:
            peer.path, peer.path_number, peer.path_s = path, envelope.number, peer.used_s
        if isinstance(message, Reroute):
            self._send_again(peer, message.missed_s)
        else:
            self._deliver(peer.name, message)


class SchedulerEnd(TrunkEnd):
    """It is also a relay, for whoever names it as one."""

    def __init__(self, node: Node, pacer_to: Callable[[str], Pacer], deliver: Deliver) -> None:
        super().__init__(node, pacer_to, deliver)
        fleet, here = node.config.fleet, node.io.me.region
        self._relay = Relay(node, pacer_to, self._open)
        self.handlers |= {ToRelay: self._relay.on_to_relay, TrunkBatch: self._relay.on_batch}
        self.choosers = {
            region: PathChooser(
                fleet.rtt_s(here, region), partial(self._probe, region), partial(self._on_change, region)
            )
            for region in fleet.region_named
            if region != here
        }
        self._schedulers: list[Member] = []
        self._is_own_relay = False
        self._reviewed_s = -inf
        if not node.config.is_founding:  # Pods may still be sending its last run's streams.
            node.note_foreign_content()
        self._io.call_at(self._io.now_s(), self._tick)

    def take(self, to: str, message: Message) -> bool:
        if member := self._node.members.get(to):
            if member.role not in POD_ROLES or member.ignores_trunks:
                return False
            region = member.region
        else:  # The far relay knows every pod of its region, and says so if this is not one.
            region = to.rpartition("-pod-")[0]
        if (chooser := self.choosers.get(region)) is None:
            return False
        now_s = self._io.now_s()
        if residency := message.residency:
            if not residency.allows(region):
                return False
            self._node.note_content(residency)
        if now_s < self._node.has_foreign_content_until_s and not self._is_own_relay:
            self._review(now_s)
        if not chooser.path or (peer := self._peer(to, region)).is_direct:
            return False
        chooser.note_sent(now_s)
        envelope = self._send(peer, message, now_s)
        if isinstance(message, serving.Attach) and message.claim:  # The scheduler that failed may be a relay.
            for path in chooser.other_trunks():
                self._post(peer.pacer, path, envelope)
            self._io.call_at(now_s + chooser.answer_s, self._claim_directly, peer, envelope, now_s)
        return True

    def _claim_directly(self, peer: _Peer, claim: Envelope, sent_s: float) -> None:
        """A pod does not wait for a claim as long as it takes to leave both trunks."""
        if self.choosers[peer.region].allow_direct_claim(sent_s, self._io.now_s()):
            self._post(peer.pacer, DIRECT, claim)

    def on_peer_down(self, name: str) -> None:
        self._relay.on_peer_down(name)
        for chooser in self.choosers.values():
            chooser.on_unreached(name, self._io.now_s())

    def _path_to(self, peer: _Peer) -> Path:
        return DIRECT if peer.is_direct else self.choosers[peer.region].path

    def _to_relay(self, relay: str, message: ToRelay) -> None:
        if relay == self._io.me.name:
            self._relay.on_to_relay(relay, message)
        else:
            self._io.send(relay, message)

    def _tick(self) -> None:
        now_s = self._io.now_s()
        self._io.call_near(now_s + _TICK_S, -_TICK_S / 2, self._tick)
        self._relay.note_time(now_s)
        if now_s - self._reviewed_s > _SWEEP_S:
            self._review(now_s)
        for chooser in self.choosers.values():
            chooser.tick(now_s)

    def _review(self, now_s: float) -> None:
        """Content that is bound elsewhere may be at the scheduler that its client chose, but not at a neighbour."""
        node, me, self._reviewed_s = self._node, self._io.me, now_s
        self._relay.sweep(now_s)
        schedulers = [node.members[name] for name in node.names_of("scheduler")]
        is_own_relay = now_s < node.has_foreign_content_until_s
        if (schedulers, is_own_relay) == (self._schedulers, self._is_own_relay):
            return
        self._schedulers, self._is_own_relay = schedulers, is_own_relay
        able = [each for each in schedulers if not is_own_relay or each.region != me.region]
        for region, chooser in self.choosers.items():
            chooser.set_trunks(trunks_to(node.config.fleet, me, region, able), now_s)
            if is_own_relay:
                chooser.replace_near_relay(me.name, now_s)

    def _probe(self, region: str, path: Path) -> None:
        probe, members = TrunkProbe(self._io.now_s()), self._node.members
        if path:
            self._signal(region, path, path[1], probe)
            return
        if peers := [each for each in self._peers_in(region) if each.name in members or each.seen]:
            self._signal(region, path, max(peers, key=lambda peer: peer.used_s).name, probe)
        # That pod may have failed with the relays. To ask more pods would add dials to a link that may be full.
        able = [each.name for each in self._schedulers if each.region == region and not each.ignores_trunks]
        others = [name for name in able if not self.choosers[region].is_relay(name)]
        for name in dict.fromkeys(others[:1] + others[-1:]):
            self._signal(region, path, name, probe)

    def _peers_in(self, region: str) -> list[_Peer]:
        return [peer for peer in self._peers.values() if peer.region == region and not peer.is_direct]

    def _on_change(self, region: str, missed_s: float) -> None:
        for peer in self._peers_in(region):
            self._reroute(peer, missed_s)

    def _reroute(self, peer: _Peer, missed_s: float) -> None:
        self._post(peer.pacer, self._path_to(peer), self._numbered(peer.name, Reroute(missed_s)))
        self._send_again(peer, missed_s)

    def _on_unreached_pod(self, peer: _Peer) -> None:
        """Its own dial then shows whether the pod is down."""
        member, peer.is_direct = self._node.members.get(peer.name), True
        if member and not member.ignores_trunks:
            self._reroute(peer, _KEPT_S)
        else:  # It may not be able to open an envelope.
            for _, envelope in list(peer.sent):
                self._io.send(peer.name, _decode(envelope.body))

    def _receive(self, path: Path, envelope: Envelope, message: Message) -> None:
        region, now_s = self._node.region_of(path[1] if path else envelope.sender), self._io.now_s()
        if (chooser := self.choosers.get(region)) is None:
            return
        chooser.heard_any_s = now_s
        if envelope.number:
            if (peer := self._peer(envelope.sender, region)).is_new(envelope):
                if not peer.is_direct:
                    peer.used_s = now_s
                if path == chooser.path:
                    chooser.note_message(now_s)
                self._deliver(peer.name, message)
        elif isinstance(message, TrunkProbe):
            self._signal(region, path, envelope.sender, TrunkEcho(message.asked_s))
        elif isinstance(message, TrunkEcho):
            if not (self._is_own_relay and path and path[0] != self._io.me.name):
                chooser.on_echo(path, message.asked_s, now_s)
        elif isinstance(message, Unreached):
            chooser.on_unreached(message.name, now_s)
            if path == chooser.path and (pod := self._peers.get(message.name)) and not pod.is_direct:
                self._on_unreached_pod(pod)


def trunk_end_for(node: Node, pacer_to: Callable[[str], Pacer], deliver: Deliver) -> TrunkEnd | None:
    """Adds its handlers to the node's. A fleet of one region has none."""
    role = node.io.me.role
    if len(node.config.fleet.regions) < 2 or role not in ("scheduler", *POD_ROLES):
        return None
    end = (SchedulerEnd if role == "scheduler" else PodEnd)(node, pacer_to, deliver)
    node.handlers |= end.handlers
    return end
