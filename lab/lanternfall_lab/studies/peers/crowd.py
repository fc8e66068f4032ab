"""Keeps a scheduler 70% busy, so that what it adds to a first token can be timed under load.

The crowd has a process of its own and reads nothing of its replies, so it cannot delay the client that times them.
"""

import asyncio
from itertools import cycle
from time import monotonic
from typing import cast
from urllib.parse import urlsplit

import psutil
import uvloop

BUSY_SHARE = 0.7
SETTLE_S, MEASURE_S = 50, 25
_FIRST_PER_S, _MAX_PER_S = 200.0, 1000.0
_GAIN = 0.15  # Low, since half of a request's cost comes over the next 14 s.


class _Reader(asyncio.Protocol):
    def __init__(self, idle: list[asyncio.Transport]) -> None:
        self._idle = idle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if data.endswith(b"\r\n0\r\n\r\n"):
            self._idle.append(self._transport)


def keep_busy(url: str, key: str, pid: int, bodies: list[bytes]) -> dict[str, float]:
    """Sends the bodies in turn for `SETTLE_S` and `MEASURE_S`. The figures are of the second part."""
    head = b"POST /v1/completions HTTP/1.1\r\nAuthorization: Bearer %b\r\nContent-Length: %d\r\n\r\n"
    requests = [head % (key.encode(), len(body)) + body for body in bodies]
    return uvloop.run(_send(url, psutil.Process(pid), requests))


async def _send(url: str, process: psutil.Process, requests: list[bytes]) -> dict[str, float]:
    loop, address, turns = asyncio.get_running_loop(), urlsplit(url), cycle(requests)
    idle: list[asyncio.Transport] = []
    idle_bytes, per_s, connections, start_s = process.memory_info().rss, _FIRST_PER_S, 0, monotonic()
    seconds: list[tuple[int, float]] = []  # Requests sent, and the scheduler's share of a core.
    process.cpu_percent()
    for second in range(SETTLE_S + MEASURE_S):
        for number in range(count := round(per_s)):
            await asyncio.sleep(start_s + second + number / count - monotonic())
            if not idle:
                opened = await loop.create_connection(
                    lambda: _Reader(idle), address.hostname or "", address.port or 80
                )
                idle.append(opened[0])
                connections += 1
            idle.pop().write(next(turns))
        seconds.append((count, share := process.cpu_percent() / 100))
        per_s = min(per_s * (BUSY_SHARE / max(share, 0.1)) ** _GAIN, _MAX_PER_S)
    sent, cpu_s = map(sum, zip(*seconds[SETTLE_S:], strict=True))
    return {
        "busy_share": cpu_s / MEASURE_S,
        "busy_per_s": sent / MEASURE_S,
        "busy_cpu_ms": 1000 * cpu_s / sent,
        "streams": connections - len(idle),
        "kb_per_stream": (process.memory_info().rss - idle_bytes) / 1000 / connections,
    }
