"""What stands between an accepted socket and its protocol: reads of a bounded size, and TLS.

The event loop's own transports suit callers who are trusted. They read 256 KB at a time, all of which a parser has
taken before any limit can be checked. Their TLS keeps buffers of that size for every connection, does not say that
a large write is stuck, and throws away what is unsent 30 s after a close. Here every write goes straight to the
socket's transport, so congestion and closing mean the same with TLS as without.
"""

import asyncio
import socket
import ssl
import struct
import sys
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from time import monotonic
from typing import Any, cast

RECORD_BYTES = 16 * 1024  # The most that one record of TLS holds.
_LARGE_READ_BYTES = 128 * 1024
_MAX_HANDSHAKE_BYTES = 32 * 1024
_TICK_MS = 10  # The longest that a kernel tick can be.
# Tiny records, and those with no data, cost time. A caller's may outweigh its data by this much, and no more.
_MAX_WASTED_BYTES = 64 * 1024
_MIN_TURN_S, _MAX_TURN_S = 0.01, 0.05
_NOBODY = asyncio.Protocol()


class Inlet(asyncio.BufferedProtocol):
    """Gives a protocol at most one buffer's worth at a time. One buffer serves all connections of a listener.

    A protocol may have a method `before_read`, in which to call `unread_s`. It returns how many bytes the protocol
    has already agreed to take, which may then be read at once. A method `use_socket` is given the accepted socket,
    since uvloop's stand-in for it builds a new socket object for every option that is read.
    """

    _before_read: Callable[[], int] | None = None
    _large: memoryview | None = None  # In place of the shared buffer, for one read.

    def __init__(self, protocol: asyncio.Protocol, buffer: memoryview, sock: socket.socket) -> None:
        self._protocol, self._buffer, self._socket = protocol, buffer, sock

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._before_read = getattr(self._protocol, "before_read", None)
        self._protocol.connection_made(transport)
        if use_socket := getattr(self._protocol, "use_socket", None):
            use_socket(self._socket)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._before_read and (size_bytes := self._before_read()) > len(self._buffer):
            self._large = _large_buffer(asyncio.get_running_loop())[:size_bytes]
            return self._large
        self._large = None
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        self._protocol.data_received(bytes((self._large or self._buffer)[:nbytes]))

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)


@lru_cache(maxsize=1)
def _large_buffer(loop: asyncio.AbstractEventLoop) -> memoryview:
    return memoryview(bytearray(_LARGE_READ_BYTES))


def read_at_s(transport: asyncio.BaseTransport | None) -> float:
    """When work began on the data that has just been received. Its sender decides what decrypting costs."""
    return (isinstance(transport, TlsInlet) and transport.read_at_s) or monotonic()


def unread_s(sock: socket.socket) -> float:
    """How long the bytes that are about to be read have waited. The kernel still takes them for a frozen process.

    It knows only when the latest came, and a read lets in more of a body that had filled its buffer.
    """
    if sys.platform != "linux":
        return 0.0
    info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    since_data_ms: int = struct.unpack_from("I", info, 52)[0]  # `tcpi_last_data_recv`, in whole ticks.
    return since_data_ms / 1000 if since_data_ms > _TICK_MS else 0.0


class HandshakeQueue:
    """Takes turns with the rest of the loop. A handshake costs milliseconds, and hundreds can come at once."""

    def __init__(self) -> None:
        self._steps: deque[Callable[[], None]] = deque()
        self._ended_s = 0.0

    def add(self, step: Callable[[], None]) -> None:
        if not self._steps:
            self._end_turn()
        self._steps.append(step)

    def _end_turn(self) -> None:
        self._ended_s = monotonic()
        asyncio.get_running_loop().call_later(0.001, self._take_turn)  # Sockets are read before that.

    def _take_turn(self) -> None:
        now_s = monotonic()
        until_s = now_s + min(max(now_s - self._ended_s, _MIN_TURN_S), _MAX_TURN_S)
        try:
            while self._steps and monotonic() < until_s:
                self._steps.popleft()()
        finally:
            if self._steps:
                self._end_turn()


class TlsInlet(Inlet, asyncio.Transport):
    """The server's end of TLS, and its protocol's transport. The protocol hears nothing before the handshake ends.

    OpenSSL's memory buffers never shrink, so they are given one record at a time.
    """

    _raw: asyncio.Transport
    _tls: ssl.SSLObject

    def __init__(
        self,
        accept: Callable[[], asyncio.Protocol],
        buffer: memoryview,
        context: ssl.SSLContext,
        queue: HandshakeQueue,
        sock: socket.socket,
    ) -> None:
        self._socket = sock
        self.settled = asyncio.Event()  # The handshake has ended, well or badly, or is to be given up.
        self.is_secure = self._has_ended = False
        self.read_at_s = 0.0
        self._accept, self._buffer, self._context = accept, buffer, context
        self._protocol, self._queue = _NOBODY, queue
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._handshake_bytes = self._wasted_bytes = 0
        self._is_for_strangers = context.verify_mode != ssl.CERT_REQUIRED

    def give_up_handshake(self) -> None:
        """Frees its memory now, since the queue, or a turn of the loop that is far off, may still hold this."""
        self.settled.set()
        if not self.is_secure and hasattr(self, "_raw"):
            self._raw.abort()
            vars(self).pop("_tls", None)
            self._incoming = self._outgoing = ssl.MemoryBIO()

    # What the event loop calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._raw = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        if self._before_read:
            self._before_read()
        return self._buffer if self.is_secure else self._buffer[:RECORD_BYTES]

    def buffer_updated(self, nbytes: int) -> None:
        if self.is_secure:
            self._decrypt(nbytes)
            return
        self._handshake_bytes += nbytes
        if self._handshake_bytes > _MAX_HANDSHAKE_BYTES:
            self._raw.abort()
            return
        self._incoming.write(self._buffer[:nbytes])
        self._raw.pause_reading()
        self._queue.add(self._shake_hands)

    def connection_lost(self, exc: Exception | None) -> None:
        self.give_up_handshake()
        protocol, self._protocol = self._protocol, _NOBODY  # It points back here.
        self._before_read = None
        protocol.connection_lost(exc)

    def _shake_hands(self) -> None:
        if self._raw.is_closing():
            return
        self._raw.resume_reading()
        if not hasattr(self, "_tls"):  # A caller that says nothing needs no state.
            self._tls = self._context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            self._flush()
        except ssl.SSLError:
            self._fail()
        else:
            self._flush()
            self.is_secure, self._protocol = True, self._accept()
            self.settled.set()
            super().connection_made(self)
            if self._incoming.pending:  # A request may have come with the end of the handshake.
                if self._before_read:
                    self._before_read()
                self._decrypt(0)

    def _decrypt(self, nbytes: int) -> None:
        """What is left from the handshake, and that much of the buffer."""
        self.read_at_s = monotonic()
        pieces: list[bytes] = []
        try:
            for at in range(0, max(nbytes, 1), RECORD_BYTES):
                self._incoming.write(self._buffer[at : min(at + RECORD_BYTES, nbytes)])
                with suppress(ssl.SSLWantReadError):
                    while b"" not in pieces[-1:]:  # Which stands for the caller's last word.
                        pieces.append(self._tls.read(RECORD_BYTES))
        except ssl.SSLZeroReturnError:
            pieces.append(b"")
        except ssl.SSLError:
            self._fail()
            return
        self._flush()
        data = b"".join(pieces)
        self._wasted_bytes = max(self._wasted_bytes + nbytes - 2 * len(data), 0)
        if self._wasted_bytes > _MAX_WASTED_BYTES and self._is_for_strangers:
            self._raw.abort()
        elif not self._raw.is_closing():
            self._protocol.data_received(data)  # Even if that is nothing, it has cost time.
        self.read_at_s = 0.0
        if b"" in pieces[-1:]:
            self.close()

    def _fail(self) -> None:
        self._flush()  # The alert that says why.
        self._raw.abort()

    def _flush(self) -> None:
        if (sealed := self._outgoing.read()) and not (self._has_ended or self._raw.is_closing()):
            self._raw.write(sealed)

    def _say_last_word(self) -> None:
        if not self._has_ended:
            with suppress(ssl.SSLError):  # The caller's own is not waited for.
                self._tls.unwrap()
            self._flush()
            self._has_ended = True

    # What the protocol calls.

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._has_ended or self._raw.is_closing():
            return
        view, sealed = memoryview(data), []
        try:
            for at in range(0, len(view), RECORD_BYTES):
                self._tls.write(view[at : at + RECORD_BYTES])
                sealed.append(self._outgoing.read())
        except ssl.SSLError:
            self._raw.abort()
        else:
            self._raw.write(b"".join(sealed))

    def can_write_eof(self) -> bool:
        return True

    def write_eof(self) -> None:
        self._say_last_word()
        if not self._raw.is_closing():
            self._raw.write_eof()

    def close(self) -> None:
        self._say_last_word()
        self._raw.close()

    def abort(self) -> None:
        self._raw.abort()

    def is_closing(self) -> bool:
        return self._raw.is_closing()

    def pause_reading(self) -> None:
        self._raw.pause_reading()

    def resume_reading(self) -> None:
        self._raw.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self._raw.get_write_buffer_size()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._raw.set_write_buffer_limits(high, low)

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._context if name == "sslcontext" else self._raw.get_extra_info(name, default)
