"""The messages of recorders, of the schedulers that write to them and ask them, and of the fleet clock."""

from typing import Annotated

from msgspec import Meta, Struct

from lanternfall.protocol.message import Amount, Id, Message, Quantity

RequestName = Annotated[str, Meta(max_length=64)]


class PackedFact(Struct, frozen=True, array_like=True, gc=False):
    """A fact with what is needed to file it. Recorders keep it on disk in this form, and never look inside."""

    request_id: RequestName
    page: Annotated[int, Meta(ge=0)]
    packed: bytes


class SaveFacts(Message, tag="SaveFacts"):
    batch: Id  # Random, and new with each stamp.
    stamp_ms: Amount  # The fleet's time, if tokens wait for these facts. Otherwise 0.
    holders: tuple[str, ...]  # The recorders that were sent it. The first ships it, and tells the others.
    facts: list[PackedFact]


class NoteFacts(Message, tag="NoteFacts"):
    """Streams' positions, for a recorder to take only if this run of their scheduler falls silent."""

    incarnation: Id
    facts: list[PackedFact]


class FactsSaved(Message, tag="FactsSaved"):
    trio: str
    batches: list[Id]
    runs: tuple[Amount, ...]  # As in `RecorderBeat`. The word of a run that has been replaced does not count.
    is_overloaded: bool = False  # The store answers it, but it has more to ship than its quota has let it.
    is_unlisted: bool = False  # It knows of no mark of its trio in the log.


class FactsRefused(Message, tag="FactsRefused"):
    batch: Id


class FactsShipped(Message, tag="FactsShipped"):
    """A receipt: the log has those batches."""

    batches: list[Id]
    is_behind: bool = False  # The sender has more that it is about to ship, so nobody need stand in for it.
    behind_s: float | None = None  # The age of the oldest of those. It will ship no older batch.


class FactsStranded(Message, tag="FactsStranded"):
    """Clients are being told of that batch's ends, though no other region has it."""

    batch: Id


class KeepRecording(Message, tag="KeepRecording"):
    """Asks a recorder not to stop yet, since a draining scheduler may have nowhere else to save its last ends."""


class RecorderBeat(Message, tag="RecorderBeat"):
    """What a recorder tells the other two, whether or not it has caught up."""

    trio: str
    now_ms: Amount
    highest_mark_ms: Amount
    listed: tuple[str, ...]  # The recorders of the trio that it knows the log to have an open mark of.
    runs: tuple[
        Amount, ...
    ]  # In the trio's order: the number of its own run, and the highest known of the others.
    has_backlog: bool
    # The number of its own run since which it has forgotten no run of the others. 0 if it has none yet.
    remembers_from: Amount = 0
    closed: tuple[str, ...] = ()  # The recorders that it knows to have closed, whatever their disks say.
    shipped_ms: Amount | None = None  # The log has all that it had taken by then.
    asks_to_close: bool = False
    has_stopped: bool = False


class AskFacts(Message, tag="AskFacts"):
    question: Id
    request_ids: list[RequestName]


class TellFacts(Message, tag="TellFacts"):
    question: Id
    facts: list[PackedFact]  # Those that the sender has not yet seen into the log.
    mark: bytes  # Which stamps the answer speaks for, as an encoded `Mark`. Empty if it may lack some facts.
    stored_ms: Amount = 0  # The time of the newest fact or mark that it knows the log to have been given.


class AskClock(Message, tag="AskClock"):
    asked_s: Quantity  # On the asker's monotonic clock.


class TellClock(Message, tag="TellClock"):
    asked_s: Quantity
    wall_s: Quantity
    fleet_s: Quantity  # The fleet's time if the sender has settled on it, and else 0.
    floor_s: Quantity  # A time that recorders' marks have passed.
