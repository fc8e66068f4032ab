"""Searches for the deal with the least cost, by moving pods between two models at a time."""

import math

import numpy as np
from numpy.typing import NDArray

from lanternfall.controller.forecast import Mask, Vector
from lanternfall.controller.sharing import Objective

_STEPS = np.array([1, 2, 3, 4, 6, 8, 16, 64, 256])
_SWAPPED_REGIONS = 6  # A model considers swaps only among so many regions each way.
# A search stops here, since the controller's loop waits for it. The next deal goes on from what it achieved.
_MAX_MOVES = 150


def share_out(objective: Objective, budget: float = math.inf) -> Vector:
    """Returns the movable pods that each model should have, changing the models of at most `budget`.

    It takes the best move until none helps. In a move, one model gives another some pods in one region, and may get
    as many back in a second. Several pods may go at once, since a pool of one is seldom worth opening.
    """
    pods = objective.table.movable.copy()
    moves = _Moves(objective)
    changes = np.array([moves.changes_in_cost(model, own) for model, own in enumerate(pods)]).T.copy()
    each = np.arange(len(changes))
    keenest = changes.argmin(axis=1)  # For each move, the model that gains most by it.
    for _ in range(_MAX_MOVES):
        partners, least = keenest[moves.opposite], changes[each, keenest]
        gains = np.where(moves.sizes <= budget, -(least + least[moves.opposite]), 0.0)
        for move in np.flatnonzero((partners == keenest) & (gains > 0)):  # No model trades with itself.
            answers = changes[moves.opposite[move]].copy()
            answers[keenest[move]] = np.inf
            partners[move] = answers.argmin()
            gains[move] = -(least[move] + answers.min())
        # By the root of its size, so that one model is not stripped when several could each give a little.
        best = (gains / np.sqrt(moves.sizes.clip(min=1))).argmax()
        if gains[best] < 1e-6:
            break
        budget -= moves.sizes[best]
        for model, sign in ((keenest[best], 1), (partners[best], -1)):
            pods[model] += sign * moves.pods[best]
            changed = moves.changes_in_cost(model, pods[model])
            is_stale = (changed < changes[each, keenest]) | (
                (keenest == model) & (changed != changes[:, model])
            )
            changes[:, model] = changed
            keenest[is_stale] = changes[is_stale].argmin(axis=1)
    return pods


class _Moves:
    """Every move of one model, by its step, the place where it gains and the place where it gives.

    Place 0 is nowhere, and the rest are the regions. So the first move is to stay.
    """

    def __init__(self, objective: Objective) -> None:
        self._objective = objective
        movable = objective.table.movable
        self._steps = _STEPS[: max(np.searchsorted(_STEPS, movable.max(), "right"), 1), None]
        regions = movable.shape[1]
        units = np.vstack([np.zeros(regions), np.eye(regions)])
        pods = self._steps[..., None, None] * (units[:, None] - units[None])
        self._shape = pods.shape[:3]
        self._is_swap = np.zeros(self._shape, bool)
        self._is_swap[:, 1:, 1:] = ~np.eye(regions, dtype=bool)
        self.pods = pods.reshape(-1, regions)
        self.opposite = np.arange(len(self.pods)).reshape(self._shape).swapaxes(1, 2).ravel()
        self.sizes = abs(self.pods).sum(axis=1)

    def changes_in_cost(self, model: int, pods: Vector) -> Vector:
        """Most moves are closed to most models. Those are infinite, and are never priced."""
        table = self._objective.table
        is_open = np.ones(self._shape, bool)
        may_gain = (table.may_grow[model] > 0) | (pods + self._steps <= table.movable[model])
        is_open[:, 1:] &= may_gain[:, :, None]
        is_open[:, :, 1:] &= (pods - self._steps >= table.kept[model])[:, None]
        costs = np.full(self._shape, np.inf)
        if len(pods) > _SWAPPED_REGIONS:
            self._price(costs, is_open & ~self._is_swap & (self.sizes > 0).reshape(self._shape), model, pods)
            gaining, giving = _are_least(costs[:, 1:, 0]), _are_least(costs[:, 0, 1:])
            is_open &= self._is_swap
            is_open[:, 1:, 1:] &= gaining[:, :, None] & giving[:, None]
        is_open[0, 0, 0] = True
        self._price(costs, is_open, model, pods)
        changes: Vector = costs.ravel() - costs[0, 0, 0]
        return changes

    def _price(self, costs: Vector, chosen: Mask, model: int, pods: Vector) -> None:
        costs[chosen] = self._objective(model, pods + self.pods[chosen.ravel()])


def _are_least(costs: Vector) -> Mask:
    ranks: NDArray[np.intp] = costs.argsort(axis=1).argsort(axis=1)
    return ranks < _SWAPPED_REGIONS
