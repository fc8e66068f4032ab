"""The `NodeIO` of a real process: messages over TCP, and timers on the event loop.

This is the hot path. A send is one encode and a list append; each peer then gets one write for each turn of
the loop, however many messages that turn produced. A core's exception is logged and counted, since one bad
message must not end every stream on the node.
"""

import asyncio
import logging
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from random import Random
from typing import Any, Union

import msgspec

from lanternfall.link.pacer import Pacer
from lanternfall.link.pacer_seat import QuotaLease
from lanternfall.protocol.control_messages_messages import all_kinds
from lanternfall.protocol.messages_base import Bulk, Message
from lanternfall.protocol.node import ClusterConfig, Member, Node, Store
from lanternfall.runtime.connection import HANDSHAKE_S, Channel
from lanternfall.runtime.connection_frames import MAX_FRAME_BYTES, ProtocolError, frame, padded
from lanternfall.runtime.connection_handshake import Handshake
from lanternfall.runtime.membership_roll import MemberList
from lanternfall.runtime.rpc_outbox import MAX_QUEUED_BYTES, Caller, Outbox, Way, split_address
from lanternfall.runtime.rpc_timers import Timers
from lanternfall.runtime.tls import Tls
from lanternfall.runtime.tls_keys import key_for, signed_line

log = logging.getLogger(__name__)

_MAX_STRANGERS = 1024  # Connections that have not yet proved themselves. The oldest makes way.
_DIAL_ROUND_TRIPS, _DIAL_SLACK_S = 3, 0.2
_UNKNOWN_TAG = re.compile(r"Invalid value '\w+' - at `\$\[0\]`")


class SocketIO:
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
        self._timers = Timers(
            self._on_core_error, self._flush
        )  # So an answer never waits for a timer's work.
        self._encode = msgspec.msgpack.Encoder().encode
        kinds: Any = Union[tuple(all_kinds())]  # noqa: UP007
        self._decode: Callable[[memoryview], Message] = msgspec.msgpack.Decoder(kinds).decode
        key = key_for("peers", config.secret).encode()
        self._caller = Caller(me, key, tls.dialling if tls else None, self._on_open, self._on_down)
        self._outboxes: dict[str, Outbox] = {}
        self._bulk_outboxes: dict[str, Outbox] = {}  # Apart, so that tokens never wait behind cache.
        remote_regions = self._fleet.region_named.keys() - {me.region}
        self.quota_lease = QuotaLease(self, self._fleet) if is_dynamic else None
        self.pacers = {
            region: Pacer(self, self._fleet, region, self._post, self.quota_lease)
            for region in remote_regions
        }
        self._unflushed: list[Outbox] = []
        self._strangers: dict[Channel, None] = {}
        self._callers: dict[str, set[Channel]] = {}
        self._changes_told = 0
        self._closed = False

    now_s = staticmethod(time.monotonic)

    async def open(self, node: Node, bind_host: str) -> None:
        """Listens, and starts the core. Until then no peer is heard."""
        self._node = node
        port, tls = split_address(self.me.address)[1], self._tls.for_peers if self._tls else None
        self._server = await self._loop.create_server(
            self._accept,
            bind_host,
            port,
            ssl=tls,
            ssl_handshake_timeout=HANDSHAKE_S if tls else None,
            backlog=1024,
            reuse_address=True,
            start_serving=False,
        )
        node.on_members(dict(self.member_list.members))
        node.start()
        await self._server.start_serving()

    def close(self) -> None:
        self._flush()
        self._closed = True
        self._timers.close()
        self._server.close()
        for outbox in (*self._outboxes.values(), *self._bulk_outboxes.values()):
            outbox.close()
        for channel in (*self._strangers, *(c for channels in self._callers.values() for c in channels)):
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

    def spread_news(self) -> None:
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
        self._tell(self._node.on_members, dict(members))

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
        way = Way(peer.address)
        if relay := self._via.get(peer.region):
            host, port = split_address(peer.address)
            way = Way(relay, signed_line(f"{self.me.region} {host} {port} {weight}".encode(), self._secret))
        outboxes[name] = Outbox(self._caller, peer, way)
        return outboxes[name]

    def _accept(self) -> Channel:
        if len(self._strangers) >= _MAX_STRANGERS:
            oldest = next(iter(self._strangers))
            del self._strangers[oldest]
            oldest.drop(TimeoutError())
        handshake = Handshake(self._caller.key, self.me)
        channel = Channel(handshake, self._on_caller_proven, self._on_frame, self._on_caller_lost)
        self._strangers[channel] = None
        return channel

    def _on_caller_proven(self, channel: Channel, peer: Member) -> None:
        self._strangers.pop(channel, None)
        if peer.region not in self._fleet.region_named:
            raise ProtocolError(f"this fleet has no region {peer.region}")
        self._callers.setdefault(peer.name, set()).add(channel)
        self._on_met(peer)

    def _on_caller_lost(self, channel: Channel, why: Exception | None) -> None:
        self._strangers.pop(channel, None)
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
            if _is_of_a_newer_kind(error):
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
                self.troubles["stale_bulk"] += 1  # Its slice of the link has long since lapsed.
            elif is_bulk or peer.region == self.me.region:
                self._post(outbox, framed)
            else:
                self.pacers[peer.region].send(len(framed), outbox, framed)
        self._on_met(peer)

    def _on_met(self, peer: Member) -> None:
        self.member_list.met(peer)
        self.spread_news()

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


def _is_of_a_newer_kind(error: Exception) -> bool:
    """A later release may add kinds of message. To this one they are as if lost, which any message may be."""
    return isinstance(error, msgspec.ValidationError) and bool(_UNKNOWN_TAG.fullmatch(str(error)))
