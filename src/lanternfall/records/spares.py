"""Copies into the log the usage that no verdict implies, so that a restore can put it back in the table.

That is corrections and lasting holes. They travel as traces of no verdict, which release 0.4.0 passes over.
Late truths travel with them, and count once they are read back, so settlers that overlap move a bill alike.
"""

import msgspec
from msgspec import Struct

from lanternfall.records.corrections import Rebill, save_rebills
from lanternfall.records.facts import pack
from lanternfall.records.holes import keep_holes
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.marks import Gap
from lanternfall.records.tasks import in_batches
from lanternfall.records.traces import Traces, decode_traces, encode_traces
from lanternfall.records.truths import Truth

_ENTRY_BYTES = 256 * 1024


class Spares(Struct, frozen=True, tag=1):
    """It is stored, and its tag is the format's version."""

    rebills: list[Rebill] = []
    holes: list[Gap] = []  # All the lasting ones so far, if any is new.
    truths: list[Truth] = []

    async def save(self, table: Table) -> "Spares":
        """Returns what the log should have of that."""
        await save_rebills(table, self.rebills)
        return Spares(self.rebills, await keep_holes(table, self.holes), self.truths)

    async def append(self, log: Log, partition: int) -> None:
        parts = [Spares(holes=self.holes)] * bool(self.holes)
        parts += (Spares(rebills=some) for some in in_batches(self.rebills, _size_bytes, _ENTRY_BYTES))
        parts += (Spares(truths=some) for some in in_batches(self.truths, _size_bytes, _ENTRY_BYTES))
        for some in parts:
            await log.append(Kind.TRACES, partition, encode_traces(Traces(spares=pack(some))))


def _size_bytes(item: Rebill | Truth) -> int:
    return len(pack(item))


def spares_in(traces: bytes) -> Spares:
    packed = decode_traces(traces).spares
    return msgspec.msgpack.decode(packed, type=Spares) if packed else Spares()
