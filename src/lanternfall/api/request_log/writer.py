"""Gets this scheduler's records to the store, without ever making a request wait.

Shipping always reads from the write-ahead log, so a restart, an outage and an ordinary half second are the same
code. The write-ahead log is synced only while shipping is behind: otherwise the store's disks are about to have
it anyway.
"""

import asyncio
import logging
import time
from collections import OrderedDict
from contextlib import suppress
from itertools import islice, takewhile
from pathlib import Path

from lanternfall.api.ids_clock import FleetClock
from lanternfall.api.metrics import Metrics
from lanternfall.api.request_log import writer_spool as spool
from lanternfall.api.request_log.archive import Archive
from lanternfall.api.request_log.archive_pages import Pages
from lanternfall.api.request_log.records import Record, pack, split, unpack
from lanternfall.api.request_log.writer_coverage import WatermarkReporter
from lanternfall.protocol.node import Node
from lanternfall.runtime.process_rest import rest
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

SHIP_S = 0.5
RECENT_REQUESTS = 32_768
KEPT_REQUESTS = 100  # However old, for the dashboard's list.
RECENT_S = 90.0  # Once the store has them, records are kept only in case it is about to go away.
_MESSAGE_RECORDS = 1000
_SEGMENT_BYTES = 1024 * 1024
_MAX_UNLOGGED = 100_000  # A minute's worth at full load.
_NOTHING = (0.0, b"")


class Writer:
    def __init__(
        self, node: Node, archive: Archive, clock: FleetClock, folder: Path, metrics: Metrics
    ) -> None:
        self.wal = spool.WriteAheadLog(folder)
        self.pages = Pages(node.config.fleet, archive)
        self._recent: OrderedDict[str, tuple[float, bytes]] = OrderedDict()  # By when last written.
        self._archive, self._metrics = archive, metrics
        self._unlogged: list[bytes] = []  # What a full disk would not take.
        self._caught_up_s = time.monotonic()  # The store has all that this process wrote before then.
        self._is_shipping = True  # The latest attempt did not fail.
        self._forgotten_s = 0.0  # When the newest record that `_recent` had no room for was written.
        self.watermark = WatermarkReporter(node, archive, clock, lambda: self._caught_up_s)
        archive.on_lost_writes = self.watermark.note_loss_at_any_time
        metrics.store_writable = lambda: self.store_is_writable
        metrics.unspooled_records = lambda: len(self._unlogged)
        metrics.wal_bytes = lambda: self.wal.size_bytes
        for segment in list(self.wal.closed)[-32:]:
            for record in unpack(spool.read(segment)):
                self._remember(record.id, pack(record))

    @property
    def store_is_writable(self) -> bool:
        """The watermark is written even when there is nothing to ship, but to another stream than the records."""
        return self._archive.is_connected and self.watermark.is_reporting and self._is_shipping

    def write(self, record: Record) -> None:
        packed = pack(record)
        self._remember(record.id, packed)
        if not self.wal.append(packed):
            if len(self._unlogged) < _MAX_UNLOGGED:
                self._unlogged.append(packed)
            else:
                self._metrics.dropped_records += 1
                self.watermark.note_loss(since_s=time.monotonic())

    def recall(self, request_id: str) -> bytes:
        """A recent request's records, for readers who ask before the store knows."""
        return self._recent.get(request_id, _NOTHING)[1]

    def recalls_all_unstored(self, from_ms: int, until_ms: int) -> bool:
        """Whether each record written between those times is in the store, or can be recalled."""
        return self._forgotten_s < self._caught_up_s and not self.watermark.may_have_lost(from_ms, until_ms)

    def newest(self, requests: int) -> list[bytes]:
        return [packed for _, packed in islice(reversed(self._recent.values()), requests)]

    async def keep_shipping(self) -> None:
        prepared = False
        while True:
            try:
                if not prepared:
                    await self._archive.prepare()
                    prepared = True
                await self._ship()
                self._is_shipping = True
                if self.pages.needs_reserve and not self._archive.has_reserve:
                    with suppress(StoreAway):  # Until there is one, every request takes the common room.
                        await self._archive.prepare_reserve()
            except StoreAway:
                self._is_shipping = False
                with suppress(OSError):
                    await self._log_again()
            except OSError as error:
                log.error("the ledger's spool cannot be used: %s", error)
            await rest(SHIP_S)

    async def keep_safe(self) -> None:
        while True:
            await asyncio.sleep(SHIP_S)
            if time.monotonic() - self._caught_up_s > 1.5 * SHIP_S:
                with suppress(OSError):  # Shipping reports it.
                    if self.wal.current.size_bytes > _SEGMENT_BYTES:
                        await self.wal.roll()
                    await self.wal.sync()

    async def close(self, within_s: float) -> None:
        with suppress(StoreAway, OSError):  # A timeout is one of those.
            async with asyncio.timeout(within_s):
                await self._ship()
                await self.watermark.report_stop()
        with suppress(OSError):
            await self.wal.sync()
        self.wal.close()

    async def _ship(self) -> None:
        started_s = time.monotonic()
        await self._archive.verify()
        if count := len(self._unlogged):
            await self._publish(b"".join(self._unlogged))
            del self._unlogged[:count]
        await self._ship_closed()  # First, so that an outage does not leave a file for each attempt.
        await self.wal.roll()
        await self._ship_closed()
        self._caught_up_s = started_s
        while (
            len(self._recent) > KEPT_REQUESTS and next(iter(self._recent.values()))[0] < started_s - RECENT_S
        ):
            self._recent.popitem(last=False)

    async def _log_again(self) -> None:
        """Moves records out of memory, if the disk has room again while the store is still away."""
        if self.wal.is_torn:
            await self.wal.roll()
        logged = sum(1 for _ in takewhile(self.wal.append, self._unlogged))
        del self._unlogged[:logged]

    async def _ship_closed(self) -> None:
        while self.wal.closed:
            if not self._archive.is_connected:  # Spares reading the file twice a second for a whole outage.
                raise StoreAway
            segment = self.wal.closed[0]
            packed = await asyncio.to_thread(spool.read, segment)
            if len(packed) < segment.size_bytes:  # The disk was wiped or replaced under this process.
                self.watermark.note_loss(since_s=self._caught_up_s)
            await self._publish(packed)
            await self.wal.drop_oldest()

    async def _publish(self, packed: bytes) -> None:
        pages: dict[int, list[bytes]] = {}
        for page, record in split(packed):
            pages.setdefault(page, []).append(record)
        appends = [
            self._archive.append(page, b"".join(records[at : at + _MESSAGE_RECORDS]))
            for page, records in pages.items()
            for at in range(0, len(records), _MESSAGE_RECORDS)
        ]
        for result in await asyncio.gather(*appends, return_exceptions=True):
            if isinstance(result, BaseException):
                raise result

    def _remember(self, request_id: str, packed: bytes) -> None:
        self._recent[request_id] = time.monotonic(), self._recent.pop(request_id, _NOTHING)[1] + packed
        if len(self._recent) > RECENT_REQUESTS:
            _, (self._forgotten_s, _) = self._recent.popitem(last=False)
