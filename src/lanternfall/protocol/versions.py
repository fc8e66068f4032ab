"""The kinds of message that this release can read."""

from lanternfall.protocol import control, links, peers, serving, settings, sizing
from lanternfall.protocol.message import Message

_MODULES = (serving, control, links, sizing, settings, peers)


def all_kinds() -> list[type[Message]]:
    """Every kind of message that nodes exchange, for building a decoder."""
    return [
        kind
        for module in _MODULES
        for kind in vars(module).values()
        if isinstance(kind, type) and issubclass(kind, Message) and kind.__module__ == module.__name__
    ]
