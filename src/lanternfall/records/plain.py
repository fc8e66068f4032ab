"""A quick way to the verdict of a *plain* request: one whose only leg is its first, and has a receipt.

Nearly all requests are plain. `outcome`, `due_of` and `verdict_of` stay the definition of what this returns, and a
property test holds it to them.
"""

from typing import TYPE_CHECKING

import msgspec
from msgspec import Raw

from lanternfall.records.facts import LATEST_WITHIN_MS, Fact, Resumes, decode_facts, pack
from lanternfall.records.outcome import cache_hit
from lanternfall.records.verdicts import Verdict

if TYPE_CHECKING:
    FactOutline = Fact
else:

    class FactOutline(Fact, kw_only=True, tag=1):
        """A fact whose plans are left packed, since they take half of the time to decode one."""

        plans: Raw = Raw()


decode_outlines = msgspec.msgpack.Decoder(list[FactOutline]).decode
decode_outline = msgspec.msgpack.Decoder(FactOutline).decode


def is_plain(last: FactOutline) -> bool:
    """Takes the last fact of a request that has no other leg."""
    return last.ending == "completed" and not (last.is_unsent or last.leg or last.is_refused)


def plain_covered_ms(receipt: FactOutline) -> int:
    """Returns `Due.covered_ms`."""
    if receipt.resumes is not Resumes.ANY_REPLY:
        return 0
    return min(receipt.request.deadline_ms, receipt.at_ms + LATEST_WITHIN_MS)


def plain_verdict(receipt: FactOutline) -> bytes:
    """It holds only if the marks show that there is no other leg, or the request is due at once, and is billed."""
    legs = pack([receipt])
    if (cached_tokens := receipt.cached_tokens) is None:
        (whole,) = decode_facts(legs)
        cached_tokens = cache_hit(whole, (whole,))
    verdict = Verdict(
        id=receipt.request.id,
        arrived_ms=receipt.request.arrived_ms,
        tenant=receipt.tenant,
        model=receipt.model,
        status="completed",
        reason=receipt.reason,
        prompt_tokens=receipt.prompt_tokens,
        cached_tokens=cached_tokens,
        completion_tokens=receipt.position,
        legs=Raw(legs),
    )
    return pack(verdict)
