"""Remembers what requests have needed, and estimates the work that may run only in some regions."""

import math
from collections import defaultdict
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

    def add(self, now_s: float, count: float) -> None:
        self.count = self.per_s(now_s) * _MEMORY_S + count
        self.asked_s = now_s


class Reported(NamedTuple):
    """What the schedulers have said of one need."""

    age_s: float = 0.0  # Since its last request.
    stalled_pods: float = 0.0  # What its streams that find no room would fill.
    large_share: float = (
        0.0  # If it needs large pods: its part of what its model's streams have lately filled.
    )


class BoundRates:
    def __init__(self) -> None:
        self._rates: dict[tuple[str, frozenset[str]], _Rate] = {}  # By model and regions.
        self._since_s = math.inf
        self._needs: dict[Need, _Rate] = {}  # These count the pods that its streams fill, each second.
        self._reports: dict[str, tuple[float, dict[Need, BoundDemand]]] = {}  # By scheduler: when, and what.

    def note(self, now_s: float, scheduler: str, demands: Iterable[BoundDemand]) -> None:
        self._since_s = min(self._since_s, now_s - 1.0)
        rows = {Need(each.model, each.regions, each.memory_blocks): each for each in demands}
        self._reports[scheduler] = now_s, rows
        for need, each in rows.items():
            asked_s = now_s - each.age_s
            filled = self._needs.setdefault(need, _Rate(asked_s))
            filled.add(max(asked_s, filled.asked_s), each.open_pods)
            if each.regions:
                rate = self._rates.setdefault((each.model, frozenset(each.regions)), _Rate(asked_s))
                asked_s = max(asked_s, rate.asked_s)
                rate.waited_s += rate.waiting * (asked_s - rate.asked_s)
                rate.waiting += each.offered
                rate.add(asked_s, each.offered)

    def needs(self, now_s: float) -> dict[Need, Reported]:
        self._needs = {need: rate for need, rate in self._needs.items() if now_s - rate.asked_s < WANTED_S}
        self._reports = {name: last for name, last in self._reports.items() if now_s - last[0] < FRESH_S}
        filled = {need: rate.per_s(now_s) for need, rate in self._needs.items()}
        whole: dict[str, float] = defaultdict(lambda: 1e-9)
        for need, pods in filled.items():
            whole[need.model] += pods
        return {
            need: Reported(
                now_s - rate.asked_s,
                sum([rows[need].stalled_pods for _, rows in self._reports.values() if need in rows]),
                filled[need] / whole[need.model] * bool(need.memory_blocks),
            )
            for need, rate in self._needs.items()
        }

    def due_s(self, now_s: float) -> dict[Need, float]:
        """Returns the time until each need's first deadline that a new pod could still meet."""
        due_s: dict[Need, float] = {}
        for heard_s, rows in self._reports.values():
            for need, row in rows.items() if now_s - heard_s < FRESH_S else ():
                if row.due_s:
                    due_s[need] = min(heard_s + row.due_s - now_s, due_s.get(need, math.inf))
        return due_s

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
