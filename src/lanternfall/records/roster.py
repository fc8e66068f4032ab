"""Lists the trios that settlers wait for, gives notice of one's removal, and retires one that is gone."""

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.protocol.node import starting_nodes
from lanternfall.records.marks import (
    FOREVER_MS,
    OPERATOR,
    Coverage,
    Mark,
    quorum_of,
    recorders_of,
    removal_mark,
    trio_name,
)
from lanternfall.records.shipping import Shipper

_SILENT_FOR_MS = 60_000  # A trio whose marks are less far behind than this is taken to be running.


class ListedTrio(Struct, frozen=True):
    recorders: list[str]
    behind_s: float  # How far its coverage is behind the newest mark.
    awaited: list[str] = []  # The silent recorders that it needs to vouch for a past restart of another.
    is_being_removed: bool = False


def listed_trios(*coverages: Coverage) -> list[ListedTrio]:
    """Takes each partition's coverage, and describes each trio as it is where it is furthest behind."""
    listed = [
        ListedTrio(
            recorders_of(trio),
            _behind_ms(each, trio) / 1000,
            sorted(each.awaited_since_ms(trio)),
            each.is_being_removed(trio),
        )
        for each in coverages
        for trio in each.open_trios()
    ]
    by_name = {trio_name(each.recorders): each for each in sorted(listed, key=lambda each: each.behind_s)}
    return [by_name[name] for name in sorted(by_name)]


def retirement(trio: str, at_ms: int, *, has_stopped: bool = False) -> Mark:
    """Returns the mark after which a trio is not waited for. Requests since its own last marks settle in doubt."""
    mark = Mark(trio, OPERATOR, at_ms, at_ms, at_ms, at_ms, is_closing=True, shipped_ms=at_ms * has_stopped)
    return replace(mark, is_open_ended=True)


def retirements_of_stopped(
    coverage: Coverage, fleet: Fleet, read_ms: int, *, is_founding: bool = False
) -> list[Mark]:
    """Returns those of the trios whose recorders have all left, or have stopped in order and are no longer planned.

    The fleet file was read at `read_ms`, and says nothing of a trio that has started since. They have shipped all,
    so no gap is left. But unless most have closed, they could start again on an old fleet file, cut off, and save
    more. Then only the operator can say that they have stopped, or a fleet whose nodes all started at once.
    """
    marks = []
    for trio in filter(coverage.has_stopped, coverage.open_trios()):
        last = coverage.last_marks(trio)
        awaited = {name for name in recorders_of(trio) if not last[name].has_left}
        has_dissolved = len(awaited) < quorum_of(trio)
        is_older = all(last[name].started_ms < read_ms for name in awaited)
        if (has_dissolved or is_older) and awaited.isdisjoint(name for name, _, _ in starting_nodes(fleet)):
            at_ms = max(coverage.whole_through_ms(trio), *(each.started_ms + 1 for each in last.values()))
            has_closed = sum(last[name].is_closing for name in recorders_of(trio)) >= quorum_of(trio)
            marks.append(retirement(trio, at_ms, has_stopped=has_closed or is_founding))
    return marks


async def give_notice(shipper: Shipper, coverages: list[Coverage], recorder: str) -> None:
    """Has each node of that recorder's trio close as it stops, so that the trio leaves no gap."""
    at_ms = max(each.newest_ms for each in coverages)
    for trio in sorted({trio for _, trio in _open_trios_of(recorder, coverages)}):
        await shipper.mark(removal_mark(trio, at_ms))


async def retire(
    shipper: Shipper, coverages: list[Coverage], recorder: str, *, has_stopped: bool = False
) -> None:
    """Retires the silent trios that have that recorder. Of a trio that still marks, it gives up only that disk.

    `has_stopped` says that their nodes no longer run, which may also be said of trios that are retired already.
    """
    at_ms = max(each.newest_ms for each in coverages)
    retired = (trio for each in coverages for trio, _, back_ms in each.retirements() if back_ms == FOREVER_MS)
    marks = {
        trio: retirement(trio, at_ms, has_stopped=True)
        for trio in retired
        if has_stopped and recorder in recorders_of(trio)
    }
    for coverage, trio in _open_trios_of(recorder, coverages, may_be_none=bool(marks)):
        silent_since_ms = coverage.newest_ms - _SILENT_FOR_MS
        if coverage.reached_ms(trio) < silent_since_ms:
            marks[trio] = retirement(trio, at_ms, has_stopped=has_stopped)
        elif coverage.awaited_since_ms(trio).get(recorder, at_ms) < silent_since_ms:
            marks.setdefault(trio, replace(retirement(trio, at_ms), recorder=recorder))
    if not marks:
        raise InputError(
            f"the trio of {recorder} has marked within {_SILENT_FOR_MS // 1000} s, so it is not gone"
        )
    for mark in marks.values():
        await shipper.mark(mark)


def _open_trios_of(
    recorder: str, coverages: list[Coverage], *, may_be_none: bool = False
) -> list[tuple[Coverage, str]]:
    found = [
        (each, trio) for each in coverages for trio in each.open_trios() if recorder in recorders_of(trio)
    ]
    if not (found or may_be_none):
        raise InputError(f"{recorder} is in no trio that is waited for; `lanternfall recorders` lists them")
    return found


def _behind_ms(coverage: Coverage, trio: str) -> int:
    return max(coverage.newest_ms - coverage.whole_through_ms(trio), 0)
