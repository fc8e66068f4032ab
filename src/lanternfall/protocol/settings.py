"""The messages by which nodes pass live settings to each other."""

from lanternfall.protocol.message import Id, Message


class AskSettings(Message, tag="AskSettings"):
    """To a few peers, in case the asker is cut off from the store, or the store has gone back."""

    serial: Id  # Of the newest tenants and objectives that it has seen.
    checksum: Id = 0  # Of those that it has a part of,
    offset: Id = 0  # and how much.
    checks_keys: bool = True  # If not, a long list of tenants is left out of the answer.


class TellSettings(Message, tag="TellSettings"):
    """A piece of newer ones, as they were published. The whole might be more than a link lets through at once."""

    piece: bytes
    checksum: Id
    offset: Id
    size_bytes: Id
