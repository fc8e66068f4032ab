"""What `dpp` predicts: each region's demand, the fleet's capacity, and the risk of falling short.

A pod takes minutes to boot, so a sizer must order for the demand of that later time. None of these figures can
come from a fleet file, since they depend on the traffic. They are learned while the fleet serves.
"""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from lanternfall.config.fleet import Fleet, Sizing
from lanternfall.config.pools import relative_speed
from lanternfall.controller.policy import Observation, Traffic
from lanternfall.protocol.sizing import prefills_for_s

_SURGE = 1.5  # A rate this many times the level, beyond chance, is a new level and not noise or a trend.
CHANCE_SIGMAS = 3.0
_FULL, _REFUSED_SHARE = 0.8, 0.01


class DemandForecast(Struct):
    """How much work each region will be offered, in pods.

    That is its request rate, smoothed and projected, times the fleet's work per request. Offered requests are
    counted, not served ones, so an overloaded fleet still sees all of its demand. The work per request is
    measured, so a falling hit ratio or longer prompts show up as demand with no model of either. An overloaded
    fleet refuses its costliest requests first, which makes the rest look cheap, so meanwhile that figure may not
    fall.
    """

    level_per_s: dict[str, float] = field(default_factory=dict)
    slope_per_s2: dict[str, float] = field(default_factory=dict)
    load_pods: float = 0.0  # Smoothed as `accepted_per_s` is, so that their ratio is the work per request.
    accepted_per_s: float = 0.0
    pod_s_per_request: float = 0.0
    unsettled_s: float = 0.0

    def observe(self, observation: Observation, load_pods: float, smoothing_s: float, slot_s: float) -> None:
        """Holt's linear method, for uneven steps. `load_pods` is the whole fleet's."""
        elapsed_s = observation.elapsed_s
        gain = 1 - math.exp(-elapsed_s / smoothing_s)
        for name, region in observation.regions.items():
            rate, slope = region.traffic.offered_per_s, self.slope_per_s2.get(name, 0.0)
            expected = max(self.level_per_s.get(name, 0.0) + slope * elapsed_s, 0.0)
            chance = CHANCE_SIGMAS * math.sqrt(max(rate, expected) / slot_s)
            if not expected or rate > _SURGE * expected + chance or _SURGE * rate + chance < expected:
                self.level_per_s[name], self.slope_per_s2[name] = rate, 0.0
            else:
                self.level_per_s[name] = expected + gain * (rate - expected)
                self.slope_per_s2[name] = slope + gain * (rate - expected) / (3 * smoothing_s)
        lost = any(region.preempted_pods for region in observation.regions.values())
        self.unsettled_s = smoothing_s / 2 if lost else max(self.unsettled_s - elapsed_s, 0.0)
        if self.unsettled_s and self.pod_s_per_request:
            return  # Recovering the lost pods' streams is work, but will be over before a new pod could help.
        traffic = [region.traffic for region in observation.regions.values()]
        accepted = sum(max(t.offered_per_s - t.refused_per_s, 0.0) for t in traffic)
        self.load_pods += gain * (load_pods - self.load_pods)
        self.accepted_per_s += gain * (accepted - self.accepted_per_s)
        # A pod that finishes old streams says nothing about new requests.
        if accepted * slot_s >= 1 and self.accepted_per_s:
            min_pod_s = self.pod_s_per_request if _is_overloaded(observation) else 0.0
            self.pod_s_per_request = max(self.load_pods / self.accepted_per_s, min_pod_s)

    def demand_pods(self, region: str, ahead_s: float = 0.0) -> float:
        rate = self.level_per_s[region] + self.slope_per_s2[region] * ahead_s
        return max(rate, 0.0) * self.pod_s_per_request


def _is_overloaded(observation: Observation) -> bool:
    regions = observation.regions.values()
    is_full = sum(r.traffic.load_pods for r in regions) > _FULL * sum(r.serving_pods for r in regions)
    return (
        is_full and sum(r.traffic.refused_per_s for r in regions) > _REFUSED_SHARE * observation.offered_per_s
    )


REWARMING_S = 100.0  # Until about half of lost KV cache has been computed again, or is no longer wanted.

_PRIOR_USABLE = 0.96  # Simulated racks and servers both begin to miss at about this, or a little above.
_MIN_TELLING_UTILISATION = 0.4  # Below this, misses have some cause that more pods would not cure.
_MIN_TELLING_REQUESTS = 200  # In one slot. Fewer cannot show a miss rate of about one percent.
_SATURATED_ALLOWANCES = 2.0  # A saturated fleet misses this many times the share that it is allowed to.
_USABLE_GAIN = 0.3  # For each slot that contradicts the estimate.
_USABLE_MEMORY_S = 3600.0

_ONLY_COPY_SHARE = 0.3  # Of a pod's hits. The rest are on system prompts and the like, which others hold too.
_HITS_RISE_S, _HITS_FALL_S = 20.0, 120.0  # Thinking a cache worth too little is the dangerous mistake.
_LOST_HITS_SHARE = 0.15  # A rise this large in the uncached share of prompts is more than noise.

_MAX_LOST_CACHE = 0.1
_PRIOR_FORWARDING_COST = 0.3
# The minimum is above 0 so that, other things being equal, a request stays in its region.
_MIN_FORWARDING_COST, _MAX_FORWARDING_COST = 0.05, 4.0
_FORWARDING_PRIOR_S = 0.25  # As much evidence as a minute in which regions forward 0 or 50% of requests.
_FORWARDING_MEMORY_S = 1800.0

_AMPLE_SHARE = 1.45  # Of its own demand. With this much capacity a region need not forward even a burst.
_MISSES_MARGIN = 0.8
_UNTRIED_HORIZONS = 0.006  # As if every request had been forwarded for this long, and had missed.
_MIN_TRIED_SHARE = 0.02


def pod_speed(fleet: Fleet, region: str, decode_share: float) -> float:
    """How many standard pods one of this region's is worth, for work of which `decode_share` is decode."""
    own = fleet.profile_of(region, "decode")
    return relative_speed(own, fleet.default_profile, fleet.objectives, decode_share)


class ForwardingRecord(Struct):
    """How one region's requests have fared when it forwarded them. The sums are in seconds of its traffic.

    Short prompts have no time for a long round trip, and an isolated region has only long ones. No fleet-wide
    figure shows that, so each region has a latency debt of its own, which is set against how much it has
    forwarded.
    """

    debt_s: float = 0.0
    forwarded_s: float = 0.0

    def observe(self, traffic: Traffic, elapsed_s: float, is_at_floor: bool) -> None:
        """A region that is held at its floor counts as forwarding a little, or it might never get to try."""
        kept = math.exp(-elapsed_s / _FORWARDING_MEMORY_S)
        forwarded = max(
            min(traffic.forwarded_per_s / traffic.offered_per_s, 1.0), _MIN_TRIED_SHARE * is_at_floor
        )
        missed = min(traffic.missed_per_s / traffic.offered_per_s, 1.0)
        self.forwarded_s = kept * self.forwarded_s + elapsed_s * forwarded
        self.debt_s = kept * self.debt_s + elapsed_s * missed

    def local_share(self, allowed_misses: float, horizon_s: float) -> float:
        """The least capacity that the region must have, as a share of its own demand.

        What it then forwards would cause no more than the allowed share of misses. The figure starts ample and
        falls with the evidence, since undoing a step too far takes `horizon_s`.
        """
        untried_s = _UNTRIED_HORIZONS * horizon_s
        miss_odds = min((self.debt_s + untried_s) / (self.forwarded_s + untried_s), 1.0)
        return _AMPLE_SHARE * max(1 - _MISSES_MARGIN * allowed_misses / miss_odds, 0.0)


class FleetCapacity(Struct):
    """What a fleet can serve, learned while it serves.

    Work and capacity are counted in *standard pods*: one keeps every lane of a pod of the default profile busy.
    A sizer needs three figures that no fleet file can give, since they depend on the traffic and on the planner:

    - the *usable* share of lanes, above which requests miss their SLO;
    - how much work a pod's KV cache saves, which is lost with the pod;
    - what it costs to serve a request in another region, in lost cache hits.

    A wrong figure must be corrected here and not by the latency debt, because a debt settles where the fleet
    just avoids missing, which would leave nothing in reserve.
    """

    hit_ratio: float = 0.0  # Of prompt tokens, smoothed.
    is_losing_hits: bool = False
    usable_offset: float = 0.0  # From the prior, towards which it decays.
    missing_for_s: float = 0.0
    forwarding_xy_s: float = 0.0  # The decaying sums of a regression: see `observe_forwarding`.
    forwarding_xx_s: float = 0.0
    serving_pods: dict[str, int] = field(default_factory=dict)
    # The share of each region's KV cache that was lately lost.
    lost_cache: dict[str, float] = field(default_factory=dict)

    @property
    def usable(self) -> float:
        return _PRIOR_USABLE + self.usable_offset

    @property
    def forwarding_cost(self) -> float:
        """The extra work, as a share, that the last request causes if a region forwards all of its own."""
        weight_s = self.forwarding_xx_s + _FORWARDING_PRIOR_S
        slope = (self.forwarding_xy_s + _PRIOR_FORWARDING_COST * _FORWARDING_PRIOR_S) / weight_s
        return min(max(slope, _MIN_FORWARDING_COST), _MAX_FORWARDING_COST)

    def cache_worth(self, decode_share: float) -> float:
        """The work that losing one pod's KV cache adds, in pods. It grows steeply with the hit ratio."""
        hits_for_each_miss = self.hit_ratio / max(1 - self.hit_ratio, 0.1)
        return _ONLY_COPY_SHARE * (1 - decode_share) * hits_for_each_miss

    def observe_cache(self, observation: Observation) -> None:
        for name, region in observation.regions.items():
            kept = 1 - self.lost_cache.get(name, 0.0) * math.exp(-observation.elapsed_s / REWARMING_S)
            if region.serving_pods < self.serving_pods.get(name, 0):
                kept *= region.serving_pods / self.serving_pods[name]
            self.lost_cache[name], self.serving_pods[name] = 1 - kept, region.serving_pods
        if prompt_tokens := sum(
            region.traffic.prompt_tokens_per_s for region in observation.regions.values()
        ):
            cached_tokens = sum(region.traffic.cached_tokens_per_s for region in observation.regions.values())
            error = cached_tokens / prompt_tokens - self.hit_ratio
            self.is_losing_hits = -error > _LOST_HITS_SHARE * max(1 - self.hit_ratio, 0.1)
            memory_s = _HITS_RISE_S if error > 0 else _HITS_FALL_S
            self.hit_ratio += error * (1 - math.exp(-observation.elapsed_s / memory_s))

    def observe_utilisation(self, fleet: Fleet, observation: Observation, utilisation: float) -> None:
        """Corrects the usable share. Misses below it pull it down, and a slot above it with none pushes it up.

        A shortage of pods lasts for a boot. Misses that end much sooner are those of some passing fault.
        """
        self.usable_offset *= math.exp(-observation.elapsed_s / _USABLE_MEMORY_S)
        if observation.offered_per_s * fleet.sizing.slot_s < _MIN_TELLING_REQUESTS:
            return
        error = min(utilisation, 1.0) - self.usable
        is_missing = observation.miss_share > _SATURATED_ALLOWANCES * fleet.sizing.miss_share
        is_unexplained = is_missing and not observation.has_a_full_model
        self.missing_for_s = self.missing_for_s + observation.elapsed_s if is_unexplained else 0.0
        is_contradicted = self.missing_for_s > fleet.boot_s / 3 if error < 0 else not is_missing
        if is_contradicted and utilisation > _MIN_TELLING_UTILISATION:
            self.usable_offset += _USABLE_GAIN * error * min(observation.elapsed_s / fleet.sizing.slot_s, 1.0)

    def observe_forwarding(self, observation: Observation) -> None:
        """Compares regions that forward much with those that forward little, at one moment.

        So a change that touches them all, such as cold caches or longer prompts, is not blamed on forwarding.
        A region that has just shrunk is left out, since it forwards more and has also lost its cache.
        The cost of forwarding a share `s` is taken to be `forwarding_cost * s**2 / 2`, since a planner sends
        first the requests that lose least.
        """
        warm = [
            r.traffic for name, r in observation.regions.items() if self.lost_cache[name] < _MAX_LOST_CACHE
        ]
        traffic = [t for t in warm if t.offered_per_s > 0 and t.prompt_tokens_per_s > 0]
        if len(traffic) < 2 or observation.offered_per_s * observation.elapsed_s < _MIN_TELLING_REQUESTS:
            return
        weights = np.array([t.offered_per_s for t in traffic], float)
        weights /= weights.sum()
        uncached = np.array([1 - t.cached_tokens_per_s / t.prompt_tokens_per_s for t in traffic])
        cost = (1 - observation.decode_share) * uncached / max(float(weights @ uncached), 0.01)
        x = np.array([min(t.forwarded_per_s / t.offered_per_s, 1.0) ** 2 / 2 for t in traffic])
        x -= weights @ x
        kept = math.exp(-observation.elapsed_s / _FORWARDING_MEMORY_S)
        self.forwarding_xy_s = kept * self.forwarding_xy_s + observation.elapsed_s * float(
            weights @ (x * cost)
        )
        self.forwarding_xx_s = kept * self.forwarding_xx_s + observation.elapsed_s * float(weights @ x**2)


Vector = NDArray[np.float64]
Mask = NDArray[np.bool_]

REACTION_S = 5.0  # From a notice to its replacement's order, and from a boot to the first request.

# The share of a region's spot pods that one reclaim takes, and how often: from SkyPilot's traces, for three
# zones.
_LOSS_FRACTIONS = np.array([0.15, 0.33, 0.5, 0.67, 0.85, 1.0])
_LOSS_ODDS = np.array([0.35, 0.31, 0.21, 0.1, 0.024, 0.006])
_FLEET_PRIOR_S = 2 * 3600.0  # The stated preemption rate weighs as much as watching the fleet this long.
_REGION_PRIOR_S = 6 * 3600.0  # The fleet's rate weighs as much as watching one region this long.
_LOSS_MEMORY_S = 24 * 3600.0

_PRIOR_FORECAST_ERROR = 0.03
_ERROR_MEMORY_HORIZONS = 10.0
_MAX_COUNTED_ERROR = 0.3  # One leap must not buy a reserve that lasts for hours.
_SURGE_MEAN = 0.15  # As a share of demand.
_SURGE_MEMORY_S = 24 * 3600.0  # Surges tend to come at the same hour.

# Shares of demand: the steps in which surprises are counted, and the headroom that their cost is tabled for.
_STEP = 0.01
_SURPRISES = np.arange(-30, 121) * _STEP
_HEADROOMS = np.arange(-300, 121) * _STEP
_SHORTFALLS = (_SURPRISES - _HEADROOMS[:, None]).clip(min=0)


class RiskHistory(Struct):
    """The preemptions and the errors in the demand forecast that have been seen."""

    preempted_pods: dict[str, float] = field(default_factory=dict)
    spot_pod_hours: dict[str, float] = field(default_factory=dict)
    forecast_error: float = _PRIOR_FORECAST_ERROR  # The root mean square of what came above a forecast.
    largest_surge: float = 0.0  # The request rate's largest excess over its forecast, as a share. It fades.

    def observe_losses(self, observation: Observation) -> None:
        kept = math.exp(-observation.elapsed_s / _LOSS_MEMORY_S)
        for name, region in observation.regions.items():
            pod_hours = region.rented.spot * observation.elapsed_s / 3600
            self.preempted_pods[name] = kept * self.preempted_pods.get(name, 0.0) + region.preempted_pods
            self.spot_pod_hours[name] = kept * self.spot_pod_hours.get(name, 0.0) + pod_hours

    def observe_forecast(self, forecast_pods: float, actual_pods: float, elapsed_horizons: float) -> None:
        """Only demand above its forecast does harm. That is half of all errors, so its square counts twice."""
        error = min(max(actual_pods / forecast_pods - 1, 0.0), _MAX_COUNTED_ERROR)
        gain = 1 - math.exp(-elapsed_horizons / _ERROR_MEMORY_HORIZONS)
        self.forecast_error = math.sqrt((1 - gain) * self.forecast_error**2 + gain * 2 * error**2)

    def observe_surge(self, forecast_per_s: float, observation: Observation, slot_s: float) -> None:
        chance_per_s = CHANCE_SIGMAS * math.sqrt(observation.offered_per_s / slot_s)
        surge = min((observation.offered_per_s - chance_per_s) / max(forecast_per_s, 1 / slot_s) - 1, 1.0)
        self.largest_surge = max(
            self.largest_surge * math.exp(-observation.elapsed_s / _SURGE_MEMORY_S), surge
        )

    def surge_share(self, sizing: Sizing, watched_s: float) -> float:
        """The sudden rise in demand to keep room for.

        No pod can boot in time for one, and a short calm does not show that none will come. So all of the room is
        kept, unless `surge_trial_s` lets half of it go, and the surges that have been seen do not need it.
        """
        assumed = min(max(1.5 - watched_s / max(2 * sizing.surge_trial_s, 1e-9), 0.5), 1.0)
        return min(max(assumed * sizing.surge_share, self.largest_surge), sizing.surge_share)

    def losses_per_pod_hour(self, fleet: Fleet) -> Vector:
        """By region. Reclaims are rare, so a region's own record moves it only slowly from the fleet's."""
        lost = np.array([self.preempted_pods[region.name] for region in fleet.regions])
        pod_hours = np.array([self.spot_pod_hours[region.name] for region in fleet.regions])
        pods = np.array([max(region.pods, 1) for region in fleet.regions])
        prior_hours = pods.sum() * _FLEET_PRIOR_S / 3600
        expected = fleet.sizing.preemptions_per_pod_hour * prior_hours
        overall = (lost.sum() + expected) / (pod_hours.sum() + prior_hours)
        rates: Vector = (lost + overall * pods * _REGION_PRIOR_S / 3600) / (
            pod_hours + pods * _REGION_PRIOR_S / 3600
        )
        return rates


@dataclass(frozen=True)
class Shortfall:
    """The work that a fleet is expected to miss, in standard pods, with deep shortages counted as worse.

    Two things can leave a fleet short before a new pod could boot: demand above its forecast, and a reclaim of
    spot pods. They seldom come together, so one reserve covers both, in whichever region pods are cheap. How much
    of it a spot pod needs depends on its region. A replacement is ordered at the notice, so a reclaim hurts only
    for the part of a boot that the notice does not cover. And a reclaim strikes one region, so the last pod of a
    large pool needs more than the first of a small one.

    A reclaim has two phases. First the pods are lacking, and their KV cache too. Then, if their replacements were
    quick, only the KV cache is. The arrays that are by phase have a row for each, and a column for each region.
    """

    demand_pods: float
    severity: Vector  # By phase and `_LOSS_FRACTIONS`: the capacity that is lacking, as a share of the pool.
    exposure: Vector  # By phase: the share of all time that is spent in it.
    depth_weight: Vector  # By phase, on a shortfall's square: less where the shortage is brief.
    calm: Vector  # By headroom: the harm while nothing is lacking.
    mean: Vector  # By headroom: the mean shortfall, when some other reclaim may overlap.
    square: Vector  # The mean of that shortfall's square.

    @classmethod
    def expected(
        cls,
        fleet: Fleet,
        history: RiskHistory,
        demand_pods: float,
        spot_pods: Vector,
        cache_worth: float,
        surge_odds: float,
    ) -> "Shortfall":
        """`spot_pods` is the usable spot capacity of each region now, from which overlaps are judged.

        `cache_worth` is the work that a lost pod's cache was saving, in pods.
        """
        demand_pods = max(demand_pods, 1e-3)
        warned_s = np.array([prefills_for_s(region.preemption_notice_s) for region in fleet.regions])
        short_s = fleet.boot_s + REACTION_S - warned_s.clip(0, fleet.boot_s)
        phases_s = np.array([short_s, (REWARMING_S - short_s).clip(min=0)])
        severity = np.outer([1 + cache_worth, cache_worth], _LOSS_FRACTIONS)
        exposure = history.losses_per_pod_hour(fleet) / 3600 / (_LOSS_FRACTIONS @ _LOSS_ODDS) * phases_s

        surprise = _demand_surprise(history.forecast_error, surge_odds)
        steps = (spot_pods[:, None] * severity[:, None] / demand_pods / _STEP).clip(max=len(_SURPRISES))
        odds = exposure[:, :, None] * _LOSS_ODDS / (1 + exposure.sum())
        overlap = np.bincount(steps.round().astype(int).ravel(), odds.ravel())
        overlap[0] += 1 - odds.sum()
        both = np.convolve(surprise, overlap)[: len(surprise)]

        weight = 1 / fleet.sizing.miss_share_in_a_minute
        return cls(
            demand_pods=demand_pods,
            severity=severity,
            exposure=exposure,
            depth_weight=weight * (phases_s / 60).clip(max=1),
            calm=(_SHORTFALLS + weight * _SHORTFALLS**2) @ surprise,
            mean=_SHORTFALLS @ both,
            square=_SHORTFALLS**2 @ both,
        )

    def __call__(self, capacity_pods: Vector, spot_pods: Vector) -> Vector:
        """For many fleets at once: each one's usable capacity, and the part of it on spot in each region."""
        headroom = capacity_pods / self.demand_pods - 1
        lacking = spot_pods[:, None, :, None] / self.demand_pods * self.severity[:, None]
        left = headroom[:, None, None, None] - lacking
        harm = np.interp(left, _HEADROOMS, self.mean) @ _LOSS_ODDS
        harm += np.interp(left, _HEADROOMS, self.square) @ _LOSS_ODDS * self.depth_weight
        in_reclaims = (harm * self.exposure).sum(axis=(1, 2))
        missed: Vector = self.demand_pods * (np.interp(headroom, _HEADROOMS, self.calm) + in_reclaims)
        return missed


def _demand_surprise(error: float, surge_odds: float) -> Vector:
    """The odds of each of `_SURPRISES`: errors like those seen, and now and then a surge like none of them."""
    scale = max(error, _STEP) * math.sqrt(3) / math.pi
    usual = 1 / np.cosh(_SURPRISES / scale / 2) ** 2
    surge = np.exp(-_SURPRISES / _SURGE_MEAN) * (_SURPRISES > 0)
    odds: Vector = (1 - surge_odds) * usual / usual.sum() + surge_odds * surge / surge.sum()
    return odds
