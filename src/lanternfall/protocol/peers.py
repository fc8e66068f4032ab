"""The messages between schedulers about single requests."""

from typing import Annotated

from msgspec import Meta

from lanternfall.protocol.message import Id, Message, Seconds, TokenCount
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.tenants import TokenLimit

MAX_UNFINISHED = 500


class AskRunning(Message, tag="AskRunning"):
    """Asks a scheduler whether it still serves a request, for which it has recorded no ending."""

    question: Id
    request_id: Annotated[str, Meta(max_length=64)]
    wants_all: bool = False  # For a roll call: the connections that have closed too.


class TellRunning(Message, tag="TellRunning"):
    question: Id
    facts: bytes  # The present state of each of its connections, as `decode_facts` reads it.
    knows_for_s: Seconds = 0.0  # In a roll call: it knows all that it did for any request that is younger.
    schedulers_crc: Id = 0  # Of the names of the schedulers that it knows.


class ClaimCompletion(Message, tag="ClaimCompletion"):
    """Tells the scheduler that accepted a request that a resume has ended it. Only metrics rest on this."""

    question: Id
    request_id: Annotated[str, Meta(max_length=64)]
    leg: Id
    has_failed: bool = False


class TellCompletion(Message, tag="TellCompletion"):
    question: Id
    leg: Id | None  # The one whose ending counts. None while the request's first connection is open.


class ClaimTokens(Message, tag="ClaimTokens"):
    """Asks a limit's arbiter whether its bucket has room for a prompt. Amounts are seconds of its refill."""

    question: Id
    limit: TokenLimit
    used_s: Seconds  # As far as the sender knows, without that prompt.
    unclaimed_s: Seconds  # The part of that which no other scheduler may have heard of.
    asked_s: Seconds


class TellTokens(Message, tag="TellTokens"):
    question: Id
    wait_s: Seconds  # Until the prompt fits, or 0 if it is granted.
    arbiter: str = ""


class KeepReply(Message, tag="KeepReply"):
    """All the tokens of a reply that is on record as completed."""

    request_id: Annotated[str, Meta(max_length=64)]
    tokens: bytes
    end: Annotated[int, Meta(ge=1, le=2)]  # `STOPPED` or `AT_LENGTH`.
    plan: tuple[str, str, str, str, int]  # Its last pods, transport, reason and number.
    attempt: Id  # As in its record.
    branch: Id
    deltas: bytes = b""  # Of a passthrough: a list of `Delta`, packed.
    residency: Residency | None = None


class AskReply(Message, tag="AskReply"):
    question: Id
    request_id: Annotated[str, Meta(max_length=64)]
    attempt: Id | None = None  # By default, whichever was kept last.


class TellReply(Message, tag="TellReply"):
    question: Id
    reply: KeepReply | None


class AskUnfinished(Message, tag="AskUnfinished"):
    """Asks for what a scheduler had of those requests' replies, if that goes well beyond these positions."""

    positions: Annotated[dict[str, TokenCount], Meta(max_length=MAX_UNFINISHED)]


class TellUnfinished(Message, tag="TellUnfinished"):
    replies: dict[str, bytes]  # By request, from their first tokens. None of them has ended.
