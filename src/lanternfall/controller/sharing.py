"""The objective by which a fleet's pods are shared among its models. `moves.py` searches for its least value.

It is the sizer's drift plus penalty, with the rent already committed. Each model has its own demand and latency
debt, and the penalty is the price of changing pods' models. journal/sizing-rule.md explains the terms. Arrays
have a row for each model and a column for each region, and every cost is in units of what one more pod is worth
to the fleet.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from lanternfall.controller.bounds import Bound
from lanternfall.controller.forecast import Vector

_MUST = 1000.0  # The cost of each pod that a model must have and lacks, or must not have and has.
_FIRST_POD_INSIDE = 0.75
_IMPOSSIBLE = 1e12


@dataclass(frozen=True)
class Weights:
    """journal/more-from-small-pools.md says what was tried."""

    pool_lanes: float = 0.35  # What each pool wastes, mostly because its last decode lane is part empty.
    # Each pool also computes the model's popular prefixes again, and needs headroom of its own.
    pool_cache_lanes: float = 2.0
    spare_lanes: float = 1.5  # Each model needs these too, or one long prompt would hold up all the rest.
    swing: float = 0.35  # A model's load swings by this times its square root.
    lumpiness: float = 4.0  # Below a lane or so it swings more, since one long prompt is much of its work.
    alone: float = 3.0  # A model's only server misses this many times more, since it prefills as it decodes.
    drift: float = 0.015  # Its load drifts by this share before pods follow, which matters in a large fleet.
    sure_rise: float = 0.5  # The part of a projected rise that even a full fleet provides for.
    debt: float = 0.5  # The swings of headroom that each second of latency debt adds.
    forwarding: float = 0.12  # The extra work of the last request, if a region forwards all of its own.
    travel: float = 6.0  # Times a round trip's square, which is about the share that it makes late.
    # Of a model's demand, if it has one region. It could lose that, and in a surge could grow nowhere else in time.
    one_region: float = 0.8
    change: float = 0.12  # The time and KV cache that a pod loses, spread over the time that it will stay.
    churn: float = 0.5  # What a large fleet adds. Its pods follow every burst, and stay for about a minute.
    first_change: float = 0.8  # The same, for loading a model that no pod of the region has.
    closing: float = 1.0  # Of the region's demand: its conversations start again elsewhere, from no cache.
    resize: float = 0.22  # For each pod that a model gains or loses, so that noise in its demand moves none.
    gap: float = 0.05  # The share of time for which pods have left one model and not yet joined the next.
    standby: float = 3.0  # In a fleet with room: the cost of having no pod. Each divides it by three.


@dataclass(frozen=True)
class Table:
    """What is to be shared, and among whom."""

    demand_pods: Vector  # By the region where it arrives.
    rise_pods: Vector  # By model: how much more it will need, if its demand goes on rising.
    debt: Vector  # By model.
    fewest: Vector  # By model: the pods that it must have. Negative if it must have none.
    movable: Vector  # The pods that may change model now.
    fixed: Vector  # Those that count, and may not.
    may_grow: Vector  # 1 where a model may be given pods.
    kept: Vector  # The movable pods that must stay.
    pod_capacity: Vector  # By region: the work that one pod can carry.
    rtt_s: Vector  # From each region to each.
    lanes: int
    growth_pods: float = 0.0  # Capacity that is about to be rented, or retired if negative.
    bounds: Sequence[Bound] = ()
    barred: Vector | None = None  # 1 where a model's `regions` forbid it to run.


# Headroom is counted in swings. The fleet's is held within these bounds, and its swings are stretched to fill more.
_MIN_HEADROOM, _MAX_HEADROOM, _MAX_STRETCH = 1.0, 3.0, 4.0
_LEAST_VARIANCE = 0.1
_SPARED_HEADROOM = 3.0  # What the smaller models keep in a deep shortage.
_DEEP_SHORTAGE = 1.05, 1.25  # Demand over capacity, at which a shortage begins and at which it is deep.
_LARGE_FLEET = 300, 1000  # In pods: where `churn` begins to count, and where all of it does.


class Objective:
    def __init__(self, table: Table, weights: Weights) -> None:
        self.table = table
        self._weights = weights
        pods = table.movable + table.fixed
        self._change = weights.change + weights.churn * np.interp(pods.sum(), _LARGE_FLEET, (0, 1))
        demand = table.demand_pods.sum(axis=1)
        set_aside = demand.clip(max=weights.spare_lanes / table.lanes)
        capacity = self._capacity(pods).sum() + table.growth_pods - set_aside.sum()
        # A model that is hardly asked for cannot miss much, so it has little use for a second pod.
        lanes = demand * table.lanes
        variance = lanes + (weights.lumpiness * lanes).clip(_LEAST_VARIANCE, 1)
        swing = np.hypot(weights.swing * np.sqrt(variance) / table.lanes, weights.drift * demand)
        # Pods that are on their way count as capacity, so a rise must cover them and its own late detection.
        spare = capacity - demand.sum() - _MIN_HEADROOM * swing.sum()
        rise = table.rise_pods * np.clip(spare / max(table.rise_pods.sum(), 1e-9), weights.sure_rise, 1)
        headroom = (capacity - rise.sum() - demand.sum()) / swing.sum()
        # A small shortage is shared. In a deep one each model keeps the pods that it has a use for, so that a flood
        # on one spares the others, and an overload of all moves nothing.
        # Pools' waste is left out, or a fleet of many small pools that is merely full would seem to be flooded.
        whole = (pods * table.pod_capacity).sum() + table.growth_pods
        depth = np.interp(demand.sum() / max(whole, 1e-9), _DEEP_SHORTAGE, (0, 1))
        ample = demand + _SPARED_HEADROOM * swing
        # One that has few may still claim its share by demand, up to an equal share.
        least = capacity * (demand / max(demand.sum(), 1e-9)).clip(max=1 / len(demand))
        claims = np.maximum(self._capacity(pods).sum(axis=1) - set_aside, least).clip(min=1e-9)
        served = demand + (1 - depth) * rise + depth * (_capped(ample, claims, capacity) - ample)
        self._local = table.demand_pods * (served / demand.clip(min=1e-9)).clip(min=0)[:, None]
        # Only differences between models may move pods. So what all of them lack or owe is taken off.
        lack = max(_MIN_HEADROOM * swing.sum() + served.sum() - capacity, 0.0)
        # It goes by their swings, but no model bears more than its share by demand and its spare lanes.
        lacking = _capped(set_aside + lack * served / max(served.sum(), 1e-9), swing, lack)
        debt = table.debt - np.average(table.debt, weights=swing)
        self._needed = served + set_aside + weights.debt * debt * swing - lacking
        stretch = min(max(headroom / _MAX_HEADROOM, 1.0), _MAX_STRETCH)
        self._swing = swing * stretch
        # At the fleet's headroom one more pod is then worth 1, or less if the fleet has more than it needs.
        miss_weight = (1 + math.exp(min(max(headroom, _MIN_HEADROOM), _MAX_HEADROOM))) / math.sqrt(stretch)
        self._miss_weights = miss_weight * (table.fewest >= 1)
        self._standby = weights.standby * min(max((headroom - _MIN_HEADROOM) / _MAX_HEADROOM, 0.0), 1.0)

    def __call__(self, model: int, movable: Vector) -> Vector:
        """Returns one model's cost, for each row of pod counts that it might have."""
        table, weights = self.table, self._weights
        start = table.movable[model] + table.fixed[model]
        pods = movable + table.fixed[model]
        has_pool, local = pods > 0, self._local[model]
        meanwhile = np.minimum(pods, start)
        cost: Vector = (
            self._shortage(model, pods)
            + self._standby / 3 ** pods.sum(axis=1).clip(0, 10)
            + weights.pool_cache_lanes / table.lanes * (has_pool.sum(axis=1) - 1).clip(min=0)
            + self._forwarding(local, self._capacity(pods))
            + weights.one_region * local.sum() * (has_pool.sum(axis=1) < 2)
            + self._change * (pods - meanwhile).sum(axis=1)
            + weights.first_change * (has_pool & (start == 0)).sum(axis=1)
            + weights.closing * (~has_pool & (start > 0)) @ local
            + weights.resize * abs(pods.sum(axis=1) - start.sum())
            + weights.gap * self._shortage(model, meanwhile)
        )
        if table.bounds:
            cost += self._shortage_inside(model, pods)
        if table.barred is not None:
            cost += _MUST * pods @ table.barred[model]
        is_allowed = (movable >= table.kept[model]) & ((pods <= start) | (table.may_grow[model] > 0))
        return np.where(is_allowed.all(axis=1), cost, _IMPOSSIBLE)

    def _forwarding(self, local: Vector, capacity: Vector) -> Vector:
        """Returns the cost of sending each region's excess to wherever the model has pods to spare.

        It goes as the square of the excess, since the requests that can best afford the journey leave first.
        """
        spare = (capacity - local).clip(min=0) + 1e-3 * capacity + 1e-9
        journeys_s2 = spare / spare.sum(axis=1, keepdims=True) @ self.table.rtt_s.T**2
        price = self._weights.forwarding / 2 + self._weights.travel * journeys_s2
        cost: Vector = ((local - capacity).clip(min=0) ** 2 * price) @ (1 / local.clip(min=1e-9))
        return cost

    def _capacity(self, pods: Vector) -> Vector:
        capacity: Vector = pods * self.table.pod_capacity - self._weights.pool_lanes / self.table.lanes
        return capacity.clip(min=0)

    def _shortage(self, model: int, pods: Vector) -> Vector:
        """Returns the cost of the work that the model would be expected to miss."""
        count, fewest = pods.sum(axis=1), self.table.fewest[model]
        swing = self._swing[model]
        missed = swing * np.logaddexp(0, (self._needed[model] - self._capacity(pods).sum(axis=1)) / swing)
        if self.table.lanes == 1:
            missed *= np.where(count == 1, self._weights.alone, 1.0)
        cost: Vector = self._miss_weights[model] * missed + _MUST * (
            count if fewest < 0 else (fewest - count).clip(min=0)
        )
        return cost

    def _shortage_inside(self, model: int, pods: Vector) -> Vector:
        """The same for its bound work. A first pod inside comes second only to a model's first pod anywhere."""
        cost = np.zeros(len(pods))
        for inside, share in [(each.inside, each.share) for each in self.table.bounds if each.row == model]:
            swing = self._swing[model] * math.sqrt(share) + 1e-9
            lacking = share * self._needed[model] - self._capacity(pods) @ inside
            cost += self._miss_weights[model] * swing * np.logaddexp(0, lacking / swing)
            cost += _MUST * _FIRST_POD_INSIDE * (pods @ inside < 1)
        return cost


def _capped(wishes: Vector, claims: Vector, total: float) -> Vector:
    """Caps each wish at one multiple of its claim, at which all add up to no more than `total`."""
    order = np.argsort(wishes / claims)
    granted = wishes[order].cumsum() - wishes[order]
    multiples = (total - granted) / claims[order][::-1].cumsum()[::-1]
    return wishes.clip(max=multiples.max() * claims)
