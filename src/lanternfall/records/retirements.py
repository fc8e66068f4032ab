"""Keeps verdicts true if a trio is retired that was only cut off, and goes on saving resumes.

Such a trio cannot hear that nobody waits for it, but a client can carry the news. A request's event ids name the
trios that its first scheduler knew to be retired, and no scheduler lets those save a resume of it. A request whose
ids lack such a name may have been resumed unseen, so it settles as it would in a gap of the marks.

Event ids also name the trios that were silent. A completion then need not wait for their marks, so a region that is
cut off delays the bills of its own requests, and of others only until their schedulers have noticed. A trio that
has stopped in order is named at once, and has shipped all. So not even an unfinished request then waits for it.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple
from zlib import crc32

from lanternfall.records.facts import Fact, Resumes
from lanternfall.records.marks import FOREVER_MS, Coverage, recorders_of
from lanternfall.records.outcome import Outcome

# A trio that is silent for so long after its retirement is taken to be gone.
DOUBTED_FOR_MS = 7 * 24 * 3600_000
_NAMED_FOR_MS = DOUBTED_FOR_MS + 3600_000
_MAX_NAMED = 16
_SILENT_AFTER_MS = 20_000


class Retirement(NamedTuple):
    tag: int
    from_ms: int
    through_ms: int  # Until its trio was listed again, or is taken to be gone.


def tag_of(trio: str) -> int:
    """Names a trio in an event id. One that shares a retired trio's tag only leaves some resumes to others."""
    return crc32(trio.encode()) & 0xFFFF


def retired_tags(coverage: Coverage, own_trio: str = "", node: str = "") -> tuple[int, ...]:
    """Returns the trios that may not save resumes of a request that arrives now, at a scheduler of that trio."""
    since_ms = coverage.newest_ms - _NAMED_FOR_MS
    spans = coverage.retirements()
    retired = sorted(
        (at_ms, trio) for trio, at_ms, end_ms in spans if end_ms == FOREVER_MS and at_ms > since_ms
    )
    named = [*_silent_trios(coverage, own_trio, node), *(trio for _, trio in retired)]
    return tuple(map(tag_of, named[-_MAX_NAMED:]))


def _silent_trios(coverage: Coverage, own_trio: str, node: str) -> list[str]:
    """If most are silent, it is the store that is slow, and resumes need them."""
    trios, heard_ms = coverage.open_trios(), coverage.newest_ms - _SILENT_AFTER_MS
    stopped = {trio for trio in trios if coverage.has_stopped(trio) and node not in recorders_of(trio)}
    silent = {trio for trio in trios if 0 < coverage.reached_ms(trio) < heard_ms} - stopped
    is_most = 2 * len(silent | stopped) > len(trios)
    return [] if is_most or own_trio in silent else sorted(silent | stopped)


def stopped_tags(coverage: Coverage) -> tuple[int, ...]:
    return tuple(tag_of(trio) for trio in coverage.open_trios() if coverage.has_stopped(trio))


def not_awaited(found: Outcome, stopped: tuple[int, ...]) -> tuple[int, ...]:
    """Returns those of the stopped trios that can add nothing to a request, even if they run again unseen."""
    legs = found.legs
    if not stopped or legs[0].leg or found.lacks_receipt or not all(leg.ending for leg in legs):
        return ()
    resumable = [leg for leg in legs if leg.resumes is not Resumes.NEVER]
    return tuple(tag for tag in stopped if all(tag in (leg.retired or ()) for leg in resumable))


def retirements_in(coverage: Coverage) -> list[Retirement]:
    return [
        Retirement(tag_of(trio), at_ms, min(end_ms, at_ms + DOUBTED_FOR_MS))
        for trio, at_ms, end_ms in coverage.retirements()
    ]


def may_be_resumed_unseen(
    legs: Collection[Fact], through_ms: int, retirements: Collection[Retirement]
) -> bool:
    """Whether a retired trio could have saved a resume of that request, by that time."""
    return any(is_open_to_any(retirements, leg.request.arrived_ms, through_ms, leg.retired) for leg in legs)


def is_open_to_any(
    retirements: Iterable[Retirement], arrived_ms: int, through_ms: int, retired: tuple[int, ...] | None
) -> bool:
    """Answers that for one leg, which names the `retired` trios."""
    return retired is not None and any(
        each.from_ms <= through_ms and arrived_ms <= each.through_ms and each.tag not in retired
        for each in retirements
    )
