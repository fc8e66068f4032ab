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


@dataclass(slots=True)
class _Rate:
    asked_s: float
    count: float = 0.0  # Each request fades with its age.

    def per_s(self, now_s: float) -> float:
        return self.count * math.exp((self.asked_s - now_s) / _MEMORY_S) / _MEMORY_S


class BoundRates:
    def __init__(self) -> None:
        self._rates: dict[tuple[str, frozenset[str]], _Rate] = {}  # By model and regions.
        self._since_s = math.inf

    def note(self, now_s: float, demands: Iterable[BoundDemand]) -> None:
        self._since_s = min(self._since_s, now_s - 1.0)
        for each in demands:
            key = each.model, frozenset(each.regions)
            before = self._rates[key].per_s(now_s) * _MEMORY_S if key in self._rates else 0.0
            self._rates[key] = _Rate(now_s, before + each.offered)

    def bounds(self, now_s: float, offered_per_s: dict[str, float], regions: list[str]) -> list[Bound]:
        """`offered_per_s` has all of each model's requests, in the order of their rows."""
        self._rates = {key: rate for key, rate in self._rates.items() if now_s - rate.asked_s < _WANTED_S}
        rows, bounds = list(offered_per_s), []
        for model, names in self._rates:
            if model in offered_per_s and not names.isdisjoint(regions):
                within = [rate for (own, part), rate in self._rates.items() if own == model and part <= names]
                per_s = sum([rate.per_s(now_s) for rate in within])
                per_s /= 1 - math.exp((self._since_s - now_s) / _MEMORY_S)  # Unbiased from the start.
                share = min(per_s / max(offered_per_s[model], 1e-9), 1.0)
                bounds.append(
                    Bound(rows.index(model), np.array([name in names for name in regions], float), share)
                )
        return bounds
