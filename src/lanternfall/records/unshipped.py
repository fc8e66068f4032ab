"""The facts that a trio has saved for a writer, until the trio's marks show that the log has them.

If the marks pass over their time instead, two recorders have lost their disks, or the store has gone back. The
writer may then have the only copy, and appends it to the log itself.
"""

from collections import defaultdict, deque
from typing import NamedTuple

from lanternfall.protocol.records import PackedFact
from lanternfall.records.marking import CLOCK_ERROR_MS
from lanternfall.records.marks import Coverage
from lanternfall.records.shipping import Shipper

MAX_FACTS = 50_000  # About 25 MB. In a longer outage of the store, only the recorders have the older ones.


class _Saved(NamedTuple):
    from_ms: int  # Its recorders took it between these two times.
    through_ms: int
    facts: list[PackedFact]


class Unshipped:
    def __init__(self) -> None:
        self._by_trio: defaultdict[str, deque[_Saved]] = defaultdict(deque)
        self._facts = 0
        self.lost: deque[list[PackedFact]] = deque()

    def add(self, trio: str, sent_ms: int, saved_ms: int, facts: list[PackedFact]) -> None:
        self._by_trio[trio].append(_Saved(sent_ms - CLOCK_ERROR_MS, saved_ms + CLOCK_ERROR_MS, facts))
        self._facts += len(facts)
        while self._facts > MAX_FACTS and any(self._by_trio.values()):
            oldest = min(filter(None, self._by_trio.values()), key=lambda batches: batches[0].from_ms)
            self._facts -= len(oldest.popleft().facts)

    def compare_with(self, coverage: Coverage) -> None:
        """Forgets the batches that the marks have got to, but for those that they do not vouch for."""
        for trio, batches in self._by_trio.items():
            reached_ms = coverage.reached_ms(trio)
            while batches and batches[0].through_ms <= reached_ms:
                from_ms, through_ms, facts = batches.popleft()
                if coverage.vouches_for(trio, from_ms, through_ms):
                    self._facts -= len(facts)
                else:
                    self.lost.append(facts)

    async def ship_lost(self, shipper: Shipper) -> None:
        """One batch goes at a time, since clients may wait for the writer's other appends."""
        while self.lost:
            await shipper.ship(self.lost[0])
            self._facts -= len(self.lost.popleft())
