"""A process that holds some of an emulator's sockets, and none of its decisions.

Bytes stay here. Once a millisecond the relay shard reports how many it has read and when, and the emulator meters
them, queues them on the one link and answers with the time that each parcel arrives. That exchange is hidden in
the link's delay, and both read the same clock. So rate, cuts and share are those of a single process, while the
emulator's own work depends on the number of relay shards and not on the number of messages.
"""

import asyncio
import socket
import sys
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any, Generic, TypeVar, cast

import msgspec
import uvloop
from msgspec import Struct

from lanternfall.runtime.connection import FrameReader, frame
from lanternfall.runtime.process import tune_garbage_collector
from lanternfall_lab.emulation.exchange import CallExchange, Count
from lanternfall_lab.emulation.link import QUEUE_REAL_BYTES
from lanternfall_lab.emulation.relay import Direction, hand_back

T = TypeVar("T")

_REPORT_S, _QUIET_REPORT_S = 0.001, 0.5
_PARCEL_BYTES = 65_536


class Orders(Struct, frozen=True):
    sources: list[str]
    cache_shrink: int
    secret: bytes | None
    shards: int


class Parcel(Struct, array_like=True):
    """One piece of KV cache, or the small messages of one millisecond. They cross together."""

    bulk: bool
    size_bytes: int
    entered_at_s: float


class ShardTraffic(Struct, array_like=True):
    """What has entered one direction since the last report."""

    bytes_since_s: dict[float, int]  # For the meter.
    parcels: list[Parcel]


class ShardReport(Struct, array_like=True):
    traffic: dict[str, ShardTraffic]  # By source.
    count: Count


Arrival = tuple[str, bool, float]  # Of the oldest unanswered parcel from that source, bulk or not: when.


class Pipe(asyncio.Protocol, Generic[T]):
    """Either end of the connection between an emulator and a relay shard."""

    def __init__(self, hears: type[T], on_message: Callable[[T], None]) -> None:
        self._decode, self._on_message = msgspec.msgpack.Decoder(hears).decode, on_message
        self._reader = FrameReader()
        self.ended = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        for body in self._reader.feed(data):
            self._on_message(self._decode(body))

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()

    def send(self, message: object) -> None:
        if not self.transport.is_closing():
            self.transport.write(frame(msgspec.msgpack.encode(message)))


class _FarLink:
    """Stands for one of the emulator's links, and holds this relay shard's part of its queues."""

    def __init__(self, orders: Orders, on_news: Callable[[], None]) -> None:
        self._on_news = on_news
        room_bytes = QUEUE_REAL_BYTES // orders.shards
        self._room_bytes = {False: room_bytes, True: room_bytes * orders.cache_shrink}  # By `bulk`.
        self._waiting: dict[bool, deque[tuple[Parcel, list[Any]]]] = {False: deque(), True: deque()}
        self._traffic = ShardTraffic(defaultdict(int), [])
        self._open_until_s = 0.0  # The newest parcel of small messages takes more until then.

    def meter(self, size_bytes: int, since_s: float, now_s: float) -> None:
        self._traffic.bytes_since_s[since_s] += size_bytes

    def is_full(self, bulk: bool) -> bool:
        return self._room_bytes[bulk] <= 0

    def enter(self, now_s: float, size_bytes: int, bulk: bool, item: tuple[Any, ...]) -> None:
        waiting = self._waiting[bulk]
        self._room_bytes[bulk] -= size_bytes
        if bulk or now_s > self._open_until_s or waiting[-1][0].size_bytes + size_bytes > _PARCEL_BYTES:
            waiting.append((Parcel(bulk, 0, now_s), []))
            self._traffic.parcels.append(waiting[-1][0])
            if not bulk:
                self._open_until_s = now_s + _REPORT_S
            self._on_news()
        parcel, items = waiting[-1]
        parcel.size_bytes += size_bytes
        parcel.entered_at_s = now_s  # The last one's, so that none arrives early.
        items.append(item)

    def take_traffic(self) -> ShardTraffic:
        traffic, self._traffic, self._open_until_s = self._traffic, ShardTraffic(defaultdict(int), []), 0.0
        return traffic

    def arrives(self, bulk: bool, at_s: float) -> None:
        parcel, items = self._waiting[bulk].popleft()
        self._room_bytes[bulk] += parcel.size_bytes
        for item in items:
            hand_back(at_s, *item)


class _Relay:
    def __init__(self, orders: Orders) -> None:
        self._links = {source: _FarLink(orders, self._report_soon) for source in orders.sources}
        directions = {source: Direction(link, link.meter) for source, link in self._links.items()}
        self._exchange = CallExchange(directions, orders.cache_shrink, orders.secret)
        self._pipe = Pipe(list[Arrival], self._on_arrivals)
        self._report_due = False

    async def run(self, to_emulator: socket.socket, listening: socket.socket) -> None:
        """Until the emulator has gone."""
        await asyncio.get_running_loop().create_connection(lambda: self._pipe, sock=to_emulator)
        await self._exchange.listen(listening)
        tune_garbage_collector()
        ending = asyncio.create_task(self._pipe.ended.wait())
        while not ending.done():
            self._report_soon()  # The count changes even if nothing crosses.
            await asyncio.wait([ending], timeout=_QUIET_REPORT_S)
        self._exchange.close()

    def _report_soon(self) -> None:
        if not self._report_due:
            self._report_due = True
            asyncio.get_running_loop().call_later(_REPORT_S, self._report)

    def _report(self) -> None:
        self._report_due = False
        traffic = {source: link.take_traffic() for source, link in self._links.items()}
        self._pipe.send(ShardReport(traffic, self._exchange.count()))

    def _on_arrivals(self, arrivals: list[Arrival]) -> None:
        for source, bulk, at_s in arrivals:
            self._links[source].arrives(bulk, at_s)


if __name__ == "__main__":
    _orders = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Orders)
    uvloop.run(_Relay(_orders).run(*(socket.socket(fileno=int(number)) for number in sys.argv[1:])))
