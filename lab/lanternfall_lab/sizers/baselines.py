"""Re-implementations of published ways to size a fleet.

They get all that `dpp` gets from the controller: spot pods, falling back to on-demand and returning;
immediate replacement on a preemption notice; our choice of roles; and a planner that forwards between
regions. `steering` also lets them send traffic to cheap regions, whose pools then grow. Their defaults are
tuned: see journal/sizing-rule.md.
"""

import math
from dataclasses import dataclass
from functools import partial
from operator import itemgetter

import msgspec
from msgspec import Struct, field
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.controller.forecast import DemandForecast, pod_speed
from lanternfall.controller.policy import (
    Observation,
    RegionObservation,
    SizingPlan,
    lane_factor,
    recall,
)
from lanternfall.protocol.sizing import Prices

_DEAREST = 50.0  # For a region that rents nothing.
_ANY_NUMBER = 10**9
_LOYALTY = 0.5


class _Recommendations(Struct):
    recent: dict[str, list[tuple[float, int]]] = field(default_factory=dict)  # Each one's age, and its pods.


@dataclass(frozen=True)
class Threshold:
    """Kubernetes' horizontal pod autoscaler, on lane utilisation."""

    fleet: Fleet
    target: float = 0.68
    cool_down_s: float = 60.0  # Shrinks only to the largest size recommended in this time.
    # Gain: no resizing for small changes; no gain is recorded. Why off: of nine settings in the fluid model, the
    # cheapest to hold 31 days of 32 had none. Turn on: to mimic an autoscaler that has one.
    # See journal/a-cheaper-reserve.md.
    tolerance: float = 0.0
    steering: float = 0.42
    loyalty: float = _LOYALTY  # It replaces spot pods only with a kind that saves this share of their price.

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        kept, pods = recall(memory, _Recommendations), {}
        for name, region in observation.regions.items():
            old = kept.recent.get(name, [(0.0, region.rented.pods)])
            recent = [(age_s + observation.elapsed_s, n) for age_s, n in old if age_s < self.cool_down_s]
            needed = region.traffic.load_pods / self.target + region.unhealthy_pods
            rented = region.rented.pods
            wanted = rented if abs(needed - rented) <= self.tolerance * rented else math.ceil(needed)
            kept.recent[name] = [*recent, (0.0, wanted)]
            # It sets a number of replicas, so pods that were preempted are replaced.
            replicas = rented + region.preempted_pods
            pods[name] = max(wanted, min(replicas, max(n for _, n in kept.recent[name])))
        return _plan(self.fleet, observation, pods, self.steering, self.loyalty), msgspec.json.encode(kept)


@dataclass(frozen=True)
class Pools:
    """A pool for each model, each with its own horizontal pod autoscaler. No pod ever changes model.

    A pool is sized on its load in all regions together, which spares it the rounding of one autoscaler a region.
    Refused requests count too, so a full pool sees at once how far it must grow.
    It has a home for each `home_pods` of its size, chosen to shorten its requests' journeys, and its replicas are
    divided among those, half evenly and half by the requests that are nearest to each.
    """

    fleet: Fleet
    target: float = 0.68
    cool_down_s: float = 60.0
    spare_pods: float = 3.0  # Added to every pool, since a small one cannot run as full as a large one.
    min_pods: float = 2.0
    home_pods: float = 5.0
    steering: float = 0.42

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        kept, pools = recall(memory, _Recommendations), {}
        room = {region.name: region.quota_pods for region in self.fleet.regions}
        for model, seen in reversed(observation.pools.items()):
            rented = sum(pool.pods for pool in seen.values())
            needed = sum(pool.demand_pods for pool in seen.values()) / self.target + self.spare_pods
            wanted = math.ceil(max(needed, self.min_pods))
            old = kept.recent.get(model, [(0.0, rented)])
            recent = [(age_s + observation.elapsed_s, n) for age_s, n in old if age_s < self.cool_down_s]
            kept.recent[model] = [*recent, (0.0, wanted)]
            pods = {region: pool.pods for region, pool in seen.items()}
            pools[model] = self._spread(observation, pods, max(n for _, n in kept.recent[model]), room)
            room = {region: left - pools[model][region] for region, left in room.items()}
        totals = {region: sum(pool[region] for pool in pools.values()) for region in room}
        plan = replace(_plan(self.fleet, observation, totals, self.steering), pools=pools)
        return plan, msgspec.json.encode(kept)

    def _spread(
        self, observation: Observation, pods: dict[str, int], replicas: int, room: dict[str, int]
    ) -> dict[str, int]:
        """Adds or removes replicas where the pool is furthest from its ideal. It never moves one."""
        rates = {name: region.traffic.offered_per_s + 1e-9 for name, region in observation.regions.items()}
        homes: list[str] = []

        def journeys(home: str) -> tuple[bool, float]:
            nearest_s = {name: min(self.fleet.rtt_s(name, each) for each in [*homes, home]) for name in rates}
            return not pods[home], sum(rate * nearest_s[name] ** 2 for name, rate in rates.items())

        while len(homes) < min(max(replicas // self.home_pods, 2), len(pods)):
            homes.append(min([name for name in pods if name not in homes], key=journeys))
        ideal = dict.fromkeys(pods, 0.0) | dict.fromkeys(homes, replicas / len(homes) / 2)
        for name, rate in rates.items():
            ideal[min(homes, key=partial(self.fleet.rtt_s, name))] += (
                replicas / 2 * rate / sum(rates.values())
            )
        pods = {name: min(count, room[name]) for name, count in pods.items()}
        while sum(pods.values()) > replicas:
            pods[max(pods, key=lambda name: pods[name] - ideal[name])] -= 1
        while sum(pods.values()) < min(replicas, sum(room.values())):
            pods[min(pods, key=lambda name: (pods[name] >= room[name], pods[name] - ideal[name]))] += 1
        return pods


class _Floors(Struct, rename={"demand_forecast": "outlook"}):
    demand_forecast: DemandForecast = field(default_factory=DemandForecast)
    pods: dict[str, int] = field(default_factory=dict)
    age_s: float = 0.0


@dataclass(frozen=True)
class Forecast:
    """Dynamo's planner: a floor from forecast demand now and then, and small steps above it by load.

    Holt's method, which is ARIMA(0,2,2), stands in for its fitted ARIMA, and the rate that a pod can serve is
    measured as it runs instead of being profiled beforehand.
    """

    fleet: Fleet
    floor_share: float = 0.2  # Of the region's own forecast. The rest may be forwarded, or found by steps.
    interval_s: float = 120.0
    smoothing_s: float = 70.0
    step_up_at: float = 0.72
    # It steps down if the pods that remain would be this much less busy than that.
    step_down_gap: float = 0.06
    step_share: float = 0.03  # Dynamo steps by one pod, which is too slow for a pool of many small ones.
    steering: float = 0.42

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        kept, pods = recall(memory, _Floors), {}
        load_pods = sum(region.traffic.load_pods for region in observation.regions.values())
        kept.demand_forecast.observe(observation, load_pods, self.smoothing_s, self.fleet.sizing.slot_s)
        kept.age_s += observation.elapsed_s
        if kept.age_s >= self.interval_s:
            kept.age_s = 0.0
            for name in observation.regions:
                ahead = (0.0, self.fleet.boot_s + self.interval_s)
                demand = max(kept.demand_forecast.demand_pods(name, ahead_s) for ahead_s in ahead)
                kept.pods[name] = math.ceil(demand * self.floor_share)
        for name, region in observation.regions.items():
            count, load = region.rented.pods + region.preempted_pods, region.traffic.load_pods
            step = max(math.ceil(self.step_share * count), 1)
            load += self.step_up_at * region.unhealthy_pods
            if load > self.step_up_at * count:
                count += step
            elif load < (self.step_up_at - self.step_down_gap) * (count - step) and not region.booting.pods:
                count -= step
            pods[name] = max(count, kept.pods.get(name, self.fleet.region_named[name].pods))
        return _plan(self.fleet, observation, pods, self.steering), msgspec.json.encode(kept)


def _plan(
    fleet: Fleet, observation: Observation, pods: dict[str, int], steering: float, loyalty: float = _LOYALTY
) -> SizingPlan:
    sizes, factors = {}, {}
    for name, region in observation.regions.items():
        sizes[name] = _buy(region, max(pods[name], fleet.region_named[name].min_pods), loyalty)
        speed = pod_speed(fleet, name, observation.decode_share)
        usual_usd_per_hour = speed * fleet.default_profile.spot_usd_per_hour
        dearness = min(region.lowest_usd_per_hour / region.pod_size / usual_usd_per_hour, _DEAREST)
        factors[name] = lane_factor(fleet, name, usual_usd_per_hour * math.pow(dearness, steering))
    return SizingPlan(sizes, Prices(0, factors))


def _buy(region: RegionObservation, pods: int, loyalty: float) -> dict[str, int]:
    """Fills the pools in turn, starting with the reserved ones and then the cheapest work, up to so many mean pods.

    Pods of a dearer pool stay until their replacements serve. Among several kinds of spot pod, those that are
    rented already count as cheaper by `loyalty`, or each small change of price would replace them all.
    """
    supplies = region.supplies
    has_choice = sum(each.market == "spot" for each in supplies.values()) > 1
    lots = []  # Each has the price of its work, its pool, and the most pods that it can have.
    for name, each in supplies.items():
        price = each.usd_per_hour / each.size * (each.market != "reserved")
        is_capped = each.market == "reserved" or not each.in_stock or each.room < region.room_pods
        lots.append(
            (
                price * (1 - loyalty * has_choice * (each.market == "spot")),
                name,
                each.rented + min(each.room, 0),
            )
        )
        lots.append((price, name, max(each.room, 0) if is_capped else _ANY_NUMBER))
    wanted, staying = dict.fromkeys(supplies, 0), dict[str, int]()
    unordered = unserved = float(pods)
    for _, name, most in sorted(lots, key=itemgetter(0)):
        each = supplies[name]
        added, kept = (max(math.ceil(left / each.size - 1e-9), 0) for left in (unordered, unserved))
        added = min(added, most)
        serving = min(added, max(each.rented - each.booting - wanted[name], 0))
        staying.setdefault(name, min(each.rented, kept))
        wanted[name] += added
        unordered -= added * each.size
        unserved -= serving * each.size
    return {name: max(wanted[name], staying[name]) for name in supplies}
