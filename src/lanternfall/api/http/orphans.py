"""Sockets that are closed before their peer has taken all that was written.

The kernel goes on offering the rest for minutes, and holds it at our expense, for a connection that no quota
counts any more. A caller can bring that about at will, by closing its own half and reading nothing. A reset would
free it, but would spoil an honest answer that is merely on its way. So the latest few are given time.
"""

import asyncio
import fcntl
import os
import socket
import struct
import sys
import termios
from contextlib import suppress

from lanternfall.runtime.outbox import unacked_bytes

MAX_ORPHANS = 64
_PATIENCE_S = 30.0
_RESET = struct.pack("ii", True, 0)


def unread_bytes(descriptor: int) -> int:
    """How many bytes the kernel has received that this process has not read."""
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)


class Orphans:
    """Those of one port."""

    def __init__(self) -> None:
        self._timers: dict[int, asyncio.TimerHandle] = {}  # By descriptor, oldest first.

    def adopt(self, transport: asyncio.BaseTransport) -> None:
        """Call it from `connection_lost`, just after which the event loop closes its own descriptor."""
        with suppress(OSError, ValueError):  # The peer has reset it.
            closing = transport.get_extra_info("socket")
            if closing is None or unacked_bytes(closing.fileno()) <= 1:
                return
            if closing.getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, len(_RESET)) == _RESET:
                return
            with socket.socket(fileno=os.dup(closing.fileno())) as orphan:
                orphan.shutdown(socket.SHUT_WR)
                descriptor = orphan.detach()
            self._timers[descriptor] = asyncio.get_running_loop().call_later(
                _PATIENCE_S, self._end, descriptor
            )
            if len(self._timers) > MAX_ORPHANS:
                self._end(next(iter(self._timers)))

    def _end(self, descriptor: int) -> None:
        self._timers.pop(descriptor).cancel()
        with socket.socket(fileno=descriptor) as orphan:
            if unacked_bytes(descriptor) > 1:
                orphan.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET)
