"""Estimates the work that may run only in some regions, so that pods are kept for it there."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from lanternfall.controller.forecast import Vector
from lanternfall.protocol.sizing import BoundDemand

_MEMORY_S = 15.0
_WANTED_S = 300.0  # A model keeps a pod in those regions for this long after it was last asked for there.


class Bound(NamedTuple):
    """What one model needs in some regions. That includes the work that is bound to a part of them."""

    row: int  # The model's.
    inside: Vector  # 1 for each of those regions, and else 0.
    share: float  # Of the model's demand.
    waited_s: float = 0.0  # By all of its requests together, since it last had a pod there.
    served_s: float = math.inf  # How long it has had one.


@dataclass(slots=True)
class _Rate:
    asked_s: float
    count: float = 0.0  # Each request fades with its age.
    waiting: int = 0  # These two are since it last had a pod in those regions.
    waited_s: float = 0.0
    lacked_s: float = -math.inf  # When it last had none.

    def per_s(self, now_s: float) -> float:
        return self.count * math.exp((self.asked_s - now_s) / _MEMORY_S) / _MEMORY_S


class BoundRates:
    def __init__(self) -> None:
        self._rates: dict[tuple[str, frozenset[str]], _Rate] = {}  # By model and regions.
        self._since_s = math.inf

    def note(self, now_s: float, demands: Iterable[BoundDemand]) -> None:
        self._since_s = min(self._since_s, now_s - 1.0)
        for each in demands:
            rate = self._rates.setdefault((each.model, frozenset(each.regions)), _Rate(now_s))
            rate.count = rate.per_s(now_s) * _MEMORY_S + each.offered
            rate.waited_s += rate.waiting * (now_s - rate.asked_s)
            rate.waiting += each.offered
            rate.asked_s = now_s

    def bounds(
        self, now_s: float, offered_per_s: dict[str, float], regions: list[str], serving: Vector
    ) -> list[Bound]:
        """`offered_per_s` has all of each model's requests, in the order of the rows of its `serving` pods."""
        self._rates = {key: rate for key, rate in self._rates.items() if now_s - rate.asked_s < _WANTED_S}
        rows, bounds = list(offered_per_s), []
        for (model, names), whole in self._rates.items():
            if model in offered_per_s and not names.isdisjoint(regions):
                within = [rate for (own, part), rate in self._rates.items() if own == model and part <= names]
                per_s = sum([rate.per_s(now_s) for rate in within])
                per_s /= 1 - math.exp((self._since_s - now_s) / _MEMORY_S)  # Unbiased from the start.
                share = min(per_s / max(offered_per_s[model], 1e-9), 1.0)
                row, inside = rows.index(model), np.array([name in names for name in regions], float)
                if serving[row] @ inside:
                    whole.waiting, whole.waited_s = 0, 0.0
                else:
                    whole.lacked_s = now_s
                bounds.append(Bound(row, inside, share, whole.waited_s, now_s - whole.lacked_s))
        return bounds
