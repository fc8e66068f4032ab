"""Whether a backup of the store may exist. If so it must not restore itself, since that would shut the backup out.

Each backup leaves a key. Earlier releases left none, so the lack of it proves something only of a store that
no such release has founded or run. A node whose disk one has run on keeps a mark there until the store has the key.
"""

import asyncio
from contextlib import suppress
from pathlib import Path

from lanternfall.runtime.process import rest, write_atomically
from lanternfall.runtime.store import FOUNDING_TABLE, StoreAway, StoreConnection, Table

BACKED_UP_KEY = "backed-up"
_MARK = "may-be-backed-up"
_NOTING_S, _RETRY_S = 10.0, 0.2


async def note_backups(connection: StoreConnection, within_s: float | None = _NOTING_S) -> None:
    """Gives up after that time, since a store that takes no write needs its backup all the more."""
    table = Table(connection, FOUNDING_TABLE)
    with suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            while True:
                with suppress(StoreAway):
                    if (await table.get(BACKED_UP_KEY)).revision or await table.put(BACKED_UP_KEY, b"1"):
                        return
                await rest(_RETRY_S)


def mark(disk: Path) -> None:
    write_atomically(disk / _MARK, b"", durably=True)


def is_marked(disk: Path) -> bool:
    return (disk / _MARK).exists()


async def pass_on_mark(connection: StoreConnection, disk: Path) -> None:
    if is_marked(disk):
        await note_backups(connection, within_s=None)
        (disk / _MARK).unlink(missing_ok=True)
