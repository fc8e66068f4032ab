"""Reads from the store what an archive lacks of a table."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from lanternfall.cluster.store.archive.local import read_own_table
from lanternfall.runtime.archive import BULK_BYTES, LiveLog, LiveState, Message
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import TIMEOUT_S, StoreAway

T = TypeVar("T")

# For each batch NATS goes through every key, which takes 0.3 s after five years. So batches are large.
TABLE_BATCH_BYTES = 4 * BULK_BYTES
_TRIES = 4
_MANY_WRITES = 200_000  # So many are read from the node's own files, which is quicker than to ask NATS.


async def read_keys(
    live: LiveLog,
    node_disk: Path,
    after: int,
    state: LiveState,
    between_batches: Callable[[], Awaitable[None]],
) -> tuple[list[Message], int]:
    """Returns every key that was past that revision at one moment, in order, and the table's last revision then.

    A key that is written meanwhile moves to the end, and the nearest replica may be behind. So only the leader
    can say that nothing is left. A whole table may take minutes, so one failed call does not waste all before it.
    """

    async def patiently(call: Callable[..., Awaitable[T]], *arguments: int) -> T:
        for _ in range(_TRIES - 1 if latest else 0):
            with suppress(StoreAway):
                return await call(*arguments)
            await rest(TIMEOUT_S)
        return await call(*arguments)

    latest: dict[str, Message] = {}
    through, end = after, state.last
    if state.last - max(after, state.first) > _MANY_WRITES and not state.config.get("allow_msg_ttl"):
        files = read_own_table(node_disk, state.config["name"], after)
        while (own := await asyncio.to_thread(next, files, None)) is not None:
            latest |= {message.subject: message for message in own}
            through = max([through, *(message.seq for message in own)])
            with suppress(OSError):
                await between_batches()
    while True:
        messages, pending = await patiently(live.read, through)
        if not messages:
            if not (found := await live.from_leader(through + 1, or_later=True)):
                break
            messages, pending = [found], 1
        latest |= {message.subject: message for message in messages}
        through = messages[-1].seq
        if not pending and through >= end:
            break
        with suppress(OSError):  # The flush reports it.
            await between_batches()
        end = (await patiently(live.state)).last
    return sorted(latest.values(), key=lambda message: message.seq), max(through, state.last)
