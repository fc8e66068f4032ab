"""Bounds the memory of a store node whose disk is slower than its peers'.

A leader waits only for a majority, and NATS queues without limit the entries that a follower has yet to write. So
once they take much memory, the pacer cuts the node off until it has written them. It then fetches the rest at its
own pace.
"""

import os
import signal
from contextlib import suppress
from typing import NoReturn

import psutil

from lanternfall.cluster.store.server import KEEPER_USER, StoreSite
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection

MAX_SERVER_BYTES = 3 * 2**29  # With its helpers, that is about half of the chart's limit.
_BURST_BYTES = 2**29  # A server that is large for another reason, such as its caches, may grow by this much.
_MANY_ENTRIES = 200
_LOOK_S = 1.0


async def keep_bounded(site: StoreSite, server_pid: int) -> NoReturn:
    server = psutil.Process(server_pid)
    connection = site.local_connection(site.own_address, KEEPER_USER)
    is_cut_off, limit_bytes = False, MAX_SERVER_BYTES
    async with connection.kept():
        while True:
            await rest(_LOOK_S)
            size_bytes = server.memory_info().rss
            if is_cut_off or size_bytes > MAX_SERVER_BYTES - _BURST_BYTES:
                with suppress(StoreAway):
                    if await _unwritten_entries(connection) > (0 if is_cut_off else _MANY_ENTRIES):
                        is_cut_off |= size_bytes > limit_bytes
                    else:
                        is_cut_off, limit_bytes = False, max(MAX_SERVER_BYTES, size_bytes + _BURST_BYTES)
            if is_cut_off:
                os.kill(site.pacer_pid, signal.SIGUSR1)


async def _unwritten_entries(connection: StoreConnection) -> int:
    reply = await connection.ask(f"$SYS.REQ.SERVER.{connection.client.server_id}.IPQUEUESZ", b"")
    queues = reply.get("data", {})
    return sum(
        queue["pending"] + queue.get("in_progress", 0)
        for name, queue in queues.items()
        if name.endswith("appendEntry")
    )
