"""Takes calls from nodes and puts each through to the other region, as a TCP proxy that needs no root.

A node dials it and sends one line, `SOURCE_REGION HOST PORT WEIGHT`, signed with the cluster's secret; what
follows is opaque. Each byte towards the target is charged as WEIGHT bytes, which is how shrunk cache pays in
full. The store cannot send that line, so it dials fixed forwards instead.

A call takes two open files. Near the limit new calls are hung up on, so that those in progress carry on and the
process can still save its meters and answer its operator.
"""

import asyncio
import hmac
import os
import resource
import secrets
import socket
from collections.abc import Callable, Mapping
from pathlib import Path
from time import monotonic

from msgspec import Struct

from lanternfall.runtime.connection import is_local_exhaustion, set_tcp_timeouts
from lanternfall.runtime.tls import signed_line
from lanternfall_lab.emulation.relay import Direction, End, Sockets

_DIAL_TIMEOUT_S = 10.0
_BACKLOG = 4096
_USABLE_FILES = 0.9  # Of the limit.


class Count(Struct, frozen=True, array_like=True):
    open_sockets: int = 0
    refused_calls: int = 0  # For want of open files or local ports, since the process began.


class _HangUp(asyncio.Protocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        transport.close()


def listener(host: str, port: int, *, shared: bool = False) -> socket.socket:
    """The system deals calls evenly among shared listeners of one port."""
    return socket.create_server((host, port), backlog=_BACKLOG, reuse_port=shared)


class CallExchange:
    def __init__(
        self,
        directions: Mapping[str, Direction],
        cache_shrink: int,
        secret: bytes | None,
        delay_s: float = 0.0,
    ) -> None:
        """`directions` are the two between a pair of regions, by source."""
        one, other = directions
        self._from, self._back_to = directions, {one: directions[other], other: directions[one]}
        self._weights, self._secret = (1, cache_shrink), secret
        self._max_sockets = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * _USABLE_FILES
        self._refused_calls = 0
        # Gain: an audit can search all that crossed. Why off: it writes prompts to disk. Turn on: only as
        # `tools.audit.residency` does, with a folder. See journal/keeping-content-in-its-geography.md.
        self._tap = os.environ.get("LANTERNFALL_LINK_TAP")
        self._sockets = Sockets(list(directions.values()))
        self._servers: list[asyncio.Server] = []
        self._dials: set[asyncio.Task[None]] = set()

    async def listen(self, sock: socket.socket) -> None:
        """Relays connections that begin with the line."""
        await self._serve(sock, lambda: End(self._sockets, self._on_line))

    async def forward(self, sock: socket.socket, source: str, target_host: str, target_port: int) -> None:
        """Relays every connection to one address, as coming from the region `source`."""

        def accept() -> End:
            near = End(self._sockets)
            self._relay(near, source, target_host, target_port, weight=1)
            return near

        await self._serve(sock, accept)

    def count(self) -> Count:
        return Count(len(self._sockets.open), self._refused_calls)

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for dial in self._dials:
            dial.cancel()
        for end in list(self._sockets.open):
            end.close()
        self._sockets.stop()

    async def _serve(self, sock: socket.socket, accept: Callable[[], End]) -> None:
        def answer() -> asyncio.Protocol:
            if len(self._sockets.open) + len(self._dials) < self._max_sockets:
                return accept()
            self._refused_calls += 1
            return _HangUp()

        loop = asyncio.get_running_loop()
        self._servers.append(await loop.create_server(answer, sock=sock, backlog=_BACKLOG))
        self._sockets.wake_by(monotonic())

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
        far.join(near, self._back_to[source], weight=1)
        if self._tap:
            (target,), call = self._from.keys() - {source}, secrets.token_hex(8)
            near.tap, far.tap = (
                Path(self._tap, f"{source}.{target}.{call}"),
                Path(self._tap, f"{target}.{source}.{call}"),
            )
        dial = asyncio.create_task(self._dial(far, host, port))
        self._dials.add(dial)
        dial.add_done_callback(self._dials.discard)

    async def _dial(self, far: End, host: str, port: int) -> None:
        try:
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                transport, _ = await asyncio.get_running_loop().create_connection(lambda: far, host, port)
            if not transport.is_closing():
                set_tcp_timeouts(transport.get_extra_info("socket"))
        except (OSError, OverflowError, ValueError) as error:
            self._refused_calls += is_local_exhaustion(error)
            far.connection_lost(error)  # The refusal travels back over the link, like any other news.
