"""Builds the sizer's observation of the fleet, from nodes' reports and the provider's listing.

These inputs can be late, missing or absurd, and an autoscaler that believed them could empty the fleet or make it
run away. So each is checked here, and the sizer's answer is bounded here, in the same way for every sizer.
"""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.controller.inventory import Inventory, Rented, size_of
from lanternfall.controller.policy import Observation, PoolObservation, RegionObservation, Size, Traffic
from lanternfall.controller.telemetry import Telemetry
from lanternfall.protocol.sizing import Listing, Quote

_HEARD_FRACTION = 0.75
PRICE_RANGE = 50.0  # A quote further than this factor from the fleet file's price is taken for an error.
_SOLD_OUT_SLOTS = 4  # Clouds do not publish their stock, so after a refusal we wait this long and try again.
_MIN_STEP_PODS = 2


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
        self._sold_out_until_s: dict[str, float] = {}
        self.doubts: list[str] = []
        self.blind = False  # Some region's telemetry is rejected.

    def note_refusals(self, now_s: float, listing: Listing) -> None:
        """Call before the inventory drops the orders that this listing refuses."""
        for name, pod in self._inventory.unsettled.items():
            if listing.endings.get(name) == "stock-out":
                self._sold_out_until_s[pod.order.region] = now_s + _SOLD_OUT_SLOTS * self._fleet.sizing.slot_s

    def observation(
        self, now_s: float, elapsed_s: float, listing: Listing, models: Iterable[str]
    ) -> Observation:
        self.doubts, self.blind = [], False
        regions = {}
        pools: dict[str, dict[str, PoolObservation]] = {model: {} for model in models}
        for index, region in enumerate(self._fleet.regions):
            pods = self._inventory.staying(region.name)
            counts = Counter([pod.model for pod in pods])
            serving = Counter([pod.model for pod in pods if pod.takes_work])
            for model, pool in pools.items():
                demand_pods = self._telemetry.popularity.of(model).recent_demand_pods[index]
                pool[region.name] = PoolObservation(counts[model], serving[model], float(demand_pods))
            quote = self._quote(region, listing.quotes.get(region.name))
            is_seen = region.name not in listing.unseen
            regions[region.name] = RegionObservation(
                traffic=self._traffic(now_s, region, [p for p in pods if p.phase == "serving"]),
                rented=size_of(pods) if is_seen else self._as_last_seen(region),
                # A pod that is changing model is no new order, and most are back within seconds.
                booting=size_of(
                    p for p in pods if is_seen and p.phase == "booting" and not p.is_changing_model
                ),
                preempted_pods=self._inventory.preempted.pop(region.name, 0),
                spot_usd_per_hour=quote.spot_usd_per_hour,
                on_demand_usd_per_hour=quote.on_demand_usd_per_hour,
                spot_in_stock=now_s >= self._sold_out_until_s.get(region.name, now_s),
                noticed_pods=self._inventory.open_but_leaving(region.name),
                room_pods=self._room(region, len(pods)) if is_seen else 0,
                unhealthy_pods=sum(pod.is_unhealthy for pod in pods),
            )
        for model in sorted(set(self._inventory.mistaken.values())):
            self.doubts.append(f"{model}: a pod that was started for it runs another model")
        self._last = regions
        return Observation(elapsed_s, regions, pools)

    def bound(self, region: Region, wanted: Size) -> Size:
        seen = self._last[region.name]
        rented = seen.rented
        spot, on_demand = max(wanted.spot, 0), max(wanted.on_demand, 0)
        if self.blind:
            spot, on_demand = max(spot, rented.spot), max(on_demand, rented.on_demand)
        if not seen.spot_in_stock:
            spot = min(spot, rented.spot)
        short = max(region.min_pods - spot - on_demand, 0)
        if seen.spot_in_stock:
            spot += short
        else:
            on_demand += short
        spot = min(spot, rented.spot + seen.room_pods)
        room = seen.room_pods - max(spot - rented.spot, 0)
        return Size(spot, min(on_demand, rented.on_demand + room))

    def _as_last_seen(self, region: Region) -> Size:
        """Taking its pods for gone would have them rented again, there or elsewhere."""
        self.doubts.append(f"{region.name}: the provider cannot say what is rented")
        self.blind = True
        last = self._last.get(region.name)
        return last.rented if last else Size(region.pods)

    def _room(self, region: Region, staying: int) -> int:
        listed = len(self._inventory.by_region[region.name])
        step = max(staying, _MIN_STEP_PODS, region.pods - staying)
        return max(min(step, region.quota_pods - listed), 0)

    def _traffic(self, now_s: float, region: Region, serving: list[Rented]) -> Traffic:
        heard = sum([pod.standing is not None for pod in serving])
        if region.schedulers and not self._telemetry.hears_schedulers(now_s, region.name):
            reason = "no believable report from its schedulers"
        elif heard < _HEARD_FRACTION * len(serving):
            reason = f"believable reports from only {heard} of {len(serving)} pods"
        else:
            return self._telemetry.traffic(now_s, region.name)
        self.doubts.append(f"{region.name}: {reason}")
        self.blind = True
        last = self._last.get(region.name)
        # Old refusals are not counted again, or the queues would grow on no evidence.
        return replace(last.traffic, refused_per_s=0, late_per_s=0, waiting_pod_s=0) if last else Traffic()

    def _quote(self, region: Region, quote: Quote | None) -> Quote:
        profile = self._fleet.profile_of(region.name, "decode")
        usual = Quote(profile.spot_usd_per_hour * region.spot_price_factor, profile.on_demand_usd_per_hour)
        if (
            quote is not None
            and is_believable(quote.spot_usd_per_hour, usual.spot_usd_per_hour)
            and is_believable(quote.on_demand_usd_per_hour, usual.on_demand_usd_per_hour)
        ):
            return quote
        self.doubts.append(f"{region.name}: {'absurd' if quote else 'no'} prices")
        last = self._last.get(region.name)
        return Quote(last.spot_usd_per_hour, last.on_demand_usd_per_hour) if last else usual


def is_believable(quoted_usd: float, usual_usd: float) -> bool:
    return 1 / PRICE_RANGE <= quoted_usd / usual_usd <= PRICE_RANGE
