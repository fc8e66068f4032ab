"""How far a settler lets the store drop its verdicts, and which requests may have gone unbilled all the same.

One bound says that: each verdict up to an entry has a trace after it (see `traces`), unless its request began by a
time. So a request that began later is new exactly if its page has no verdict or trace of it.
"""

from collections import Counter

from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.horizons import Horizon
from lanternfall.records.marks import FOREVER_MS, Gap

_HOUR_MS = 3600_000


class Retention:
    def __init__(self, start: Checkpoint) -> None:
        self.forgotten = start.forgotten
        self.traced_ms = start.traced_ms
        self.expired = Counter[str]()  # By request, the facts that came too late to be told from repeats.
        self.unsaved_holes: dict[int, Gap] = {}  # When requests arrived that may be unbilled, by hour.
        self._tracing: list[
            tuple[int, int]
        ] = []  # How far verdicts are traced, and those traces' last entry.

    @property
    def has_traces(self) -> bool:
        return self.traced_ms > self.forgotten.begun_ms

    @property
    def traced_through(self) -> int:
        """Counts the traces that have yet to be read back too."""
        return max([self.forgotten.through, *(through for through, _ in self._tracing)])

    def traced_since_ms(self, dropped_through: int) -> int:
        """Returns the time such that each settled request which began then, or later, still shows in its page."""
        return self.forgotten.begun_ms + 1 if 0 < dropped_through <= self.forgotten.through else FOREVER_MS

    def note_traced(self, through: int, sequence: int) -> None:
        """Takes the last entry of the traces."""
        self._tracing.append((through, sequence))

    def adopt(self, forgotten: Horizon) -> None:
        """It may be another settler's, if that one had read no further."""
        self.forgotten = Horizon(*map(max, self.forgotten, forgotten))

    def forget(self, begun_ms: int, horizons: list[Horizon]) -> None:
        """Gives up the verdicts of the requests that began by then. The last horizon is how far it has read."""
        begun_ms = min(max(self.forgotten.begun_ms, begun_ms), horizons[-1].begun_ms)
        passed = (each.through for each in horizons if each.begun_ms <= begun_ms)
        traced = (through for through, sequence in self._tracing if sequence <= horizons[-1].through)
        self.forgotten = Horizon(max([self.forgotten.through, *passed, *traced]), begun_ms)
        self._tracing = [each for each in self._tracing if each[0] > self.forgotten.through]

    def note_expired(self, name: str, first_ms: int, last_ms: int) -> None:
        self.expired[name] += 1
        self.note_hole(first_ms, last_ms)

    def note_hole(self, first_ms: int, last_ms: int) -> None:
        after_ms, through_ms = self.unsaved_holes.get(hour := first_ms // _HOUR_MS, (FOREVER_MS, 0))
        self.unsaved_holes[hour] = min(after_ms, first_ms - 1), max(through_ms, last_ms)

    def note_saved(self, holes: dict[int, Gap]) -> None:
        self.unsaved_holes = dict(self.unsaved_holes.items() - holes.items())
