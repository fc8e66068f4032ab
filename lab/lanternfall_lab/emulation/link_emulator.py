"""Shapes the real bytes between two regions, in both directions.

It owns the two links: their rates, queues and meters. The sockets belong to an `CallExchange`, in this process or,
where there would be too many, in several relay shards. A cut or full link stalls a connection and never resets it.
"""

import asyncio
import logging
from collections.abc import Callable
from time import monotonic

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.links import Reading
from lanternfall_lab.emulation.exchange import CallExchange, Count, listener
from lanternfall_lab.emulation.link import EmulatedLink
from lanternfall_lab.emulation.relay import Direction, call_at, hand_back
from lanternfall_lab.emulation.relay_shard import Orders
from lanternfall_lab.emulation.relay_shards import Strand

log = logging.getLogger(__name__)

_SAVE_S = 1.0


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
        self._far = {one: other, other: one}
        self._from = {
            source: EmulatedLink(fleet, fleet.link_between[source, target], monotonic, call_at, hand_back)
            for source, target in self._far.items()
        }
        self._cache_shrink, self._save, self._secret = fleet.cache_shrink, save, secret
        directions = {source: Direction(link, link.meter.add) for source, link in self._from.items()}
        self._exchange = CallExchange(directions, fleet.cache_shrink, secret)
        self.shards: list[Strand] = []
        self._timer: asyncio.TimerHandle | None = None
        for reading in msgspec.json.decode(saved or b"[]", type=list[Reading]):
            self._from[reading.source].restore(reading)
        for link in self._from.values():
            link.meter.on_violation = self._save_now
        self._refusals_told = 0

    async def listen(self, host: str, port: int, shards: int = 0) -> int:
        """Relays connections that say where they lead. Returns the port, which may have been given as 0."""
        sock = listener(host, port, shared=shards > 0)
        port = int(sock.getsockname()[1])
        if shards:
            orders = Orders(list(self._from), self._cache_shrink, self._secret, shards)
            socks = [sock, *(listener(host, port, shared=True) for _ in range(shards - 1))]
            self.shards = [Strand(self._from, orders, each) for each in socks]
            await asyncio.gather(*(shard.until_ready() for shard in self.shards))
        else:
            await self._exchange.listen(sock)
        self._watch()
        return port

    async def forward(self, host: str, port: int, source: str, target_host: str, target_port: int) -> int:
        """Relays every connection to one address, as coming from the region `source`. Call after `listen`."""
        sock = listener(host, port)
        await self._exchange.forward(sock, source, target_host, target_port)
        return int(sock.getsockname()[1])

    def set_capacity(self, source: str, target: str, gbps: float) -> None:
        self._link(source, target).set_capacity(gbps)
        self._save_now()

    def set_cut(self, source: str, target: str, cut: bool) -> None:
        self._link(source, target).set_cut(cut)
        self._save_now()

    def readings(self) -> list[Reading]:
        return [link.reading() for link in self._from.values()]

    def counts(self) -> list[Count]:
        """One for each process."""
        return [self._exchange.count(), *(shard.count for shard in self.shards)]

    def close(self) -> None:
        self._exchange.close()
        for shard in self.shards:
            shard.close()
        if self._timer:
            self._timer.cancel()
        self._save_now()

    def _link(self, source: str, target: str) -> EmulatedLink:
        if self._far.get(source) != target:
            raise KeyError(f"this emulator has no link from {source} to {target}")
        return self._from[source]

    def _watch(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(_SAVE_S, self._watch)
        self._tell_of_refusals()
        self._save_now()

    def _tell_of_refusals(self) -> None:
        counts = self.counts()
        told, self._refusals_told = self._refusals_told, sum(count.refused_calls for count in counts)
        if self._refusals_told > told:
            log.error(
                "out of open files or local ports, so new connections are refused; see `ulimit -n`",
                extra={"refused": self._refusals_told - told, "sockets": [c.open_sockets for c in counts]},
            )

    def _save_now(self) -> None:
        if self._save:
            self._save(msgspec.json.encode(self.readings()))
