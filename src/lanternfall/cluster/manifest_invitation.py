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

from lanternfall.cluster.layout import Layout
from lanternfall.config.fleet_errors import InputError
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process_files import read_if_present, write_if_room
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from lanternfall.runtime.tls import Tls

T = TypeVar("T")

BOOTSTRAP_KEY = "invitation"
_AWAIT_BOOTSTRAP_S, _AWAIT_NEWER_S = 20.0, 10.0
_CHECK_S, _RETRY_S = 30.0, 0.25


class BootstrapConfig(Struct):
    layout: Layout
    alphabet: bytes
    serial: int = 0  # Of the live settings in its fleet.


async def keep_published(table: Table, bootstrap: BootstrapConfig) -> None:
    content, written = msgspec.msgpack.encode(bootstrap), 0
    while True:
        try:
            if not written or (await table.get(BOOTSTRAP_KEY)).revision != written:
                written = await table.put(BOOTSTRAP_KEY, content)
            await rest(_CHECK_S)  # The store may lose every disk, and the bootstrap config with them.
        except StoreAway:
            await rest(_RETRY_S)


def fetch(stores: Sequence[str], secret: bytes, tls: Tls | None, copy: Path) -> BootstrapConfig:
    """From the store, which gets time for an election; or else as it was last time."""

    async def read(table: Table) -> bytes:
        return (await table.get(BOOTSTRAP_KEY)).value

    saved = read_if_present(copy)
    within_s = _AWAIT_NEWER_S if saved else _AWAIT_BOOTSTRAP_S
    content = asyncio.run(insist(StoreConnection(stores, secret, 1, tls), read, within_s)) or saved
    if not content:
        raise InputError(
            f"--store {','.join(stores)}: no store there answers to this secret, or no fleet is published in it"
        )
    write_if_room(copy, content, durably=True)
    return decode_bootstrap(content)


async def insist(
    connection: StoreConnection, act: Callable[[Table], Awaitable[T | None]], within_s: float
) -> T | None:
    """Repeats `act` on the control table until it gives something true, or the time is up."""
    try:
        async with connection.kept(), asyncio.timeout(within_s):
            while True:
                with suppress(StoreAway):
                    if answer := await act(Table(connection, CONTROL_TABLE)):
                        return answer
                await rest(0.1)
    except TimeoutError:
        return None


def decode_bootstrap(content: bytes) -> BootstrapConfig:
    try:
        return msgspec.msgpack.decode(content, type=BootstrapConfig)
    except msgspec.DecodeError as error:
        raise InputError(f"the published fleet is from another release: {error}") from None
