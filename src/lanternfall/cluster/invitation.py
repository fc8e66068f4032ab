"""What the store tells a node that starts alone: all that it needs, besides the secret.

Under `up` the world writes it, with the places of the emulated links. With a store that someone else runs,
`publish` does, and the layout is bare: nodes dial each other directly.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from lanternfall.api.tokenizer import load_tokenizer
from lanternfall.cluster.layout import Layout
from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet
from lanternfall.runtime.files import read_if_present, write_if_room
from lanternfall.runtime.rest import rest
from lanternfall.runtime.station import CONTROL_TABLE
from lanternfall.runtime.store import Connection, StoreAway, Table
from lanternfall.runtime.tls import Tls

T = TypeVar("T")

INVITATION_KEY = "invitation"
_AWAIT_STORE_S, _AWAIT_NEWER_S, _AWAIT_ELECTION_S = 20.0, 10.0, 60.0


class Invitation(Struct):
    layout: Layout
    alphabet: bytes


def publish(fleet: Fleet, stores: Sequence[str], secret: bytes, tls: Tls | None) -> None:
    """Returns once a majority has it on disk. Nodes read it when they start."""
    alphabet = load_tokenizer(fleet.tokenizer).alphabet.tobytes()
    content = msgspec.msgpack.encode(Invitation(Layout(fleet, (), (), (), {}), alphabet))

    async def write(table: Table) -> int:
        entry = await table.get(INVITATION_KEY)
        if entry.value and _decode(entry.value).layout.nodes:
            raise InputError("that store belongs to `lanternfall up`, which publishes its own fleet")
        return await table.put(INVITATION_KEY, content, revision=entry.revision)

    if not asyncio.run(_insist(Connection(stores, secret, fleet.stores, tls), write, _AWAIT_ELECTION_S)):
        raise InputError(
            f"--store {','.join(stores)}: no store of {fleet.stores} nodes there takes writes with this secret"
        )


def fetch(stores: Sequence[str], secret: bytes, tls: Tls | None, copy: Path) -> Invitation:
    """From the store, which gets time for an election; or else as it was last time."""

    async def read(table: Table) -> bytes:
        return (await table.get(INVITATION_KEY)).value

    saved = read_if_present(copy)
    within_s = _AWAIT_NEWER_S if saved else _AWAIT_STORE_S
    content = asyncio.run(_insist(Connection(stores, secret, 1, tls), read, within_s)) or saved
    if not content:
        raise InputError(
            f"--store {','.join(stores)}: no store there answers to this secret, or no fleet is published in it"
        )
    write_if_room(copy, content, durably=True)
    return _decode(content)


async def _insist(connection: Connection, act: Callable[[Table], Awaitable[T]], within_s: float) -> T | None:
    try:
        async with connection.kept(), asyncio.timeout(within_s):
            while True:
                with suppress(StoreAway):
                    if answer := await act(Table(connection, CONTROL_TABLE)):
                        return answer
                await rest(0.1)
    except TimeoutError:
        return None


def _decode(content: bytes) -> Invitation:
    try:
        return msgspec.msgpack.decode(content, type=Invitation)
    except msgspec.DecodeError as error:
        raise InputError(f"the published fleet is from another release: {error}") from None
