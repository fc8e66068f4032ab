"""A recorder: it appends batches of facts to its disk, answers once they are synced, and ships them to the log.

Recorders have no leader and never copy from each other. A writer sends each batch to several, and names the one
that ships it (see `courier`). While the store is away, each also relays the ends that
never left its region.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import (
    AskFacts,
    FactsRefused,
    FactsSaved,
    FactsShipped,
    FactsStranded,
    KeepRecording,
    NoteFacts,
    PackedFact,
    RecorderBeat,
    SaveFacts,
    TellFacts,
)
from lanternfall.records.courier import RETRY_S, Courier
from lanternfall.records.interfaces import Clock, Disk, MarkSource
from lanternfall.records.marking import BEAT_EVERY_S, Marker
from lanternfall.records.marks import FOREVER_MS, encode_mark
from lanternfall.records.positions import NoteHolder
from lanternfall.records.relay import FarCopies
from lanternfall.records.shipping import Shipper
from lanternfall.records.spool import Batch, Spool, SpoolLimits
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

_STORE_AWAY_S = 10.0  # While the store is away, a shipment fails more often than this.
# Nodes that are stopped together hear of it at slightly different times.
_AWAIT_DRAINS_S, _STAY_S = 0.3, 2.0
# An answer must fit in the largest message that its sender's link quota allows.
_ANSWER_BYTES = {"scheduler": 400_000}
_SMALL_ANSWER_BYTES = 24_000
_FACT_OVERHEAD_BYTES = 80


class Recorder:
    def __init__(
        self,
        node: Node,
        trio: str,
        clock: Clock,
        disk: Disk,
        shipper: Shipper,
        source: MarkSource,
        far_copies: FarCopies | None,
        limits: SpoolLimits | None = None,
    ) -> None:
        self.trio = trio
        self._node = node
        self._io = node.io
        self._clock = clock
        self._disk = disk
        self._shipper = shipper
        self._far_copies = far_copies
        self._limits = limits or SpoolLimits()
        self._marker = Marker(
            node.io, trio, clock, disk, shipper, source, self._shipped_through_ms, self._has_backlog
        )
        self._spool: Spool | None = None  # None while it does not hold the disk.
        self._courier: Courier | None = None
        self._needed_until_s = 0.0
        self._dropped_ms = 0  # The time of the newest batch that it has forgotten, since the log has it.

    @property
    def handlers(self) -> dict[type, Callable[[str, Any], None]]:
        return {
            SaveFacts: self._on_save,
            NoteFacts: NoteHolder(self._io, self._take_notes).on_notes,
            FactsShipped: self._on_receipt,
            FactsStranded: self._on_stranded,
            AskFacts: self._on_ask,
            KeepRecording: self._on_keep_recording,
            RecorderBeat: self._on_beat,
        }

    @property
    def is_caught_up(self) -> bool:
        return self._marker.is_caught_up

    @property
    def is_disk_failing(self) -> bool:
        return not self._spool or self._spool.is_disk_failing

    @property
    def unshipped_bytes(self) -> int:
        return self._spool.unshipped_bytes if self._spool else 0

    async def run(self) -> None:
        """Records until it is cancelled."""
        try:
            spool = self._spool = await self._take_disk()
            courier = self._courier = self._courier_of(spool)
            async with asyncio.TaskGroup() as group:
                group.create_task(spool.keep_writing())
                group.create_task(courier.keep_shipping())
                group.create_task(self._keep_relaying(spool, courier))
                group.create_task(self._marker.keep_marking())
                group.create_task(self._marker.keep_voting())
                while True:
                    self._marker.beat()
                    await asyncio.sleep(BEAT_EVERY_S if self.is_caught_up else BEAT_EVERY_S / 5)
        finally:
            self._spool = self._courier = None
            self._disk.unlock()

    async def stop(self, *, is_drained: bool = False) -> None:
        """Ships what is in memory without waiting for receipts, and ends its run. The disk keeps what fails."""
        self._marker.stop_taking()
        if (spool := self._spool) and self._courier:
            with suppress(StoreAway, OSError):
                await self._courier.ship_batches(list(spool.batches.values()))
                if not spool.backlog:
                    await self._marker.end_run(is_drained=is_drained)

    async def stay_while_needed(self, longest_s: Callable[[], float]) -> None:
        """Waits, as the node stops, for the schedulers that ask it to."""
        began_s = self._io.now_s()
        self._needed_until_s = max(self._needed_until_s, began_s + _AWAIT_DRAINS_S)
        while self._io.now_s() < min(self._needed_until_s, began_s + longest_s()):
            await asyncio.sleep(_AWAIT_DRAINS_S / 3)

    def _on_keep_recording(self, sender: str, _: KeepRecording) -> None:
        self._needed_until_s = self._io.now_s() + _STAY_S

    async def close(self) -> None:
        """Ships the disk of a trio that the fleet file no longer has, and tells the log that it has closed.

        Its last mark stays on the disk, so that it can close again in a store that is restored from before then.
        """
        try:
            spool = await self._take_disk()
            courier = self._courier_of(spool)
            async with asyncio.TaskGroup() as group:
                relaying = group.create_task(self._keep_relaying(spool, courier))
                await self._ship_and_leave(spool, courier)
                relaying.cancel()
            await spool.remove_shipped()
        finally:
            self._disk.unlock()

    async def _ship_and_leave(self, spool: Spool, courier: Courier) -> None:
        while True:
            with suppress(StoreAway, OSError):
                while spool.backlog:
                    await courier.ship_parcels(spool.backlog[0].parcels.copy())
                await self._marker.leave()
                return
            await asyncio.sleep(RETRY_S)

    def _courier_of(self, spool: Spool) -> Courier:
        return Courier(self._io, spool, self._shipper, partial(self._drop, spool), self._marker.on_loss)

    async def _take_disk(self) -> Spool:
        has_failed = False
        while True:
            try:
                files = await self._disk.lock()
                break
            except OSError as error:
                if not has_failed:
                    log.error("the recorder cannot open its disk, and keeps trying: %s", error)
                has_failed = True
                await asyncio.sleep(RETRY_S)
        await self._marker.load()
        return Spool(self._disk, files, self._io.now_s, self._acknowledge, self._limits)

    def _on_save(self, sender: str, save: SaveFacts) -> None:
        spool = self._spool
        if spool and (known := spool.batches.get(save.batch)):
            known.holders = max(known.holders, save.holders, key=len)
            if known.segment:
                self._acknowledge([known])
            return
        now_ms = self._clock.now_ms()
        holds_marks_at_ms = min(save.stamp_ms or now_ms, now_ms)
        batch = Batch(save.batch, sender, save.holders, save.facts, self._io.now_s(), holds_marks_at_ms)
        is_timely = self._marker.takes(save.stamp_ms)
        if not (spool and is_timely and spool.add(batch, is_urgent=bool(save.stamp_ms))):
            self._io.send(sender, FactsRefused(save.batch))

    def _take_notes(self, scheduler: str, facts: list[PackedFact]) -> None:
        self._on_save(scheduler, SaveFacts(self._io.rng.getrandbits(63), 0, (self._io.me.name,), facts))

    def _acknowledge(self, batches: list[Batch]) -> None:
        by_writer: defaultdict[str, list[int]] = defaultdict(list)
        for batch in batches:
            by_writer[batch.writer].append(batch.id)
        marker, is_overloaded = self._marker, bool(self._courier and self._courier.is_overloaded)
        for writer, ids in by_writer.items():
            self._io.send(writer, FactsSaved(self.trio, ids, marker.runs, is_overloaded, marker.is_unlisted))

    def _on_receipt(self, sender: str, receipt: FactsShipped) -> None:
        if self._spool:
            self._drop(self._spool, receipt.batches)
        if self._courier and receipt.is_behind:
            self._courier.note_behind(sender, receipt.behind_s)

    def _on_stranded(self, sender: str, stranded: FactsStranded) -> None:
        if self._spool and (batch := self._spool.batches.get(stranded.batch)):
            self._spool.note_stranded(batch)

    def _drop(self, spool: Spool, ids: list[int]) -> None:
        """What the log has is saved, even if the disk is full or stalled."""
        shipped = [batch for each in set(ids) if (batch := spool.batches.get(each))]
        spool.note_receipts(each for each in ids if each not in spool.batches)
        self._acknowledge([batch for batch in shipped if not batch.segment])
        for batch in shipped:
            spool.drop(batch)
            self._dropped_ms = max(self._dropped_ms, batch.holds_marks_at_ms)

    def _on_beat(self, sender: str, beat: RecorderBeat) -> None:
        if self._spool and beat.trio == self.trio:
            self._marker.on_beat(sender, beat)

    def _on_ask(self, sender: str, ask: AskFacts) -> None:
        spool, me = self._spool, self._io.me
        facts = spool.facts_of(ask.request_ids) if spool else []
        mark = self._marker.answer() if spool and not spool.backlog else None
        asker = self._node.members.get(sender)
        role = "scheduler" if asker and asker.region == me.region else me.role
        room_bytes = _ANSWER_BYTES.get(role, _SMALL_ANSWER_BYTES)
        for count, fact in enumerate(facts):
            room_bytes -= len(fact.packed) + _FACT_OVERHEAD_BYTES
            if room_bytes < 0:  # The asker tries again, and by then the log has them.
                facts, mark = facts[:count], None
                break
        stored_ms = max(self._dropped_ms, self._marker.highest_mark_ms)
        self._io.send(sender, TellFacts(ask.question, facts, encode_mark(mark) if mark else b"", stored_ms))

    def _shipped_through_ms(self) -> int:
        if not (spool := self._spool):
            return 0
        held_ms = [each.holds_marks_at_ms for each in spool.batches.values()]
        held_ms += [each.holds_marks_at_ms for each in spool.backlog]
        return min(held_ms) - 1 if held_ms else FOREVER_MS

    def _has_backlog(self) -> bool:
        return not self._spool or bool(self._spool.backlog)

    async def _keep_relaying(self, spool: Spool, courier: Courier) -> None:
        while self._far_copies:
            await asyncio.sleep(RETRY_S)
            while spool.stranded and self._io.now_s() < courier.failed_s + _STORE_AWAY_S:
                del spool.stranded[segment := next(iter(spool.stranded))]
                try:
                    await self._far_copies.relay(spool, segment)
                except OSError:
                    spool.stranded[segment] = None
                    break
