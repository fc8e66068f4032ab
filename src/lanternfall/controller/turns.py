"""Decides which rare models keep a pod, when there are too many for each to have one.

A model needs a whole pod however little it is asked for, and with hundreds of models those pods would displace most
of the traffic. So rare models share the pods that the others can spare, and take turns on them. Changing a pod's
model takes minutes, so the busier of them stay, and the turns go round the pods that are used least.
Models whose requests are bound to a geography take turns on its pods by the same rule.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lanternfall.controller.bounds import Bound
from lanternfall.controller.forecast import Mask, Vector

_RARE_SHARE = 0.08  # Rare models have no more than this of the demand between them.
_RARE_PODS = 0.5  # Each has work for less than this.
_LEAST_SHARE, _LEAST_PODS = (
    0.1,
    4,
)  # Of the fleet. Rare models may have so many pods, whoever else needs them.
_SPARE_PODS, _SWINGS = 1.5, 1.5  # What a model needs beyond its demand: pods, and times its square root.
_AWAY_S = 300.0  # How long a model that gives up its pod is expected to be without one.


@dataclass(frozen=True)
class Claims:
    """The claims of models to a pod. Each array has one entry for each."""

    has_pod: Mask
    offered_per_s: Vector
    running_requests: Vector
    waited_s: Vector  # By all of its requests together, since it last had a pod.
    is_its_turn: Mask  # While its pod loads, and until those that waited have been placed.
    # How many loads of a model would end before its first deadline that one can meet, or 0 if it has none.
    loads_left: Vector


@dataclass(frozen=True)
class Candidates(Claims):
    """The models that want a pod anywhere."""

    demand_pods: Vector
    must_have: Vector  # The pods that it is owed whatever its demand, or 0.


def left_out(models: Candidates, pods: float, lanes: int) -> list[int]:
    """Returns the models that have to do without a pod for now, from the weakest claim up."""
    demand = models.demand_pods
    order = np.argsort(demand, kind="stable")
    is_rare = np.empty(len(demand), bool)
    is_rare[order] = demand[order].cumsum() <= _RARE_SHARE * demand.sum()
    may_wait, is_light, one_each = models.must_have == 0, demand < _RARE_PODS, models.must_have.clip(min=1)
    # If the others would leave no pod to take turns on, more must count as rare, or some would never be served.
    choices = [is_rare & is_light & may_wait, is_light & may_wait, may_wait]
    fitting = (each for each in choices if one_each.sum() <= pods or one_each[~each].sum() < pods)
    is_rare = next(fitting, choices[0])
    needs = demand + _SPARE_PODS / lanes + _SWINGS * np.sqrt(demand / lanes)
    spare = pods - np.maximum(needs, models.must_have).clip(min=1)[~is_rare].sum()
    least = min(max(_LEAST_SHARE * pods, _LEAST_PODS), pods - one_each[~is_rare].sum())
    ranked = [row for row in np.argsort(-claims_s(models), kind="stable").tolist() if is_rare[row]]
    return ranked[max(int(spare), int(least), 0) :][::-1]


def with_room_inside(bounds: Sequence[Bound], claimants: Claims, pods: Vector) -> list[Bound]:
    """Returns the bounds with the strongest claims, so that none has more models inside than there are `pods`."""
    places = {tuple(each.inside.tolist()): each.inside for each in bounds}
    guests: dict[tuple[float, ...], set[int]] = {place: set() for place in places}
    kept = []
    for index in np.argsort(-claims_s(claimants), kind="stable").tolist():
        bound = bounds[index]
        around = [place for place, inside in places.items() if (bound.inside <= inside).all()]
        if all(len(guests[place] | {bound.row}) <= max(float(pods @ places[place]), 1) for place in around):
            kept.append(bound)
            for place in around:
                guests[place].add(bound.row)
    return kept


def pooled(movable: Vector, rows: list[int]) -> Vector:
    """Gives the first of those rows all of their pods, since nobody would open a pool for the sake of one."""
    together = movable.copy()
    together[rows] = 0
    together[rows[:1]] = movable[rows].sum(axis=0)
    return together


def unpooled(dealt: Vector, movable: Vector, rows: list[int]) -> Vector:
    """Undoes `pooled` after a deal. The pods that were taken come from the first of those rows."""
    taken = (movable - dealt)[rows].sum(axis=0)
    apart = dealt.copy()
    apart[rows] = (movable[rows].cumsum(axis=0) - taken).clip(0, movable[rows])
    return apart


def claims_s(models: Claims) -> Vector:
    """A model takes another's pod once its requests have waited for as long as the other's then would.

    Waiting only adds up, so even the rarest gets its turn. One that is twice as busy need not wait at all.
    One whose requests can sit out another turn lends its claim to one whose requests cannot.
    """
    would_wait_s = models.offered_per_s * _AWAY_S**2 / 2 + models.running_requests * _AWAY_S
    own_s = np.where(models.has_pod, would_wait_s, np.maximum(models.waited_s, would_wait_s / 2))
    claims = np.where(models.is_its_turn, np.inf, own_s)
    # One that keeps being asked for with deadlines that no load can meet must still have its turn.
    may_lend = (models.loads_left > 0) | (models.waited_s < _AWAY_S)
    waiting = np.flatnonzero(may_lend & ~models.has_pod & ~models.is_its_turn)
    ranked = waiting[np.argsort(-claims[waiting], kind="stable")]
    is_urgent = (models.loads_left[ranked] > 0) & (models.loads_left[ranked] < 2)
    claims[ranked[np.argsort(~is_urgent, kind="stable")]] = claims[ranked]
    claims[ranked[is_urgent]] += 1e-3  # Requests that came together have equal claims.
    return claims
