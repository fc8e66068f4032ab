"""What `store restore` leaves on an empty disk, for the founding of a new store to start from.

The seed has each stream's configuration and the tables' keys. The logs' messages are not written to the store
again: they wait in `DISK/archive`, and are read from there under their old numbers.
"""

import asyncio
import shutil
import time
from bisect import bisect_left
from itertools import accumulate
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from lanternfall.cluster.store.archive import shelf
from lanternfall.cluster.store.disk import has_data
from lanternfall.cluster.store.replicas import keep_s_of
from lanternfall.config.errors import InputError
from lanternfall.runtime.archive import Message
from lanternfall.runtime.process import sync_directory, write_atomically
from lanternfall.runtime.store import (
    FOUNDING_TABLE,
    TIMEOUT_S,
    StoreAway,
    StoreConnection,
    length_header,
    open_stream,
)
from lanternfall.runtime.store_connection import until_answered

FORMAT_VERSION = 1
_FILE = "seed"
_TTL = "Nats-TTL"
_AT_FIRST, _MOST_KEYS, _MOST_BYTES = 16, 2048, 2**19


class Seed(Struct):
    version: int
    configs: list[dict[str, Any]]
    keys: list[Message]


def is_present(disk: Path) -> bool:
    return (disk / _FILE).exists()


def write(disk: Path, configs: list[dict[str, Any]], keys: list[Message]) -> None:
    """Puts a restore that has been merged in the place of any earlier one."""
    discard(disk)
    shutil.rmtree(disk / shelf.FOLDER / shelf.RESTORING, ignore_errors=True)
    shelf.rename_if_present(disk, shelf.MERGING, shelf.RESTORING)
    write_atomically(disk / _FILE, msgspec.msgpack.encode(Seed(FORMAT_VERSION, configs, keys)), durably=True)


def require_no_unfinished_restore(disk: Path) -> None:
    """Otherwise an empty store would be founded, and what it took could never be merged with the sources."""
    has_begun = any((disk / shelf.FOLDER / each).exists() for each in (shelf.MERGING, shelf.RESTORING))
    if has_begun and not (is_present(disk) or has_data(disk)):
        raise InputError(
            f"a restore onto {disk} did not finish; run `store restore` again, or empty that folder"
        )


async def plant(connection: StoreConnection, disk: Path) -> None:
    """Makes the streams and writes the keys, trying until the store takes them. It may be done again."""
    try:
        seed = msgspec.msgpack.decode((disk / _FILE).read_bytes(), type=Seed)
    except msgspec.DecodeError:
        raise InputError(f"{disk / _FILE} is damaged; empty {disk}, and run `store restore` again") from None
    for is_first in (True, False):
        configs = (each for each in seed.configs if (each["name"] == FOUNDING_TABLE) == is_first)
        await asyncio.gather(*(until_answered(open_stream, connection, each) for each in configs))
    at, count = 0, _AT_FIRST
    while keys := seed.keys[
        at : at + count
    ]:  # As many at once as the store confirms well within a call's time.
        starts = accumulate((len(key.body) for key in keys[:-1]), initial=0)
        keys, began_s = keys[: bisect_left(list(starts), _MOST_BYTES)], time.monotonic()
        await asyncio.gather(*(until_answered(_put, connection, key) for key in keys))
        is_quick = time.monotonic() - began_s < TIMEOUT_S / 4
        at, count = at + len(keys), min(2 * len(keys), _MOST_KEYS) if is_quick else max(count // 2, _AT_FIRST)


def finish(disk: Path) -> None:
    """Call once the store that was planted is sealed."""
    if is_present(disk):
        shelf.rename_if_present(disk, shelf.RESTORING, shelf.RESTORED)
        discard(disk)


def discard(disk: Path) -> None:
    (disk / _FILE).unlink(missing_ok=True)
    sync_directory(disk)


async def _put(connection: StoreConnection, key: Message) -> None:
    """A key that expires gets its whole time again, since this machine's clock may be wrong."""
    keep_s = keep_s_of(key.headers)
    headers = length_header(key.body) | ({_TTL: f"{keep_s}s"} if keep_s else {})
    if "error" in await connection.ask(key.subject, key.body, headers):
        raise StoreAway
