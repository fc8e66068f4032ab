"""Verdicts, which are the final answers about requests, and the rule for when a request may get one.

A request may have several verdicts in the log, since a settler that hears no reply writes again, and two settlers
may overlap. Only the first counts, for look-ups and for usage alike.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from lanternfall.records.facts import LATEST_WITHIN_MS, RESUMABLE_FOR_MS, Fact, Resumes, pack
from lanternfall.records.log import Kind, Log
from lanternfall.records.outcome import Outcome, Status, standing

# How long a request waits for a missing end or a missing mark, which may never come, before it is billed.
MAX_DOUBT_MS = 6 * 3600 * 1000
# A leg renews its event ids while it runs. One that has been open for this long has surely lost its scheduler.
_LONGEST_LEG_MS = 7 * 24 * 3600 * 1000
_MAX_LEGS = 256
_ENTRY_BYTES = 2**20
_NO_LEGS = Raw(pack([]))


class Verdict(Struct, frozen=True, array_like=True, gc=False, kw_only=True, tag=1):
    """It is stored as an array, and its tag is the format's version. Add fields at the end, with defaults."""

    id: str
    arrived_ms: int
    tenant: str
    model: str
    status: Status
    reason: str = ""  # The finish reason, or the error's code.
    prompt_tokens: int
    cached_tokens: int | None
    completion_tokens: int
    is_in_doubt: bool = False
    is_waived: bool = False  # It repeats a call that is billed under another id.
    deciding_leg: int = 0
    legs: Raw = _NO_LEGS  # The last fact of each, for `decode_facts`. Only look-ups need them.
    answer: bytes = (
        b""  # The JSON that an earlier release gave for the request. It takes the place of `legs`.
    )


decode_verdicts = msgspec.msgpack.Decoder(list[Verdict]).decode


class Due(NamedTuple):
    """When a request is settled, unless another fact comes first."""

    covered_ms: int  # Once the marks cover it through this time, if no end may yet come. 0 means at once.
    latest_ms: int  # And at this time in any case, as in doubt.


def due_of(found: Outcome) -> Due:
    leg = found.deciding
    is_complete = found.status == "completed"
    if is_complete and leg.resumes is not Resumes.ANY_REPLY:
        return Due(0, 0)
    if _is_whole_story(leg):  # But a try of a call is waived if the next completes, so it waits for that.
        due_ms = min(leg.request.deadline_ms, leg.at_ms + RESUMABLE_FOR_MS) if leg.call else 0
        return Due(due_ms, due_ms)
    if is_complete and not found.is_in_doubt:
        wait_ms = LATEST_WITHIN_MS
    else:
        wait_ms = RESUMABLE_FOR_MS if all(each.ending for each in found.legs) else _LONGEST_LEG_MS
    closed_ms = min(leg.request.deadline_ms, max(each.at_ms for each in found.legs) + wait_ms)
    return Due(max(closed_ms, found.ends_sent_by_ms or 0), closed_ms + MAX_DOUBT_MS)


def verdict_of(found: Outcome, *, is_sure: bool, is_waived: bool = False) -> Verdict:
    """Unless the caller `is_sure` that no fact is missing, a resume may have completed any unfinished reply."""
    leg, legs = found.deciding, found.legs
    is_sure = is_sure or _is_whole_story(leg)
    status = found.status if is_sure or found.status == "completed" else "unknown"
    knowing = [leg]
    if leg.cached_tokens is None:  # The hit of a leg that made no token was only planned.
        knowing += [each for each in standing(list(legs)) if each.first_token_ms]
    if len(legs) > _MAX_LEGS:
        shown = {*legs[: _MAX_LEGS // 2], *legs[-_MAX_LEGS // 2 :], leg}
        legs = tuple(each for each in legs if each in shown)
    return Verdict(
        id=leg.request.id,
        arrived_ms=leg.request.arrived_ms,
        tenant=leg.tenant,
        model=leg.model,
        status=status,
        reason="" if status == "unknown" else leg.reason,
        prompt_tokens=leg.prompt_tokens,
        cached_tokens=next((each.cached_tokens for each in knowing if each.cached_tokens is not None), None),
        completion_tokens=found.completion_tokens,
        is_in_doubt=found.is_in_doubt or not is_sure,
        is_waived=is_waived,
        deciding_leg=leg.leg,
        legs=Raw(pack(legs)),
    )


def _is_whole_story(leg: Fact) -> bool:
    return leg.resumes is Resumes.NEVER and leg.ending is not None


async def append_verdicts(log: Log, page: int, verdicts: Iterable[Verdict]) -> int:
    """Returns the last sequence number that they took. To append the same ones again is harmless."""
    return max([await log.append(Kind.VERDICTS, page, body) for body in _bodies(verdicts)], default=0)


def _bodies(verdicts: Iterable[Verdict]) -> Iterator[bytes]:
    batch: list[Verdict] = []
    size_bytes = 0
    for verdict in verdicts:
        batch.append(verdict)
        size_bytes += len(verdict.legs) + len(verdict.answer)
        if size_bytes > _ENTRY_BYTES:
            yield pack(batch)
            batch = []
            size_bytes = 0
    if batch:
        yield pack(batch)
