"""Numbers the attempts of a request whose engines may make another reply each time.

An attempt's *id* belongs to one scheduler, and changes when a resume claims it. Its *number* never changes.
Offers, claims, event ids and records all carry it, so a pod hands over only the attempt that the records name.

The offers that are made before a request is accepted count up from 0. Later ones may come from any scheduler, so
theirs are scattered over the upper half of 32 bits.
"""

from typing import Annotated

from msgspec import Meta

from lanternfall.protocol.message import Id, Message

AttemptName = tuple[str, int | None]  # A request's id and a number. `None` stands for its newest attempt.

_LATER = 2**31
AWAIT_INTERVAL_S = 1.0
KEPT_FOR_S = (
    60.0  # How long the only copy of a reply waits for a client that has left. Ours tries for as long.
)


class AwaitAttempt(Message, tag="AwaitAttempt"):
    """Tells a pod, at that interval, that a resume will claim the attempt as soon as it may."""

    request_id: Annotated[str, Meta(max_length=64)]
    attempt_number: Id


class StopRequest(Message, tag="StopRequest"):
    """Its client has left for good. A pod stops the attempt, and passes this on to that attempt's scheduler."""

    request_id: Annotated[str, Meta(max_length=64)]


def later_number(random_bits: int) -> int:
    return _LATER + random_bits % _LATER


def is_first(number: int) -> bool:
    """Whether it was offered before its request was accepted. Only one such attempt ever delivers a token."""
    return number < _LATER
