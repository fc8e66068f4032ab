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
    is_last: bool = False  # Its process then exited, and its last report may not have arrived.

    def used_now_s(self) -> dict[TokenLimit, float]:
        age_s = max(time.time() - self.saved_at, 0.0)
        return {limit: used_s - age_s for limit, used_s in self.used_s.items()}


class _Files:
    """Those of the processes at one port."""

    def __init__(self, folder: Path, scheduler: str) -> None:
        self.own = folder / f"{scheduler}{_SUFFIX}"
        self._read_ns: dict[Path, int] = {}

    def read_changed(self, but: Path | None = None) -> list[_Levels]:
        found = []
        for path in self.own.parent.glob(f"*{_SUFFIX}"):
            if path != but and port_owner(path.stem) == port_owner(self.own.stem):
                with suppress(OSError, ValueError):  # Other schedulers know the levels too.
                    if self._read_ns.get(path) != (changed_ns := path.stat().st_mtime_ns):
                        self._read_ns[path] = changed_ns
                        found.append(msgspec.msgpack.decode(path.read_bytes(), type=_Levels))
        return found


@asynccontextmanager
async def keeping_debts(buckets: TokenBuckets, folder: Path, scheduler: str) -> AsyncIterator[None]:
    """Starts from the latest levels of any process at that scheduler's port, and saves them until it is left."""
    files, left = _Files(folder, scheduler), asyncio.Future[None]()
    if saved := await asyncio.to_thread(files.read_changed):
        buckets.catch_up(max(saved, key=lambda levels: levels.saved_at).used_now_s())
    saving = asyncio.create_task(_keep_saving(buckets, files, left))
    try:
        yield
        left.set_result(None)
        await asyncio.wait([saving], timeout=_SAVE_EVERY_S)
    finally:
        saving.cancel()


async def _keep_saving(buckets: TokenBuckets, files: _Files, left: asyncio.Future[None]) -> None:
    may_list_any, is_last = True, False
    while not is_last:
        is_last = bool((await asyncio.wait([left], timeout=_SAVE_EVERY_S))[0])
        with suppress(OSError):
            for other in await asyncio.to_thread(files.read_changed, files.own):
                if other.is_last:
                    buckets.catch_up(other.used_now_s())
            levels = _Levels(time.time(), buckets.levels(), is_last)
            if levels.used_s or may_list_any:
                content = msgspec.msgpack.encode(levels)
                await asyncio.to_thread(write_atomically, files.own, content, durably=True)
                may_list_any = bool(levels.used_s)
