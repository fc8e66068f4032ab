"""The old schedulers' last statements of how much of their records the store has.

Any scheduler could take a resume without telling the others. So "this request never completed" holds only if every
scheduler vouches for the request's whole life.
"""

from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec import Struct

from lanternfall.migrations.request_log.ids import RequestId
from lanternfall.runtime.store import StoreConnection, Table

TABLE = "coverage"
REPORT_S = 2.0  # How often a scheduler that ran wrote its watermark.
_GRACE_MS = (
    5000  # After its deadline, a request could still be resumed by a scheduler whose clock was behind.
)
_CLOCK_ERROR_MS = 250
_FORGOTTEN_MS = 48 * 3600 * 1000


class Confirmed(NamedTuple):
    """A message that the store said it had."""

    sequence: int
    crc: int
    at_s: float


class Restart(NamedTuple):
    """One that left no gap, since every resume had left a trace at another scheduler."""

    from_ms: int
    until_ms: int
    was_orderly: bool

    def overlaps(self, from_ms: int, until_ms: int) -> bool:
        return self.from_ms <= until_ms + _CLOCK_ERROR_MS and from_ms <= self.until_ms + _CLOCK_ERROR_MS


class Watermark(Struct, frozen=True, array_like=True):
    through_ms: int = 0
    gaps_ms: tuple[tuple[int, int], ...] = ()  # In which records may have been lost.
    has_stopped: bool = False  # It shut down in good order, after shipping everything.
    last_confirmed: dict[int, Confirmed] = {}  # By shard. The watermark holds only if the store has these.
    highest_ms: int = 0
    reported_ms: int = 0
    named_since_ms: int = 0
    fleet_serial: int = 0
    process: int = 0
    restarts: tuple[Restart, ...] = ()

    def vouches(self, from_ms: int, until_ms: int) -> bool:
        has_gap = any(start <= until_ms and from_ms <= end + _CLOCK_ERROR_MS for start, end in self.gaps_ms)
        return (self.has_stopped or self.through_ms > until_ms) and not has_gap


class Watermarks:
    def __init__(self, entries: dict[str, Watermark]) -> None:
        self.entries = entries

    @classmethod
    async def read(cls, connection: StoreConnection) -> "Watermarks":
        """Leaves out each scheduler that had been silent for two days, as the old releases did."""
        table, entries = Table(connection, TABLE), dict[str, Watermark]()
        for name in await table.keys():
            if value := (await table.get(name)).value:
                entries[name] = Watermark()  # One that is garbled vouches for nothing.
                with suppress(msgspec.DecodeError, UnicodeDecodeError):
                    entries[name] = msgspec.msgpack.decode(value, type=Watermark)
        since_ms = max((entry.reported_ms for entry in entries.values()), default=0) - _FORGOTTEN_MS
        return cls({name: each for name, each in entries.items() if not 0 < each.reported_ms < since_ms})

    def unstopped(self) -> set[str]:
        return {name for name, entry in self.entries.items() if not entry.has_stopped}

    def unaccounted_for(self, request: RequestId) -> set[str]:
        """Returns the schedulers that may have written a record of it which the store does not have."""
        life_ms = request.arrived_ms, request.deadline_ms + _GRACE_MS
        names = self._not_vouching(*life_ms)
        for name, entry in self.entries.items():
            for crash in (
                each for each in entry.restarts if not each.was_orderly and each.overlaps(*life_ms)
            ):
                # Any other scheduler may have held the only trace of a resume, and lost it.
                behind = self._not_vouching(crash.from_ms, crash.until_ms + _CLOCK_ERROR_MS)
                if names or (behind | self._restarted_during(crash)) - {name}:
                    names.add(name)
        return names

    def _not_vouching(self, from_ms: int, until_ms: int) -> set[str]:
        return {name for name, entry in self.entries.items() if not entry.vouches(from_ms, until_ms)}

    def _restarted_during(self, crash: Restart) -> set[str]:
        return {
            name
            for name, entry in self.entries.items()
            if any(restart.overlaps(crash.from_ms, crash.until_ms) for restart in entry.restarts)
        }
