"""Keeps the last eighth of each partition's live log free of new facts.

A log is trimmed only as far as the archives have room, and they drop only what has been settled. If facts could
fill it, their verdicts would be refused, and nothing would ever be dropped. So recorders and writers stop short,
and the facts wait on the recorders' disks. Marks, and all that settlers append, may use the rest.

The store has no such limit of its own, so each node asks how full a partition is. It then appends only its
*allowance* before it asks again. An answer cannot count an entry that is still on its way, so that entry also
spends the next allowance. All nodes' allowances together are less than the room that is kept.
"""

import asyncio
import logging
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf

from lanternfall.records.jetstream import MIN_LIVE_BYTES, StoreLog, stream_name
from lanternfall.records.log import PARTITIONS, Kind, partition_of
from lanternfall.runtime.store import StoreAway, StoreConnection

log = logging.getLogger(__name__)

_KEPT = 1 / 8


@dataclass
class _Allowance:
    granted_bytes: float = 1  # A node's first entry does not wait for an answer.
    spent_bytes: int = 0
    landed_bytes: int = 0  # Those of the spent bytes whose appends have ended.
    landing: asyncio.Event = field(default_factory=asyncio.Event)
    renewal: asyncio.Task[bool] | None = None  # Gives whether there is room.

    def covers(self, size_bytes: int) -> bool:
        """An entry that is larger than the whole allowance goes alone."""
        return self.granted_bytes > 0 and not (
            self.spent_bytes and self.spent_bytes + size_bytes > self.granted_bytes
        )

    def is_all_on_its_way(self) -> bool:
        """Asking again would then free none of it."""
        is_asking = self.renewal and not self.renewal.done()
        return self.granted_bytes > 0 and not self.landed_bytes and not is_asking


class FactLog(StoreLog):
    def __init__(
        self,
        connection: StoreConnection,
        size_bytes: int = MIN_LIVE_BYTES,
        bytes_per_s: float = inf,
        *,
        share: float,
    ) -> None:
        """`share` is the most of the kept room that this node may take before it learns that the rest is full."""
        super().__init__(connection, size_bytes, bytes_per_s)
        self._store = connection
        self._share = share
        self._allowances = [_Allowance() for _ in range(PARTITIONS)]

    async def _append_message(self, kind: Kind, page: int, message: bytes) -> int:
        if kind is not Kind.FACTS:
            return await super()._append_message(kind, page, message)
        allowance = self._allowances[partition_of(page)]
        await self._spend(partition_of(page), len(message))
        try:
            return await super()._append_message(kind, page, message)
        finally:
            allowance.landed_bytes += len(message)
            allowance.landing.set()

    async def _spend(self, partition: int, size_bytes: int) -> None:
        """It asks once half is spent, so that an append seldom waits for the answer."""
        allowance = self._allowances[partition]
        while not allowance.covers(size_bytes):
            if allowance.is_all_on_its_way():
                allowance.landing.clear()
                await allowance.landing.wait()
            elif not await asyncio.shield(self._renewal(partition)):
                raise StoreAway
        allowance.spent_bytes += size_bytes
        if 2 * allowance.spent_bytes >= allowance.granted_bytes:
            self._renewal(partition)

    def _renewal(self, partition: int) -> asyncio.Task[bool]:
        allowance = self._allowances[partition]
        if not allowance.renewal or allowance.renewal.done():
            allowance.renewal = asyncio.create_task(self._renew(partition))
        return allowance.renewal

    async def _renew(self, partition: int) -> bool:
        allowance = self._allowances[partition]
        landed_bytes = allowance.landed_bytes
        with suppress(StoreAway):
            info = await self._store.ask(f"$JS.API.STREAM.INFO.{stream_name(partition)}", b"")
            # A stream may take writes while the store cannot describe it. The last answer then stands.
            if "error" not in info:
                size_bytes = info["config"]["max_bytes"]
                room_bytes = (1 - _KEPT) * size_bytes - info["state"]["bytes"]
                if room_bytes <= 0 < allowance.granted_bytes:
                    log.warning("the record log takes no facts until more of it is settled and archived")
                allowance.granted_bytes = min(room_bytes, self._share * _KEPT * size_bytes)
            allowance.spent_bytes -= landed_bytes
            allowance.landed_bytes -= landed_bytes
            return allowance.granted_bytes > 0
        return False
