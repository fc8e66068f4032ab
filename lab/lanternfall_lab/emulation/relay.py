"""Moves a TCP connection's bytes over emulated links, and tells the meter when they can have come."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from pathlib import Path
from time import monotonic
from typing import Any, Protocol, cast

_LINE_BYTES, LINE_S = 512, 10.0
_BULK_PIECE_BYTES = 2048  # Real bytes arrive in pieces, so a long read does not arrive all at its end.
_PIECE_BYTES = 65_536
_CATCH_UP_S = 0.1  # After a large read or a wait, the socket may hold old bytes for this much longer.
_LOOK_S = 0.01


def call_at(at_s: float, callback: Callable[[], None]) -> asyncio.TimerHandle:
    """The loop's own clock is coarse, and it would spin on a wait that it rounds to nothing."""
    return asyncio.get_running_loop().call_later(max(at_s - monotonic(), 0.001), callback)


class Sockets:
    """What the connections of one process share. One timer looks at them all, and lands what is due."""

    def __init__(self, directions: list["Direction"]) -> None:
        self.open: set[End] = set()
        self.waiting: set[End] = set()  # Not being read, for want of room further on.
        self.looked_at_s = self._rang_at_s = monotonic()  # Whatever is read now came after the first.
        self._directions = directions
        self._timer: asyncio.TimerHandle | None = None
        self._due_s = math.inf
        for direction in directions:
            direction.wake_by = self.wake_by

    def wake_by(self, at_s: float) -> None:
        if at_s < self._due_s:
            if self._timer:
                self._timer.cancel()
            self._due_s, self._timer = at_s, call_at(at_s, self._ring)

    def stop(self) -> None:
        self._due_s = -math.inf
        if self._timer:
            self._timer.cancel()

    def _ring(self) -> None:
        self._timer, self._due_s = None, -math.inf  # No timer is set until the end.
        # The loop has polled every socket between the last ring and this one.
        self.looked_at_s, self._rang_at_s = self._rang_at_s, monotonic()
        due_s = self._rang_at_s + _LOOK_S
        try:
            for direction in self._directions:
                due_s = min(due_s, direction.land())
            for end in list(self.waiting):
                end.resume_if_room()
        finally:
            self._due_s, self._timer = due_s, call_at(due_s, self._ring)


class Crossing(Protocol):
    """An `EmulatedLink`, or what stands for one in another process."""

    def is_full(self, bulk: bool) -> bool: ...

    def enter(self, now_s: float, size_bytes: int, bulk: bool, item: tuple[Any, ...]) -> None: ...


def hand_back(at_s: float, launch: Callable[..., None], *rest: Any) -> None:
    """Called once a link knows when an item will arrive, to have it delivered then."""
    launch(at_s, *rest)


class Direction:
    wake_by: Callable[[float], None]

    def __init__(self, link: Crossing, meter: Callable[[int, float, float], None]) -> None:
        """`meter` is called as `Meter.add` is."""
        self.link, self.meter = link, meter
        self._flying: deque[tuple[float, End, bytes]] = deque()

    def launch(self, at_s: float, to: "End", piece: bytes) -> None:
        self._flying.append((at_s, to, piece))
        if len(self._flying) == 1:
            self.wake_by(at_s)

    def land(self) -> float:
        """Writes what is due. Returns when the next piece is."""
        flying, now_s = self._flying, monotonic()
        while flying and flying[0][0] <= now_s:
            _, to, piece = flying.popleft()
            to.write(piece)
        return flying[0][0] if flying else math.inf


class End(asyncio.Protocol):
    """One of a relayed connection's two sockets. What it reads crosses `outward` and is written by `peer`."""

    peer: "End"

    def __init__(self, sockets: Sockets, on_line: Callable[["End", bytes], None] | None = None) -> None:
        """With `on_line`, the socket's first line says where it leads, and `on_line` joins or closes it."""
        self.outward: Direction | None = None
        self.weight = 1
        self.tap: Path | None = None  # A file to which all that it reads is added.
        self.blocked = True  # Nothing can be written to this socket yet, or for now.
        self._sockets, self._on_line = sockets, on_line
        self._early: list[bytes] = []
        self._transport: asyncio.Transport | None = None
        self._line = b""
        self._unread_since_s = sockets.looked_at_s
        self._behind_until_s = monotonic() + _CATCH_UP_S

    def join(self, peer: "End", outward: Direction, weight: int) -> None:
        self.peer, self.outward, self.weight = peer, outward, weight

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.blocked = False
        self._sockets.open.add(self)
        for piece in self._early:
            self.write(piece)
        self._early.clear()
        if self._on_line:
            asyncio.get_running_loop().call_later(LINE_S, self._close_if_unjoined)

    def _close_if_unjoined(self) -> None:
        if self.outward is None:
            self.close()

    def data_received(self, data: bytes) -> None:
        if self.outward is None:
            line, ended, data = (self._line + data).partition(b"\n")
            self._line = line
            if len(line) > _LINE_BYTES:
                self.close()
            elif ended and self._on_line:
                self._on_line(self, line)
            if self.outward is None:
                return
        self._cross(self.outward, data)

    def _cross(self, outward: Direction, data: bytes) -> None:
        link, now_s, bulk = outward.link, monotonic(), self.weight > 1
        if self._sockets.looked_at_s > self._behind_until_s:
            self._unread_since_s = self._sockets.looked_at_s
        if len(data) >= _PIECE_BYTES:
            self._behind_until_s = now_s + _CATCH_UP_S
        if self.tap:
            with self.tap.open("ab") as file:
                file.write(data)
        outward.meter(len(data) * self.weight, self._unread_since_s, now_s)
        step = _BULK_PIECE_BYTES if bulk else _PIECE_BYTES
        for start in range(0, len(data), step):
            piece = data[start : start + step]
            link.enter(now_s, len(piece) * self.weight, bulk, (outward.launch, self.peer, piece))
        if self._transport and (self.peer.blocked or link.is_full(bulk)):
            self._transport.pause_reading()
            self._behind_until_s = math.inf
            self._sockets.waiting.add(self)

    def resume_if_room(self) -> None:
        assert self.outward is not None
        if not self.peer.blocked and not self.outward.link.is_full(self.weight > 1):
            self._sockets.waiting.discard(self)
            self._behind_until_s = monotonic() + _CATCH_UP_S
            if self._transport and not self._transport.is_closing():
                self._transport.resume_reading()

    def write(self, piece: bytes) -> None:
        """An empty piece is the news that the other side has closed."""
        if self._transport is None:
            if self.blocked:  # Still dialling.
                self._early.append(piece)
        elif not piece:
            self._transport.close()
        elif not self._transport.is_closing():
            self._transport.write(piece)

    def pause_writing(self) -> None:
        self.blocked = True

    def resume_writing(self) -> None:
        self.blocked = False

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport, self.blocked = None, False
        self._sockets.open.discard(self)
        if outward := self.outward:
            outward.link.enter(monotonic(), 1, self.weight > 1, (outward.launch, self.peer, b""))

    def close(self) -> None:
        if self._transport:
            self._transport.abort()
