"""The stored state of a settler, from which its successor reads on. Add fields at the end, with defaults."""

import zlib
from typing import NamedTuple

import msgspec
from isal import isal_zlib
from msgspec import Struct, field
from msgspec.structs import replace

from lanternfall.records.contests import ContestsState
from lanternfall.records.facts import pack
from lanternfall.records.horizons import NOTHING_COUNTED, Horizon, Lull, SchedulerHorizons
from lanternfall.records.log import Table
from lanternfall.records.marks import FOREVER_MS, CoverageState
from lanternfall.records.tries import TriesState
from lanternfall.records.truths import Truth


class HeldUp(NamedTuple):
    """A page's completions with no receipt, or with a resume. They may wait long for word from a scheduler."""

    ended_ms: int  # Of the first.
    first_arrival_ms: int
    last_arrival_ms: int


class OpenPage(Struct, array_like=True, gc=False):
    """All that must be remembered of a page that has pending requests."""

    first_sequence: int  # The log keeps all from here on.
    whole_since_ms: int  # A request that arrived earlier may have had a verdict that is no longer kept.
    covered_ms: int = 0  # Look again when the marks cover this time,
    latest_ms: int = 0  # or when the newest mark passes this one.
    written_through: int = 0  # The last entry that a settler is known to have appended for it.
    begun_ms: int = 0  # If it was begun unread. A request that arrived earlier may precede `first_sequence`.
    carried_ms: int = 0  # When its pending facts were last carried. That too sets `begun_ms`.
    # In place of `begun_ms`, if its first entries were dropped. Only releases without `oldest_ms` lowered it.
    reopened_ms: int = 0
    # Only e4f938ee wrote these two. It lowered `whole_since_ms` and `begun_ms`, and kept the true ones here.
    oldest_carried_ms: int = FOREVER_MS
    exact_ms: tuple[int, int] | None = None
    lulls: tuple[Lull, ...] = ()  # As in `Page`.
    oldest_ms: int = FOREVER_MS  # No request began earlier, of those that it has admitted and not carried.
    # When the first of its pending requests arrived, and the first completed that is not `held_up`.
    # Both are 0 until they are known.
    arrived_ms: int = 0
    ended_ms: int = 0
    named: tuple[
        int, ...
    ] = ()  # As in `Page`. Look again, too, when all other trios' marks cover the next time.
    without_named_ms: int = 0
    held_up: HeldUp | None = None
    calls: bytes | None = None  # See `Page.waiting_calls`. `None` if it may have a try of any call.

    def admits_since_ms(self, since_ms: int, dropped_through: int) -> int:
        """Takes what `whole_since_ms` would be if the page were not open, and returns what it now is."""
        is_cut = dropped_through >= self.first_sequence
        return max(self.whole_since_ms, min(since_ms, max(self.begun_ms, self.reopened_ms if is_cut else 0)))

    def from_store(self) -> "OpenPage":
        whole_since_ms, begun_ms = self.exact_ms or (self.whole_since_ms, self.begun_ms)
        return replace(self, whole_since_ms=whole_since_ms, begun_ms=begun_ms, exact_ms=None)


class Checkpoint(Struct, frozen=True, kw_only=True, tag=1):
    """A settler's state after the entry `through`. It is stored, and its tag is the format's version."""

    through: int = 0
    coverage: CoverageState = CoverageState()
    open_pages: dict[int, OpenPage] = {}
    patient_until_ms: int = 0
    credits: dict[str, int] = {}
    repeats: set[str] = set()
    call_chunks: tuple[int, int] = (0, 0)  # The range of their numbers. They are stored apart.
    calls: bytes = b""  # Those after the last chunk.
    last_arrival_ms: int = FOREVER_MS  # Of all requests up to `through`. Earlier releases did not note it.
    skipped: list[tuple[int, int]] = []  # The first and last numbers of what was lost before it was read.
    horizons: list[Horizon] = []
    contests: ContestsState = field(default_factory=ContestsState)
    schedulers: SchedulerHorizons = field(default_factory=SchedulerHorizons)
    doubted_until_ms: int = 0  # As in `Page`, for entries that only the totals had got to.
    # Each verdict up to that entry has a trace after it, unless its request began by that time.
    forgotten: Horizon = NOTHING_COUNTED
    traced_ms: int = 0  # No request with a trace began later.
    awaited: dict[int, bytes] = {}  # See `Awaited`.
    tries: TriesState = {}
    waived_tries: dict[bytes, int] = {}
    carrier_chunks: tuple[int, int] = (0, 0)  # These two are like those of calls.
    carriers: bytes = b""
    has_carriers: bool = False  # Release 0.4.0 drops those two.
    truths: list[Truth] = []  # The log has yet to take these.
    longest_wait_ms: int = 0  # From the arrival of any request to its verdict.


_decode = msgspec.msgpack.Decoder(Checkpoint).decode


def checkpoint_key(partition: int) -> str:
    return f"checkpoint.{partition}"


def stored_form(checkpoint: Checkpoint) -> bytes:
    return isal_zlib.compress(pack(checkpoint), 1)


def checkpoint_in(value: bytes) -> Checkpoint:
    return _decode(zlib.decompress(value))


async def read_checkpoint(table: Table, partition: int) -> tuple[Checkpoint, int]:
    """Returns it with its revision."""
    entry = await table.get(checkpoint_key(partition))
    return checkpoint_in(entry.value) if entry.revision else Checkpoint(), entry.revision
