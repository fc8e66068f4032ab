"""Drift plus V times cost, for many candidate fleets at once, and a search for the least.

A fleet is a vector of pod counts: each region's spot pods, then each region's on-demand pods. Every term is
in units of the rent of one standard pod at the base spot price.
"""

from dataclasses import dataclass

import numpy as np

from lanternfall.controller.forecast import Shortfall, Vector

_COARSE_STEPS = 24


@dataclass(frozen=True)
class Objective:
    rent: Vector  # V times price, for each pool.
    launch_cost: Vector  # Each spread over the time for which a pod is expected to stay.
    retire_cost: Vector
    start: Vector  # The fleet that changes are counted from.
    usable_pods: Vector  # The work that one pod of each region can carry.
    unhealthy_pods: Vector  # By region: rented, but carrying nothing.
    local_pods: Vector  # Each region's demand, plus its queue spread over one slot.
    forwarding_weight: Vector
    surge_pods: float  # Any capacity short of this counts as missed.
    shortfall: Shortfall
    debt_weight: float  # What a pod's worth of missed requests costs.

    def __call__(self, fleets: Vector) -> Vector:
        """One value for each row."""
        change = fleets - self.start
        penalty = (
            fleets @ self.rent + change.clip(min=0) @ self.launch_cost - change.clip(max=0) @ self.retire_cost
        )
        spot, on_demand = fleets[:, : len(self.usable_pods)], fleets[:, len(self.usable_pods) :]
        capacity = (spot + on_demand - self.unhealthy_pods).clip(min=0) * self.usable_pods
        forwarded = (self.local_pods - capacity).clip(min=0)
        missed = self.shortfall(capacity.sum(axis=1), spot * self.usable_pods)
        missed += (self.surge_pods - capacity.sum(axis=1)).clip(min=0)
        value: Vector = penalty + forwarded**2 @ self.forwarding_weight / 2 + self.debt_weight * missed
        return value


def minimise(objective: Objective, low: Vector, high: Vector, fewest: Vector, most: Vector) -> Vector:
    """Descends from `objective.start` by adding, removing or moving pods, in ever smaller steps.

    `low` and `high` bound each pool, `fewest` and `most` each region. Every term is convex, so where no such
    move helps, little is left to gain.
    """
    units = np.vstack([np.zeros(len(low)), np.eye(len(low))])
    # Each move takes a pod from one pool, or none, to another, or none. The first is to stay, so that wins ties.
    moves = (units[:, None] - units[None]).reshape(-1, len(low))

    def breach(fleets: Vector) -> Vector:
        pods = fleets[:, : len(most)] + fleets[:, len(most) :]
        pools = (low - fleets).clip(min=0) + (fleets - high).clip(min=0)
        regions = (fewest - pods).clip(min=0) + (pods - most).clip(min=0)
        total: Vector = pools.sum(axis=1) + regions.sum(axis=1)
        return total

    fleet = objective.start.clip(low, high)
    step = max(int(max(fleet.sum(), min(objective.shortfall.demand_pods, most.sum()))) // _COARSE_STEPS, 1)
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
