"""Builds the sizer's observation of the fleet, from nodes' reports and the provider's listing.

These inputs can be late, missing or absurd, and an autoscaler that believed them could empty the fleet or make it
run away. So each is checked here, and the sizer's answer is bounded here, in the same way for every sizer.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from operator import attrgetter
from statistics import fmean

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.pools import Pool
from lanternfall.controller.inventory import Inventory, Rented
from lanternfall.controller.policy import (
    Observation,
    PoolObservation,
    RegionObservation,
    Size,
    Source,
    Supply,
    Traffic,
)
from lanternfall.controller.telemetry import Telemetry
from lanternfall.protocol.sizing import Listing, Quote

_HEARD_FRACTION = 0.75
PRICE_RANGE = 50.0  # A quote further than this factor from the fleet file's price is taken for an error.
SOLD_OUT_SLOTS = 4  # Clouds do not publish their stock, so after a refusal we wait this long and try again.
_MIN_STEP_PODS = 2
_UNKNOWN_DECODE_SHARE = 0.5

_Census = Counter[tuple[str, str]]  # One region's pods, by pool and phase.
_pool_and_phase = attrgetter("pool.name", "phase")


class Observer:
    """Builds the sizer's observation from inputs that may be missing or absurd, and bounds its plan.

    A rejected input is replaced by the last believable value, and is listed in `doubts`. While any region's
    telemetry is rejected, no region shrinks. No plan ever takes a region below its minimum, above its quota, or to
    more than double its size in one step. So bad inputs can neither empty the fleet nor make it run away.

    It lives for one term.
    """

    def __init__(
        self, fleet: Fleet, telemetry: Telemetry, inventory: Inventory, last: dict[str, RegionObservation]
    ) -> None:
        self._fleet, self._telemetry, self._inventory = fleet, telemetry, inventory
        self._last = last
        self._sold_out_until_s: dict[tuple[str, str], float] = {}  # By region and pool.
        self._failed_s: dict[tuple[str, str], float] = {}  # Likewise, until one of its pods has booted.
        self._booting: list[str] = []
        self.pod_sizes = [1.0] * len(fleet.regions)  # As last observed.
        self.doubts: list[str] = []
        self.blind = False  # Some region's telemetry is rejected.

    def note_refusals(self, now_s: float, listing: Listing) -> None:
        """Call before the inventory drops the orders that this listing refuses.

        A pool is as good as sold out if it has no working pod, or fails again before any of its pods has booted.
        """
        inventory, failed = self._inventory, {}
        for name in self._booting:
            if (pod := inventory.pods.get(name)) and pod.phase == "serving":
                self._failed_s.pop((pod.order.region, pod.pool.name), None)
        unsettled = inventory.unsettled.items()
        self._booting = [n for n, pod in unsettled if pod.phase == "booting" and not pod.is_changing_model]
        for name, pod in unsettled:
            if (ending := listing.endings.get(name)) in ("stock-out", "boot-failure", "quota"):
                failed[pod.order.region, pod.pool.name] = ending
        for (region, pool), ending in failed.items():
            is_working = any(each.pool.name == pool and each.takes_work for each in inventory.staying(region))
            if ending == "stock-out" or not is_working or (region, pool) in self._failed_s:
                self._sold_out_until_s[region, pool] = now_s + SOLD_OUT_SLOTS * self._fleet.sizing.slot_s
            self._failed_s[region, pool] = now_s

    def sources(self, listing: Listing) -> list[Source]:
        """Every pool that may have pods, as last observed."""
        sources = []
        for region in self._fleet.regions:
            seen = self._last.get(region.name)
            stopping = stopping_in(region, listing)
            for name, supply in seen.supplies.items() if seen else ():
                if not (seen and (pool := region.pool_named.get(name)) and region.quota_of(pool)):
                    continue
                room = max(supply.room if pool.is_reserved else min(supply.room, seen.room_pods), 0)
                waits = name in stopping or bool(stopping and supply.billed < region.quota_of(pool))
                failed_s = self._failed_s.get((region.name, name), -math.inf)
                usd = supply.usd_for_work / seen.pod_size
                sources.append(Source(region, pool, usd, room, supply.in_stock, failed_s, waits))
        return sources

    def observation(
        self, now_s: float, elapsed_s: float, listing: Listing, models: Iterable[str]
    ) -> Observation:
        self.doubts, self.blind = [], False
        regions, size_of = {}, self._fleet.size_of
        decode_share = Observation(0, self._last).decode_share or _UNKNOWN_DECODE_SHARE
        pools: dict[str, dict[str, PoolObservation]] = {model: {} for model in models}
        for index, region in enumerate(self._fleet.regions):
            pods = self._inventory.staying(region.name)
            sizes = {n: size_of(region.name, pool, decode_share) for n, pool in region.pool_named.items()}
            census = Counter(map(_pool_and_phase, self._inventory.by_region[region.name].values()))
            census.update([(name, "leaving") for name in stopping_in(region, listing)])
            working = [census[name, "serving"] for name in sizes]
            pod_size = self.pod_sizes[index] = fmean(sizes.values(), working if any(working) else None)
            counts = Counter([pod.model for pod in pods])
            serving = Counter([pod.model for pod in pods if pod.takes_work])
            for model, pool in pools.items():
                demand_pods = self._telemetry.popularity.of(model).recent_demand_pods[index] / pod_size
                pool[region.name] = PoolObservation(counts[model], serving[model], float(demand_pods))
            quote = self._quote(region, listing.quotes.get(region.name))
            traffic = self._traffic(now_s, region, [p for p in pods if p.phase == "serving"], pod_size)
            supplies = {
                name: self._supply(now_s, region, pool, census, quote.by_pool[name], sizes[name] / pod_size)
                for name, pool in region.pool_named.items()
            }
            is_seen = region.name not in listing.unseen
            supplies = supplies if is_seen else self._as_last_seen(region, supplies)
            regions[region.name] = RegionObservation(
                traffic=traffic,
                rented=_by_market(supplies, lambda each: each.rented),
                booting=_by_market(supplies, lambda each: each.booting),
                preempted_pods=self._inventory.preempted.pop(region.name, 0),
                spot_usd_per_hour=quote.spot_usd_per_hour,
                on_demand_usd_per_hour=quote.on_demand_usd_per_hour,
                spot_in_stock=any(each.in_stock for each in supplies.values() if each.market == "spot"),
                noticed_pods=self._inventory.open_but_leaving(region.name),
                room_pods=self._room(region, census, len(pods)) if is_seen else 0,
                unhealthy_pods=sum(each.unhealthy for each in supplies.values()),
                supplies=supplies,
                pod_size=pod_size,
            )
        for model in sorted(set(self._inventory.mistaken.values())):
            self.doubts.append(f"{model}: a pod that was started for it runs another model")
        self._last = regions
        return Observation(elapsed_s, regions, pools)

    def bound(self, region: Region, wanted: Mapping[str, int]) -> dict[str, int]:
        """Returns the pods that each pool is to have. A reserved pool is filled, whatever the sizer wants."""
        seen, pods = self._last[region.name], {}
        for name, supply in seen.supplies.items():
            pool = region.pool_named[name]
            size = pool.pods if pool.is_reserved else max(wanted.get(name, 0), supply.rented * self.blind)
            pods[name] = min(size, supply.rented + max(supply.room, 0))
        for name in seen.choices:
            supply = seen.supplies[name]
            short = max(region.min_pods - sum(pods.values()), 0)
            pods[name] = min(pods[name] + short, supply.rented + max(supply.room, 0))
        room = seen.room_pods
        for name, supply in seen.supplies.items():
            if supply.market != "reserved":
                pods[name] = min(pods[name], supply.rented + room)
                room -= max(pods[name] - supply.rented, 0)
        return pods

    def _supply(
        self, now_s: float, region: Region, pool: Pool, census: _Census, usd: float, size: float
    ) -> Supply:
        rented = census[pool.name, "booting"] + census[pool.name, "serving"]
        unsettled = [
            p for p in self._inventory.unsettled.values() if p.order.region == region.name and p.pool == pool
        ]
        in_stock = now_s >= self._sold_out_until_s.get((region.name, pool.name), now_s) and not pool.engines
        spare = region.quota_of(pool) - rented
        room = min(spare - census[pool.name, "leaving"], region.quota_pods - census.total())
        return Supply(
            pool.market,
            usd,
            rented,
            # A pod that is changing model is no new order, and most are back within seconds.
            booting=sum([pod.phase == "booting" and not pod.is_changing_model for pod in unsettled]),
            unhealthy=sum([pod.is_unhealthy for pod in unsettled]),
            room=min(max(room, 0) * in_stock, spare),
            in_stock=in_stock,
            size=size,
            billed=pool.billed_pods(rented + census[pool.name, "leaving"]),
        )

    def _as_last_seen(self, region: Region, supplies: dict[str, Supply]) -> dict[str, Supply]:
        """Taking its pods for gone would have them rented again, there or elsewhere."""
        self.doubts.append(f"{region.name}: the provider cannot say what is rented")
        self.blind = True
        last = self._last[region.name].supplies if region.name in self._last else {}
        rented = {n: last[n].rented if n in last else pool.pods for n, pool in region.pool_named.items()}
        return {n: replace(each, rented=rented[n], booting=0, room=0) for n, each in supplies.items()}

    def _room(self, region: Region, census: _Census, staying: int) -> int:
        """A reserved pool keeps its part of the quota even while its pods are missing."""
        rented = sum([pods for (name, _), pods in census.items() if not region.pool_named[name].is_reserved])
        reserved = sum([pool.pods for pool in region.pool_named.values() if pool.is_reserved])
        step = max(staying, _MIN_STEP_PODS, region.pods - staying)
        return max(min(step, region.quota_pods - max(census.total(), rented + reserved)), 0)

    def _traffic(self, now_s: float, region: Region, serving: list[Rented], pod_size: float) -> Traffic:
        heard = sum([pod.standing is not None for pod in serving])
        if region.schedulers and not self._telemetry.hears_schedulers(now_s, region.name):
            reason = "no believable report from its schedulers"
        elif heard < _HEARD_FRACTION * len(serving):
            reason = f"believable reports from only {heard} of {len(serving)} pods"
        else:
            return self._telemetry.traffic(now_s, region.name).in_pods_of(pod_size)
        self.doubts.append(f"{region.name}: {reason}")
        self.blind = True
        last = self._last.get(region.name)
        # Old refusals are not counted again, or the queues would grow on no evidence.
        return replace(last.traffic, refused_per_s=0, late_per_s=0, waiting_pod_s=0) if last else Traffic()

    def _quote(self, region: Region, quote: Quote | None) -> Quote:
        usual, quoted = self._fleet.listed_prices(region.name), quote.by_pool if quote else {}
        rented = [name for name, pool in region.pool_named.items() if not pool.is_reserved]
        believed = {n: quoted[n] for n in rented if is_believable(quoted.get(n, 0.0), usual[n])}
        if len(believed) < len(rented):
            self.doubts.append(f"{region.name}: {'absurd' if quote else 'no'} prices")
        last = self._last[region.name].supplies if region.name in self._last else {}
        return Quote.of(region, usual | {n: last[n].usd_per_hour for n in rented if n in last} | believed)


def stopping_in(region: Region, listing: Listing) -> list[str]:
    """The pool of each machine that is being stopped."""
    return [region.pool_of(o.name, spot=o.spot).name for o in listing.stopping if o.region == region.name]


def _by_market(supplies: dict[str, Supply], count: Callable[[Supply], int]) -> Size:
    markets = "spot", "on-demand", "reserved"
    return Size(*[sum(count(each) for each in supplies.values() if each.market == name) for name in markets])


def is_believable(quoted_usd: float, usual_usd: float) -> bool:
    return 1 / PRICE_RANGE <= quoted_usd / usual_usd <= PRICE_RANGE
