"""What the kernel knows of a client's socket, and how that socket is limited and closed."""

import asyncio
import socket
import struct
import sys

from lanternfall.runtime.outbox import unacked_bytes

CONGESTED_BYTES = 16 * 1024  # Beyond what the kernel has taken.
KERNEL_BUFFER_BYTES = 128 * 1024  # Each way. Enough for a burst of events, which would otherwise be merged.
_TCP_ESTABLISHED = 1
# Some builds of Python, such as conda-forge's, were made with headers that lack this name.
_TCP_NOTSENT_LOWAT = 25 if sys.platform == "linux" else 0x201


def has_hung_up(sock: socket.socket) -> bool:
    return (
        sys.platform == "linux"
        and sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != _TCP_ESTABLISHED
    )


def is_unanswered(sock: socket.socket) -> bool:
    """Whether the peer's machine has stopped acknowledging both data and the kernel's probes."""
    if sys.platform != "linux":
        return False
    try:
        _, _, retransmits, unanswered_probes = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)
    except OSError:  # It has been closed.
        return False
    return retransmits > 0 or unanswered_probes > 1


def unsent_bytes(transport: asyncio.Transport) -> int:
    """The kernel's part counts too: it soon gives up on a slow reader once we have closed the socket."""
    if (size_bytes := transport.get_write_buffer_size()) or transport.is_closing():
        return size_bytes
    return unacked_bytes(transport.get_extra_info("socket").fileno())


def limit_buffers(transport: asyncio.Transport) -> None:
    """The kernel would let each grow to megabytes, which count against a container's memory."""
    transport.set_write_buffer_limits(CONGESTED_BYTES)
    if not transport.is_closing():
        set_option = transport.get_extra_info("socket").setsockopt
        set_option(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, KERNEL_BUFFER_BYTES)
        for option in socket.SO_SNDBUF, socket.SO_RCVBUF:  # Linux doubles what it is told.
            set_option(socket.SOL_SOCKET, option, KERNEL_BUFFER_BYTES // 2)


def hold_until_close(transport: asyncio.Transport) -> None:
    """Sends the last bytes together with the close, so that no client can reuse the connection in between."""
    if sys.platform == "linux" and not transport.is_closing():
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)


def drop(transport: asyncio.Transport) -> None:
    """After a mere close the kernel would go on holding what is unread, for a connection that nobody counts."""
    if unsent_bytes(transport):
        reset_on_close(transport)
    transport.abort()


def reset_on_close(transport: asyncio.BaseTransport, resets: bool = True) -> None:
    """Has the kernel reset the connection, not close it, if this process dies or drops it.

    HTTP/1.0, which nginx speaks to its upstreams by default, ends a stream by closing the connection. So does
    the kernel for a process that is killed, and the proxy would pass half a reply on as a whole one.
    """
    if not transport.is_closing():
        linger = struct.pack("ii", resets, 0)
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
