"""Everything that nodes say to each other. Importing this package defines every kind of message."""

from lanternfall.protocol import (
    control_messages,  # noqa: F401
    messages,  # noqa: F401
)
from lanternfall.protocol import control_messages_cloud as cloud  # noqa: F401
from lanternfall.protocol import control_messages_control as control  # noqa: F401
from lanternfall.protocol import control_messages_links as links  # noqa: F401
from lanternfall.protocol import messages_engines as engines  # noqa: F401
from lanternfall.protocol import messages_outcomes as outcomes  # noqa: F401
from lanternfall.protocol.messages_base import Message


def all_kinds(base: type[Message] = Message) -> list[type[Message]]:
    """Every concrete kind, for building a decoder."""
    return [kind for child in base.__subclasses__() for kind in all_kinds(child) or [child]]
