"""The one rule that turns a request's facts into its status and usage.

Look-ups, resumes and the settler all apply it. It is a function of the set of facts, so their order and any
repeats make no difference.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.records.facts import Fact, Resumes

Status = Literal["completed", "failed", "cancelled", "unknown"]


class Outcome(Struct, frozen=True, gc=False):
    status: Status
    completion_tokens: int
    is_in_doubt: bool  # A missing end or a rival reply could change the status or the usage.
    deciding: Fact  # The leg whose plan, cache hit and reason are reported.
    legs: tuple[Fact, ...]  # The last fact of every recorded leg, by rank.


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


def outcome(facts: Iterable[Fact]) -> Outcome:
    """Decides what one request's facts add up to, if none is missing. There must be at least one."""
    recorded = tuple(legs_of(facts))
    legs = standing(with_first_leg(list(recorded)))
    completions = [leg for leg in legs if leg.ending == "completed"]
    # An open first leg cannot change a completion, since the client left it for the leg that completed.
    lowest_that_matters = max(latest_rank(legs), 1 if completions else 0)
    lacks_an_end = any(not leg.ending and leg.rank >= lowest_that_matters for leg in legs)
    if completions:
        winner = min(completions, key=lambda leg: (leg.position, -leg.rank))
        is_in_doubt = winner.resumes is Resumes.ANY_REPLY and (lacks_an_end or _has_rival(winner, legs))
        return Outcome("completed", winner.position, is_in_doubt, winner, recorded)
    furthest = max(leg.position for leg in legs)
    last = max(reversed(legs), key=lambda leg: (leg.rank, leg.ending or ""))
    status: Status = "unknown" if lacks_an_end or not last.ending else last.ending
    return Outcome(status, furthest, status == "unknown", last, recorded)


def _has_rival(winner: Fact, legs: list[Fact]) -> bool:
    """Whether the client may have had more tokens, another reply or an error in place of this completion."""
    return any(leg.position > winner.position for leg in legs) or any(
        leg.branch not in (winner.branch, None) or (leg.is_latest and leg.is_last_word)
        for leg in legs
        if leg.rank >= winner.rank
    )
