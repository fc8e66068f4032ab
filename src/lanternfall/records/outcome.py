"""The one rule that turns a request's facts into its status, its usage, its doubt and its bill.

Look-ups, resumes and the settler all apply it. It is a function of the set of facts, so their order and any
repeats make no difference.
"""

from collections.abc import Iterable, Mapping
from enum import Enum, auto
from operator import attrgetter
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.records.facts import SCHEDULER_LOST, Fact, Plan, Resumes
from lanternfall.records.log import is_page_of
from lanternfall.records.marks import end_name, run_name

Status = Literal["completed", "failed", "cancelled", "unknown"]


# Why a connection ends, if its client chose that, and if its client could have brought it about.
_HUNG_UP = frozenset({"client_disconnected", "reply_not_read", "superseded"})
_PROVOKED = frozenset({"resume_mismatch", "schema_broken"})
_REJECTED = frozenset({"engine_rejected", "context_length_exceeded"})


class Bill(Enum):
    """What a request costs its tenant, unless it repeats a call."""

    USAGE = auto()  # Its prompt, and the tokens that were written.
    # Nothing while the tenant has credit for waivers. With no such bound, it could have prompts cached for free.
    FROM_CREDIT = auto()
    NOTHING = auto()
    NO_REQUEST = auto()  # It was refused before its `200`, so no total counts it.


class Outcome(Struct, frozen=True, gc=False, kw_only=True):
    status: Status
    completion_tokens: int
    cached_tokens: int | None
    is_in_doubt: bool  # A missing fact or a rival reply could change the status or the usage.
    bill: Bill
    call: bytes  # As in `Fact`.
    deciding: Fact  # The leg whose plan and reason are reported.
    legs: tuple[Fact, ...]  # The last fact of every recorded leg, by rank.
    # Every end that matters, and that will ever be recorded, was sent by then. `None` while one may yet come.
    ends_sent_by_ms: int | None
    lacks_receipt: bool  # It is completed, but no fact says that its ending was written.
    may_have_rival: bool  # It is completed, but its client may have had another reply.
    may_have_failed: bool  # It is billed as completed, but its client's last try may have got an error.
    last_error: str = ""  # That error, if it surely did, and so never had the ending.


def legs_of(facts: Iterable[Fact]) -> list[Fact]:
    """Returns the last fact of each leg, by rank."""
    last = {fact.leg: fact for fact in sorted(facts, key=lambda fact: (bool(fact.ending), fact.step))}
    return sorted(last.values(), key=lambda leg: (leg.rank, leg.opened_ms, leg.leg))


def with_first_leg(legs: list[Fact]) -> list[Fact]:
    """Adds an open first leg if none is recorded. A new request waits for no record, but a resume proves it."""
    if not legs or any(leg.leg == 0 for leg in legs):
        return legs
    arrived_ms = legs[0].request.arrived_ms
    first = replace(
        legs[0],
        scheduler="",
        leg=0,
        rank=0,
        is_latest=False,
        opened_ms=arrived_ms,
        start_position=0,
        step=0,
        at_ms=arrived_ms,
        attempt=None,
        branch=0,
        position=0,
        digest=0,
        first_token_ms=0,
        plans=(),
        ending=None,
        reason="",
    )
    return [first, *legs]


def latest_rank(legs: Iterable[Fact]) -> int:
    """Returns the highest rank at which the client said that it had no later event."""
    return max((leg.rank for leg in legs if leg.is_latest), default=0)


def standing(legs: list[Fact]) -> list[Fact]:
    """Leaves out the legs on branches that the client has left."""
    top = latest_rank(legs)
    kept_branches = {leg.branch for leg in legs if leg.rank == top and leg.is_latest}
    return [leg for leg in legs if leg.rank >= top or leg.branch in kept_branches]


def winning_completion(legs: Iterable[Fact]) -> Fact | None:
    """Returns the completion that counts: that of the client's last try, or of two such tries the shorter."""
    completions = (leg for leg in legs if leg.ending == "completed")
    return min(completions, key=lambda leg: (-leg.rank, leg.position), default=None)


def outcome(
    facts: Iterable[Fact],
    starts_ms: Mapping[str, int] | None = None,
    *,
    has_every_leg: bool = True,
    is_overdue: bool = False,
) -> Outcome:
    """Decides what one request's facts add up to. There must be at least one.

    `starts_ms` says when each scheduler last started. A leg that it had open before then will never end.
    Unless the caller `has_every_leg`, a resume that it has not seen may have completed the reply.
    If the request `is_overdue`, no leg is still running.
    """
    recorded = tuple(legs_of(facts))
    legs = standing(with_first_leg(list(recorded)))
    winner = winning_completion(legs)
    resumes = recorded[0].resumes
    # An open first leg cannot change a completion, since the client left it for the leg that completed.
    lowest_that_matters = max(latest_rank(legs), 1 if winner else 0)
    unended = [leg for leg in legs if not leg.ending and leg.rank >= lowest_that_matters]
    lost_by_ms = [_lost_by_ms(leg, starts_ms or {}) for leg in unended]
    status: Status
    last_error = ""
    if winner:
        status, deciding, tokens = "completed", winner, winner.position
        lacks_receipt = not any(is_receipt(leg) and leg.position == tokens for leg in legs)
        if (
            lacks_receipt
        ):  # Its scheduler may only be cut off, or may have left a withdrawal for its next run.
            lost_by_ms.append(_lost_by_ms(winner, starts_ms or {}))
        may_differ = not has_every_leg or bool(unended) or _has_rival(winner, legs)
        may_have_rival = winner.resumes is Resumes.ANY_REPLY and may_differ
        may_have_failed = may_have_rival and any(_may_overrule(leg, winner) for leg in legs)
        is_in_doubt = lacks_receipt or may_have_rival
        if may_have_failed and (last := legs[-1]).had_no_ending and last.rank > winner.rank:
            last_error = last.reason
            others = [replace(leg, ending="cancelled") if leg.is_last_word else leg for leg in legs]
            is_in_doubt = lacks_receipt or not has_every_leg or bool(unended) or _has_rival(winner, others)
    else:
        deciding = _last_try([leg for leg in legs if leg.rank >= lowest_that_matters])
        tokens = max(leg.position for leg in legs)
        lacks_receipt = may_have_rival = may_have_failed = False
        # The client went on from each open leg. It may have had more tokens there, so usage is in doubt.
        left_below = deciding.rank if is_overdue or deciding.ending == "failed" else 0
        is_over = all(by_ms or leg.rank < left_below for leg, by_ms in zip(unended, lost_by_ms, strict=True))
        has_gone_on = is_over and all(leg.opened_ms <= deciding.opened_ms for leg in unended)
        is_last = has_gone_on and (has_every_leg or resumes is Resumes.NEVER or deciding.is_refused)
        is_known = is_last and deciding.reason != SCHEDULER_LOST
        status = deciding.ending if deciding.ending and is_known else "unknown"
        is_in_doubt = status == "unknown" or bool(unended)
    return Outcome(
        status=status,
        completion_tokens=tokens,
        cached_tokens=cache_hit(deciding, recorded),
        is_in_doubt=is_in_doubt,
        bill=_bill(deciding, recorded),
        call=next((leg.call for leg in recorded if leg.call), b""),
        deciding=deciding,
        legs=recorded,
        ends_sent_by_ms=max(lost_by_ms, default=0) if all(lost_by_ms) else None,
        lacks_receipt=lacks_receipt,
        may_have_rival=may_have_rival,
        may_have_failed=may_have_failed,
        last_error=last_error,
    )


def is_receipt(fact: Fact) -> bool:
    """Whether it says that a completion's ending was written, so that it can no longer be withdrawn."""
    return fact.ending == "completed" and not fact.is_unsent


def _bill(last: Fact, legs: tuple[Fact, ...]) -> Bill:
    if any(leg.position or leg.ending == "completed" for leg in legs):
        return Bill.USAGE
    if last.is_refused:
        return Bill.NO_REQUEST
    if last.reason in _HUNG_UP:
        return Bill.FROM_CREDIT if last.is_unsent else Bill.USAGE
    # Another prompt of its call was rejected, perhaps after this one had been read.
    is_bystander = last.ending == "cancelled" and last.reason in _REJECTED
    return Bill.FROM_CREDIT if last.reason in _PROVOKED or last.is_hurried or is_bystander else Bill.NOTHING


def cache_hit(deciding: Fact, legs: tuple[Fact, ...]) -> int | None:
    """Returns the hit of the attempt that made the first token."""
    if deciding.cached_tokens is not None:
        return deciding.cached_tokens
    for leg in standing(list(legs)):
        if leg.first_token_ms and leg.cached_tokens is not None:
            return leg.cached_tokens
    # A resume made that token. Its pod may have had less than the first, or more, if the request had left it there.
    maker = min(
        (leg for leg in legs if leg.first_token_ms), key=attrgetter("first_token_ms"), default=deciding
    )
    made_ms = maker.first_token_ms or deciding.at_ms
    plans = [
        plan for leg in legs for plan in leg.plans if plan.predicted_s is not None and plan.at_ms <= made_ms
    ]
    is_traced = not legs[0].leg and not all(leg.start_position for leg in legs[1:])
    if not (is_traced and plans):
        return None
    # Any other plan's hit only caps that of the one that made it, so it need not have come true.
    own = [(plan.number, plan.decode_pod) for plan in maker.plans if plan.at_ms <= made_ms][-1:]
    *others, last = sorted(plans, key=lambda plan: (plan.number, plan.decode_pod) in own)
    if any(plan.estimated for plan in others):
        return None
    hit = confirmed_hit(last, legs) if last.awaits_prefix or last.estimated else last.cached_tokens or 0
    return None if hit is None else min([hit, *(plan.cached_tokens or 0 for plan in others)])


def confirmed_hit(plan: Plan, legs: Iterable[Fact]) -> int | None:
    """Returns what its pod told a resume that went on with that plan's attempt, which has only its outline."""
    outlines = (each for leg in legs for each in leg.plans if each.predicted_s is None)
    own = (each for each in outlines if (each.number, each.decode_pod) == (plan.number, plan.decode_pod))
    return next((each.cached_tokens for each in own if each.cached_tokens is not None), None)


def _last_try(legs: list[Fact]) -> Fact:
    """Returns the leg of the highest rank, unless the client left it for an earlier event and then got an error."""
    top = max(reversed(legs), key=lambda leg: (leg.rank, leg.ending or ""))
    failed_later = [leg for leg in legs if leg.ending == "failed" and leg.opened_ms > top.opened_ms]
    return failed_later[-1] if failed_later and top.ending == "cancelled" else top


def _lost_by_ms(leg: Fact, starts_ms: Mapping[str, int]) -> int:
    """Returns when the leg's scheduler started again, or 0 if it has not."""
    page = leg.request.page
    schedulers = (name for name in starts_ms if "/" not in name)
    names = [leg.scheduler] if leg.scheduler else [name for name in schedulers if is_page_of(page, name)]
    started_ms = min((starts_ms.get(name, 0) for name in names), default=0)
    # A run whose clock was slow at first has legs that seem older than itself.
    is_own_start = started_ms == starts_ms.get(run_name(leg.scheduler, leg.incarnation))
    if started_ms > leg.at_ms and not is_own_start:
        return started_ms
    # The clock has gone back, so only the deadline bounds the times of that run's last facts.
    ended_ms = starts_ms.get(end_name(leg.scheduler, leg.incarnation))
    return max(ended_ms, leg.at_ms, leg.request.deadline_ms) if ended_ms else 0


def _has_rival(winner: Fact, legs: list[Fact]) -> bool:
    """Whether the client may have had more tokens, another reply or an error in place of this completion."""
    return any(
        leg.position > winner.position
        or (leg.ending == "completed" and leg.position != winner.position)
        or (leg.rank >= winner.rank and (leg.branch not in (winner.branch, None) or leg.is_last_word))
        for leg in legs
    )


def _may_overrule(leg: Fact, winner: Fact) -> bool:
    """Whether the client may have read that leg's error, and never this completion.

    A checked resume's error advises its client to try again as latest. Unless the client counts its tries, that
    gives a later one of the same rank.
    """
    took_advice = (
        leg.rank == winner.rank and winner.is_latest > leg.is_latest and leg.at_ms <= winner.opened_ms
    )
    return leg.is_last_word and leg.rank >= winner.rank and not took_advice
