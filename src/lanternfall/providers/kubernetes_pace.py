"""Says when a region may give up an engine: to an eviction, or to the next step of a roll.

Neither may wait for the whole region to be still, since a large one with spot pods never is.
"""

import math
from collections.abc import Collection, Mapping

from lanternfall.controller.observation import SOLD_OUT_SLOTS


class RecentPeak:
    """The most pods that a region has lately had or ordered.

    A controller that still wants a lost pod orders it again within that time, even from a pool that is sold out.
    """

    def __init__(self, slot_s: float) -> None:
        self._memory_s = (SOLD_OUT_SLOTS + 3) * slot_s
        self._had_s: dict[int, float] = {}
        self._last = 0

    def note(self, now_s: float, pods: int) -> int:
        had_s = self._had_s | {self._last: now_s, pods: now_s}
        self._had_s = {count: at_s for count, at_s in had_s.items() if now_s - at_s < self._memory_s}
        self._last = pods
        return max(self._had_s)


class RollProgress:
    """Whether the last step of a roll has been made good, whatever has become of other pods since."""

    def __init__(self, settling_s: float) -> None:
        self._settling_s = settling_s
        self._older: set[str] | None = None
        self._ended: set[str] = set()
        self._proven_s = math.inf

    def note_step(self, ended: Collection[str] = ()) -> None:
        self._older, self._ended, self._proven_s = None, set(ended), math.inf

    def is_made_good(
        self, now_s: float, rented: Collection[str], pods: Mapping[str, object], fit: Collection[str]
    ) -> bool:
        """It is once a pod that was ordered since has served, some time ago, and one such serves now.

        `fit` has the serving pods that could take the place of the one whose turn it is.
        """
        if self._older is None or not self._ended.isdisjoint(pods):  # Its successor may wait for its quota.
            self._older = set(rented)
        if self._older.issuperset(fit):
            return False
        self._proven_s = min(self._proven_s, now_s)
        return now_s > self._proven_s + self._settling_s
