"""What can leave a fleet short before a new pod could boot, and how much work is then missed.

There are two such things: demand above its forecast, and a reclaim of spot pods. They seldom come together, so
one reserve covers both, in whichever region pods are cheap. How much of it a spot pod needs depends on where it
stands. A replacement is ordered at the notice, so a reclaim hurts only for the part of a boot that the notice
does not cover. And a reclaim strikes one region, so the last pod of a large pool needs more than the first of a
small one.
"""

import math
from dataclasses import dataclass

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from lanternfall.config.fleet import Fleet, Sizing
from lanternfall.controller.forecast_capacity import REWARMING_S
from lanternfall.controller.forecast_outlook import CHANCE_SIGMAS
from lanternfall.controller.policy import Observation
from lanternfall.protocol.control_messages_control import prefills_for_s

Vector = NDArray[np.float64]

REACTION_S = 5.0  # From a notice to its replacement's order, and from a boot to the first request.

# The share of a region's spot pods that one reclaim takes, and how often: from SkyPilot's traces, for three
# zones.
_LOSS_FRACTIONS = np.array([0.15, 0.33, 0.5, 0.67, 0.85, 1.0])
_LOSS_ODDS = np.array([0.35, 0.31, 0.21, 0.1, 0.024, 0.006])
_FLEET_PRIOR_S = 2 * 3600.0  # The stated preemption rate counts as much as this long of watching the fleet,
_REGION_PRIOR_S = 6 * 3600.0  # and the fleet's rate as much as this long of watching one region.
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
    """What has been seen of both dangers."""

    preempted_pods: dict[str, float] = field(default_factory=dict)
    spot_pod_hours: dict[str, float] = field(default_factory=dict)
    forecast_error: float = _PRIOR_FORECAST_ERROR  # The root mean square of what came above a forecast.
    largest_surge: float = 0.0  # Of the request rate above its forecast, as a share. It fades.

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

        No pod can boot in time for one, and a short calm does not show that none will come. So a new controller
        assumes the worst, and then slowly gives up half of that room, unless the surges that it sees need more.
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

    A reclaim has two phases. First the pods are lacking, and their cache too. Then, if their replacements were
    quick, only the cache is. The arrays that are by phase have a row for each, and a column for each region.
    """

    demand_pods: float
    severity: Vector  # By phase and `_LOSS_FRACTIONS`: the capacity that is lacking, as a share of the pool.
    exposure: Vector  # By phase: the share of all time that is spent in it.
    depth_weight: Vector  # By phase, on a shortfall's square: less where the shortage is brief.
    calm: Vector  # By headroom: the harm while nothing is lacking.
    mean: Vector  # By headroom: the shortfall, and its square, when some other reclaim may overlap.
    square: Vector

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
