"""The messages between API servers."""

from typing import Annotated

from msgspec import Meta

from lanternfall.protocol.message import Amount, Id, Message, Quantity


class AskOutcome(Message, tag="AskOutcome"):
    question: Id
    request_id: Annotated[str, Meta(max_length=64)]
    from_ms: Id  # From then to `until_ms` is when the request could have been served.
    until_ms: Id
    takes_over: bool = False  # The sender has a resume of it, so any other connection must end first.
    wants_copies: bool = False  # Also what it holds of other schedulers' records.
    shown: bytes = b""  # A completion that may be made final on this answer, so later resumes are held to it.
    is_brief: bool = False  # Of a long history, it needs only the first completion and the open connections.


class TellOutcome(Message, tag="TellOutcome"):
    question: Id
    records: bytes  # Empty if the request was never here.
    is_complete: bool  # All that the sender wrote in that time is here, or in the store.
    is_whole: bool  # All that it wrote of this request is here, so the store has nothing more from it.
    may_have_lost: bool = False  # Some of what it wrote in that time may be nowhere.
    may_have_said_final: bool = True  # In an answer to a look-up of this request.


class AskWitness(Message, tag="AskWitness"):
    """The store may list the sender as stopped, and it is about to serve a resume."""

    question: Id
    deadline_ms: Id


class Witnessed(Message, tag="Witnessed"):
    """The sender's watermark will have a gap at this moment."""

    question: Id


class KeepRecords(Message, tag="KeepRecords"):
    """A copy of request log records that the store does not have yet."""

    process: Id  # Random. The times are when they were written, on that process's monotonic clock.
    from_s: Quantity
    through_s: Quantity
    records: bytes
    calls: tuple[
        tuple[bytes, bytes], ...
    ] = ()  # The key of each call that was accepted, and its first event id.
    has_trace: bool = False  # Of a resume. The receiver's watermark must then cover these as it does its own.
    asker: Id = 0  # In answer to `AskForCopies`: its process.


class RecordsKept(Message, tag="RecordsKept"):
    process: Id
    through_s: Quantity
    is_vouched: bool = False  # Readers know to wait for the sender's watermark.


class RecordsStored(Message, tag="RecordsStored"):
    """The store has all that the process wrote until then, so the copies can go."""

    process: Id
    through_s: Quantity


class AskForCopies(Message, tag="AskForCopies"):
    """The sender has lately started, and may have lost records that the store does not have."""

    process: Id


class AskCall(Message, tag="AskCall"):
    """Whether a scheduler has accepted a call whose client heard nothing."""

    question: int
    key: bytes
    tries_before: Amount = 1


class TellCall(Message, tag="TellCall"):
    question: int
    event_id: bytes  # Empty if it has not.


class KeepReply(Message, tag="KeepReply"):
    """All the tokens of a reply that is on record as completed."""

    request_id: Annotated[str, Meta(max_length=64)]
    tokens: bytes
    end: Annotated[int, Meta(ge=1, le=2)]  # `STOPPED` or `AT_LENGTH`.
    plan: tuple[str, str, str, str]  # Its last pods, transport and reason.
    cached_tokens: Amount | None
    deltas: bytes = b""  # Of a passthrough: a list of `Delta`, packed.


class AskReply(Message, tag="AskReply"):
    question: Id
    request_id: Annotated[str, Meta(max_length=64)]


class TellReply(Message, tag="TellReply"):
    question: Id
    reply: KeepReply | None


class AskTime(Message, tag="AskTime"):
    asked_s: Quantity  # On the asker's monotonic clock.


class TellTime(Message, tag="TellTime"):
    asked_s: Quantity
    wall_s: Quantity
    fleet_s: Quantity = 0.0  # The fleet's time, if the sender has settled on it.
