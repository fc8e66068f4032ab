"""A live node's I/O: one-way messages over TCP, and timers on the event loop.

A core never waits for the network. Sending only queues a message, and if its connection fails the message is lost
and the core hears that the peer is down. Nothing is retried here, because only the core knows what is still worth
saying.
"""

import asyncio
import logging
import math
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from heapq import heappop, heappush
from random import Random, random
from time import monotonic
from typing import Any

import msgspec

from lanternfall.link.pacer import Pacer, QuotaLease
from lanternfall.protocol.message import Bulk, Message
from lanternfall.protocol.node import ClusterConfig, Member, Node, Store
from lanternfall.protocol.versions import is_of_a_newer_kind, message_decoder
from lanternfall.runtime.connection import (
    HANDSHAKE_S,
    MAX_FRAME_BYTES,
    Channel,
    Handshake,
    ProtocolError,
    frame,
    is_local_exhaustion,
    padded,
)
from lanternfall.runtime.members import MemberList, Start
from lanternfall.runtime.tls import Tls, key_for, listen, signed_line

log = logging.getLogger(__name__)

# A thousand failovers fall due together. Run in one turn, they would make the scheduler miss its heartbeats.
_MAX_TURN_S = 0.02


class Timers:
    """A core's timers, on one heap behind one timer of the event loop.

    The loop's own timers round to a millisecond and so can fire early, which would wake a core to find that its
    deadline has not come. These never do.
    """

    def __init__(
        self, on_error: Callable[[], None], before_ringing: Callable[[], None] = lambda: None
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._on_error, self._before_ringing = on_error, before_ringing
        self._heap: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._scheduled = 0
        self._alarm: asyncio.Handle | None = None
        self._alarm_at_s = math.inf

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._scheduled += 1
        heappush(self._heap, (at_s, self._scheduled, callback, args))
        if at_s < self._alarm_at_s:
            self._set_alarm(at_s)

    def close(self) -> None:
        self._alarm_at_s = -math.inf
        if self._alarm:
            self._alarm.cancel()

    def _set_alarm(self, at_s: float) -> None:
        if self._alarm:
            self._alarm.cancel()
        self._alarm_at_s = at_s
        wait_ms = math.ceil(min(max(at_s - monotonic(), 0.0), 3600.0) * 1000)
        self._alarm = self._loop.call_later(wait_ms / 1000, self._ring)

    def _ring(self) -> None:
        heap, now_s, last = self._heap, monotonic(), self._scheduled
        self._alarm, self._alarm_at_s = None, -math.inf  # No alarms are set while the callbacks run.
        self._run(self._before_ringing, ())
        # Timers set meanwhile wait for the next turn, so that a busy core still reads its sockets.
        while heap and heap[0][0] <= now_s and heap[0][1] <= last:
            _, _, callback, args = heappop(heap)
            self._run(callback, args)
            if monotonic() - now_s > _MAX_TURN_S:
                break
        self._alarm_at_s = math.inf
        if heap:
            self._set_alarm(heap[0][0])

    def _run(self, callback: Callable[..., None], args: tuple[Any, ...]) -> None:
        try:
            callback(*args)
        except Exception:
            self._on_error()


MAX_QUEUED_BYTES = 32 * 2**20  # For one peer. Beyond it, new messages are dropped.
_FIRST_WAIT_S, _LONGEST_WAIT_S = 0.02, 0.5


@dataclass(frozen=True)
class Route:
    """How to reach a peer: directly, or through a link emulator that is first told where to go."""

    address: str
    preamble: bytes = b""


@dataclass(frozen=True)
class Caller:
    """What all of a node's outboxes share."""

    me: Member
    key: bytes
    tls: ssl.SSLContext | None
    on_open: Callable[["Outbox", list[bytes]], None]  # Takes back what was posted while it was dialling.
    on_down: Callable[[str], None]
    on_replaced: Callable[[str], None]  # Takes the address of a newer node of the same name.
    started_at_s: float = field(default_factory=monotonic)


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class Outbox:
    """What is waiting to go to one peer, and the connection that it goes on.

    The connection is made when there is something to send, and never otherwise. When it fails, what was waiting
    is lost, as the network allows: the core hears that the peer is down and decides what is still worth saying.
    """

    def __init__(self, caller: Caller, peer: Member, route: Route) -> None:
        self._caller, self._route = caller, route
        self.peer = peer
        self.frames: list[bytes] = []
        self.queued_bytes = 0  # Here, and in the transport when last looked at.
        self._channel: Channel | None = None
        self._transport: asyncio.Transport | None = None  # Set once the peer is proven.
        self._dialling: asyncio.Task[None] | None = None
        self._wait_s = 0.0
        self._dial_at_s = 0.0
        self._closed = False
        self.dialled_at_s = 0.0

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    def has_room(self, size_bytes: int) -> bool:
        if self._transport and not self.frames:
            self.queued_bytes = self._transport.get_write_buffer_size()
        return self.queued_bytes + size_bytes <= MAX_QUEUED_BYTES

    def flush(self) -> None:
        transport = self._transport
        if transport is not None and not transport.is_closing():
            transport.write(b"".join(self.frames))
            self.frames.clear()
            self.queued_bytes = transport.get_write_buffer_size()
        elif self.frames:
            self.dial()

    def dial(self) -> None:
        """Harmless if the connection is open, or on its way."""
        if self._dialling is None and not self._closed:
            self.dialled_at_s = monotonic()
            self._dialling = asyncio.create_task(self._dial())

    def close(self) -> None:
        channel, self._channel, self._closed = self._channel, None, True
        if self._dialling:
            self._dialling.cancel()
        if channel:
            channel.drop(ConnectionAbortedError())
        self.frames.clear()

    async def _dial(self) -> None:
        if (wait_s := self._dial_at_s - monotonic()) > 0:
            await asyncio.sleep(wait_s)
        caller, loop = self._caller, asyncio.get_running_loop()
        handshake = Handshake(caller.key, caller.me, self.peer.name, started_at_s=caller.started_at_s)
        channel = self._channel = Channel(handshake, self._on_proven, _refuse_frame, self._on_lost)
        sock = None
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                sock = socket.socket()
                sock.setblocking(False)
                await loop.sock_connect(sock, split_address(self._route.address))
                sock.send(self._route.preamble)  # Outside TLS, for the link emulator to read.
                host = split_address(self.peer.address)[0] if caller.tls else None
                await loop.create_connection(lambda: channel, sock=sock, ssl=caller.tls, server_hostname=host)
                sock = None
        except (OSError, ValueError) as error:
            self._on_lost(channel, error)
        finally:
            if sock:
                sock.close()

    def _on_proven(self, channel: Channel, peer: Member) -> None:
        if successor := channel.handshake.my_successor:
            self._caller.on_replaced(successor)
        self.peer, self._transport, self._wait_s = peer, channel.transport, 0.0
        held, self.frames, self.queued_bytes = self.frames, [], 0
        self._caller.on_open(self, held)

    def _on_lost(self, channel: Channel, why: Exception | None) -> None:
        if channel is not self._channel:
            return
        is_short = is_local_exhaustion(why)
        if self._transport or not self._wait_s:  # Once for each outage.
            facts = {"peer": self.peer.name, "why": repr(why)}
            if is_short:
                log.error("out of open files or local ports, so a peer cannot be dialled", extra=facts)
            else:
                log.info("no connection to a peer", extra=facts)
        self._channel = self._transport = self._dialling = None
        self.frames.clear()
        self.queued_bytes = 0
        self._wait_s = min(max(2 * self._wait_s, _FIRST_WAIT_S), _LONGEST_WAIT_S)
        self._dial_at_s = monotonic() + self._wait_s * (0.5 + random() / 2)
        # Neither is evidence against the peer: after a silence, this node may be the one that froze.
        if not (is_short or isinstance(why, TimeoutError)):
            self._caller.on_down(self.peer.name)


def _refuse_frame(sender: str, body: memoryview) -> None:
    raise ProtocolError("a listener spoke after the handshake")


# Connections that have not finished the handshake. Beyond this the oldest is dropped.
_MAX_UNAUTHENTICATED = 1024
_READ_BYTES = 256 * 1024
_DIAL_ROUND_TRIPS, _DIAL_SLACK_S = 3, 0.2


class SocketIO:
    """The `NodeIO` of a real process: messages over TCP, and timers on the event loop.

    This is the hot path. A send is one encode and a list append; each peer then gets one write for each turn of
    the loop, however many messages that turn produced. A core's exception is logged and counted, since one bad
    message must not end every stream on the node.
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
    ) -> None:
        self.me, self.store, self.rng = me, store, Random()
        self.member_list = MemberList(me, known, self._heard_at_s, config.fleet.region_named)
        self.troubles: Counter[str] = Counter()
        self.sent_messages = self.received_messages = 0
        self._fleet, self._via, self._tls = config.fleet, via or {}, tls
        self._secret = config.secret
        self._loop = asyncio.get_running_loop()
        # Messages are flushed before timers run, so that an answer never waits for a timer's work.
        self._timers = Timers(self._on_core_error, self._flush)
        self._encode = msgspec.msgpack.Encoder().encode
        self._decode: Callable[[memoryview], Message] = message_decoder().decode
        key = key_for("peers", config.secret).encode()
        self._caller = Caller(
            me, key, tls.dialling if tls else None, self._on_open, self._on_down, self._on_replaced
        )
        self._outboxes: dict[str, Outbox] = {}
        self._bulk_outboxes: dict[str, Outbox] = {}  # Apart, so that tokens never wait behind KV cache.
        remote_regions = self._fleet.region_named.keys() - {me.region}
        self.quota_lease = QuotaLease(self, self._fleet) if is_dynamic else None
        self.pacers = {
            region: Pacer(self, self._fleet, region, self._post, self.quota_lease)
            for region in remote_regions
        }
        self._unflushed: list[Outbox] = []
        self._unauthenticated: dict[Channel, None] = {}
        self._callers: dict[str, set[Channel]] = {}
        self._stated_counts: set[tuple[int, ...]] = set()
        self._divide_links()
        self._changes_told = 0
        self._closed = False

    now_s = staticmethod(time.monotonic)

    async def open(self, node: Node, bind_host: str) -> None:
        """Listens, and starts the core. Until then no peer is heard."""
        self._node = node
        port, tls = split_address(self.me.address)[1], self._tls.for_peers if self._tls else None
        self._server, _ = await listen(self._accept, bind_host, port, tls, _MAX_UNAUTHENTICATED, _READ_BYTES)
        node.on_members(dict(self.member_list.members))
        node.start()

    def close(self) -> None:
        self._flush()
        self._closed = True
        self._timers.close()
        self._server.close()
        for outbox in (*self._outboxes.values(), *self._bulk_outboxes.values()):
            outbox.close()
        for channel in (
            *self._unauthenticated,
            *(c for channels in self._callers.values() for c in channels),
        ):
            channel.drop(ConnectionAbortedError())

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        self._timers.call_at(at_s, callback, *args)

    def send(self, to: str, message: Message) -> None:
        self.broadcast((to,), message)

    def broadcast(self, to: Iterable[str], message: Message) -> None:
        try:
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
                self.troubles["unknown_peer"] += 1
            elif outbox.peer.region == self.me.region:
                self._post(outbox, framed)
            elif isinstance(message, Bulk):
                self._post_bulk(name, framed, message.charged_bytes)
            elif outbox.is_open:
                self.pacers[outbox.peer.region].send(len(framed), outbox, framed)
            else:  # It is paced once the connection opens, or all that waited would go in one burst.
                self._post(outbox, framed)

    def ready_for_bulk(self, to: str) -> bool:
        outbox = self._bulk_outbox(to)
        if outbox is not None:
            outbox.dial()
        return outbox is not None and outbox.is_open

    def dial(self, to: str) -> None:
        """Makes this node known to a member, by the handshake alone."""
        if outbox := self._outboxes.get(to) or self._new_outbox(to, self._outboxes, weight=1):
            outbox.dial()

    def heard_lately(self) -> list[str]:
        members, now_s = self.member_list.members, monotonic()
        return [n for n in self._callers if n in members and self.member_list.hears(members[n], now_s)]

    def notify_members(self) -> None:
        """Tells the core if the membership has changed, and hangs up on those who have gone."""
        if self._changes_told == self.member_list.changes:
            return
        self._changes_told, members = self.member_list.changes, self.member_list.members
        for outboxes in (self._outboxes, self._bulk_outboxes):
            for name in [name for name, outbox in outboxes.items() if outbox.peer != members.get(name)]:
                outboxes.pop(name).close()
        for name in self._callers.keys() - members.keys():
            # If it wakes it must shake hands again, and so be known again.
            for channel in self._callers[name]:
                channel.drop(ConnectionAbortedError())
        self._divide_links()
        self._tell(self._node.on_members, dict(members))

    def _divide_links(self) -> None:
        members = self.member_list.members.values()
        counts = {member.sender_counts for member in members if member.region == self.me.region}
        if counts != self._stated_counts:
            self._stated_counts = counts
            for pacer in self.pacers.values():
                pacer.make_room_for(counts)

    def _bulk_outbox(self, name: str) -> Outbox | None:
        outboxes = self._bulk_outboxes
        return outboxes.get(name) or self._new_outbox(name, outboxes, weight=self._fleet.cache_shrink)

    def _post_bulk(self, name: str, framed: bytes, charged_bytes: int) -> None:
        shrink = self._fleet.cache_shrink
        outbox = self._bulk_outbox(name)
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
            if not self._unflushed:
                self._loop.call_soon(self._flush)
            self._unflushed.append(outbox)
        outbox.frames.append(framed)
        outbox.queued_bytes += size_bytes
        self.sent_messages += 1

    def _flush(self) -> None:
        unflushed, self._unflushed = self._unflushed, []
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
        handshake = Handshake(self._caller.key, self.me, successor_of=self._successor_of)
        channel = Channel(handshake, self._on_caller_proven, self._on_frame, self._on_caller_lost)
        self._unauthenticated[channel] = None
        return channel

    def _on_caller_proven(self, channel: Channel, peer: Member) -> None:
        self._unauthenticated.pop(channel, None)
        if peer.region not in self._fleet.region_named:
            raise ProtocolError(f"this fleet has no region {peer.region}")
        if channel.handshake.peers_successor:
            return  # It has been told, and stops.
        start = Start(peer, channel.handshake.peer_started_at_s)
        earlier = [other for other, its_start in self._starts_of(peer.name) if start.replaces(its_start)]
        for other in earlier:
            other.drop(ConnectionAbortedError())  # If it still runs it dials again, and is told.
        self._callers.setdefault(peer.name, set()).add(channel)
        self.member_list.met(peer, is_replacement=bool(earlier))
        self.notify_members()

    def _starts_of(self, name: str) -> list[tuple[Channel, Start]]:
        channels = self._callers.get(name, ())
        return [(each, Start(each.peer, each.handshake.peer_started_at_s)) for each in channels if each.peer]

    def _successor_of(self, caller: Start) -> str:
        """The address of a later node of the caller's name, if we hear one.

        One at the caller's own address is dead, though its last words may still be arriving.
        """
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
        if isinstance(why, ProtocolError):
            self.troubles["protocol_error"] += 1
            log.warning("dropped a connection: %s", why, extra={"peer": channel.peer and channel.peer.name})

    def _on_frame(self, sender: str, body: memoryview) -> None:
        try:
            message = self._decode(body)
        except (ValueError, RecursionError) as error:
            if is_of_a_newer_kind(body):  # It is as if lost, which any message may be.
                self.troubles["unknown_kind"] += 1
                return
            raise ProtocolError(f"a malformed message ({type(error).__name__})") from None
        self.received_messages += 1
        try:
            self._node.on_message(sender, message)
        except Exception:
            self._on_core_error()

    def _on_open(self, outbox: Outbox, held: list[bytes]) -> None:
        peer = outbox.peer
        is_bulk = self._bulk_outboxes.get(peer.name) is outbox
        usual_dial_s = _DIAL_ROUND_TRIPS * self._fleet.rtt_s(self.me.region, peer.region) + _DIAL_SLACK_S
        for framed in held:
            if is_bulk and self.now_s() - outbox.dialled_at_s > usual_dial_s:
                self.troubles["stale_bulk"] += 1  # Its send credit has long since expired.
            elif is_bulk or peer.region == self.me.region:
                self._post(outbox, framed)
            else:
                self.pacers[peer.region].send(len(framed), outbox, framed)
        self._on_met(peer)

    def _on_met(self, peer: Member) -> None:
        self.member_list.met(peer)
        self.notify_members()

    def _on_replaced(self, successor: str) -> None:
        """Nothing more is sent. The node exits at its next poll of the membership."""
        self.member_list.my_successor, self._closed = successor, True

    def _on_down(self, name: str) -> None:
        self._tell(self._node.on_peer_down, name)

    def _heard_at_s(self, member: Member) -> float:
        channels = self._callers.get(member.name, ())
        return max((channel.heard_at_s for channel in channels if channel.peer == member), default=0.0)

    def _tell(self, callback: Callable[[Any], None], news: object) -> None:
        try:
            callback(news)
        except Exception:
            self._on_core_error()

    def _on_core_error(self) -> None:
        self.troubles["core_error"] += 1
        log.exception("the core raised an exception")
