"""Takes back the completions whose endings a scheduler never began to write, even if it was killed.

A completion is saved before its ending is written, and the wait between the two is long enough that most crashes
catch some. So each has a withdrawal *standing by*, in memory that outlasts the process. Just before the ending is
written, the scheduler notes that by striking the withdrawal out. Its next run records those that still stand.

Only a withdrawal that is found counts, and never a note that is missing. So a lost message, a partition or a loss
of power cannot take back a reply that arrived: they leave its completion on record, in doubt.
"""

from functools import partial
from itertools import islice

from msgspec.structs import replace

from lanternfall.protocol.records import PackedFact
from lanternfall.records.facts import SCHEDULER_LOST, Fact
from lanternfall.records.interfaces import Slots
from lanternfall.records.overdue import PREFIX
from lanternfall.records.shipping import Shipper
from lanternfall.records.spool import frame, unframe
from lanternfall.records.writer import Writer, packed_fact

_SHIPPED_AT_ONCE = 500  # A scheduler has little quota, and a shipment that fails is sent again whole.


class Withdrawals:
    def __init__(self, slots: Slots, writer: Writer) -> None:
        self._slots = slots
        self._writer = writer
        self._inherited: dict[PackedFact, None] = {}

    def stand_by(self, completion: Fact, position: int, digest: int) -> int | None:
        """Takes how far the reply has got without its ending. Returns a slot, for `strike_out` or `record`."""
        withdrawal = replace(
            completion,
            step=completion.step + 1,
            position=position,
            digest=digest,
            ending="cancelled",
            reason=SCHEDULER_LOST,
        )
        return self._slots.put(frame([packed_fact(withdrawal)]))

    def strike_out(self, slot: int | None) -> None:
        """The ending may be written once this has returned."""
        if slot is not None:
            self._slots.clear(slot)

    def record(self, withdrawal: Fact, slot: int | None) -> None:
        """Records a withdrawal that says why, in place of the one in that slot."""
        self._save(packed_fact(withdrawal))
        self.strike_out(slot)

    def take_over(self) -> None:
        """Records what the runs that have died left standing, and their overdue facts."""
        for content in self._slots.inherit():
            facts = unframe(content)[0]
            self._inherited |= dict.fromkeys(facts)
            if content.startswith(PREFIX):
                self._writer.inherit(facts)
            else:
                for withdrawal in facts:
                    self._save(withdrawal)

    async def ship_inherited(self, shipper: Shipper) -> None:
        """Settlers wait for a dead run's withdrawals until its successor's start mark, so they must go first."""
        self.take_over()
        while some := list(islice(self._inherited, _SHIPPED_AT_ONCE)):
            await shipper.ship(some)
            for fact in some:
                self._inherited.pop(fact, None)

    def close(self) -> None:
        self._slots.close()

    def _save(self, withdrawal: PackedFact) -> None:
        """It stands by until it is saved, since this run may be cut off, and die too."""
        slot = self._slots.put(frame([withdrawal]))
        self._writer.withdraw(withdrawal, partial(self.strike_out, slot))
