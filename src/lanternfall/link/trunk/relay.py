"""Passes envelopes across a link in batches, and hands out those that come back.

Each end of a path is in its own relay's region, and a relay hands envelopes only to nodes of its region. So content
is never in a third.

An envelope has passed its sender's quota on the link, and a quota has room for a delay of `_FRESH_S`. A relay that
has stood still may hold older ones, which would enter the link together. It spends its own quota on those.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from math import inf

from msgspec.msgpack import encode

from lanternfall.link.pacer import Pacer
from lanternfall.protocol.node import Node
from lanternfall.protocol.trunks import Envelope, FromRelay, ToRelay, TrunkBatch, Unreached

Path = tuple[str, ...]  # Its two relays, the nearer first. The direct path has none.
DIRECT: Path = ()

SPACING_S = 0.02  # Between a trunk's writes.
_URGENT_SPACING_S = 0.005
_SLACK_S = 0.004
_FRESH_S = 0.1
_MAX_CATCH_UP_S = 0.5
# After such a stall, other nodes' envelopes that have waited are dropped, since they went again by another path.
_FROZEN_S = 3.0
_BATCH_BYTES = 64_000
_ENVELOPE_BYTES = 32  # Beside its names and its body.
_USED_FOR_S = 6.0


def size_of(envelope: Envelope) -> int:
    return len(envelope.body) + len(envelope.sender) + len(envelope.to) + _ENVELOPE_BYTES


@dataclass(slots=True)
class _Trunk:
    pacer: Pacer
    envelopes: list[Envelope] = field(default_factory=list)
    size_bytes: int = 0
    due_s: float = inf  # When those will be written.
    written_s: float = -inf


class Relay:
    def __init__(
        self, node: Node, pacer_to: Callable[[str], Pacer], take: Callable[[Path, list[Envelope]], None]
    ) -> None:
        """`take` gets the envelopes that are for this node itself."""
        self._node, self._io, self._pacer_to, self._take = node, node.io, pacer_to, take
        self._trunks: dict[str, _Trunk] = {}  # By partner.
        # By next hop, and then by the scheduler that has lately sent to it: the other relay, and when.
        self._users: dict[str, dict[str, tuple[str, float]]] = defaultdict(dict)
        self._awake_s = node.io.now_s()
        self._stale_until_s = self._frozen_until_s = -inf

    def note_time(self, now_s: float) -> None:
        """Call it well within every `_FRESH_S`."""
        stalled_s, self._awake_s = now_s - self._awake_s, now_s
        if stalled_s > _FRESH_S:
            self._stale_until_s = now_s + min(stalled_s, _MAX_CATCH_UP_S)
            if stalled_s > _FROZEN_S:
                self._frozen_until_s = now_s + _FRESH_S

    def sweep(self, now_s: float) -> None:
        for hop, users in list(self._users.items()):
            if all(now_s - used_s > _USED_FOR_S for _, used_s in users.values()):
                del self._users[hop]

    def on_to_relay(self, sender: str, message: ToRelay) -> None:
        now_s, envelope, me = self._io.now_s(), message.envelope, self._io.me
        self.note_time(now_s)
        if now_s < self._frozen_until_s and sender != me.name:
            return
        if (trunk := self._trunks.get(message.via)) is None:
            if (region := self._node.region_of(message.via)) in ("", me.region):
                self._hand_to(
                    sender, message.via, [Envelope(me.name, sender, encode(Unreached(message.via)))]
                )
                return
            trunk = self._trunks[message.via] = _Trunk(self._pacer_to(region))
        if self._is_scheduler(sender):
            self._users[message.via][sender] = message.via, now_s
        if message.is_paid and now_s >= self._stale_until_s:
            self._gather(trunk, message)
        else:
            trunk.pacer.call(size_of(envelope), self._gather, trunk, message)

    def _gather(self, trunk: _Trunk, message: ToRelay) -> None:
        partner, envelope = message.via, message.envelope
        if trunk.size_bytes + (size_bytes := size_of(envelope)) > _BATCH_BYTES:
            self._write(partner, trunk)
        spacing_s = _URGENT_SPACING_S if message.is_urgent else SPACING_S
        if (due_s := max(self._io.now_s(), trunk.written_s + spacing_s)) < trunk.due_s:
            trunk.due_s = due_s
            self._io.call_near(due_s, _SLACK_S, self._write_if_due, partner, trunk, due_s)
        trunk.envelopes.append(envelope)
        trunk.size_bytes += size_bytes

    def _write_if_due(self, partner: str, trunk: _Trunk, due_s: float) -> None:
        if trunk.due_s == due_s:
            self._write(partner, trunk)

    def _write(self, partner: str, trunk: _Trunk) -> None:
        if not trunk.envelopes:
            return
        batch, size_bytes, trunk.written_s = TrunkBatch(trunk.envelopes), trunk.size_bytes, self._io.now_s()
        late_s = trunk.written_s - trunk.due_s
        trunk.envelopes, trunk.size_bytes, trunk.due_s = [], 0, inf
        if late_s < _FRESH_S - SPACING_S:
            self._io.send(partner, batch)
        elif late_s < _FROZEN_S:
            trunk.pacer.call(size_bytes, self._io.send, partner, batch)
        elif own := [each for each in batch.envelopes if each.sender == self._io.me.name]:
            trunk.pacer.call(sum(map(size_of, own)), self._io.send, partner, TrunkBatch(own))

    def on_batch(self, partner: str, batch: TrunkBatch) -> None:
        now_s, me, members = self._io.now_s(), self._io.me, self._node.members
        self.note_time(now_s)
        by_recipient: dict[str, list[Envelope]] = defaultdict(list)
        for envelope in batch.envelopes:
            if now_s >= self._frozen_until_s or envelope.to == me.name:
                by_recipient[envelope.to].append(envelope)
        for to, envelopes in by_recipient.items():
            member = members.get(to)
            if member is None or member.region != me.region or member.ignores_trunks:
                for sender in dict.fromkeys([each.sender for each in envelopes]):
                    self._tell_far(sender, partner, to)
                continue
            if member.role != "scheduler":
                for envelope in envelopes:
                    self._users[to][envelope.sender] = partner, now_s
            self._hand_to(to, partner, envelopes)

    def on_peer_down(self, name: str) -> None:
        now_s, me = self._io.now_s(), self._io.me.name
        for scheduler, (partner, used_s) in self._users.pop(name, {}).items():
            if now_s - used_s > _USED_FOR_S:
                continue
            if partner == name:
                self._hand_to(scheduler, partner, [Envelope(me, scheduler, encode(Unreached(name)))])
            else:
                self._tell_far(scheduler, partner, name)

    def _tell_far(self, scheduler: str, partner: str, unreached: str) -> None:
        me = self._io.me.name
        if self._node.region_of(partner):
            envelope = Envelope(me, scheduler, encode(Unreached(unreached)))
            self.on_to_relay(me, ToRelay(partner, envelope, is_paid=False))

    def _hand_to(self, to: str, partner: str, envelopes: list[Envelope]) -> None:
        if to == self._io.me.name:
            self._take((to, partner), envelopes)
        else:
            self._io.send(to, FromRelay(partner, envelopes))

    def _is_scheduler(self, name: str) -> bool:
        member = self._node.members.get(name)
        return member is not None and member.role == "scheduler"
