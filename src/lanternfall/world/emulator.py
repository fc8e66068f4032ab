"""Shapes the real bytes between two regions, in both directions, as a TCP proxy that needs no root.

A node dials it and sends one line, `SOURCE_REGION HOST PORT WEIGHT`, signed with the cluster's secret; what
follows is opaque. Each byte towards the target is charged as WEIGHT bytes, which is how shrunk cache pays in
full. The store cannot send that line, so it dials fixed forwards instead. A cut or full link stalls a
connection and never resets it.
"""

import asyncio
import hmac
from collections.abc import Callable
from time import monotonic

import msgspec

from lanternfall.model.fleet import Fleet
from lanternfall.runtime.channels import notice_silence
from lanternfall.runtime.keys import signed_line
from lanternfall.world.link import Reading
from lanternfall.world.relay import Direction, End, Sockets

_TICK_S = 0.01
_SAVE_S = 1.0
_DIAL_TIMEOUT_S = 10.0
_BACKLOG = 4096


class Emulator:
    def __init__(
        self,
        fleet: Fleet,
        one: str,
        other: str,
        saved: bytes | None = None,
        save: Callable[[bytes], None] | None = None,
        secret: bytes | None = None,
    ) -> None:
        """What is given to `save` and comes back as `saved` carries settings and meters over a restart."""
        self._weights = 1, fleet.cache_shrink
        self._far = {one: other, other: one}
        self._from = {source: Direction(fleet, source, target) for source, target in self._far.items()}
        self._sockets = Sockets()
        self._servers: list[asyncio.Server] = []
        self._dials: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._save, self._secret = save, secret
        self._ticked_at_s = self._saved_at_s = monotonic()
        for reading in msgspec.json.decode(saved or b"[]", type=list[Reading]):
            self._from[reading.source].link.restore(reading)
        self._saved_violations = self._violations()

    async def listen(self, host: str, port: int) -> int:
        """Relays connections that begin with the line. Returns the port, which may have been given as 0."""
        return await self._serve(host, port, lambda: End(self._sockets, self._on_line))

    async def forward(self, host: str, port: int, source: str, target_host: str, target_port: int) -> int:
        """Relays every connection to one address, as coming from the region `source`."""

        def accept() -> End:
            near = End(self._sockets)
            self._relay(near, source, target_host, target_port, weight=1)
            return near

        return await self._serve(host, port, accept)

    def set_capacity(self, source: str, target: str, gbps: float) -> None:
        self._direction(source, target).link.set_capacity(gbps)
        self._save_now()

    def set_cut(self, source: str, target: str, cut: bool) -> None:
        self._direction(source, target).link.set_cut(cut)
        self._save_now()

    def readings(self) -> list[Reading]:
        return [direction.link.reading() for direction in self._from.values()]

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for dial in self._dials:
            dial.cancel()
        for end in list(self._sockets.open):
            end.close()
        if self._timer:
            self._timer.cancel()
        self._save_now()

    def _direction(self, source: str, target: str) -> Direction:
        if self._far.get(source) != target:
            raise KeyError(f"this emulator has no link from {source} to {target}")
        return self._from[source]

    async def _serve(self, host: str, port: int, accept: Callable[[], End]) -> int:
        loop = asyncio.get_running_loop()
        server = await loop.create_server(accept, host, port, reuse_address=True, backlog=_BACKLOG)
        self._servers.append(server)
        if self._timer is None:
            self._tick()
        return int(server.sockets[0].getsockname()[1])

    def _on_line(self, near: End, line: bytes) -> None:
        if self._secret is not None:  # Or anyone could use it to reach any address.
            signed, line = line.strip() + b"\n", line.rpartition(b" ")[0]
            if not hmac.compare_digest(signed, signed_line(line, self._secret)):
                line = b""
        match line.decode("ascii", "replace").split():
            case [source, host, port, weight] if (
                source in self._from and port.isdigit() and weight.isdigit() and int(weight) in self._weights
            ):
                self._relay(near, source, host, int(port), int(weight))
            case _:
                near.close()

    def _relay(self, near: End, source: str, host: str, port: int, weight: int) -> None:
        far = End(self._sockets)
        near.join(far, self._from[source], weight)
        far.join(near, self._from[self._far[source]], weight=1)
        dial = asyncio.create_task(self._dial(far, host, port))
        self._dials.add(dial)
        dial.add_done_callback(self._dials.discard)

    async def _dial(self, far: End, host: str, port: int) -> None:
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                transport, _ = await asyncio.get_running_loop().create_connection(lambda: far, host, port)
            if not transport.is_closing():
                notice_silence(transport.get_extra_info("socket"))
        except (OSError, OverflowError, ValueError) as error:
            far.connection_lost(error)  # The refusal travels back over the link, like any other news.

    def _tick(self) -> None:
        # The loop has polled every socket between the last tick and this one.
        self._sockets.looked_at_s, self._ticked_at_s = self._ticked_at_s, monotonic()
        self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick)
        for end in list(self._sockets.waiting):
            end.resume_if_room()
        if self._ticked_at_s > self._saved_at_s + _SAVE_S or self._violations() > self._saved_violations:
            self._save_now()

    def _violations(self) -> int:
        return sum(direction.link.meter.violations for direction in self._from.values())

    def _save_now(self) -> None:
        self._saved_at_s, self._saved_violations = monotonic(), self._violations()
        if self._save:
            self._save(msgspec.json.encode(self.readings()))
