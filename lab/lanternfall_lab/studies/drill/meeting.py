"""Keeps a drill's machines in step, and brings their results to the first.

Each of the others holds one connection to the first. A machine that fails before the load starts ends the drill for
all. One that fails later is left out of the result.
"""

import hmac
import socket
import struct
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from lanternfall.cluster.local.layout import bind_host_for
from lanternfall_lab.emulation.live_cluster import ClusterError

_LENGTH = struct.Struct("<Q")
_JOIN_S, _GREET_S, _RETRY_S = 300.0, 5.0, 0.2


class Meeting:
    def __init__(self, is_first: bool, peers: list[socket.socket]) -> None:
        self.is_first = is_first
        self._peers = peers

    def gather(self, own: bytes = b"") -> list[bytes]:
        """On the first machine, waits for what each machine gives. The others get nothing, and do not wait."""
        if self.is_first:
            return [own, *map(_receive, self._peers)]
        _send(self._peers[0], own)
        return []

    def gather_from_survivors(self, own: bytes, within_s: float) -> list[bytes]:
        """Like `gather`, but goes on without any machine that has left, or stays silent for that long."""

        def receive(peer: socket.socket) -> bytes | None:
            with suppress(OSError, ClusterError):
                peer.settimeout(within_s)
                return _receive(peer)
            return None

        if not self.is_first:
            return self.gather(own)
        with ThreadPoolExecutor(len(self._peers) or 1) as threads:
            return [own, *filter(None, threads.map(receive, self._peers))]

    def announce(self, content: bytes = b"") -> bytes:
        """Returns what the first machine gives, once it has."""
        if not self.is_first:
            return _receive(self._peers[0])
        for peer in self._peers:
            with suppress(OSError):  # The next gathering finds it gone.
                _send(peer, content)
        return content


@contextmanager
def meet(hosts: Sequence[str], machine: int, port: int, key: str) -> Iterator[Meeting]:
    """The first machine enters once all have come."""
    password = hmac.digest(key.encode(), b"drill", "sha256")
    with ExitStack() as stack:
        peers: list[socket.socket] = []
        if machine:
            peers.append(stack.enter_context(_dial(hosts[0], port)))
            peers[0].sendall(password)
        elif len(hosts) > 1:
            with socket.create_server((bind_host_for(hosts[0]), port), backlog=len(hosts)) as server:
                server.settimeout(_JOIN_S)
                peers += [stack.enter_context(_admit(server, password)) for _ in hosts[1:]]
        for peer in peers:
            peer.settimeout(None)
        yield Meeting(not machine, peers)


def _dial(host: str, port: int) -> socket.socket:
    give_up_s = time.monotonic() + _JOIN_S
    while time.monotonic() < give_up_s:
        with suppress(OSError):
            return socket.create_connection((host, port), _GREET_S)
        time.sleep(_RETRY_S)
    raise ClusterError(f"the first machine does not answer at {host}:{port}")


def _admit(server: socket.socket, password: bytes) -> socket.socket:
    while True:
        try:
            peer, _ = server.accept()
        except TimeoutError:
            raise ClusterError(f"a machine did not join within {_JOIN_S:g} s") from None
        peer.settimeout(_GREET_S)
        with suppress(OSError, ClusterError):
            if hmac.compare_digest(_read(peer, len(password)), password):
                return peer
        peer.close()


def _send(peer: socket.socket, content: bytes) -> None:
    peer.sendall(_LENGTH.pack(len(content)) + content)


def _receive(peer: socket.socket) -> bytes:
    return _read(peer, *_LENGTH.unpack(_read(peer, _LENGTH.size)))


def _read(peer: socket.socket, size_bytes: int) -> bytes:
    content = bytearray()
    while len(content) < size_bytes:
        if not (piece := peer.recv(min(size_bytes - len(content), 2**20))):
            raise ClusterError("another machine has left the drill; see its output")
        content += piece
    return bytes(content)
