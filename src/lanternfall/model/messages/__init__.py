"""Everything that nodes say to each other. Importing this package defines every kind of message."""

from lanternfall.model.messages import cloud, control, engines, links, outcomes, serving, status
from lanternfall.model.messages.base import Bulk, Message

__all__ = [
    "Bulk",
    "Message",
    "all_kinds",
    "cloud",
    "control",
    "engines",
    "links",
    "outcomes",
    "serving",
    "status",
]


def all_kinds(base: type[Message] = Message) -> list[type[Message]]:
    """Every concrete kind, for building a decoder."""
    return [kind for child in base.__subclasses__() for kind in all_kinds(child) or [child]]
