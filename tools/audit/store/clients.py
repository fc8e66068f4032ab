"""The load: at each store node, clients that put new keys, fight over one key, and append to the request log."""

import asyncio
import time
from collections.abc import Awaitable
from contextlib import suppress

from lanternfall.api.request_log.archive import Archive
from lanternfall.config.fleet import Fleet
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from tools.audit.store.history import History, Write, marks_in

TABLE = "audit"
_GAP_S = 0.08


async def keep_writing(connection: StoreConnection, fleet: Fleet, history: History) -> None:
    table, archive = Table(connection, TABLE), Archive(connection, fleet)

    async def put() -> None:
        write = history.send("put")
        await _confirm(write, table.put(write.mark, b""))

    async def swap() -> None:
        entry = await table.get("contested")
        write = history.send("swap", replaces=min(marks_in(entry.value), default=None))
        await _confirm(write, table.put("contested", write.mark.encode(), revision=entry.revision))

    async def append() -> None:
        write = history.send("append")  # To a page of its own, since what is on a page is compressed.
        await _confirm(write, archive.append(int(write.mark, 16), b""))

    async def repeat(kind: int) -> None:
        while True:
            with suppress(StoreAway):
                await (put, swap, append)[kind]()
            await rest(_GAP_S)

    await asyncio.gather(*map(repeat, range(3)))


async def _confirm(write: Write, call: Awaitable[int]) -> None:
    if sequence := await call:
        write.sequence, write.confirmed_s = sequence, time.time()
