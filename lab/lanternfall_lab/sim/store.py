"""The store, as its clients see it: a map that answers late, and only while a majority can be reached."""

from collections.abc import Callable
from typing import Any

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import StoreEntry, store_regions
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.network import Network

_TIMEOUT_S = 2.0
_ABSENT = StoreEntry(b"", 0)


class VirtualStore:
    def __init__(self, fleet: Fleet, clock: Clock, network: Network) -> None:
        self.regions = {f"store-{n}": region for n, region in enumerate(store_regions(fleet))}
        self.down: set[str] = set()
        self.entries: dict[str, StoreEntry] = {}
        self._fleet, self._clock, self._network = fleet, clock, network
        self._revision = 0

    def round_trip_s(self, region: str) -> float | None:
        """How long a majority takes to answer that region, or `None` if it cannot."""
        cut = self._network.cut
        round_trips_s = sorted(
            self._fleet.rtt_s(region, there)
            for name, there in self.regions.items()
            if name not in self.down and (region, there) not in cut and (there, region) not in cut
        )
        majority = len(self.regions) // 2
        return round_trips_s[majority] + 0.002 if len(round_trips_s) > majority else None

    def call(self, host: Host, operation: Callable[[], Any], then: Callable[[Any], None]) -> None:
        def arrive(back_s: float) -> None:
            answer = operation()
            if self.round_trip_s(host.me.region) is None:  # Done, but the caller will never know.
                answer, back_s = None, _TIMEOUT_S
            self._clock.call_at(self._clock.now_s + back_s, host.run, then, (answer,))

        round_trip_s = self.round_trip_s(host.me.region)
        if round_trip_s is None:
            self._clock.call_at(self._clock.now_s + _TIMEOUT_S, host.run, then, (None,))
        else:
            self._clock.call_at(self._clock.now_s + round_trip_s / 2, arrive, round_trip_s / 2)

    def swap(self, key: str, value: bytes, revision: int) -> int:
        if self.entries.get(key, _ABSENT).revision != revision:
            return 0
        self._revision += 1
        self.entries[key] = StoreEntry(value, self._revision)
        return self._revision


class StoreClient:
    """One host's `Store`."""

    def __init__(self, store: VirtualStore, host: Host) -> None:
        self._store, self._host = store, host

    def read(self, key: str, then: Callable[[StoreEntry | None], None]) -> None:
        self._store.call(self._host, lambda: self._store.entries.get(key, _ABSENT), then)

    def swap(self, key: str, value: bytes, revision: int, then: Callable[[int | None], None]) -> None:
        self._store.call(self._host, lambda: self._store.swap(key, value, revision), then)
