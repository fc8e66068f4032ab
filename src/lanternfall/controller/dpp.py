"""The `dpp` sizer, which chooses pod counts by Lyapunov drift plus penalty. journal/sizing-rule.md derives it.

Each slot updates a work queue for every region and one latency debt, and then minimises the same objective
twice. First for the moment at which a pod ordered now would serve, counting those that are booting: that
decides what to order. Then for the present, counting only pods that serve: that decides how many of the
unwanted ones can go yet. So capacity moves to a cheaper region by arriving there before it leaves.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from statistics import fmean
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct, field

from lanternfall.config.fleet import Fleet
from lanternfall.controller.forecast import (
    REACTION_S,
    DemandForecast,
    FleetCapacity,
    ForwardingRecord,
    RiskHistory,
    Shortfall,
    Vector,
    pod_speed,
)
from lanternfall.controller.policy import Observation, SizingPlan, Supply, lane_factor, recall
from lanternfall.protocol.sizing import Prices

_COARSE_STEPS = 24


class PoolTable:
    """Every region's pools, as one vector: each region's first, then each one's second, and so on."""

    def __init__(self, observation: Observation, speeds: Vector) -> None:
        regions = observation.regions
        entries = sorted(
            (place, column, region, name)
            for column, region in enumerate(regions)
            for place, name in enumerate(regions[region].supplies)
        )
        self.keys = [(region, name) for _, _, region, name in entries]
        self._supplies = [regions[region].supplies[name] for region, name in self.keys]
        # These two have a column for each region: 1 where a pool is in it, and the size of that pool's pods.
        self.members = np.eye(len(regions))[[column for _, column, _, _ in entries]]
        self.sizes = self.members * self.of(lambda each: each.size)[:, None]
        self.speeds = self.sizes @ speeds  # In standard pods.
        self.is_spot = self.of(lambda each: each.market == "spot")
        self.is_reserved = self.of(lambda each: each.market == "reserved")
        # True where the column's pool does the same work for less than the row's, in one region and market.
        markets = np.array([f"{region} {regions[region].supplies[n].market}" for region, n in self.keys])
        prices = self.of(lambda each: each.usd_for_work)
        self.is_cheaper = (markets[:, None] == markets) & (prices < prices[:, None])
        # A row for each set of pools that some needs are confined to, and the pods that it must have.
        needed = observation.needed
        self.needed_in = np.reshape(
            [[key in n.pools for key in self.keys] for n in needed], (-1, len(entries))
        )
        self.needed = [each.pods for each in needed] + self.needed_in @ self.of(lambda each: each.unhealthy)

    def spare(self, fleets: Vector) -> Vector:
        """The pods that each of those sets has beyond its needs."""
        spare: Vector = fleets @ self.needed_in.T - self.needed
        return spare

    def of(self, figure: Callable[[Supply], float]) -> Vector:
        return np.array([figure(each) for each in self._supplies], float)

    def moves(self, step: int) -> Vector:
        """Each takes pods from one pool, or none, to another, or none. The first is to stay, so that wins ties.

        Pods of unlike size are also exchanged for about as much capacity, since either half of that alone would
        only make the fleet short or dear.
        """
        each = np.eye(len(self.keys))
        units = np.vstack([np.zeros(len(each)), each])
        moves = [step * (units[:, None] - units[None]).reshape(-1, len(each))]
        sizes = self.sizes.sum(axis=1)
        is_rented = 1 - self.is_reserved
        old, new = np.nonzero((sizes[:, None] != sizes) * np.outer(is_rented, is_rented))
        for pods in (step, 2 * step, 3 * step):
            added = np.ceil(pods * self.speeds[old] / self.speeds[new])
            removed = np.floor(added * self.speeds[new] / self.speeds[old])
            moves.append(added[:, None] * each[new] - removed[:, None] * each[old])
        return np.vstack(moves)


class Limits(NamedTuple):
    low: Vector  # These two are by pool, and the rest by region.
    high: Vector
    fewest: Vector
    most: Vector
    floor: Vector  # The least capacity, in the region's mean pods.


@dataclass(frozen=True)
class Objective:
    """Drift plus V times cost, for many candidate fleets at once, and a search for the least.

    A fleet is a vector of pod counts, by pool. Every term is in units of the cost of one standard pod at the base
    spot price. A pool's capacity is its pods times their speed, so the pool with the cheapest work wins, unless
    its reclaims would cost more in missed requests.
    """

    pools: PoolTable
    cost: Vector  # V times price, for each pool.
    launch_cost: Vector  # Spread over the time for which a pod is expected to stay.
    retire_cost: Vector
    start: Vector  # The fleet that changes are counted from.
    usable_pods: Vector  # The work that a mean pod of each region can carry.
    unhealthy_pods: Vector  # By region: rented, but carrying nothing.
    local_pods: Vector  # Each region's demand, plus its queue spread over one slot.
    forwarding_weight: Vector
    safe_spot_pods: Vector  # The most usable spot capacity that each region holds at its plain price.
    exposure_cost: float  # Of each pod's worth beyond that.
    surge_pods: float  # Any capacity short of this counts as missed.
    shortfall: Shortfall
    debt_weight: float  # What a pod's worth of missed requests costs.
    owed_weight: float = 0.0  # More than any pod's work costs, so that no price outweighs a floor.
    # For each set of regions that work is bound to: 1 for each of them, and the capacity that they must have.
    bound_pods: tuple[tuple[Vector, float], ...] = ()

    def __call__(self, fleets: Vector) -> Vector:
        """One value for each row."""
        change = fleets - self.start
        penalty = (
            fleets @ self.cost + change.clip(min=0) @ self.launch_cost - change.clip(max=0) @ self.retire_cost
        )
        spot = (fleets * self.pools.is_spot) @ self.pools.sizes
        capacity = (fleets @ self.pools.sizes - self.unhealthy_pods).clip(min=0) * self.usable_pods
        penalty += self.exposure_cost * (spot * self.usable_pods - self.safe_spot_pods).clip(min=0).sum(
            axis=1
        )
        forwarded = (self.local_pods - capacity).clip(min=0)
        missed = self.shortfall(capacity.sum(axis=1), spot * self.usable_pods)
        owed = (self.surge_pods - capacity.sum(axis=1)).clip(min=0)
        for inside, pods in self.bound_pods:
            owed += (pods - capacity @ inside).clip(min=0)
        value: Vector = penalty + forwarded**2 @ self.forwarding_weight / 2 + self.debt_weight * missed
        value += max(self.debt_weight, self.owed_weight) * owed
        return value


def minimise(objective: Objective, limits: Limits) -> Vector:
    """Descends from `objective.start` by adding, removing or moving pods, in ever smaller steps.

    Every term is convex, so where no such move helps, little is left to gain.
    """
    table, (low, high, fewest, most, floor) = objective.pools, limits

    def breach(fleets: Vector) -> Vector:
        pods, lacking = fleets @ table.members, (floor - fleets @ table.sizes) / table.sizes.max(axis=0)
        pools = (low - fleets).clip(min=0) + (fleets - high).clip(min=0)
        regions = np.maximum(fewest - pods, lacking).clip(min=0) + (pods - most).clip(min=0)
        unmet = -table.spare(fleets).clip(max=0).sum(axis=1)  # No other limit gives way to a need.
        total: Vector = (pools.sum(axis=1) + regions.sum(axis=1)).round(6) + unmet / (1 + unmet.max()) * 1e-6
        return total

    fleet, moves = objective.start.clip(low, high), cache(table.moves)
    step = max(int(max(fleet.sum(), min(objective.shortfall.demand_pods, most.sum()))) // _COARSE_STEPS, 1)
    while step:
        candidates = fleet + moves(step)
        breaches = breach(candidates)
        candidates = candidates[breaches == breaches.min()]
        values = objective(candidates)
        best = candidates[np.argmax(values <= values.min() + 1e-9 * (1 + abs(values.min())))]
        if (best == fleet).all():
            step //= 2
        fleet = best
    return fleet


_MAX_MISSES = 0.03  # One slot's charge is capped, so that one outage is not paid for all day.
_MAX_DEBT = 10.0
_MAX_QUEUE_SLOTS = 0.5


class Queues(Struct):
    """The queues whose drift `dpp` minimises, and the prices that they give the planner.

    Sizing and routing minimise one objective. The controller chooses pod counts with the queues as they stand.
    A planner then chooses where one request goes, and the part of the drift that its choice changes is each queue
    times what the request adds to it. So a queue is a price. The pods' cost is already committed by then and drops
    out, except as the unit: a lane second is worth what one more would cost.

    These prices change once a slot and tell the planner of shortages that last. It adds its own congestion term for
    those that pass within seconds, and serves on that alone when there is no controller.
    """

    work_pod_s: dict[str, float] = field(default_factory=dict)  # By region. Any lane can prefill or decode.
    debt: float = 0.0  # In seconds of all traffic, missed beyond the allowance.

    def update(
        self,
        fleet: Fleet,
        observation: Observation,
        demand_forecast: DemandForecast,
        usable: float,
        speeds: list[float],
    ) -> None:
        """Booting pods count as service, or a queue would go on ordering what is already on its way."""
        elapsed_s, slot_s, regions = observation.elapsed_s, fleet.sizing.slot_s, observation.regions.values()
        for speed, (name, region) in zip(speeds, observation.regions.items(), strict=True):
            traffic, pods = region.traffic, region.serving_pods
            work_pods = speed * (traffic.load_pods + traffic.waiting_pod_s / slot_s)
            work_pods += traffic.missed_per_s * demand_forecast.pod_s_per_request
            capacity_pods = usable * speed * (pods + region.booting.pods)
            backlog_pod_s = self.work_pod_s.get(name, 0.0) + elapsed_s * (work_pods - capacity_pods)
            max_pod_s = _MAX_QUEUE_SLOTS * slot_s * demand_forecast.demand_pods(name)
            self.work_pod_s[name] = min(max(backlog_pod_s, 0.0), max_pod_s)
        coming = sum(r.booting.pods for r in regions) / max(sum(r.rented.pods for r in regions), 1)
        share = min(max(observation.miss_share - coming, 0.0), _MAX_MISSES)
        self.debt = min(max(self.debt + elapsed_s * (share - fleet.sizing.miss_share), 0.0), _MAX_DEBT)

    def prices(self, fleet: Fleet, observation: Observation, speeds: list[float]) -> Prices:
        regions = list(zip(speeds, observation.regions.items(), strict=True))
        marginal_usd_per_hour = min(region.lowest_usd_per_hour / speed for speed, (_, region) in regions)
        if marginal_usd_per_hour == math.inf:  # Every pod is reserved.
            marginal_usd_per_hour = fleet.default_profile.spot_usd_per_hour
        factors = {}
        for speed, (name, region) in regions:
            slot_pod_s = fleet.sizing.slot_s * max(region.rented.pods, 1)
            listed = lane_factor(fleet, name, marginal_usd_per_hour * speed / region.pod_size)
            factors[name] = listed * (1 + self.work_pod_s[name] / speed / slot_pod_s)
        unit_factor = marginal_usd_per_hour / fleet.default_profile.spot_usd_per_hour
        return Prices(0, factors, 1 + self.debt / _MAX_DEBT, unit_factor)


_DRAIN_BOOTS = 0.25  # A retired pod is billed while it drains, for about this share of a boot.
_RETIRING_WORK_SHARE = 0.1  # Of the fleet: the most extra work that one slot may cause by retiring pods.
_LOCAL_SLACK = 1.1  # Spot pods retire only this far above a region's floor, or noise would move them.
_MIN_CROWDING = 0.6  # Of the usable share. Below it, work per request falls no further.
# A large reclaim is too rare to outweigh a low price, but leaves the fleet short for minutes. So spot pods count as
# dearer once a region has more than its own demand needs, and this share of what the fleet needs.
_SAFE_SPOT_SHARE = 0.42


@dataclass(frozen=True)
class Tuning:
    """Times are in horizons: a boot and a slot, the time that an order takes to have effect."""

    miss_weight: float = 30.0  # At V = 1 and with no debt, a missed request costs this many served ones.
    # A fuller rack decodes more slowly and keeps cache less long, so work goes as this power of utilisation.
    # Servers are packed for decode however many are idle, and their work does not change.
    crowding: float = 0.25
    surge_odds: float = 0.01  # The share of time for which demand leaps without warning.
    smoothing: float = 0.35
    patience: float = 0.5  # Demand must have stayed low this long before pods go.
    tenure: float = 3.0  # How long a pod is expected to stay.


class _Forecast(Struct, array_like=True):
    age_s: float
    later_pods: float  # For one horizon after it was made.
    ready_per_s: float  # The request rate that pods were kept for. A brief dip does not lower it.


class _Demand(NamedTuple):
    later_pods: float  # The demand to order pods for.
    present_pods: float  # The demand that serving pods must be kept for.
    surge_pods: float  # What the models would need in a surge. It is rented whatever pods cost.
    kept_surge_pods: float  # The room that serving pods are kept for. A brief dip does not lower it.


class _Memory(Struct, rename={"demand_forecast": "outlook"}):
    demand_forecast: DemandForecast = field(default_factory=DemandForecast)
    capacity: FleetCapacity = field(default_factory=FleetCapacity)
    risks: RiskHistory = field(default_factory=RiskHistory)
    queues: Queues = field(default_factory=Queues)
    forwarding: dict[str, ForwardingRecord] = field(default_factory=dict)  # By region.
    forecasts: list[_Forecast] = field(default_factory=list)  # Oldest first.
    serving_pods: float = 0.0
    watched_s: float = 0.0


class DriftPlusPenalty:
    def __init__(self, fleet: Fleet, tuning: Tuning | None = None) -> None:
        self._fleet, self._tuning = fleet, tuning or Tuning()
        self._slot_s = fleet.sizing.slot_s
        self._horizon_s = fleet.boot_s + self._slot_s + REACTION_S
        self._fewest = np.array([region.min_pods for region in fleet.regions], float)

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        kept, regions = recall(memory, _Memory), list(observation.regions.values())
        speeds = self._learn(observation, kept)
        kept.queues.update(
            self._fleet, observation, kept.demand_forecast, kept.capacity.usable, speeds.tolist()
        )
        pools = PoolTable(observation, speeds)
        rented = pools.of(lambda each: each.rented)
        serving = rented - pools.of(lambda each: each.booting)
        later_pods, present_pods, surge_pods, kept_surge_pods = self._forecast(observation, kept)
        later = self._objective(observation, kept, pools, speeds, later_pods, surge_pods, rented)

        room = np.array([region.room_pods for region in regions])
        own_room = pools.of(lambda each: each.room)
        high = rented + np.where(pools.is_reserved, own_room, np.minimum(own_room, pools.members @ room))
        most = np.where(pools.is_reserved, high, rented) @ pools.members + room
        local = np.array(
            [self._local_floor_pods(kept, *each) for each in zip(observation.regions, speeds, strict=True)]
        )
        fewest = np.minimum(self._fewest, np.minimum(most, high @ pools.members))
        floor = local.round().clip(max=np.minimum(most * pools.sizes.max(axis=0), high @ pools.sizes))
        # Until demand has been watched for a horizon, its absence proves nothing.
        # And a boot that is half paid for is seen through, so that a passing signal cannot undo an order.
        low = rented * ((kept.watched_s < self._horizon_s) | (serving < rented))
        kept.watched_s += observation.elapsed_s
        # The cheapest work is bought first and given up last. Demand moves by less than a pod in most slots, so
        # otherwise the smallest pod would win every order, and the largest every retirement.
        is_outbid = (pools.is_cheaper @ (own_room > 0)) & (pools.is_reserved == 0)
        spare = pools.spare(rented)
        is_outbid &= ~((spare < 0) @ (pools.needed_in > 0))
        may_go = (rented > 0) & ~((spare <= 0) @ (pools.needed_in > 0))
        high = np.where(is_outbid, high.clip(max=rented), high)
        low = np.maximum(low, rented * (may_go @ pools.is_cheaper))
        low = np.where(pools.is_reserved, high, low.clip(max=high))
        wanted = minimise(later, Limits(low, high, fewest, most, floor))
        if (wanted < serving).any():
            now = self._objective(observation, kept, pools, speeds, present_pods, kept_surge_pods, serving)
            now = replace(now, retire_cost=np.zeros_like(rented))
            cheap = (serving * (pools.is_spot + pools.is_reserved)) @ pools.sizes
            slack = (_LOCAL_SLACK * local).round().clip(max=cheap)
            floor = np.maximum(floor.clip(max=serving @ pools.sizes), slack)
            fewest = fewest.clip(max=serving @ pools.members)
            needed = minimise(now, Limits(np.minimum(wanted, serving), serving, fewest, most, floor))
            wanted = np.where(wanted < serving, needed, wanted)
            wanted = self._gradually(observation, kept, serving, wanted)
        sizes: dict[str, dict[str, int]] = {name: {} for name in observation.regions}
        for (name, pool), pods in zip(pools.keys, wanted, strict=True):
            sizes[name][pool] = int(pods)

        gauges = {
            "debt": kept.queues.debt,
            "demand_pods": later_pods,
            "usable": kept.capacity.usable,
            "forwarding_cost": kept.capacity.forwarding_cost,
            "forecast_error": kept.risks.forecast_error,
            "surge_pods": surge_pods,
        }
        gauges |= {
            f"floor_pods/{name}": pods for name, pods in zip(observation.regions, local.tolist(), strict=True)
        }
        gauges |= {f"queue_pod_s/{name}": queue for name, queue in kept.queues.work_pod_s.items()}
        prices = kept.queues.prices(self._fleet, observation, speeds.tolist())
        return SizingPlan(sizes, prices, gauges), msgspec.json.encode(kept)

    def _local_floor_pods(self, kept: _Memory, region: str, speed: float) -> float:
        """The fewest pods with which forwarding the region's excess would stay within the allowed SLO misses."""
        allowed_misses = self._fleet.sizing.miss_share_in_a_minute / (1 + kept.queues.debt)
        share = kept.forwarding[region].local_share(allowed_misses, self._horizon_s)
        return share * kept.demand_forecast.demand_pods(region) / (kept.capacity.usable * speed)

    def _gradually(self, observation: Observation, kept: _Memory, serving: Vector, wanted: Vector) -> Vector:
        """Puts off some retirements. Each migrates streams and loses KV cache, and the other pods absorb that
        work.
        """
        load_pods = sum(region.traffic.load_pods for region in observation.regions.values())
        work_pods = load_pods / serving.sum() * (1 + kept.capacity.cache_worth(observation.decode_share))
        most = max(_RETIRING_WORK_SHARE * serving.sum() / max(work_pods, 1e-9), 1.0)
        if kept.capacity.is_losing_hits:  # It may be short of memory, and then each pod less means more work.
            most = 0.0
        wanted = wanted.copy()
        while (serving - wanted).clip(min=0).sum() > most:
            wanted[np.argmax(serving - wanted)] += 1
        return wanted

    def _learn(self, observation: Observation, kept: _Memory) -> Vector:
        """Updates every estimate, and returns the speed of each region's mean pod."""
        fleet, tuning, regions = self._fleet, self._tuning, observation.regions.values()
        loads = np.array([region.traffic.load_pods for region in regions])
        speeds = np.array([pod_speed(fleet, name, observation.decode_share) for name in observation.regions])
        speeds *= [region.pod_size for region in regions]
        serving_pods = float(speeds @ [region.serving_pods for region in regions])
        # Load is a mean over the slot, so it is set against the larger of the fleets at the slot's two ends.
        utilisation = float(speeds @ loads) / max(serving_pods, kept.serving_pods, 1e-9)
        crowding = min(max(utilisation / kept.capacity.usable, _MIN_CROWDING), 1.0)
        power = tuning.crowding if fleet.default_profile.lanes > 1 else 0.0
        full_load_pods = float(speeds @ loads) / crowding**power
        kept.demand_forecast.observe(
            observation, full_load_pods, tuning.smoothing * self._horizon_s, self._slot_s
        )
        kept.risks.observe_losses(observation)
        kept.capacity.observe_cache(observation)
        # A slot in which pods came or went mixes two fleets, and recoveries miss whatever the utilisation.
        if (
            abs(serving_pods - kept.serving_pods) <= 0.02 * serving_pods
            and not kept.demand_forecast.unsettled_s
        ):
            kept.capacity.observe_utilisation(fleet, observation, utilisation)
        # In a full fleet, or one that has just lost pods, requests miss wherever they are sent.
        min_pods = max(min(serving_pods, kept.serving_pods), 1e-9)
        offered = observation.offered_per_s * kept.demand_forecast.pod_s_per_request / min_pods
        has_room = (
            max(utilisation, offered) < 0.92 * kept.capacity.usable and not kept.demand_forecast.unsettled_s
        )
        if has_room:
            kept.capacity.observe_forwarding(observation)
        for speed, (name, region) in zip(speeds.tolist(), observation.regions.items(), strict=True):
            record = kept.forwarding.setdefault(name, ForwardingRecord())
            if has_room and region.traffic.offered_per_s:
                floor_pods = _LOCAL_SLACK * self._local_floor_pods(kept, name, speed)
                record.observe(region.traffic, observation.elapsed_s, region.serving_pods < floor_pods + 1)
        kept.serving_pods = serving_pods
        return speeds

    def _peak_pods(self, observation: Observation, demand_forecast: DemandForecast) -> float:
        """The most demand within a horizon. A fall is not forecast, since a pod can be retired at once."""
        return max(
            sum(demand_forecast.demand_pods(name, s) for name in observation.regions)
            for s in (0.0, self._horizon_s)
        )

    def _forecast(self, observation: Observation, kept: _Memory) -> _Demand:
        demand_forecast = kept.demand_forecast
        now_pods = sum(demand_forecast.demand_pods(name) for name in observation.regions)
        later_pods = self._peak_pods(observation, demand_forecast)
        for forecast in kept.forecasts:
            forecast.age_s += observation.elapsed_s
        due = [forecast for forecast in kept.forecasts if forecast.age_s >= self._horizon_s]
        if due and due[-1].later_pods and kept.watched_s > 2 * self._horizon_s:  # The first ones are guesses.
            actual_pods = observation.offered_per_s * demand_forecast.pod_s_per_request
            kept.risks.observe_forecast(
                due[-1].later_pods, actual_pods, observation.elapsed_s / self._horizon_s
            )
        if due and kept.watched_s > self._horizon_s + 2 * self._slot_s:
            kept.risks.observe_surge(due[-1].ready_per_s, observation, self._slot_s)
        timeout_s = self._tuning.patience * self._horizon_s
        present_pods = max([later_pods, *(f.later_pods for f in kept.forecasts if f.age_s < timeout_s)])
        ready_per_s = present_pods / max(demand_forecast.pod_s_per_request, 1e-9)
        kept.forecasts = [*kept.forecasts[len(due) :], _Forecast(0.0, later_pods, ready_per_s)]
        rise = 1 + kept.risks.surge_share(self._fleet.sizing, kept.watched_s)
        dip_pods = present_pods - later_pods
        floor_pods = observation.fewest_decode_pods * self._work_of_a_decode_pod(observation, kept)
        surge_pods, kept_surge_pods = (
            max(pods, floor_pods) + pods * (rise - 1) for pods in (now_pods, now_pods + dip_pods)
        )
        return _Demand(later_pods, present_pods, surge_pods, kept_surge_pods)

    def _objective(
        self,
        observation: Observation,
        kept: _Memory,
        pools: PoolTable,
        speeds: Vector,
        demand_pods: float,
        surge_pods: float,
        start: Vector,
    ) -> Objective:
        tuning, fleet = self._tuning, self._fleet
        local = np.array(
            [kept.demand_forecast.demand_pods(name, self._horizon_s) for name in observation.regions]
        )
        # The room for a surge is best kept where the surge would arrive.
        in_a_surge = local * max(surge_pods / max(local.sum(), 1e-9), 1.0)
        queues = np.array([kept.queues.work_pod_s[name] for name in observation.regions])
        prices = pools.of(lambda each: each.usd_per_hour) * (1 - pools.is_reserved)
        cost = fleet.sizing.v * prices / fleet.default_profile.spot_usd_per_hour
        usable_pods = kept.capacity.usable * speeds
        spot_pods = (start * pools.is_spot) @ pools.sizes * usable_pods
        cache_worth = kept.capacity.cache_worth(observation.decode_share)
        rise = 1 + kept.risks.surge_share(fleet.sizing, kept.watched_s)
        return Objective(
            pools=pools,
            cost=cost,
            launch_cost=cost / tuning.tenure,  # A new pod is billed while it boots.
            # A pod's KV cache counts for a boot at most, or an unneeded pod could cost more to end than to keep.
            retire_cost=cost / tuning.tenure * (_DRAIN_BOOTS + min(cache_worth, 1.0)),
            start=start,
            usable_pods=usable_pods,
            unhealthy_pods=pools.of(lambda each: each.unhealthy) @ pools.sizes,
            local_pods=in_a_surge + queues / self._slot_s,
            forwarding_weight=fleet.sizing.v * kept.capacity.forwarding_cost / local.clip(min=1),
            safe_spot_pods=in_a_surge.clip(min=_SAFE_SPOT_SHARE * in_a_surge.sum()),
            # Two regions could not keep to that share, and it is safe only if there is room for a surge.
            exposure_cost=fleet.sizing.v if len(local) > 2 and fleet.sizing.surge_share else 0.0,
            surge_pods=surge_pods,
            shortfall=Shortfall.expected(
                fleet, kept.risks, demand_pods, spot_pods, cache_worth, tuning.surge_odds
            ),
            debt_weight=tuning.miss_weight * math.exp(kept.queues.debt),
            owed_weight=2 * (cost / pools.speeds).max() / kept.capacity.usable,
            # Bound work gets its share of the fleet's room for a surge, since it can use none elsewhere.
            bound_pods=tuple(
                (np.array(each.inside), each.share * max(demand_pods, min(surge_pods, rise * demand_pods)))
                for each in observation.bound
            ),
        )

    def _work_of_a_decode_pod(self, observation: Observation, kept: _Memory) -> float:
        """What the mean one can carry, with the prefill pods that go with it."""
        listed, seen = self._fleet.regions, observation.regions.values()
        pods = sum(r.pods for r in listed) / max(sum(r.decode_pods for r in listed), 1)
        size = fmean([r.pod_size for r in seen], [max(r.serving_pods, 1e-9) for r in seen])
        return pods * size * kept.capacity.usable
