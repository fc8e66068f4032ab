"""Between API servers: what has become of a request, before the store knows or while it is away; and the time."""

from typing import Annotated

from msgspec import Meta

from lanternfall.protocol.messages_base import Id, Message, Quantity


class AskOutcome(Message):
    question: Id
    request_id: Annotated[str, Meta(max_length=64)]
    from_disk: bool  # The store is away, so answer only once the records would survive a power cut.
    from_ms: Id = 0  # With the next, the time in which the request could be served.
    until_ms: Id = 0


class TellOutcome(Message):
    question: Id
    records: bytes  # Empty if the request was never here.
    unused: Quantity = 0.0  # Fields go by position, and earlier releases send a number here.
    is_complete: bool = False  # All that the teller wrote in that time is here, or in the store.


class AskTime(Message):
    asked_s: Quantity  # On the asker's monotonic clock.


class TellTime(Message):
    asked_s: Quantity
    wall_s: Quantity
