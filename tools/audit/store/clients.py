"""The load at each store node: new keys and bills, a fight over one key, appends to the log, and reads."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

from lanternfall.config.fleet import Fleet
from lanternfall.records.facts import body_of
from lanternfall.records.jetstream import StoreLog, UsageTable, live_bytes
from lanternfall.records.log import Kind
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, Table
from tools.audit.store.history import History, Read, Write, marks_in

TABLE = "audit"
_GAP_S = 0.08


async def keep_working(node: int, connection: StoreConnection, fleet: Fleet, history: History) -> None:
    table, log = Table(connection, TABLE), StoreLog(connection, live_bytes(fleet))
    usage = UsageTable(connection)

    async def put() -> None:
        write = history.send("put")
        await confirm(write, table.put(write.mark, b""))

    async def bill() -> None:
        write = history.send("bill")
        await confirm(write, usage.put(f"{TABLE}.{write.mark}", b"1", revision=0))

    async def swap() -> None:
        entry = await table.get("contested")
        write = history.send("swap", replaces=min(marks_in(entry.value), default=None))
        await confirm(write, table.put("contested", write.mark.encode(), revision=entry.revision))

    async def append() -> None:
        write = history.send("append")  # To a page of its own, since what is on a page is compressed.
        await confirm(write, log.append(Kind.FACTS, int(write.mark, 16), body_of([])))

    async def read() -> None:
        """Half the time the newest write of some kind, and otherwise any."""
        if not history.newest:
            return
        newest = history.writes[random.choice(list(history.newest.values()))]
        write, sent_s = random.choice([newest, random.choice(history.writes)]), time.time()
        if not write.confirmed_s:
            return
        if write.kind == "append":
            is_there = (await log.read_page(Kind.FACTS, int(write.mark, 16))).entries
            saw = write.number if is_there else None
        elif write.kind == "put":
            saw = write.number if (await table.get(write.mark)).revision else None
        elif write.kind == "bill":
            saw = write.number if (await usage.get(f"{TABLE}.{write.mark}")).revision else None
        else:
            saw = min(marks_in((await table.get("contested")).value), default=None)
        history.reads.append(Read(write.number, node, sent_s, time.time(), saw))

    async def confirm(write: Write, call: Awaitable[int]) -> None:
        if sequence := await call:
            write.sequence, write.confirmed_s = sequence, time.time()
            history.newest[write.kind] = write.number

    async def repeat(act: Callable[[], Awaitable[None]]) -> None:
        while True:
            with suppress(StoreAway):
                await act()
            await rest(_GAP_S)

    await asyncio.gather(*map(repeat, (put, bill, swap, append, read, read)))
