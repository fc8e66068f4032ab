"""The two ends of a connection between nodes. Messages flow one way, from the caller to the listener.

One way is simpler than two: nodes that dial each other at once need not agree on which connection to keep.
"""

import asyncio
import errno
import logging
import socket
import sys
from collections.abc import Callable
from time import monotonic
from typing import cast

from lanternfall.protocol.node import Member
from lanternfall.runtime.connection_frames import MAX_FRAME_BYTES, FrameReader, ProtocolError
from lanternfall.runtime.connection_handshake import MAX_GREETING_BYTES, Handshake

log = logging.getLogger(__name__)

HANDSHAKE_S = 5.0
_GIVE_UP_S = 10  # On a silent machine. TCP's own retries would grow too far apart to notice its return.
# Most connections carry a few small frames a second, so a lost one waits for a timeout. With the usual doubling,
# three losses in a row would look like a dead pod.
_TCP_THIN_LINEAR_TIMEOUTS = 16


class Channel(asyncio.Protocol):
    """Shakes hands, and then passes each frame to `on_frame`, which may raise `ProtocolError`."""

    def __init__(
        self,
        handshake: Handshake,
        on_proven: Callable[["Channel", Member], None],
        on_frame: Callable[[str, memoryview], None],
        on_lost: Callable[["Channel", Exception | None], None],
    ) -> None:
        self._handshake, self._on_proven = handshake, on_proven
        self._on_frame, self._on_lost = on_frame, on_lost
        self._reader = FrameReader(MAX_GREETING_BYTES)
        self._why_dropped: Exception | None = None
        self.transport: asyncio.Transport | None = None
        self.peer: Member | None = None
        self.heard_at_s = 0.0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._deadline = asyncio.get_running_loop().call_later(HANDSHAKE_S, self.drop, TimeoutError())
        notice_silence(transport.get_extra_info("socket"))
        if self._why_dropped:
            self.transport.abort()
        else:
            self.transport.write(self._handshake.opening())

    def data_received(self, data: bytes) -> None:
        self.heard_at_s = monotonic()
        peer, on_frame = self.peer, self._on_frame
        try:
            for body in self._reader.feed(data):
                if peer is None:
                    peer = self._shake(bytes(body))
                else:
                    on_frame(peer.name, body)
        except ProtocolError as error:
            self.drop(
                ProtocolError(*error.args)
            )  # A copy has no traceback to lead back here, and to the data.

    def connection_lost(self, error: Exception | None) -> None:
        if self.transport:  # It is not, if TLS failed.
            self._deadline.cancel()
        self._on_lost(self, self._why_dropped or error)

    def drop(self, why: Exception) -> None:
        self._why_dropped = why
        if self.transport:
            self.transport.abort()

    def _shake(self, body: bytes) -> Member | None:
        assert self.transport
        self.transport.write(self._handshake.receive(body))
        self.peer = self._handshake.peer
        if self.peer:
            self._deadline.cancel()
            self._reader.max_frame_bytes = MAX_FRAME_BYTES
            self._on_proven(self, self.peer)
        return self.peer


def notice_silence(sock: socket.socket) -> None:
    options = {"TCP_USER_TIMEOUT": _GIVE_UP_S * 1000, "TCP_KEEPIDLE": _GIVE_UP_S, "TCP_KEEPINTVL": 2}
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in options.items():
            if hasattr(socket, name):
                sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
        if sys.platform == "linux":
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)
    except OSError as error:
        log.debug("the connection broke as it opened: %r", error)


def is_own_shortage(error: Exception | None) -> bool:
    """Whether a dial failed for want of open files or local ports, which says nothing about the other end."""
    return isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE, errno.EADDRNOTAVAIL)
