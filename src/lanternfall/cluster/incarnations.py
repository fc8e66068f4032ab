"""Gives a node that starts an incarnation above that of every earlier start under its name.

Clocks may be wrong, and a node that has just started is not yet listed. So each start claims its incarnation in the
store, by compare-and-set. Names come and go, so they share a fixed number of keys, which hold the latest claims.
"""

import asyncio
import time
import zlib
from contextlib import suppress

import msgspec

from lanternfall.cluster.manifest import StoreAccess, retry_in_store
from lanternfall.cluster.pod_lists import last_pod_incarnation
from lanternfall.runtime.members import record_in
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.store import Table

_KEYS, _CLAIMS_PER_KEY = 64, 32
_AWAIT_STORE_S = 5.0


def next_incarnation(access: StoreAccess, name: str, last: int = 0, pods_region: str = "") -> int:
    """`last` is the one on the node's disk. For a pod, a scheduler is asked too."""
    least = max(time.time_ns() // 1000, last + 1)

    async def claim_above_listed(table: Table) -> int:
        nonlocal least
        members = Table(table.connection, MEMBERS_TABLE)
        if pods_region:
            least = max(least, await last_pod_incarnation(members, name, pods_region, access) + 1)
        elif record := record_in(await members.get(name)):
            least = max(least, record.member.incarnation + 1)
        return await claim(table, name, least)

    claimed = asyncio.run(retry_in_store(access.connection(), claim_above_listed, _AWAIT_STORE_S))
    return claimed or least + time.time_ns() // 1000 % 1000  # Two that read one record must still differ.


async def claim(table: Table, name: str, least: int) -> int:
    """Returns 0 if another start came in between."""
    entry = await table.get(key := f"starts/{zlib.crc32(name.encode()) % _KEYS}")
    claims: dict[str, int] = {}
    with suppress(msgspec.DecodeError):
        claims = msgspec.json.decode(entry.value, type=dict[str, int])
    claims[name] = incarnation = max(least, claims.pop(name, 0) + 1)
    content = msgspec.json.encode(dict(list(claims.items())[-_CLAIMS_PER_KEY:]))
    return incarnation if await table.put(key, content, revision=entry.revision) else 0
