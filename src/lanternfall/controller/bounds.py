"""Remembers what requests have needed, and estimates the work that may run only in some regions."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from lanternfall.controller.forecast import Vector
from lanternfall.protocol.needs import WANTED_S, Need
from lanternfall.protocol.sizing import FRESH_S, BoundDemand

_MEMORY_S = 15.0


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
        self._needed_s: dict[Need, float] = {}
        self._stalled: dict[str, tuple[float, dict[Need, float]]] = {}  # By scheduler: its last report.

    def note(self, now_s: float, scheduler: str, demands: Iterable[BoundDemand]) -> None:
        self._since_s = min(self._since_s, now_s - 1.0)
        rows = {Need(each.model, each.regions, each.memory_blocks): each for each in demands}
        self._needed_s |= dict.fromkeys(rows, now_s)
        self._stalled[scheduler] = now_s, {need: each.stalled_pods for need, each in rows.items()}
        for each in [each for each in rows.values() if each.regions]:
            rate = self._rates.setdefault((each.model, frozenset(each.regions)), _Rate(now_s))
            rate.count = rate.per_s(now_s) * _MEMORY_S + each.offered
            rate.waited_s += rate.waiting * (now_s - rate.asked_s)
            rate.waiting += each.offered
            rate.asked_s = now_s

    def needs(self, now_s: float) -> dict[Need, tuple[float, float]]:
        """Returns how long ago each was last reported, and the pods that its stalled streams would fill."""
        self._needed_s = {need: at_s for need, at_s in self._needed_s.items() if now_s - at_s < WANTED_S}
        self._stalled = {name: last for name, last in self._stalled.items() if now_s - last[0] < FRESH_S}
        return {
            need: (now_s - at_s, sum([pods.get(need, 0.0) for _, pods in self._stalled.values()]))
            for need, at_s in self._needed_s.items()
        }

    def bounds(
        self, now_s: float, offered_per_s: dict[str, float], regions: list[str], serving: Vector
    ) -> list[Bound]:
        """`offered_per_s` has all of each model's requests, in the order of the rows of its `serving` pods."""
        self._rates = {key: rate for key, rate in self._rates.items() if now_s - rate.asked_s < WANTED_S}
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
