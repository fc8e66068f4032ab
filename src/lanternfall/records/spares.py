"""Copies into the log the usage that no verdict implies, so that a restore can put it back in the table.

That is corrections and lasting holes. They travel as traces of no verdict, which every release passes over.
"""

import msgspec
from msgspec import Struct

from lanternfall.records.corrections import Rebill, save_rebills
from lanternfall.records.facts import pack
from lanternfall.records.holes import keep_holes
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.marks import Gap
from lanternfall.records.traces import Traces, decode_traces, encode_traces

_IN_AN_ENTRY = 4096


class Spares(Struct, frozen=True, tag=1):
    """It is stored, and its tag is the format's version."""

    rebills: list[Rebill] = []
    holes: list[Gap] = []  # All the lasting ones so far, if any is new.

    async def save(self, table: Table) -> "Spares":
        """Returns what the log should have of that."""
        await save_rebills(table, self.rebills)
        return Spares(self.rebills, await keep_holes(table, self.holes))

    async def append(self, log: Log, partition: int) -> None:
        for first in range(0, max(len(self.rebills), bool(self.holes)), _IN_AN_ENTRY):
            some = Spares(self.rebills[first : first + _IN_AN_ENTRY], [] if first else self.holes)
            await log.append(Kind.TRACES, partition, encode_traces(Traces(spares=pack(some))))


def spares_in(traces: bytes) -> Spares:
    packed = decode_traces(traces).spares
    return msgspec.msgpack.decode(packed, type=Spares) if packed else Spares()
