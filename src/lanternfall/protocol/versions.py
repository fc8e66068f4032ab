"""The version of the wire protocol, and the kinds of message that it has.

A message is an array: its tag, and then its fields in order. An older node skips a kind that it does not know, and
fields beyond those that it knows. So a release may add a kind, or a last field with a default, and must work with
peers that ignore it. To change anything else, one release adds the new form and raises `VERSION`. The next drops
the old form, and raises `OLDEST_VERSION` to match. `tests/protocol/test_schema.py` refuses any other change.
"""

from typing import Any, Union

import msgspec
from msgspec import Struct

from lanternfall.protocol import (
    attempts,
    cells,
    control,
    links,
    members,
    peers,
    pieces,
    records,
    serving,
    settings,
    sizing,
    tenants,
    trunks,
)
from lanternfall.protocol.message import Message

VERSION = 4
OLDEST_VERSION = 4

_MODULES = (
    serving,
    attempts,
    control,
    cells,
    links,
    sizing,
    settings,
    peers,
    pieces,
    records,
    tenants,
    members,
    trunks,
)


def all_kinds() -> list[type[Message]]:
    """Every kind of message that nodes exchange."""
    return [
        kind
        for module in _MODULES
        for kind in vars(module).values()
        if isinstance(kind, type) and issubclass(kind, Message) and kind.__module__ == module.__name__
    ]


def message_decoder() -> msgspec.msgpack.Decoder[Message]:
    kinds: Any = Union[tuple(all_kinds())]  # noqa: UP007
    return msgspec.msgpack.Decoder(kinds)


class _Tagged(Struct, array_like=True):
    tag: str


_TAGS = frozenset(kind.__struct_config__.tag for kind in all_kinds())


def is_of_a_newer_kind(encoded: bytes | memoryview) -> bool:
    """Whether these bytes are a well-formed message whose tag this release does not know."""
    try:
        return msgspec.msgpack.decode(encoded, type=_Tagged).tag not in _TAGS
    except (ValueError, RecursionError):
        return False
