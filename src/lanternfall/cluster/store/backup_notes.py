"""Whether a backup of the store may exist. If so it must not restore itself, since that would shut the backup out.

Each backup leaves a key. The lack of it proves something only of a store that was founded with `NOTES_BACKUPS`.
"""

import asyncio
from contextlib import suppress

from lanternfall.runtime.store import FOUNDING_TABLE, StoreConnection, Table
from lanternfall.runtime.store_connection import until_answered

BACKED_UP_KEY = "backed-up"
_NOTING_S = 10.0


async def note_backups(connection: StoreConnection) -> None:
    """Gives up after a while, since a store that takes no write needs its backup all the more."""
    table = Table(connection, FOUNDING_TABLE)
    with suppress(TimeoutError):
        async with asyncio.timeout(_NOTING_S):
            if not (await until_answered(table.get, BACKED_UP_KEY)).revision:
                await until_answered(table.put, BACKED_UP_KEY, b"1")
