"""The controller's `Provider`, over every region's `RegionPool`.

Each region has at most one round in flight, and never waits for another region's. A listing is put together
from their latest. In a new term it waits until every region's desired state carries that term, which is the fence.

The exception is a region whose API server stays away. Waiting for it would leave the rest unable to grow just
when they must carry its traffic. So after a while listings go on without it, with its pods as last seen. An
older leader that can still reach it could order pods there meanwhile, and they are counted once it is back.
"""

import asyncio
import logging
from collections.abc import Callable

from lanternfall.controller.reconciler_provider import list_prices
from lanternfall.protocol.control_messages_cloud import LaunchOrder, Listing
from lanternfall.protocol.node import Node
from lanternfall.providers.kubernetes import RegionPool
from lanternfall.providers.kubernetes_api import Api, ApiFailure, Place, require_every_region

log = logging.getLogger(__name__)

AWAIT_FENCE_S = 15.0


class KubernetesProvider:
    def __init__(self, places: dict[str, Place], node: Node) -> None:
        fleet = node.config.fleet
        require_every_region(places, fleet)
        self._now_s = node.io.now_s
        self._apis = {name: Api(places[name]) for name in fleet.region_named}
        self._pools = {
            region.name: RegionPool(self._apis[region.name], places[region.name], fleet, region)
            for region in fleet.regions
        }
        self._quotes = list_prices(fleet)
        self._rounds: dict[str, asyncio.Task[None]] = {}
        self._failing: set[str] = set()
        self._term, self._term_since_s, self._number = 0, 0.0, 0
        self._fenced: set[str] = set()
        # Until the next ask. The controller repeats what is lost.
        self._launches: dict[str, LaunchOrder] = {}
        self._terminations: set[str] = set()
        self._closing = asyncio.create_task(self._close_with_the_loop())

    def ask_listing(self, term: int, then: Callable[[Listing], None]) -> None:
        if term != self._term:
            self._term, self._term_since_s, self._fenced = term, self._now_s(), set()
            self._launches, self._terminations = {}, set()
        for region in self._pools.keys() - self._rounds.keys():
            # Orders for a region that we have not seen were made without knowing what it has.
            launches = [o for o in self._launches.values() if o.region == region and region in self._fenced]
            self._rounds[region] = asyncio.create_task(
                self._round(region, term, launches, self._terminations)
            )
        self._launches, self._terminations = {}, set()
        if len(self._fenced) == len(self._pools) or self._now_s() > self._term_since_s + AWAIT_FENCE_S:
            asyncio.get_running_loop().call_soon(then, self._listing())

    def launch(self, term: int, order: LaunchOrder) -> None:
        if term == self._term:
            self._launches[order.name] = order

    def terminate(self, term: int, name: str) -> None:
        if term == self._term:
            self._terminations.add(name)

    async def _close_with_the_loop(self) -> None:
        """A core is never told to stop, so it cannot tell us."""
        try:
            await asyncio.Future()
        finally:
            for api in self._apis.values():
                await api.aclose()

    async def _round(
        self, region: str, term: int, launches: list[LaunchOrder], terminations: set[str]
    ) -> None:
        try:
            await self._pools[region].round(term, launches, terminations)
            self._failing.discard(region)
            if term == self._term:
                self._fenced.add(region)
        # The last two: the desired state was edited by hand.
        except (ApiFailure, KeyError, ValueError) as error:
            if region not in self._failing:
                log.warning("cannot manage pods: %r", error, extra={"region": region})
            self._failing.add(region)
        finally:
            del self._rounds[region]

    def _listing(self) -> Listing:
        self._number += 1
        pools = self._pools.values()
        return Listing(
            self._number,
            max(pool.term for pool in pools),
            [instance for pool in pools for instance in pool.instances],
            {name: ending for pool in pools for name, ending in pool.endings.items()},
            # With no quote the controller records a doubt, which is how an operator hears of this.
            {region: quote for region, quote in self._quotes.items() if region not in self._failing},
        )
