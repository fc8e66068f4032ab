"""The one rule that turns a request's facts into its status and usage.

Look-ups, resumes and the settler all apply it. It is a function of the set of facts, so their order and any
repeats make no difference.
"""

from collections.abc import Iterable, Mapping
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.records.facts import Fact, Resumes
from lanternfall.records.log import is_page_of

Status = Literal["completed", "failed", "cancelled", "unknown"]


class Outcome(Struct, frozen=True, gc=False):
    status: Status
    completion_tokens: int
    is_in_doubt: bool  # A missing end or a rival reply could change the status or the usage.
    deciding: Fact  # The leg whose plan, cache hit and reason are reported.
    legs: tuple[Fact, ...]  # The last fact of every recorded leg, by rank.
    # Every end that matters, and that will ever be recorded, was sent by then. `None` while one may yet come.
    ends_sent_by_ms: int | None = 0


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


def outcome(facts: Iterable[Fact], starts_ms: Mapping[str, int] | None = None) -> Outcome:
    """Decides what one request's facts add up to, if none is missing. There must be at least one.

    `starts_ms` says when each scheduler last started. A leg that it had open before then will never end.
    """
    recorded = tuple(legs_of(facts))
    legs = standing(with_first_leg(list(recorded)))
    winner = winning_completion(legs)
    # An open first leg cannot change a completion, since the client left it for the leg that completed.
    lowest_that_matters = max(latest_rank(legs), 1 if winner else 0)
    unended = [leg for leg in legs if not leg.ending and leg.rank >= lowest_that_matters]
    lost_by_ms = [_lost_by_ms(leg, starts_ms or {}) for leg in unended]
    ends_sent_by_ms = max(lost_by_ms, default=0) if all(lost_by_ms) else None
    if winner:
        is_in_doubt = winner.resumes is Resumes.ANY_REPLY and (bool(unended) or _has_rival(winner, legs))
        return Outcome("completed", winner.position, is_in_doubt, winner, recorded, ends_sent_by_ms)
    furthest = max(leg.position for leg in legs)
    last = _last_try([leg for leg in legs if leg.rank >= lowest_that_matters])
    # The client went on from each leg that was lost. It may have had more tokens there, so the usage is in doubt.
    has_gone_on = ends_sent_by_ms is not None and all(leg.opened_ms <= last.opened_ms for leg in unended)
    status: Status = last.ending if last.ending and has_gone_on else "unknown"
    return Outcome(status, furthest, status == "unknown" or bool(unended), last, recorded, ends_sent_by_ms)


def _last_try(legs: list[Fact]) -> Fact:
    """Returns the leg of the highest rank, unless the client left it for an earlier event and then got an error."""
    top = max(reversed(legs), key=lambda leg: (leg.rank, leg.ending or ""))
    failed_later = [leg for leg in legs if leg.ending == "failed" and leg.opened_ms > top.opened_ms]
    return failed_later[-1] if failed_later and top.ending == "cancelled" else top


def _lost_by_ms(leg: Fact, starts_ms: Mapping[str, int]) -> int:
    """Returns when the leg's scheduler started again, or 0 if it has not."""
    page = leg.request.page
    names = [leg.scheduler] if leg.scheduler else [name for name in starts_ms if is_page_of(page, name)]
    started_ms = min((starts_ms.get(name, 0) for name in names), default=0)
    return started_ms if started_ms > leg.at_ms else 0


def _has_rival(winner: Fact, legs: list[Fact]) -> bool:
    """Whether the client may have had more tokens, another reply or an error in place of this completion."""
    return any(
        leg.position > winner.position
        or (leg.ending == "completed" and leg.position != winner.position)
        or (leg.rank >= winner.rank and (leg.branch not in (winner.branch, None) or leg.is_last_word))
        for leg in legs
    )
