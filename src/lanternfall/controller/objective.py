"""Drift plus V times cost, for many candidate fleets at once, and a search for the least.

A fleet is a vector of pod counts: each region's spot pods, then each region's on-demand pods. Every term is
in *base pods*: the rent of one pod at the base spot price.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

# The share of a region's spot pods that one reclaim takes, and how often: from SkyPilot's traces, for three
# zones.
LOSS_FRACTIONS = np.array([0.2, 0.45, 0.75, 1.0])
LOSS_ODDS = np.array([0.52, 0.32, 0.13, 0.03])
# A minute that misses more than this share is not held, so beyond it misses cost more.
_TOLERABLE_SHORTFALL = 0.05
_COARSE_STEPS = 24


@dataclass(frozen=True)
class Objective:
    rent: Vector  # V times price, for each pool.
    launch_cost: Vector  # Each spread over the time for which a pod is expected to stay.
    retire_cost: Vector
    start: Vector  # The fleet that changes are counted from.
    local_pods: Vector  # Each region's demand, plus its queue spread over one slot.
    local_weight: Vector
    demand_pods: float
    noise_pods: float
    debt_weight: float  # What a pod's worth of missed requests costs.
    exposure: Vector  # The share of time for which each region is short of the pods that a reclaim took.
    usable: float  # Of a pod's lanes.

    def __call__(self, fleets: Vector) -> Vector:
        """One value for each row."""
        change = fleets - self.start
        penalty = (
            fleets @ self.rent + change.clip(min=0) @ self.launch_cost - change.clip(max=0) @ self.retire_cost
        )
        spot, on_demand = np.hsplit(fleets, 2)
        spill = (self.local_pods - self.usable * (spot + on_demand)).clip(min=0)
        pods = fleets.sum(axis=1)
        survivors = pods[:, None, None] - spot[:, :, None] * LOSS_FRACTIONS
        missed = self._missed(pods) + self._missed(survivors) @ LOSS_ODDS @ self.exposure
        value: Vector = penalty + spill**2 @ self.local_weight / 2 + self.debt_weight * missed
        return value

    def _missed(self, pods: Vector) -> Vector:
        """The expected shortfall, when demand is off its forecast by logistic noise."""
        short = self.noise_pods * np.logaddexp(0, (self.demand_pods - self.usable * pods) / self.noise_pods)
        missed: Vector = short + short**2 / max(_TOLERABLE_SHORTFALL * self.demand_pods, 1.0)
        return missed


def minimise(objective: Objective, low: Vector, high: Vector, fewest: Vector, most: Vector) -> Vector:
    """Descends from `objective.start` by adding, removing or moving pods, in ever smaller steps.

    `low` and `high` bound each pool, `fewest` and `most` each region. Every term is convex, so where no such
    move helps, little is left to gain.
    """
    units = np.vstack([np.zeros(len(low)), np.eye(len(low))])
    # Each move takes a pod from one pool, or none, to another, or none. The first is to stay, so that wins ties.
    moves = (units[:, None] - units[None]).reshape(-1, len(low))

    def breach(fleets: Vector) -> Vector:
        pods = np.add(*np.hsplit(fleets, 2))
        pools = (low - fleets).clip(min=0) + (fleets - high).clip(min=0)
        regions = (fewest - pods).clip(min=0) + (pods - most).clip(min=0)
        total: Vector = pools.sum(axis=1) + regions.sum(axis=1)
        return total

    fleet = objective.start.clip(low, high)
    step = max(int(max(fleet.sum(), min(objective.demand_pods, most.sum()))) // _COARSE_STEPS, 1)
    while step:
        candidates = fleet + step * moves
        breaches = breach(candidates)
        candidates = candidates[breaches == breaches.min()]
        values = objective(candidates)
        best = candidates[np.argmax(values <= values.min() + 1e-9 * (1 + abs(values.min())))]
        if (best == fleet).all():
            step //= 2
        fleet = best
    return fleet
