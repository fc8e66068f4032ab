"""The stored state of a settler, from which its successor reads on. Add fields at the end, with defaults."""

from msgspec import Struct

from lanternfall.records.horizons import Horizon
from lanternfall.records.marks import FOREVER_MS, CoverageState


class OpenPage(Struct, array_like=True, gc=False):
    """All that must be remembered of a page that has pending requests."""

    first_sequence: int  # The log keeps all from here on.
    whole_since_ms: int  # A request that arrived earlier may have had a verdict that is no longer kept.
    covered_ms: int = 0  # Look again when the marks cover this time,
    latest_ms: int = 0  # or when the newest mark passes this one.
    written_through: int = 0  # The last entry that a settler is known to have appended for it.
    begun_ms: int = 0  # If it was begun unread. A request that arrived earlier may precede `first_sequence`.
    carried_ms: int = 0  # When its pending facts were last carried. That too sets `begun_ms`.
    reopened_ms: int = (
        0  # In place of `begun_ms`, if its first entries were dropped while nothing was pending.
    )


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
