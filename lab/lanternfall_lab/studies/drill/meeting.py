"""Keeps a drill's machines in step, and brings their results to the first.

Each of the others holds one connection to the first, which carries only times and results. They meet before any
node starts, so a machine that is unfit can leave and be replaced while the rest wait.
"""

import hmac
import socket
import struct
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from threading import Thread

import msgspec
from msgspec import Struct

from lanternfall.cluster.local.layout import bind_host_for
from lanternfall_lab.emulation.live_cluster import ClusterError
from lanternfall_lab.studies.drill.burn import Burn

_LENGTH = struct.Struct("<Q")
_JOIN_S, _GREET_S, _RETRY_S = 900.0, 5.0, 0.2
_SILENT_S = 240.0  # The first waits this long for another, whose nodes must start within 180 s.


class Greeting(Struct):
    machine: int
    burn: Burn
    is_fit: bool


class Unfit(Exception):
    """This machine's host withholds too much of its time."""


class Meeting:
    def __init__(self, is_first: bool, peers: list[socket.socket], burns: Sequence[Burn] = ()) -> None:
        self.is_first = is_first
        self.burns = burns  # By machine. Only the first has them.
        self._peers = peers

    def gather(self, own: bytes = b"") -> list[bytes]:
        """On the first machine, waits for what each machine gives. The others get nothing, and do not wait."""
        if self.is_first:
            return [own, *map(_receive, self._peers)]
        _send(self._peers[0], own)
        return []

    def listen(self, hear: Callable[[bytes], None]) -> None:
        """On the first machine, passes on all that the others give from now on, from a thread for each."""

        def receive(peer: socket.socket) -> None:
            with suppress(ClusterError):
                while True:
                    hear(_receive(peer))

        for peer in self._peers:
            Thread(target=receive, args=[peer], daemon=True).start()

    def announce(self, content: bytes = b"") -> bytes:
        """Returns what the first machine gives, once it has."""
        if not self.is_first:
            return _receive(self._peers[0])
        for peer in self._peers:
            with suppress(ClusterError):  # The next gathering finds it gone.
                _send(peer, content)
        return content


@contextmanager
def meet(hosts: Sequence[str], own: Greeting, port: int, secret: bytes) -> Iterator[Meeting]:
    """All enter once a fit machine has come for each place. An unfit one tells the first so, and raises."""
    password = hmac.digest(secret, b"drill", "sha256")
    with ExitStack() as stack:
        if own.machine:
            yield Meeting(False, [stack.enter_context(_join(hosts[0], port, password, own))])
            return
        if not own.is_fit:
            raise Unfit
        guests = _await_all(hosts, port, password, stack) if len(hosts) > 1 else []
        meeting = Meeting(True, [peer for peer, _ in guests], [own.burn, *(burn for _, burn in guests)])
        meeting.announce()
        yield meeting


def _join(host: str, port: int, password: bytes, own: Greeting) -> socket.socket:
    """It comes again if the first machine is replaced meanwhile."""
    give_up_s = time.monotonic() + (_JOIN_S if own.is_fit else _GREET_S)
    while (left_s := give_up_s - time.monotonic()) > 0:
        with suppress(OSError, ClusterError), ExitStack() as stack:
            peer = stack.enter_context(socket.create_connection((host, port), _GREET_S))
            peer.sendall(password)
            _send(peer, msgspec.msgpack.encode(own))
            if not own.is_fit:
                break
            peer.settimeout(left_s)
            _receive(peer)
            peer.settimeout(_JOIN_S)
            stack.pop_all()
            return peer
        time.sleep(_RETRY_S)
    if not own.is_fit:
        raise Unfit
    raise ClusterError(f"the first machine, at {host}:{port}, did not start the drill within {_JOIN_S:g} s")


def _await_all(
    hosts: Sequence[str], port: int, password: bytes, stack: ExitStack
) -> list[tuple[socket.socket, Burn]]:
    """A machine that comes later takes the place of an earlier one with its number."""
    guests: dict[int, tuple[socket.socket, Burn]] = {}
    give_up_s, told = time.monotonic() + _JOIN_S, list[int]()
    with socket.create_server((bind_host_for(hosts[0]), port), backlog=len(hosts)) as server:
        server.settimeout(_GREET_S)
        while missing := [n for n in range(1, len(hosts)) if n not in guests]:
            if time.monotonic() > give_up_s:
                raise ClusterError(f"machines {missing} did not join within {_JOIN_S:g} s")
            try:
                peer = stack.enter_context(server.accept()[0])
            except TimeoutError:
                if told != (told := missing):
                    print(f"Waiting for machines {missing}.", file=sys.stderr, flush=True)
                continue
            greeting = _read_greeting(peer, password)
            if greeting and greeting.is_fit and 0 < greeting.machine < len(hosts):
                guests[greeting.machine] = peer, greeting.burn
                continue
            peer.close()
            if greeting and not greeting.is_fit:
                print(f"Replace machine {greeting.machine}: {greeting.burn}.", file=sys.stderr, flush=True)
    return [guests[n] for n in sorted(guests)]


def _read_greeting(peer: socket.socket, password: bytes) -> Greeting | None:
    peer.settimeout(_GREET_S)
    with suppress(OSError, ClusterError):
        if hmac.compare_digest(_read(peer, len(password)), password):
            greeting = msgspec.msgpack.decode(_receive(peer), type=Greeting)
            peer.settimeout(_SILENT_S)
            return greeting
    return None


def _send(peer: socket.socket, content: bytes) -> None:
    with _needing_peer():
        peer.sendall(_LENGTH.pack(len(content)) + content)


def _receive(peer: socket.socket) -> bytes:
    with _needing_peer():
        return _read(peer, *_LENGTH.unpack(_read(peer, _LENGTH.size)))


@contextmanager
def _needing_peer() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise ClusterError(f"another machine has left the drill ({error}); see its output") from None


def _read(peer: socket.socket, size_bytes: int) -> bytes:
    content = bytearray()
    while len(content) < size_bytes:
        if not (piece := peer.recv(min(size_bytes - len(content), 2**20))):
            raise ConnectionResetError("it hung up")
        content += piece
    return bytes(content)
