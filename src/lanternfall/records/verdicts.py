"""Verdicts, which are the final answers about requests, and the rule for when a request may get one.

A request may have several verdicts in the log, since a settler that hears no reply writes again, and two settlers
may overlap. Only the first counts, for look-ups and for usage alike.
"""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from lanternfall.records.facts import LATEST_WITHIN_MS, RESUMABLE_FOR_MS, Resumes, body_of, pack
from lanternfall.records.log import Kind, Log
from lanternfall.records.outcome import Bill, Outcome, Status
from lanternfall.records.tasks import in_batches

# How long a request waits for a missing end, or for a gap in the marks to be filled, before it is billed.
MAX_DOUBT_MS = 6 * 3600 * 1000
# A leg renews its event ids while it runs. One that has been open for this long has surely lost its scheduler.
_LONGEST_LEG_MS = 7 * 24 * 3600 * 1000
# A completion with no receipt waits as a leg with no end does, and this long even if its scheduler has restarted.
AWAIT_RECEIPT_MS = 30_000
_MAX_LEGS = 256
_ENTRY_BYTES = 2**20
NO_LEGS = Raw(pack([]))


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
    is_waived: bool = False  # Its usage is on no bill.
    deciding_leg: int = 0
    legs: Raw = NO_LEGS  # The last fact of each, for `decode_facts`. Only look-ups need them.
    answer: bytes = (
        b""  # The JSON that an earlier release gave for the request. It takes the place of `legs`.
    )
    is_free: bool = False  # It is waived at no cost to its tenant's credit.
    is_refused: bool = False  # It got no `200`, so no total counts it.


decode_verdicts = msgspec.msgpack.Decoder(list[Verdict]).decode


class Due(NamedTuple):
    """When a request is settled, unless another fact comes first."""

    covered_ms: int  # Once the marks cover it through this time, if no end may yet come. 0 means at once.
    latest_ms: int  # And otherwise at this time, as in doubt, unless a trio is still silent.


def due_of(found: Outcome) -> Due:
    leg = found.deciding
    is_complete = found.status == "completed"
    receipt_by_ms = (
        max(leg.at_ms + AWAIT_RECEIPT_MS, found.ends_sent_by_ms or 0) if found.lacks_receipt else 0
    )
    if is_complete and leg.resumes is not Resumes.ANY_REPLY:
        # Only the first leg is sure to have the call key and the cache hit. Its open was saved before any resume.
        first_leg_by_ms = leg.opened_ms if found.legs[0].leg else 0
        by_ms = max(receipt_by_ms, first_leg_by_ms)
        return Due(by_ms, by_ms + MAX_DOUBT_MS) if by_ms else Due(0, 0)
    # A try of a call is waived if the next completes, so it waits for that as others wait for a resume.
    awaits_next_try = found.call and found.bill in (Bill.USAGE, Bill.FROM_CREDIT)
    if leg.is_refused or (leg.resumes is Resumes.NEVER and leg.ending and not awaits_next_try):
        return Due(0, 0)
    if is_complete and not found.may_have_rival:
        wait_ms = LATEST_WITHIN_MS
    else:
        wait_ms = RESUMABLE_FOR_MS if all(each.ending for each in found.legs) else _LONGEST_LEG_MS
    closed_ms = min(leg.request.deadline_ms, max(each.at_ms for each in found.legs) + wait_ms)
    return Due(max(closed_ms, receipt_by_ms, found.ends_sent_by_ms or 0), closed_ms + MAX_DOUBT_MS)


def verdict_of(found: Outcome, *, is_from_credit: bool = False) -> Verdict:
    """`is_from_credit` says that the tenant's credit pays for it, which only its settler knows."""
    leg, legs = found.deciding, found.legs
    is_free = found.bill in (Bill.NOTHING, Bill.NO_REQUEST)
    status, reason = found.status, leg.reason
    if found.may_have_failed:
        status, reason = "unknown" if found.is_in_doubt else "failed", found.last_error
    if len(legs) > _MAX_LEGS:
        shown = {*legs[: _MAX_LEGS // 2], *legs[-_MAX_LEGS // 2 :], leg}
        legs = tuple(each for each in legs if each in shown)
    return Verdict(
        id=leg.request.id,
        arrived_ms=leg.request.arrived_ms,
        tenant=leg.tenant,
        model=leg.model,
        status=status,
        reason="" if status == "unknown" else reason,
        prompt_tokens=leg.prompt_tokens,
        cached_tokens=found.cached_tokens,
        completion_tokens=found.completion_tokens,
        is_in_doubt=found.is_in_doubt,
        is_waived=is_free or is_from_credit,
        deciding_leg=leg.leg,
        legs=Raw(pack(legs)),
        is_free=is_free,
        is_refused=found.bill is Bill.NO_REQUEST,
    )


async def append_verdicts(log: Log, page: int, packed: Iterable[bytes]) -> int:
    """Returns the last sequence number that they took. To append the same ones again is harmless."""
    bodies = map(body_of, in_batches(packed, len, _ENTRY_BYTES))
    return max([await log.append(Kind.VERDICTS, page, body) for body in bodies], default=0)
