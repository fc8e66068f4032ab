"""Keeps the facts that nothing has taken in time where a scheduler's next run finds them, even if it is killed.

A scheduler that is cut off may have no disk that works, so they go to shared memory. To save a fact twice does no
harm. So they are forgotten all together, once the last is saved.
"""

from collections.abc import Iterable

from lanternfall.protocol.records import PackedFact
from lanternfall.records.interfaces import Slots
from lanternfall.records.spool import frame
from lanternfall.records.tasks import in_batches

PREFIX = b"overdue:"  # Tells such a slot from a withdrawal's.
_SLOT_BYTES, _OVERHEAD_BYTES = 24 * 1024, 80  # The fact that fills a slot goes beyond that.
_MAX_SLOTS = 1024  # The rest are for withdrawals.


class OverdueFacts:
    def __init__(self, slots: Slots) -> None:
        self._slots = slots
        self._used: list[int] = []
        self._last: list[PackedFact] = []  # Those in the last slot, which is filled up before the next.

    def __bool__(self) -> bool:
        return bool(self._used)

    def keep(self, facts: Iterable[PackedFact]) -> None:
        if len(self._used) >= _MAX_SLOTS:
            return
        last_place, facts = len(self._used) - 1, [*self._last, *facts]
        for some in in_batches(facts, lambda fact: len(fact.packed) + _OVERHEAD_BYTES, _SLOT_BYTES):
            if (slot := self._slots.put(PREFIX + frame(some))) is None:
                return
            self._used.append(slot)
            self._last = some
        if 0 <= last_place < len(self._used) - 1:
            self._slots.clear(self._used.pop(last_place))

    def forget(self) -> None:
        self._last = []
        while self._used:
            self._slots.clear(self._used.pop())
