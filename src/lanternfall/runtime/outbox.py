"""The queue of messages for one peer, and the connection that is dialled to send them."""

import asyncio
import fcntl
import logging
import socket
import ssl
import sys
import termios
from collections.abc import Callable
from dataclasses import dataclass, field
from random import random
from time import monotonic

from lanternfall.protocol.node import Member
from lanternfall.runtime.connection import HANDSHAKE_S, Bodies, Channel, Handshake, frame, is_local_exhaustion

log = logging.getLogger(__name__)

MAX_QUEUED_BYTES = 32 * 2**20  # For one peer. Beyond it, new messages are dropped.
_FIRST_WAIT_S, _LONGEST_WAIT_S = 0.02, 0.5
_SIOCOUTQNSD = 0x894B  # Counts only those that TCP has not yet sent.


def unacked_bytes(descriptor: int, request: int = termios.TIOCOUTQ) -> int:
    """The end of the stream counts as one."""
    if sys.platform != "linux":
        return 0
    return int.from_bytes(fcntl.ioctl(descriptor, request, bytes(4)), sys.byteorder)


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
    on_frames: Callable[[str, Bodies], None]  # These two are for a connection on which the listener answers.
    on_lost: Callable[[Channel, Exception | None], None]
    borrow: Callable[[Member], Channel | None]  # Finds such a connection that the peer has dialled.
    started_at_s: float = field(default_factory=monotonic)
    meanings: Callable[[], dict[int, int]] = dict  # See `meaning_marks`.
    check: Callable[[Handshake], None] = lambda handshake: None  # Raises `ProtocolError` to refuse a peer.


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host, int(port)


class Outbox:
    """What is waiting to go to one peer, and the connection that it goes on.

    The connection is borrowed, or else made, when there is something to send. When it fails, what was waiting
    is lost, as the network allows: the core hears that the peer is down and decides what is still worth saying.
    """

    def __init__(self, caller: Caller, peer: Member, route: Route) -> None:
        self._caller, self._route = caller, route
        self.peer = peer
        self.frames: list[bytes] = []
        self.queued_bytes = 0  # Here, and in the transport when last looked at.
        self.channel: Channel | None = None
        self._transport: asyncio.Transport | None = None  # Set once the peer is proven.
        self._dialling: asyncio.Task[None] | None = None
        self._wait_s = 0.0
        self._dial_at_s = 0.0
        self._closed = False
        self.dialled_at_s = 0.0
        self.takes_pieces = False  # Whether the frame that is being sent in pieces began on this connection.
        self.idle_s = 0.0  # Since the last flush, as counted by whoever sweeps.

    @property
    def is_open(self) -> bool:
        return self._transport is not None

    @property
    def is_shared(self) -> bool:
        return self.is_open and self.channel is not None and self.channel.handshake.is_duplex

    def has_room(self, size_bytes: int) -> bool:
        if self._transport and not self.frames:
            self.queued_bytes = self._transport.get_write_buffer_size()
        return self.queued_bytes + size_bytes <= MAX_QUEUED_BYTES

    def bytes_in_flight(self, request: int = termios.TIOCOUTQ) -> float:
        """All that was posted and that the peer's machine has not acked. Infinite if nothing could leave now."""
        if not self._transport or self._transport.is_closing():
            return float("inf")
        unsent_bytes = self.queued_bytes if self.frames else self._transport.get_write_buffer_size()
        return unsent_bytes + unacked_bytes(self._transport.get_extra_info("socket").fileno(), request)

    def waiting_bytes(self) -> float:
        """Those of them that TCP's window has yet to let go."""
        return self.bytes_in_flight(_SIOCOUTQNSD)

    def flush(self) -> None:
        self.idle_s = 0.0
        transport = self._transport
        if transport is not None and not transport.is_closing():
            transport.write(b"".join(self.frames))
            self.frames.clear()
            self.queued_bytes = transport.get_write_buffer_size()
        elif self.frames:
            self.dial()

    def dial(self) -> None:
        """Harmless if the connection is open, or on its way."""
        self.idle_s = 0.0
        if self._dialling or self.channel or self._closed:
            return
        if channel := self._caller.borrow(self.peer):
            self.channel, self._transport, self._wait_s = channel, channel.transport, 0.0
            self.flush()
        else:
            self.dialled_at_s = monotonic()
            self._dialling = asyncio.create_task(self._dial())

    def close(self, *, is_idle: bool = False) -> None:
        if is_idle and self._dialling and self.is_shared:
            self.frames.append(frame(b""))  # An answer may be on its way, so the listener hangs up.
            self.flush()
            self.channel = None
        channel, self.channel, self._closed = self.channel, None, True
        if self._dialling:
            self._dialling.cancel()
            if channel:  # One that is borrowed stays open.
                channel.drop(ConnectionAbortedError())
        self.frames.clear()

    async def _dial(self) -> None:
        if (wait_s := self._dial_at_s - monotonic()) > 0:
            await asyncio.sleep(wait_s)
        caller, loop = self._caller, asyncio.get_running_loop()
        handshake = Handshake(
            caller.key,
            caller.me,
            self.peer.name,
            started_at_s=caller.started_at_s,
            meanings=caller.meanings(),
        )
        channel = self.channel = Channel(handshake, self._on_proven, caller.on_frames, self._on_own_lost)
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
            self._on_own_lost(channel, error)  # A starved node may time out just after the handshake.
        except asyncio.CancelledError:  # The loop may then close the connection without telling it.
            caller.on_lost(channel, None)
            raise
        finally:
            if sock:
                sock.close()

    def _on_proven(self, channel: Channel, peer: Member) -> None:
        if successor := channel.handshake.my_successor:
            self._caller.on_replaced(successor)
        self._caller.check(channel.handshake)
        self.peer, self._transport, self._wait_s = peer, channel.transport, 0.0
        held, self.frames, self.queued_bytes = self.frames, [], 0
        self._caller.on_open(self, held)

    def _on_own_lost(self, channel: Channel, why: Exception | None) -> None:
        if channel.peer and channel.handshake.is_duplex:
            self._caller.on_lost(channel, why)
        self.on_lost(channel, why)

    def on_lost(self, channel: Channel, why: Exception | None) -> None:
        if channel is not self.channel:
            return
        is_short = is_local_exhaustion(why)
        if self._transport or not self._wait_s:  # Once for each outage.
            facts = {"peer": self.peer.name, "why": repr(why)}
            if is_short:
                log.error("out of open files or local ports, so a peer cannot be dialled", extra=facts)
            else:
                log.info("no connection to a peer", extra=facts)
        self.channel = self._transport = self._dialling = None
        self.takes_pieces = False
        self.frames.clear()
        self.queued_bytes = 0
        self._wait_s = min(max(2 * self._wait_s, _FIRST_WAIT_S), _LONGEST_WAIT_S)
        self._dial_at_s = monotonic() + self._wait_s * (0.5 + random() / 2)
        # Neither is evidence against the peer: after a silence, this node may be the one that froze.
        if not (is_short or isinstance(why, TimeoutError)):
            self._caller.on_down(self.peer.name)
