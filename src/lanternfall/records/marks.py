"""Marks, which are the recorders' promises about the log, and the stretches of time that they cover.

A resume is served only after two recorders of one trio have taken its fact, under a stamp that lies within its
request's life. Any two of three share a recorder with any other two. So if two recorders of every trio vouch for
each moment of that life, no resume that was served is missing.

The marks are also the roster. A recorder takes nothing until the log has a mark of it, so a trio is needed from
its first mark until its closing ones.
"""

from collections.abc import Collection, Iterable
from itertools import pairwise
from operator import attrgetter

import msgspec
from msgspec import Struct

FOREVER_MS = 2**62
# Facts reach the log ahead of the marks that speak for them, by at most this much of stamp time. A mark that was
# on its way when the store was lost is not as far ahead of the others.
_AHEAD_OF_MARKS_MS = 10_000
_AHEAD_OF_FRESH_MARKS_MS = 3000  # The time by which a mark trails, and the error of clocks.
_RESENT_MS = 5000  # A scheduler sends its unsaved ends again more often than this.
_GAPS_MATTER_MS = 30 * 3600_000  # A request may be resumed for a day, and then waits six hours for a gap.
_NOTICE_LASTS_MS = 24 * 3600_000  # A trio of the same name may be added again later.
# In place of a trio's name, in a mark that only tells the time. Schedulers write those while no recorder marks.
NO_TRIO = ""
OPERATOR = ""  # In place of a recorder's name, in the mark that retires a trio whose recorders are gone.


def trio_name(recorders: Iterable[str]) -> str:
    return "+".join(recorders)


def recorders_of(trio: str) -> list[str]:
    """Returns its three recorders' names, or the only one's in a fleet that is too small for three."""
    return trio.split("+")


def quorum_of(trio: str) -> int:
    return len(recorders_of(trio)) // 2 + 1


class Mark(Struct, frozen=True, array_like=True, gc=False, tag=1):
    """Says that the log has all that a recorder took with stamps to `through_ms`, and that it takes no more such.

    It is stored, and its tag is the format's version. A later mark with the same `key` replaces it.
    """

    trio: str
    recorder: str
    started_ms: int  # Names the run, which takes only later stamps.
    from_ms: int  # No earlier run took a later stamp, so for those the mark relies on no disk.
    intact_from_ms: int  # For later stamps, the disk showed no sign of having lost what earlier runs took.
    through_ms: int
    is_closing: bool = False  # The recorder takes nothing more, until a later run of it is in the log.
    # Calls that completed by then need not wait for its trio to ship (see `contests`). A retirement has it only if
    # the trio's nodes are known to have stopped. Release 0.4.0 keeps this field, and would drop a new one.
    shipped_ms: int = 0
    has_left: bool = False  # It closed since its fleet file no longer has the trio.
    incarnation: int = 0  # Only in a scheduler's start mark.
    has_stopped: bool = False  # Its run has stopped in order, and shipped all.
    is_open_ended: bool = False  # A retirement by a release that can also say when its trio has stopped.
    follows: tuple[
        int, ...
    ] = ()  # In a start mark: the incarnations of earlier runs that are known to have ended.

    @property
    def key(self) -> tuple[str, str, int]:
        return self.trio, self.recorder, self.started_ms


def run_name(scheduler: str, incarnation: int) -> str:
    return f"{scheduler}/{incarnation}"


def end_name(scheduler: str, incarnation: int) -> str:
    return f"{run_name(scheduler, incarnation)}/ended"


def start_mark(scheduler: str, started_ms: int, incarnation: int = 0, follows: tuple[int, ...] = ()) -> Mark:
    """Returns a scheduler's word that it started then. It vouches for no trio, and tells no time."""
    return Mark(NO_TRIO, scheduler, started_ms, 0, 0, 0, incarnation=incarnation, follows=follows)


def removal_mark(trio: str, at_ms: int) -> Mark:
    """Returns the operator's notice that a trio's nodes are about to stop for good. It vouches for nothing."""
    return start_mark(run_name(trio, 0), at_ms)  # No scheduler's run has that name.


Gap = tuple[int, int]  # The moments after the first, up to and including the second.


encode_mark = msgspec.msgpack.Encoder().encode
decode_mark = msgspec.msgpack.Decoder(Mark).decode


class CoverageState(Struct, frozen=True, tag=1):
    """All that a `Coverage` knows, for a checkpoint."""

    marks: tuple[Mark, ...] = ()
    voids: tuple[Gap, ...] = ()
    heard_in_void: tuple[tuple[str, str, int], ...] = ()


class Coverage:
    """The moments for which a set of marks proves that no saved resume is missing."""

    def __init__(self, marks: Iterable[Mark] = (), voids: Iterable[Gap] = ()) -> None:
        self._voids: list[Gap] = []
        self._newest_ms = 0
        self._heard_in_void: set[tuple[str, str, int]] = set()  # The runs that have marked since.
        # When each scheduler last started, each `run_name` did, and a run that follows each `end_name` did.
        self.starts_ms: dict[str, int] = {}
        self._runs: dict[str, dict[tuple[str, str, int], Mark]] = {}
        self._gaps: dict[str, list[Gap]] = {}  # Worked out on demand, for each trio.
        for mark in marks:
            self.add(mark)
        self._voids += voids

    @classmethod
    def from_state(cls, state: CoverageState) -> "Coverage":
        coverage = cls(state.marks, state.voids)
        coverage._heard_in_void.update(state.heard_in_void)
        return coverage

    def state(self) -> CoverageState:
        return CoverageState(tuple(self.marks), tuple(self._voids), tuple(sorted(self._heard_in_void)))

    @property
    def newest_ms(self) -> int:
        """How far the furthest open mark has got, or 0. The fleet's time is past it, and no coverage is."""
        return self._newest_ms

    @property
    def trios(self) -> Collection[str]:
        return self._runs.keys()

    def marks_of(self, trio: str) -> list[Mark]:
        return list(self._runs.get(trio, {}).values())

    def last_marks(self, trio: str) -> dict[str, Mark]:
        return {mark.recorder: mark for mark in sorted(self.marks_of(trio), key=attrgetter("started_ms"))}

    def has_stopped(self, trio: str) -> bool:
        """Whether each of its recorders has stopped in order or left, and so has shipped all."""
        last = map(self.last_marks(trio).get, recorders_of(trio))
        return all(mark and (mark.has_stopped or mark.has_left) for mark in last)

    def open_trios(self) -> list[str]:
        """Returns the trios that verdicts wait for."""
        return [trio for trio in self._runs if self.whole_through_ms(trio) < FOREVER_MS]

    def retirements(self) -> list[tuple[str, int, int]]:
        """Returns each trio that the operator has retired, with when, and when it was listed again."""
        marks = (mark for mark in self.marks if mark.recorder == OPERATOR and mark.is_closing)
        return [(mark.trio, mark.started_ms, _reach_ms(mark, self.marks_of(mark.trio))) for mark in marks]

    def is_being_removed(self, trio: str) -> bool:
        notice_ms = self.starts_ms.get(run_name(trio, 0))
        return notice_ms is not None and notice_ms > self._newest_ms - _NOTICE_LASTS_MS

    def reached_ms(self, trio: str) -> int:
        """Returns the last moment that the trio has covered, though there may be gaps behind it."""
        gaps = self._gaps_of(trio) if trio != NO_TRIO else []
        return gaps[-1][0] if gaps and gaps[-1][1] == FOREVER_MS else FOREVER_MS

    def awaited_since_ms(self, trio: str) -> dict[str, int]:
        """Returns the silent recorders whose disks might fill a gap behind the trio's marks, and its start."""
        marks = self.marks_of(trio)
        gaps = self._gaps_of(trio) if trio != NO_TRIO else []
        recent = [gap for gap in gaps if self._newest_ms - _GAPS_MATTER_MS < gap[1] < FOREVER_MS]
        recent = [gap for gap in recent if not self._was_dissolved_unseen(trio, *gap)]
        if not recent:
            return {}
        awaited = {}
        for name in recorders_of(trio):
            reach_ms = max((_reach_ms(each, marks) for each in marks if each.recorder == name), default=0)
            if starts_ms := [after for after, through in recent if reach_ms < through]:
                awaited[name] = starts_ms[0]
        is_retired = any(each.recorder == OPERATOR and _reach_ms(each, marks) == FOREVER_MS for each in marks)
        return {} if is_retired else awaited

    def _was_dissolved_unseen(self, trio: str, from_ms: int, through_ms: int) -> bool:
        """Whether the log lost marks of that stretch, which a node that has since been removed cannot repeat."""
        has_dissolved = sum(mark.has_left for mark in self.last_marks(trio).values()) >= quorum_of(trio)
        return has_dissolved and self.has_void(from_ms, through_ms)

    def has_void(self, from_ms: int, through_ms: int = FOREVER_MS) -> bool:
        return any(after < through_ms and from_ms <= end for after, end in self._voids)

    def whole_through_ms(self, trio: str) -> int:
        """Returns the moment after which verdicts wait for that trio."""
        return min([self.reached_ms(trio), *self.awaited_since_ms(trio).values()])

    def void(self) -> None:
        """Notes that the log has lost entries here, so later marks may speak for facts that it lacks.

        The void runs from where coverage had got to, until a little after the marks next move on. With a backlog
        they are far behind the facts, so it also lasts until the nodes started again, as all do after a restore.
        A new run's second mark after the loss was made once the log had its first, and so ends the void sooner.
        """
        self._heard_in_void.clear()
        if not (self._voids and self._voids[-1][1] == FOREVER_MS):
            # A trio that has covered nothing yet has shipped nothing before it started.
            times_ms = [
                self.reached_ms(trio) or min(mark.started_ms for mark in runs.values())
                for trio, runs in self._runs.items()
                if trio != NO_TRIO
            ]
            self._voids.append((min(filter(None, [self._newest_ms, *times_ms]), default=0), FOREVER_MS))

    @property
    def marks(self) -> list[Mark]:
        """The last mark of each run."""
        return [mark for runs in self._runs.values() for mark in runs.values()]

    def add(self, mark: Mark) -> None:
        if self._voids and self._voids[-1][1] > self._newest_ms:
            self._bound_void(mark)
        if not mark.is_closing:
            self._newest_ms = max(self._newest_ms, mark.through_ms)
        if mark.trio == NO_TRIO and mark.started_ms > self.starts_ms.get(mark.recorder, 0):
            self.starts_ms[mark.recorder] = mark.started_ms
        if mark.incarnation:
            name = run_name(mark.recorder, mark.incarnation)
            self.starts_ms[name] = max(self.starts_ms.get(name, 0), mark.started_ms)
            for earlier in mark.follows:
                self.starts_ms.setdefault(end_name(mark.recorder, earlier), mark.started_ms)
        runs = self._runs.setdefault(mark.trio, {})
        known = runs.get(mark.key)
        if not known or _order(mark) > _order(known):
            runs[mark.key] = mark
            self._gaps.pop(mark.trio, None)

    def _bound_void(self, mark: Mark) -> None:
        after_ms, end_ms = self._voids[-1]
        known = self._runs.get(mark.trio, {}).get(mark.key)
        is_second = mark.key in self._heard_in_void and known and mark.through_ms > known.through_ms
        is_fresh = is_second and mark.started_ms > after_ms
        if mark.trio != NO_TRIO:
            self._heard_in_void.add(mark.key)
        if mark.through_ms > max(0 if is_fresh else self._newest_ms, after_ms + _AHEAD_OF_MARKS_MS):
            known_ms = max(
                mark.through_ms, self._newest_ms, *(each.started_ms for each in (mark, *self.marks))
            )
            if is_fresh or end_ms == FOREVER_MS:
                ahead_ms = _AHEAD_OF_FRESH_MARKS_MS if is_fresh else _AHEAD_OF_MARKS_MS
                self._voids[-1] = after_ms, min(end_ms, known_ms + ahead_ms)

    def gaps(self) -> list[Gap]:
        """Returns the stretches that some trio has not covered, or of which the log has lost entries."""
        return [*self._voids, *(gap for trio in self._runs if trio != NO_TRIO for gap in self._gaps_of(trio))]

    def covers(self, from_ms: int, through_ms: int) -> bool:
        """Whether every trio has covered both of those moments, and all between them."""
        return self.covered_through_ms(from_ms) >= through_ms

    def covered_through_ms(self, from_ms: int, without: Collection[str] = ()) -> int:
        """Returns how far the coverage runs unbroken from that moment, or less than it if it is not covered."""
        ends_ms = [self._covered_through_ms(trio, from_ms) for trio in self._runs if trio not in without]
        return min(self._newest_ms, _before_next(self._voids, from_ms), *ends_ms)

    def lagging(self, from_ms: int, through_ms: int) -> list[str]:
        """Returns the trios that have not covered that stretch."""
        return [trio for trio in self._runs if self._covered_through_ms(trio, from_ms) < through_ms]

    def vouches_for(self, trio: str, from_ms: int, through_ms: int) -> bool:
        """Whether the log has all that the trio saved in that stretch."""
        is_retired = any(
            trio == name and at < through_ms and from_ms <= end for name, at, end in self.retirements()
        )
        is_covered = self._covered_through_ms(trio, from_ms) >= through_ms
        return is_covered and not is_retired and not self.has_void(from_ms, through_ms)

    def has_lasting_gap(self, from_ms: int, through_ms: int) -> bool:
        """Whether that stretch has a gap that waiting will not fill, since no recorder has more of it to ship.

        That takes all of each trio, since any one recorder may have the far copy of an end.
        """

        # What a restore lacks may be shipped again until its void ends.
        voids = [end_ms for after_ms, end_ms in self._voids if after_ms < through_ms and from_ms <= end_ms]
        shipped_ms = max([through_ms, *voids])

        def is_past_resends(mark: Mark, marks: list[Mark]) -> bool:
            """A recorder that has left has nothing more to ship, even if it never trusted its disk."""
            return _reach_ms(mark, marks) >= min(max(shipped_ms, mark.from_ms) + _RESENT_MS, FOREVER_MS)

        def has_shipped(trio: str) -> bool:
            marks = self.marks_of(trio)
            if self.reached_ms(trio) == FOREVER_MS and self._covered_through_ms(trio, from_ms) >= through_ms:
                return True
            if self._was_dissolved_unseen(trio, from_ms, through_ms):
                return True
            names = {each.recorder for each in marks if is_past_resends(each, marks)}
            return OPERATOR in names or names >= {*recorders_of(trio)}

        is_past = self._newest_ms >= shipped_ms
        trios = self._runs.keys() - {NO_TRIO}
        return is_past and not self.covers(from_ms, through_ms) and all(map(has_shipped, trios))

    def forget_before(self, at_ms: int) -> None:
        """Drops the runs that ended earlier and have a successor. Earlier moments may then show as not covered."""
        for trio, runs in self._runs.items():
            newest_ms = {mark.recorder: mark.started_ms for _, mark in sorted(runs.items())}
            for key, mark in list(runs.items()):
                is_old_start = trio == NO_TRIO and 0 < mark.started_ms < at_ms
                has_successor = mark.started_ms < newest_ms[mark.recorder]
                if is_old_start or (has_successor and _reach_ms(mark, runs.values()) < at_ms):
                    del runs[key]
                    self._gaps.pop(trio, None)

    def _covered_through_ms(self, trio: str, from_ms: int) -> int:
        if trio == NO_TRIO:
            return FOREVER_MS
        return _before_next(self._gaps_of(trio), from_ms)

    def _gaps_of(self, trio: str) -> list[Gap]:
        if (gaps := self._gaps.get(trio)) is None:
            gaps = self._gaps[trio] = _find_gaps(trio, self.marks_of(trio))
        return gaps


def _order(mark: Mark) -> tuple[bool, int, bool, int]:
    return mark.is_closing, mark.through_ms, mark.has_stopped, mark.shipped_ms


def _before_next(gaps: list[Gap], from_ms: int) -> int:
    return min((max(after, from_ms - 1) for after, through in gaps if through >= from_ms), default=FOREVER_MS)


def _reach_ms(mark: Mark, marks: Iterable[Mark]) -> int:
    """Returns the last moment that a mark speaks for. A closing mark holds until its recorder starts again."""
    if not mark.is_closing:
        return mark.through_ms
    later_runs = (each for each in marks if each.started_ms > mark.started_ms and not each.is_closing)
    starts_ms = (each.started_ms for each in later_runs if mark.recorder in (each.recorder, OPERATOR))
    return min(starts_ms, default=FOREVER_MS)


def _find_gaps(trio: str, marks: list[Mark]) -> list[Gap]:
    size, quorum = len(recorders_of(trio)), quorum_of(trio)
    reaches = [(mark, _reach_ms(mark, marks)) for mark in marks]

    def is_covered(at_ms: int) -> bool:
        past = [mark for mark, reach_ms in reaches if reach_ms >= at_ms]
        running = {mark.recorder for mark in past if mark.from_ms < at_ms}
        if len(running) >= quorum or OPERATOR in running:
            return True
        # Restarts overlapped. Once all have shipped their disks, a saved fact is missing only if two disks lost it.
        shipped = {mark.recorder for mark in past} - {OPERATOR}
        intact = {mark.recorder for mark in past if mark.intact_from_ms < at_ms} - {OPERATOR}
        return len(shipped) == size and len(intact) >= quorum

    edges_ms = {ms for mark, reach_ms in reaches for ms in (mark.from_ms, mark.intact_from_ms, reach_ms)}
    gaps: list[Gap] = []
    for after, through in pairwise(sorted({0, FOREVER_MS, *edges_ms})):
        if not is_covered(through):
            gaps.append((gaps.pop()[0] if gaps and gaps[-1][1] == after else after, through))
    return gaps
