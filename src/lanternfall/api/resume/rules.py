"""What a checked resume may do, as a pure function of its request's facts.

On engines that do not repeat themselves, an event id covers only the tokens up to its event. Other connections may
have been sent more, and the client may have those too. So the reply must agree with every leg that still stands.
"""

from dataclasses import dataclass
from enum import Enum, auto

from msgspec.structs import replace

from lanternfall.api.resume.ids import Outline, ResumeToken
from lanternfall.protocol.attempts import is_first
from lanternfall.records.facts import Fact
from lanternfall.records.outcome import (
    latest_rank,
    legs_of,
    outcome,
    standing,
    winning_completion,
    with_first_leg,
)


class Refusal(Enum):
    OVERTAKEN = auto()  # Its client has since sent another try, which was latest or was told of a failure.
    UNSETTLED = auto()  # Open legs may be sending tokens that no one pod can hand over. They may yet end.


@dataclass(frozen=True)
class Attach:
    """The attempt to go on with. If its pod no longer has it, it may be made again only where `is_sure`."""

    attempt: int
    branch: int
    outline: Outline
    sent: frozenset[tuple[int, int]]  # The position and digest of each leg that the reply must begin with.
    is_sure: bool  # No client can have more than those.
    has_ended: bool  # Nothing new may be added to them.
    completion: Fact | None  # One whose kept reply may be sent, if that begins with all of `sent`.


def decide(facts: list[Fact], own: Fact, token: ResumeToken, *, says_latest: bool) -> Attach | Refusal:
    """`facts` is a complete view. `says_latest` is the client's word that it has nothing beyond its event."""
    others = [leg for leg in standing(with_first_leg(_legs([*facts, own]))) if leg.leg != own.leg]
    open_legs = [] if says_latest else [leg for leg in others if not leg.ending]
    source = token.stem.attempt
    # A first leg that is not on record has not moved, or its move would be.
    numbers = [source.number if source else None, *(leg.attempt for leg in others)]
    first = next((number for number in numbers if number is not None and is_first(number)), 0)
    open_attempts = {leg.attempt if leg.scheduler else first for leg in open_legs} - {None}
    completion = winning_completion(others)
    # Repeating a reply that is over takes nothing from a later try, and changes no record.
    is_repeat = completion and source and source.branch == completion.branch
    if own.rank < latest_rank(facts) and not (is_repeat and all(leg.ending for leg in others)):
        return Refusal.OVERTAKEN
    if has_last_word(facts, own):
        return Refusal.OVERTAKEN
    candidates = [(source.number if source else 0, source.branch if source else 0, token.stem.plan)]
    for leg in sorted(others, key=lambda leg: (leg is completion, leg.position, leg.rank)):
        if leg.attempt is not None and leg.plans and (leg.position >= token.position or not leg.ending):
            candidates.append((leg.attempt, leg.branch or 0, _outline_of(leg)))
    if not (candidates := [each for each in candidates if open_attempts <= {each[0]}]):
        return Refusal.UNSETTLED
    sent = [
        (leg.position, leg.digest) for leg in others if leg.position > token.position or leg is completion
    ]
    has_failed = not says_latest and any(leg.ending == "failed" for leg in others)
    has_ended = has_failed or completion is not None
    if completion and not open_attempts <= {completion.attempt}:
        completion = None
    return Attach(*candidates[-1], frozenset(sent), not open_legs, has_ended, completion)


def has_last_word(facts: list[Fact], own: Fact) -> bool:
    """Whether a try that its client may have sent after this one was told that the request had failed.

    Uncounted tries from one event have one rank. Of those, only a latest one has the last word, since the error
    of another may advise its client to try again as latest.
    """
    others = [leg for leg in standing(_legs([*facts, own])) if leg.leg != own.leg]
    return not winning_completion(others) and any(
        leg.is_last_word and leg.rank + leg.is_latest > own.rank for leg in others
    )


def is_superseded(facts: list[Fact], own: Fact) -> bool:
    """Whether a later resume, which is held to none of this one's tokens, may complete another reply."""
    legs = legs_of([*facts, own])
    later = legs[[leg.leg for leg in legs].index(own.leg) + 1 :]
    return any(
        leg.ending in (None, "completed") and (leg.is_latest or leg.branch not in (None, own.branch))
        for leg in later
    )


def repeat_of_completion(facts: list[Fact], own: Fact, token: ResumeToken) -> Attach | None:
    """Returns a completion to repeat to a client that has nothing beyond its event. The view may be partial."""
    completion = winning_completion(standing([leg for leg in _legs(facts) if leg.leg != own.leg]))
    if not completion:
        return None
    outline = _outline_of(completion) if completion.plans else token.stem.plan
    sent = frozenset([(completion.position, completion.digest)])
    return Attach(completion.attempt or 0, completion.branch or 0, outline, sent, True, True, completion)


def settled_hit(facts: list[Fact], own: Fact) -> int | None:
    """Returns the cache hit that will be billed if this resume completes, unless another leg may do so first."""
    others = [leg for leg in legs_of(facts) if leg.leg != own.leg]
    if not all(leg.ending for leg in others):
        return None
    return outcome([*others, replace(own, ending="completed")]).cached_tokens


def _legs(facts: list[Fact]) -> list[Fact]:
    """A reply whose connection broke just before its ending is whole all the same, and a resume is owed it."""
    return legs_of(fact for fact in facts if not (fact.is_unsent and fact.ending == "cancelled"))


def _outline_of(leg: Fact) -> Outline:
    plan = leg.plans[-1]
    return Outline(plan.prefill_pod, plan.decode_pod, plan.transport, plan.reason, plan.number)
