"""Live prices for a real provider, from an operator's `price_command` and from `lanternfall prices set`.

A price is for one pod and hour in a rented pool. A price that was set goes before the command's, and that before
the fleet file's. Each is believed only for a time, and only if it is near the fleet file's.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable, Mapping
from copy import copy
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.pools import Pool
from lanternfall.controller.observation import PRICE_RANGE, is_believable
from lanternfall.controller.provider import Provider
from lanternfall.protocol.node import Node, StoreEntry
from lanternfall.protocol.sizing import LaunchOrder, Listing, Quote
from lanternfall.providers.shell import run_command

log = logging.getLogger(__name__)

Owner = TypeVar("Owner", bound=Node)

PRICES_KEY = "controller.prices"
STALE_RUNS = 10  # A command's price is believed for this many of its intervals.
_COMMAND_S = 30.0
_READ_STORE_S = 2.0


class SetPrice(Struct, frozen=True):
    usd_per_hour: float
    until: float  # Unix time, since it must outlast any process.


SetPrices = dict[str, dict[str, SetPrice]]  # By region and pool.


def decode_prices(content: bytes) -> SetPrices:
    try:
        return msgspec.json.decode(content or b"{}", type=SetPrices)
    except msgspec.DecodeError:
        return {}  # The next price that is set replaces it.


def file_prices(fleet: Fleet) -> dict[str, dict[str, float]]:
    """By region and rented pool."""
    rented = {r.name: [n for n, p in r.pool_named.items() if not p.is_reserved] for r in fleet.regions}
    return {region: {n: fleet.listed_prices(region)[n] for n in names} for region, names in rented.items()}


def why_absurd(usd_per_hour: float, usual_usd_per_hour: float) -> str:
    """Empty if it can be believed."""
    if is_believable(usd_per_hour, usual_usd_per_hour):
        return ""
    return f"${usd_per_hour:g} is not within {PRICE_RANGE:g} times the fleet file's ${usual_usd_per_hour:g}"


@dataclass
class PriceFeed:
    """One pool's `price_command`, and what that has printed."""

    command: str
    every_s: float
    directory: Path
    env: Mapping[str, str]
    usd_per_hour: float | None = None  # The last that could be believed.
    read_s: float = 0.0
    fault: str = ""  # Of the last run.

    async def read(self, region: str, pool: Pool, usual_usd: float, now_s: Callable[[], float]) -> None:
        own = {"LANTERNFALL_REGION": region, "LANTERNFALL_POOL": pool.name, "LANTERNFALL_MARKET": pool.market}
        result = await run_command(
            self.command, self.directory, {**os.environ, **self.env, **own}, _COMMAND_S, outlives_us=False
        )
        try:
            usd_per_hour = float(result.output)
            fault = why_absurd(usd_per_hour, usual_usd)
        except ValueError:
            fault = "it did not print one number"
        fault = fault if result.status == 0 else f"it {result.failure}"
        if not fault:
            self.usd_per_hour, self.read_s = usd_per_hour, now_s()
        elif fault != self.fault:
            facts = {"region": region, "pool": pool.name, "output": result.output + result.errors}
            log.error("the price command failed: %s", fault, extra=facts)
        self.fault = fault


class PricedProvider:
    """Puts live prices in another provider's listings. A standby reads them too, and so leads with them at once."""

    def __init__(
        self,
        provider: Callable[[Owner], Provider],
        feeds: Mapping[str, PriceFeed],
        node: Owner,
        directory: Path = Path(),
        env: Mapping[str, str] = {},
    ) -> None:
        """`feeds` are for the spot pools with no command of their own: by region, and under "" for all others.

        The pools' own commands run in `directory`, with `env`.
        """
        self._provider, self._node, self._regions = provider(node), node, node.config.fleet.region_named
        self._usual = file_prices(node.config.fleet)
        self._feeds: dict[tuple[str, str], PriceFeed] = {}  # By region and pool.
        for region, place in self._regions.items():
            for name, pool in place.pool_named.items():
                if command := pool.price_command:
                    self._feeds[region, name] = PriceFeed(command, pool.price_every_s, directory, env)
                elif pool.market == "spot" and (feed := feeds.get(region) or feeds.get("")):
                    self._feeds[region, name] = copy(feed)
        self._set: SetPrices | None = None
        self._tasks = [asyncio.create_task(self._follow_feed(*key)) for key in self._feeds]
        self._read_s = -math.inf

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if (now_s := self._node.io.now_s()) >= self._read_s + _READ_STORE_S:
            if now_s > self._read_s + 5 * _READ_STORE_S:  # Another replica has led meanwhile.
                self._set = None
            self._read_s = now_s
            self._node.io.store.read(PRICES_KEY, self._on_read)
        self._provider.ask_listing(term, lambda listing: then(self._priced(listing)))

    def launch(self, term: int, order: LaunchOrder) -> None:
        self._provider.launch(term, order)

    def terminate(self, term: int, name: str) -> None:
        self._provider.terminate(term, name)

    def _on_read(self, entry: StoreEntry | None) -> None:
        if entry is not None:
            self._set = decode_prices(entry.value)

    async def _follow_feed(self, region: str, pool: str) -> None:
        feed, usual = self._feeds[region, pool], self._usual[region][pool]
        while True:
            await feed.read(region, self._regions[region].pool_named[pool], usual, self._node.io.now_s)
            await asyncio.sleep(feed.every_s)

    def _priced(self, listing: Listing) -> Listing:
        """A region whose prices are still being read has no quote, so the controller keeps to its last."""
        quotes, troubles = {}, list(listing.troubles)
        unread = {key[0] for key, feed in self._feeds.items() if feed.usd_per_hour is None and not feed.fault}
        for region, quote in listing.quotes.items():
            if self._set is not None and region not in unread:
                given = self._set.get(region, {})
                prices = {n: self._price(region, n, given.get(n), troubles) for n in self._usual[region]}
                quotes[region] = Quote.of(self._regions[region], quote.by_pool | prices)
        return replace(listing, quotes=quotes, troubles=tuple(troubles))

    def _price(self, region: str, pool: str, given: SetPrice | None, troubles: list[str]) -> float:
        usual = usd_per_hour = self._usual[region][pool]
        source, faults = "the fleet file's", []
        if feed := self._feeds.get((region, pool)):
            is_fresh = self._node.io.now_s() - feed.read_s <= STALE_RUNS * feed.every_s + _COMMAND_S
            if feed.usd_per_hour is not None and is_fresh:
                usd_per_hour, source = feed.usd_per_hour, "its command's last"
            elif feed.usd_per_hour is not None:
                faults.append("its command's last price is stale")
            if feed.fault:
                faults.append(f"its command gave no price, since {feed.fault}")
        if given and time.time() > given.until:
            faults.append("the price that was set is stale, so set or clear it")
        elif given and (why := why_absurd(given.usd_per_hour, usual)):
            faults.append(f"the price that was set is absurd, since {why}")
        elif given:
            usd_per_hour, source = given.usd_per_hour, "the one that was set"
        if faults:
            troubles.append(
                f"The {pool} price in {region} is {source}, ${usd_per_hour:g}: {'; '.join(faults)}"
            )
        return usd_per_hour
