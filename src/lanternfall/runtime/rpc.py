"""A live node's I/O: messages over TCP, and timers on the event loop.

A core never waits for the network. Sending only queues a message, and if its connection fails the message is lost
and the core hears that the peer is down. Nothing is retried here, because only the core knows what is still worth
saying.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass
from random import Random
from time import monotonic
from typing import Any

import msgspec

from lanternfall.config.catalog import mark_of, meaning_marks
from lanternfall.link.pacer import Pacer, QuotaLease
from lanternfall.link.trunk.ends import TRUNKED, TrunkEnd, trunk_end_for
from lanternfall.protocol.links import MAX_PARCEL_BYTES
from lanternfall.protocol.message import Bulk, Message
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Member, Node, Store
from lanternfall.protocol.trunks import TrunkBatch
from lanternfall.protocol.versions import is_of_a_newer_kind, message_decoder
from lanternfall.runtime.connection import (
    HANDSHAKE_S,
    MAX_FRAME_BYTES,
    MAX_MEANINGS,
    Bodies,
    Channel,
    Handshake,
    ProtocolError,
    frame,
    padded,
)
from lanternfall.runtime.member_list import MemberList, Start
from lanternfall.runtime.outbox import MAX_QUEUED_BYTES, Caller, Outbox, Route, split_address
from lanternfall.runtime.process import in_step
from lanternfall.runtime.registry.scope import Scope
from lanternfall.runtime.timers import Timers
from lanternfall.runtime.tls import LOOPS_READ_BYTES, Tls, key_for, listen, signed_line

log = logging.getLogger(__name__)

# Connections that have not finished the handshake. Beyond this the oldest is dropped.
_MAX_UNAUTHENTICATED = 1024
_TOO_OLD = "a cluster that takes no release before 0.4.0"  # The caller prints it as its successor's address.
_DIAL_ROUND_TRIPS, _DIAL_SLACK_S = 3, 0.2
_LOOK_UP_S = 1.0
_MAX_LOOK_UPS = 256
# A connection carries a window for each round trip, and Linux's largest send buffer is by default 4 MiB. So real KV
# cache takes as many connections as its link needs. See journal/the-shelf.md.
_MAX_BULK_CONNECTIONS = 32
# A little loss keeps one connection's window small, so a trunk may take more. See journal/trunks.md.
_MAX_SPARE_CONNECTIONS = 15
_MAX_HELD_FRAMES = 16  # For each pod whose address is being looked up.


@dataclass(frozen=True)
class IdleLimits:
    """How long a connection may go unused, in both directions, before its caller closes it."""

    unused_s: float = 60.0
    sweep_s: float = 3.0


class SocketIO:
    """The `NodeIO` of a real process: messages over TCP, and timers on the event loop.

    This is the hot path. A send is one encode and a list append; each peer then gets one write at the end of the
    core's *turn*, which is one read or the timers that are due. A core's exception is logged and counted, since
    one bad message must not end every stream on the node.
    """

    def __init__(
        self,
        me: Member,
        config: ClusterConfig,
        store: Store,
        known: Iterable[Member] = (),
        via: Mapping[str, str] | None = None,
        tls: Tls | None = None,
        is_dynamic: bool = False,
        idle_limits: IdleLimits | None = None,
    ) -> None:
        self.me, self.store, self.rng = me, store, Random()
        self._node = Node(self, config)  # Until `open`.
        self.scope = Scope(config.fleet, me)
        self.member_list = MemberList(
            me, known, self._heard_at_s, config.fleet.region_named, self.scope.watches
        )
        self.look_up: Callable[[str], None] | None = None  # Asks for the address of an unlisted name.
        self._held: dict[str, list[Message]] = {}  # By name: the messages that wait for a look-up.
        self._idle_limits = idle_limits or IdleLimits()
        self.troubles: Counter[str] = Counter()
        self.sent_messages = self.received_messages = 0
        self._fleet, self._via, self._tls = config.fleet, via or {}, tls
        self._secret = config.secret
        self._loop = asyncio.get_running_loop()
        self._timers = Timers(self._on_core_error, self._begin_turn, self._flush)
        self.call_at, self.call_near = self._timers.call_at, self._timers.call_near
        self.before_turn: Callable[[], None] | None = None  # For an observer that must not wake the node.
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode: Callable[[bytes | memoryview], Message] = message_decoder().decode
        key = key_for("peers", config.secret).encode()
        self._caller = Caller(
            me,
            key,
            tls.dialling if tls else None,
            self._on_open,
            self._on_down,
            self._on_replaced,
            self._on_frames,
            self._on_caller_lost,
            self._channel_to_borrow,
            meanings=self._meanings,
            check=self._require_same_meanings,
        )
        self._marked = self._fleet, meaning_marks(self._fleet)
        self._is_among_older = False
        self._rivals: set[Member] = set()  # Schedulers with another version of one of this node's models.
        self._outboxes: dict[str, Outbox] = {}
        # Apart, so that tokens never wait behind KV cache. Each of these tables has one connection to a peer.
        self._bulk_outboxes: list[dict[str, Outbox]] = [
            {} for _ in range(_MAX_BULK_CONNECTIONS if self._fleet.kv_crosses_regions else 1)
        ]
        self._spare_outboxes: list[dict[str, Outbox]] = [{} for _ in range(_MAX_SPARE_CONNECTIONS)]
        self._tables = [self._outboxes, *self._bulk_outboxes, *self._spare_outboxes]
        remote_regions = self._fleet.region_named.keys() - {me.region}
        self._crowding = 1.0  # The region's pods, for each that its links have a quota for.
        self.quota_lease = QuotaLease(self, self._fleet) if is_dynamic else None
        self.pacers = {
            region: Pacer(self, self._fleet, region, self._post, self.quota_lease, self._post_piece)
            for region in remote_regions
        }
        self.trunk_end: TrunkEnd | None = None
        self._unflushed: list[Outbox] = []
        self._is_flush_due = False
        self._unauthenticated: dict[Channel, None] = {}
        self._callers: dict[str, set[Channel]] = {}  # Every connection on which a peer may speak.
        self._stated_counts: set[tuple[int, ...]] = set()
        self._divide_links()
        self._changes_told = 0
        self._closed = False

    now_s = staticmethod(time.monotonic)

    async def open(self, node: Node, bind_host: str) -> None:
        """Listens, and starts the core. Until then no peer is heard."""
        self._node = node
        port, tls = split_address(self.me.address)[1], self._tls.for_peers if self._tls else None
        self._server, _ = await listen(
            self._accept, bind_host, port, tls, _MAX_UNAUTHENTICATED, LOOPS_READ_BYTES
        )
        self.trunk_end = trunk_end_for(node, self.pacers.__getitem__, self._deliver)
        node.on_members(dict(self.member_list.members))
        node.start()
        self._close_idle()

    def close(self) -> None:
        self._flush()
        self._closed = True
        self._timers.close()
        self._server.close()
        for outbox in self._all_outboxes():
            outbox.close()
        for channel in (
            *self._unauthenticated,
            *(c for channels in self._callers.values() for c in channels),
        ):
            channel.drop(ConnectionAbortedError())

    def send(self, to: str, message: Message) -> None:
        self.broadcast((to,), message)

    def broadcast(self, to: Iterable[str], message: Message) -> None:
        try:
            if (end := self.trunk_end) and type(message) in TRUNKED:
                to = [name for name in to if not end.take(name, message)]
                if not to:
                    return
            framed = frame(self._encode(message))
        except (TypeError, ValueError, OverflowError):
            self._on_core_error()
            return
        if len(framed) > MAX_FRAME_BYTES:
            self.troubles["oversized_message"] += 1
            return
        for name in to:
            outbox = self._outboxes.get(name) or self._new_outbox(name, self._outboxes, weight=1)
            if outbox is None:
                self._hold(name, message)
            elif message.residency and not message.residency.allows(outbox.peer.region):
                self._withhold(name, message)
            elif outbox.peer.region == self.me.region:
                self._post(outbox, framed)
            elif message.stays_in_region:
                self._withhold(name, message)
            elif isinstance(message, Bulk):
                self._post_bulk(name, framed, message.charged_bytes)
            elif isinstance(message, TrunkBatch):
                self._post(self._freest_of_trunk(outbox), framed)
            else:
                self._pass_on(outbox, framed)

    def _freest_of_trunk(self, first: Outbox) -> Outbox:
        """Returns the first connection on which nothing waits. If there is none, it dials one more."""
        best, least_bytes, name = first, first.waiting_bytes(), first.peer.name
        for spares in self._spare_outboxes if first.is_open else ():
            if not (least_bytes and (spare := spares.get(name) or self._new_outbox(name, spares, weight=1))):
                break
            if not spare.is_open:
                spare.dial()
                break
            if (waiting_bytes := spare.waiting_bytes()) < least_bytes:
                best, least_bytes = spare, waiting_bytes
        return best

    def _withhold(self, to: str, message: Message) -> None:
        """The last check of residency. Only a bug reaches it, and its sender sees a lost message."""
        if not self.troubles["withheld_content"]:
            log.error("withheld a %s from %s, where its content may not go", type(message).__name__, to)
        self.troubles["withheld_content"] += 1

    def ready_for_bulk(self, to: str) -> bool:
        outboxes = self._bulk_outboxes_to(to)
        for outbox in outboxes:
            outbox.dial()
        return any(outbox.is_open for outbox in outboxes)

    def dial(self, to: str) -> None:
        """Makes this node known to a member, by the handshake alone."""
        if outbox := self._outboxes.get(to) or self._new_outbox(to, self._outboxes, weight=1):
            outbox.dial()

    @property
    def connections(self) -> int:
        return len(
            {each.channel for each in self._all_outboxes() if each.is_open}.union(*self._callers.values())
        )

    def _all_outboxes(self) -> list[Outbox]:
        return [outbox for outboxes in self._tables for outbox in outboxes.values()]

    def unreached(self) -> set[str]:
        """Returns the members that this node has lately had something for, and has no connection to."""
        return {name for name, outbox in self._outboxes.items() if not outbox.is_open}

    def caller_named(self, name: str) -> Member | None:
        latest = self._latest_channel_of(name)
        return latest.peer if latest else None

    def _latest_channel_of(self, name: str) -> Channel | None:
        return max(self._callers.get(name, ()), key=lambda channel: channel.heard_at_s, default=None)

    def heard_lately(self) -> list[str]:
        members, now_s = self.member_list.members, monotonic()
        return [n for n in self._callers if n in members and self.member_list.hears(members[n], now_s)]

    def notify_members(self) -> None:
        """Tells the core if the membership has changed, and hangs up on those who have gone."""
        if self._changes_told == self.member_list.changes:
            return
        self._changes_told, members = self.member_list.changes, self.member_list.members
        superseded, self.member_list.superseded = self.member_list.superseded, set()
        for outboxes in self._tables:
            for name in superseded & outboxes.keys():
                if outboxes[name].peer != members.get(name):
                    outboxes.pop(name).close()
        for name in [name for name in superseded if name in self._callers and name not in members]:
            # If it wakes it must shake hands again, and so be known again.
            for channel in self._callers[name]:
                channel.drop(ConnectionAbortedError())
        self._divide_links()
        for name in self._held.keys() & members.keys():
            if self._outboxes.get(name) or self._new_outbox(name, self._outboxes, weight=1):
                for message in self._held.pop(name):
                    self.send(name, message)
        self._tell(self._node.on_members, dict(members))

    def _hold(self, name: str, message: Message) -> None:
        if self.look_up and name not in self._held and len(self._held) < _MAX_LOOK_UPS:
            self._held[name] = []
            self.call_at(monotonic() + _LOOK_UP_S, self._end_look_up, name, self._held[name])
            self.look_up(name)
        held = self._held.get(name)
        if held is None or len(held) >= _MAX_HELD_FRAMES or isinstance(message, Bulk):
            self.troubles["unknown_peer"] += 1
        else:
            held.append(message)

    def _end_look_up(self, name: str, held: list[Message]) -> None:
        if self._held.get(name) is held:
            self.troubles["unknown_peer"] += len(self._held.pop(name))

    def _close_idle(self) -> None:
        """Only a caller ends a connection, since a listener's doing so unasked would read as its death."""
        limit_s, sweep_s, now_s = self._idle_limits.unused_s, self._idle_limits.sweep_s, monotonic()
        self.call_at(now_s + in_step(sweep_s), self._close_idle)
        for outboxes in self._tables:
            for name, outbox in list(outboxes.items()):
                outbox.idle_s += sweep_s
                is_idle = outbox.idle_s > limit_s and now_s - self._heard_at_s(outbox.peer) > limit_s
                if is_idle and outbox.has_room(MAX_QUEUED_BYTES):
                    outboxes.pop(name).close(is_idle=True)
        for name in self.member_list.outsiders().difference(*self._tables, self._callers):
            self.member_list.forget(name)
        self.notify_members()

    def _pass_on(self, outbox: Outbox, framed: bytes) -> None:
        if outbox.is_open and outbox.peer.region != self.me.region:
            self.pacers[outbox.peer.region].send(len(framed), outbox, framed)
        else:  # Over a link it is paced once the connection opens, or all that waited would go in one burst.
            self._post(outbox, framed)

    def _divide_links(self) -> None:
        counts = set(+self.member_list.sender_counts)
        crowding, region = 1.0, self._fleet.region_named[self.me.region]
        if self.me.role in POD_ROLES and not self.quota_lease:
            crowding = max(self.member_list.pods_here / max(region.quota_pods, 1), 1.0)
        if (counts, crowding) != (self._stated_counts, self._crowding):
            self._stated_counts, self._crowding = counts, crowding
            for pacer in self.pacers.values():
                pacer.make_room_for(counts, crowding)

    def _bulk_outboxes_to(self, name: str) -> list[Outbox]:
        fleet, peer, count = self._fleet, self.member_list.members.get(name), 1
        if peer and fleet.kv_crosses_regions and self.me.role in POD_ROLES:
            link = fleet.link_between[self.me.region, peer.region]
            count += int(link.reserved_bytes_per_s * fleet.rtt_s(link.source, link.target) / MAX_PARCEL_BYTES)
        found = [
            each.get(name) or self._new_outbox(name, each, fleet.bulk_shrink)
            for each in self._bulk_outboxes[:count]
        ]
        return [outbox for outbox in found if outbox]

    def _post_bulk(self, name: str, framed: bytes, charged_bytes: int) -> None:
        shrink = self._fleet.bulk_shrink
        outbox = min(self._bulk_outboxes_to(name), key=Outbox.bytes_in_flight, default=None)
        if outbox and outbox.has_room(charged_bytes // shrink):
            self._post(outbox, padded(framed, charged_bytes // shrink))
        else:
            self.troubles["full_queue"] += 1

    def _post(self, outbox: Outbox, framed: bytes) -> None:
        size_bytes = len(framed)
        if outbox.queued_bytes + size_bytes > MAX_QUEUED_BYTES and not outbox.has_room(size_bytes):
            self.troubles["full_queue"] += 1
            return
        if not outbox.frames:  # Otherwise a flush is due already, or follows the handshake.
            if not self._is_flush_due:
                self._is_flush_due = True
                self._loop.call_soon(self._flush)
            self._unflushed.append(outbox)
        outbox.frames.append(framed)
        outbox.queued_bytes += size_bytes
        self.sent_messages += 1

    def _post_piece(self, start: int, end: int, outbox: Outbox, framed: bytes) -> None:
        """The rest of a frame is dropped if its connection breaks, since the next would read it as a new one."""
        if not start:
            outbox.takes_pieces = outbox.is_open and outbox.has_room(len(framed))
        if outbox.takes_pieces:
            self._post(outbox, framed[start:end])

    def _begin_turn(self) -> None:
        if self._unflushed:  # What was sent outside a turn must not wait for this one's work.
            self._flush()
        if self.before_turn:
            self.before_turn()
        self._is_flush_due = True

    def _flush(self) -> None:
        unflushed, self._unflushed, self._is_flush_due = self._unflushed, [], False
        if not self._closed:
            for outbox in unflushed:
                outbox.flush()

    def _new_outbox(self, name: str, outboxes: dict[str, Outbox], weight: int) -> Outbox | None:
        peer = self.member_list.members.get(name)
        if peer is None:
            return None
        route = Route(peer.address)
        if emulator := self._via.get(peer.region):
            host, port = split_address(peer.address)
            route = Route(
                emulator, signed_line(f"{self.me.region} {host} {port} {weight}".encode(), self._secret)
            )
        outboxes[name] = Outbox(self._caller, peer, route)
        return outboxes[name]

    def _accept(self) -> Channel:
        if len(self._unauthenticated) >= _MAX_UNAUTHENTICATED:
            oldest = next(iter(self._unauthenticated))
            del self._unauthenticated[oldest]
            oldest.drop(TimeoutError())
        handshake = Handshake(
            self._caller.key, self.me, None, self._successor_of, self._caller.started_at_s, self._meanings()
        )
        channel = Channel(handshake, self._on_caller_proven, self._on_frames, self._on_caller_lost)
        self._unauthenticated[channel] = None
        return channel

    def _on_caller_proven(self, channel: Channel, peer: Member) -> None:
        self._unauthenticated.pop(channel, None)
        if peer.region not in self._fleet.region_named:
            raise ProtocolError(f"this fleet has no region {peer.region}")
        self._require_same_meanings(channel.handshake)
        if channel.handshake.peers_successor:
            return  # It has been told, and stops.
        start = Start(peer, channel.handshake.peer_started_at_s)
        earlier = [other for other, its_start in self._starts_of(peer.name) if start.replaces(its_start)]
        for other in earlier:
            other.drop(ConnectionAbortedError())  # If it still runs it dials again, and is told.
        shared = outbox.channel if (outbox := self._outboxes.get(peer.name)) and outbox.is_shared else None
        if shared and shared.peer == peer and channel.heard_at_s - shared.heard_at_s > HANDSHAKE_S:
            self._outboxes.pop(peer.name).close()  # The peer dials again, so its own end has timed out.
        self._callers.setdefault(peer.name, set()).add(channel)
        self.member_list.met(peer, is_replacement=bool(earlier))
        self.notify_members()

    def _meanings(self) -> dict[int, int]:
        if (fleet := self._node.config.fleet) is not self._marked[0]:
            self._marked = fleet, meaning_marks(fleet)
        return self._marked[1]

    def _require_same_meanings(self, handshake: Handshake) -> None:
        if handshake.has_other_meaning:
            if handshake.peer and handshake.peer.role == "scheduler":
                self._rivals.add(handshake.peer)
            raise ProtocolError("the peer has another version of a model")

    def may_have_rival(self, names: Collection[str]) -> bool:
        """Whether a scheduler runs with another version of those models, or a peer could have one unnoticed."""
        marks = set(map(mark_of, names))
        peers = (channel.handshake.peers_meanings for each in self._callers.values() for channel in each)
        if any(not each or (len(each) == MAX_MEANINGS and not marks <= each.keys()) for each in peers):
            return True
        return not self._rivals.isdisjoint(self.member_list.schedulers.values())

    def _starts_of(self, name: str) -> list[tuple[Channel, Start]]:
        channels = self._callers.get(name, ())
        return [(each, Start(each.peer, each.handshake.peer_started_at_s)) for each in channels if each.peer]

    def _successor_of(self, caller: Start) -> str:
        """The address of a later node of the caller's name, if we hear one.

        One at the caller's own address is dead, though its last words may still be arriving.

        A node from before 0.4.0 could serve bound tenants with its own kind, and obeys no other order to stop.
        But if one of those was here first, it is this node that is out of place.
        """
        if caller.member.ignores_geos:
            self._is_among_older |= not caller.replaces(Start(self.me, self._caller.started_at_s))
            return "" if self._is_among_older else _TOO_OLD
        for _, start in self._starts_of(caller.member.name):
            is_twin = start.member.address != caller.member.address
            if is_twin and start.replaces(caller) and self.member_list.hears(start.member, monotonic()):
                return start.member.address
        return ""

    def _on_caller_lost(self, channel: Channel, why: Exception | None) -> None:
        self._unauthenticated.pop(channel, None)
        if channel.peer and (channels := self._callers.get(channel.peer.name)):
            channels.discard(channel)
            if not channels:
                del self._callers[channel.peer.name]
        if channel.peer and (outbox := self._outboxes.get(channel.peer.name)):
            outbox.on_lost(channel, why)
        if isinstance(why, ProtocolError):
            self.troubles["protocol_error"] += 1
            log.warning("dropped a connection: %s", why, extra={"peer": channel.peer and channel.peer.name})

    def _channel_to_borrow(self, peer: Member) -> Channel | None:
        latest = self._latest_channel_of(peer.name)
        if latest and latest.peer == peer and latest.handshake.is_duplex and latest.transport:
            return None if latest.handshake.calling or latest.transport.is_closing() else latest
        return None

    def _hang_up_on(self, caller: str) -> None:
        if (channel := self._latest_channel_of(caller)) and channel.transport:
            if (outbox := self._outboxes.get(caller)) and outbox.channel is channel:
                self._outboxes.pop(caller).close()
            channel.transport.close()

    def _on_frames(self, sender: str, bodies: Bodies) -> None:
        self._begin_turn()
        try:
            for body in bodies:
                try:
                    message = self._decode(body)
                except (ValueError, RecursionError) as error:
                    if not body:
                        return self._hang_up_on(sender)
                    if not is_of_a_newer_kind(body):
                        raise ProtocolError(f"a malformed message ({type(error).__name__})") from None
                    self.troubles["unknown_kind"] += 1  # It is as if lost, which any message may be.
                    continue
                self.received_messages += 1
                self._deliver(sender, message)
        finally:
            self._timers.run_the_near()
            self._flush()

    def _deliver(self, sender: str, message: Message) -> None:
        try:
            self._node.on_message(sender, message)
        except Exception:
            self._on_core_error()

    def _on_open(self, outbox: Outbox, held: list[bytes]) -> None:
        peer = outbox.peer
        is_bulk = any(outboxes.get(peer.name) is outbox for outboxes in self._bulk_outboxes)
        usual_dial_s = _DIAL_ROUND_TRIPS * self._fleet.rtt_s(self.me.region, peer.region) + _DIAL_SLACK_S
        for framed in held:
            if is_bulk and self.now_s() - outbox.dialled_at_s > usual_dial_s:
                self.troubles["stale_bulk"] += 1  # Its send credit has long since expired.
            elif is_bulk:
                self._post(outbox, framed)
            else:
                self._pass_on(outbox, framed)
        if outbox.channel and outbox.is_shared:
            self._on_caller_proven(outbox.channel, peer)
        self.member_list.met(peer)
        self.notify_members()

    def _on_replaced(self, successor: str) -> None:
        """Nothing more is sent. The node exits within a second."""
        self.member_list.my_successor, self._closed = successor, True

    def _on_down(self, name: str) -> None:
        if self.trunk_end:
            self._tell(self.trunk_end.on_peer_down, name)
        self._tell(self._node.on_peer_down, name)
        if self.member_list.is_outsider(name) and name not in self._callers:
            self.member_list.forget(name)  # It may have moved, so the next message looks it up again.
            self.notify_members()

    def _heard_at_s(self, member: Member) -> float:
        channels = self._callers.get(member.name, ())
        relayed_s = self._node.heard_of_s(member)
        return max([relayed_s, *[channel.heard_at_s for channel in channels if channel.peer == member]])

    def _tell(self, callback: Callable[[Any], None], news: object) -> None:
        try:
            callback(news)
        except Exception:
            self._on_core_error()

    def _on_core_error(self) -> None:
        self.troubles["core_error"] += 1
        log.exception("the core raised an exception")
