"""Reads sockets when their process is awake anyway, and learns from the kernel when the bytes came.

Waking is most of what a relayed message costs. The message must wait out its link's delay in any case, so it can
do the start of that in its socket. See journal/what-a-wake-up-costs.md.
"""

import select
import socket
import struct
import time
from collections.abc import Callable
from operator import itemgetter

IS_SUPPORTED = hasattr(select, "epoll")

_SO_TIMESTAMPNS = 35
_TIMESPEC = struct.Struct("ll")
_STAMP_BYTES = socket.CMSG_SPACE(_TIMESPEC.size)
_READ_BYTES = 256 * 1024

OnRead = Callable[
    [bytes, float], None
]  # Takes the bytes, or none at the end, and when the last of them came.


class StampedReader:
    def __init__(self) -> None:
        self._epoll = select.epoll()
        self._sockets: dict[int, tuple[socket.socket, OnRead]] = {}
        self._buffer = memoryview(bytearray(_READ_BYTES))
        self._read_at_s = time.monotonic()

    def add(self, descriptor: int, on_read: OnRead) -> None:
        """The caller still owns the descriptor, and must `remove` it before closing it."""
        borrowed = socket.socket(socket.AF_INET, socket.SOCK_STREAM, 0, descriptor)
        borrowed.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._sockets[descriptor] = borrowed, on_read
        self._epoll.register(descriptor, select.EPOLLIN)

    def remove(self, descriptor: int) -> None:
        self._epoll.unregister(descriptor)
        self._sockets.pop(descriptor)[0].detach()

    def read(self) -> None:
        """Reads each socket that has anything, and passes the bytes on in the order in which they came."""
        reads = []
        since_s, self._read_at_s = self._read_at_s, time.monotonic()
        for descriptor, _ in self._epoll.poll(0):
            borrowed, on_read = self._sockets[descriptor]
            try:
                size, stamps, _, _ = borrowed.recvmsg_into((self._buffer,), _STAMP_BYTES)
            except BlockingIOError:
                continue
            except OSError:
                size, stamps = 0, []
            age_s = 0.0
            if stamps:  # They are on the wall clock, which may be set at any time.
                seconds, nanoseconds = _TIMESPEC.unpack(stamps[0][2])
                age_s = max(time.time() - seconds - nanoseconds / 1e9, 0.0)
            reads.append((max(time.monotonic() - age_s, since_s), on_read, bytes(self._buffer[:size])))
        reads.sort(key=itemgetter(0))
        for came_s, on_read, data in reads:
            on_read(data, came_s)
