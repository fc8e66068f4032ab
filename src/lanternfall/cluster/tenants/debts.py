"""Keeps the levels of tenants' limits on tokens on disk, so that no restart forgives a debt.

Only the wall clock outlasts a restart. If that was set back, the time for which no scheduler ran is not credited.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import msgspec

from lanternfall.cluster.handover import port_owner
from lanternfall.protocol.message import Seconds
from lanternfall.protocol.tenants import TokenLimit
from lanternfall.runtime.process import write_atomically
from lanternfall.scheduler.admission.token_buckets import TokenBuckets

_SUFFIX = ".debts"
_SAVE_EVERY_S = 1.0


class _Levels(msgspec.Struct):
    saved_at: float  # Unix time.
    used_s: dict[TokenLimit, Seconds]


@asynccontextmanager
async def keeping_debts(buckets: TokenBuckets, folder: Path, scheduler: str) -> AsyncIterator[None]:
    """Starts from the latest levels of any process at that scheduler's port, and saves them until it is left."""
    if saved := await asyncio.to_thread(_latest, folder, port_owner(scheduler)):
        age_s = max(time.time() - saved.saved_at, 0.0)
        buckets.catch_up({limit: used_s - age_s for limit, used_s in saved.used_s.items()})
    left = asyncio.Future[None]()
    saving = asyncio.create_task(_keep_saving(buckets, folder / f"{scheduler}{_SUFFIX}", left))
    try:
        yield
        left.set_result(None)
        await asyncio.wait([saving], timeout=_SAVE_EVERY_S)
    finally:
        saving.cancel()


def _latest(folder: Path, owner: str) -> _Levels | None:
    found = []
    for path in folder.glob(f"*{_SUFFIX}"):
        if port_owner(path.stem) == owner:
            with suppress(OSError, ValueError):  # Other schedulers know the levels too.
                found.append(msgspec.msgpack.decode(path.read_bytes(), type=_Levels))
    return max(found, key=lambda levels: levels.saved_at, default=None)


async def _keep_saving(buckets: TokenBuckets, path: Path, left: asyncio.Future[None]) -> None:
    may_list_any, is_last = True, False
    while not is_last:
        is_last = bool((await asyncio.wait([left], timeout=_SAVE_EVERY_S))[0])
        levels = _Levels(time.time(), buckets.emptiest())
        if levels.used_s or may_list_any:
            with suppress(OSError):
                await asyncio.to_thread(write_atomically, path, msgspec.msgpack.encode(levels))
                may_list_any = bool(levels.used_s)
