"""Gets a recorder's batches into the log, so that each is shipped once by all its holders together.

A batch's first holder ships it, and sends the others a receipt. Each further holder stands in after a longer wait,
which starts again whenever an earlier one says that it is behind, and has yet to get to that batch. So a backlog is
divided as fresh batches are.

None of this decides whether a fact is safe. A holder forgets a batch only once the log has it, and a batch that is
shipped twice changes no verdict.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from functools import cache
from itertools import chain, groupby
from math import inf
from operator import attrgetter
from typing import TypeVar

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.records import FactsShipped, PackedFact
from lanternfall.records.shipping import Shipper
from lanternfall.records.spool import Batch, Contents, Parcel, Spool, SpoolLimits
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

SHIP_EVERY_S = 0.25
# Each page of a shipment is an append, which every store node syncs. So a busy recorder ships less often.
_PAUSE_S_PER_PAGE, _LONGEST_PAUSE_S = 0.06, 1.0
# For the first that stands in for a batch's shipper. Each further one waits longer.
AWAIT_RECEIPT_S = _LONGEST_PAUSE_S + 1.0
_NEXT_STAND_IN_S = 0.5
# A holder that has got this far beyond a batch will not ship it. A file's batches all count as old as its last.
_PASSED_S = SpoolLimits.segment_s + AWAIT_RECEIPT_S
_LATE_AFTER_S = 1.2 * _LONGEST_PAUSE_S
# Compressed, a shipment takes under a second of its sender's quota, so that receipts keep coming.
_ENTRIES_IN_A_SHIPMENT = 24
_QUICK_S = 1.0  # Half of the least time that the store has to confirm an append.
_WARY_S = 10.0  # For so long after a failure, shipments grow only while they are quick.
_SLOW_S = 4.0  # A shipment that takes longer has waited in a queue, where settlers' calls wait too.
_MIN_SHIPMENT_BYTES = 64 * 1024  # In place of one entry, if those are smaller.
_LEAST_PART = 1 / 32
_QUEUED_S = 0.4  # A part of an entry that takes this much longer than the quickest has waited behind others.
_SHIPMENTS_AT_ONCE = 2  # Of memory, and as many of the backlog. One is sent while the other is confirmed.
_RECEIPTS_AT_ONCE = 2000
_READ_TRIES = 5
RETRY_S = 1.0

Load = TypeVar("Load", Batch, Parcel)


class Courier:
    def __init__(
        self,
        io: NodeIO,
        spool: Spool,
        shipper: Shipper,
        on_shipped: Callable[[list[int]], None],
        on_loss: Callable[[], None],
    ) -> None:
        """`on_shipped` takes the ids of batches that the log has. `on_loss` hears of a damaged file."""
        self.failed_s = 0.0  # When a shipment last failed. No receipt could have come before then.
        self._io = io
        self._spool = spool
        self._shipper = shipper
        self._on_shipped = on_shipped
        self._on_loss = on_loss
        self._is_store_away = False
        # A shipment that times out is sent again whole. So after a failure they start small, and they grow by
        # steps and shrink by halves, or the backlog would jam the store again at once. If they go on failing,
        # they shrink to a part of one entry, since the store still works through those that were given up.
        self._entries: float = _ENTRIES_IN_A_SHIPMENT
        self._quickest_s = inf  # Of those since the last failure.
        self._slowness_s = 0.0  # How long its last shipment took.
        self._on_their_way: set[int] = set()  # Batches from memory.
        self._has_more_batches = self._has_more_parcels = self._is_late = False
        # When each other holder last said that it was behind, and when it had taken the oldest that it had left.
        self._behind: dict[str, tuple[float, float]] = {}

    @property
    def is_overloaded(self) -> bool:
        """Whether writers should name another shipper, which pools a trio's quotas."""
        return not self._is_store_away and (self._has_more_parcels or self._is_late)

    def note_behind(self, holder: str, behind_s: float | None) -> None:
        now_s = self._io.now_s()
        self._behind[holder] = now_s, -inf if behind_s is None else now_s - behind_s

    async def keep_shipping(self) -> None:
        """Memory does not wait for the backlog, or all that is new would have to go through the disk too."""
        shipments: set[asyncio.Task[None]] = set()
        clearing: asyncio.Task[None] | None = None
        async with asyncio.TaskGroup() as group:
            while True:
                self._spool.tidy()
                if self._spool.backlog and not (clearing and not clearing.done()):
                    clearing = group.create_task(self._clear_backlog())
                began_s = self._io.now_s()
                waiting = (each for each in self._spool.batches.values() if each.id not in self._on_their_way)
                batches, self._has_more_batches = self._take_due(waiting)
                self._is_late = self._has_more_batches and batches[0].taken_s < began_s - _LATE_AFTER_S
                if batches:
                    self._on_their_way.update(each.id for each in batches)
                    await self._overlap(group, shipments, self.ship_batches(batches))
                if self._has_more_batches and not self._is_store_away:
                    continue
                if shipments:
                    await asyncio.wait(shipments, timeout=began_s + _LONGEST_PAUSE_S - self._io.now_s())
                pages = {fact.page for batch in batches for fact in batch.facts}
                pause_s = max(len(pages) * _PAUSE_S_PER_PAGE, SHIP_EVERY_S)
                left_s = (
                    SHIP_EVERY_S if self._is_store_away else began_s + _LONGEST_PAUSE_S - self._io.now_s()
                )
                await asyncio.sleep(min(pause_s, max(left_s, 0)))

    async def _clear_backlog(self) -> None:
        spool, shipments = self._spool, set[asyncio.Task[None]]()
        async with asyncio.TaskGroup() as group:
            while spool.backlog:
                spool.apply_receipts()
                waiting = (each for file in spool.backlog for each in file.parcels if not each.is_on_its_way)
                parcels, has_more = self._take_due(waiting)
                # Of an earlier run's files it cannot tell which part is its own, so others must stand in.
                self._has_more_parcels = has_more and bool(parcels[-1].ids)
                parcels = [each for each in parcels if self._on_their_way.isdisjoint(each.ids)]
                for parcel in parcels:
                    parcel.is_on_its_way = True
                if parcels:
                    await self._overlap(group, shipments, self.ship_parcels(parcels))
                if self._is_store_away or not (parcels and has_more):
                    await asyncio.sleep(SHIP_EVERY_S)
        self._has_more_parcels = False

    async def _overlap(
        self,
        group: asyncio.TaskGroup,
        shipments: set[asyncio.Task[None]],
        shipment: Coroutine[None, None, None],
    ) -> None:
        """Starts a shipment, and returns once there is room for another."""

        async def attempt() -> None:
            with suppress(StoreAway):
                await shipment

        shipments.add(task := group.create_task(attempt()))
        task.add_done_callback(shipments.discard)
        task.add_done_callback(lambda _: shipment.close())  # It may have been cancelled before it began.
        # Fewer shipments make fewer appends, which smaller ones do not.
        while len(shipments) >= (
            1 if self._is_store_away or self._slowness_s > _SLOW_S / 2 else _SHIPMENTS_AT_ONCE
        ):
            await asyncio.wait(shipments, return_when=asyncio.FIRST_COMPLETED)

    def _room_bytes(self, entries: float) -> float:
        return max(entries * self._shipper.entry_bytes, min(entries, 1) * _MIN_SHIPMENT_BYTES)

    def _take_due(self, waiting: Iterable[Load]) -> tuple[list[Load], bool]:
        """Returns a shipment's worth of those that are due, and whether more are."""
        room_bytes = self._room_bytes(self._entries)
        due: list[Load] = []
        due_before_s = cache(self._due_before_s)
        for each in waiting:
            if each.taken_s < due_before_s(each.holders):
                if room_bytes <= 0:
                    return due, True
                due.append(each)
                room_bytes -= each.size_bytes
        return due, False

    def _due_before_s(self, holders: tuple[str, ...]) -> float:
        """Returns the time before which a batch with those holders must have been taken, to be shipped now."""
        me = self._io.me.name
        turn = holders.index(me) if me in holders else min(len(holders), 1)
        if not turn:
            return inf
        before_s = self._io.now_s() - AWAIT_RECEIPT_S - self._slowness_s - (turn - 1) * _NEXT_STAND_IN_S
        if self.failed_s >= before_s:
            return -inf
        words = (self._behind.get(name, (-inf, -inf)) for name in holders[:turn])
        return min([before_s, *(oldest_s - _PASSED_S for said_s, oldest_s in words if said_s >= before_s)])

    def _behind_s(self) -> float | None:
        """Returns the age of the oldest that is due, or `None` if that is of an earlier run."""
        spool, now_s, due_before_s = self._spool, self._io.now_s(), cache(self._due_before_s)
        parcels = (each for file in spool.backlog for each in file.parcels)
        loads: Iterable[Batch | Parcel] = chain(parcels, spool.batches.values())
        oldest_s = next((each.taken_s for each in loads if each.taken_s < due_before_s(each.holders)), now_s)
        return now_s - oldest_s if oldest_s > -inf else None

    async def ship_batches(self, batches: list[Batch]) -> None:
        """It may raise `StoreAway`, as may the next."""
        ids = [batch.id for batch in batches]
        try:
            facts = [fact for batch in batches for fact in batch.facts]
            await self._ship(facts, ((batch.id, batch.holders) for batch in batches))
            self._on_shipped(ids)
        finally:
            self._on_their_way.difference_update(ids)

    async def ship_parcels(self, parcels: list[Parcel]) -> None:
        """Several files go together, since a page's facts then make fewer entries, which compress better."""
        try:
            by_file = groupby(parcels, attrgetter("segment"))
            files = {segment.name: await self._read(list(some)) for segment, some in by_file}
            facts = [fact for each in files.values() for fact in each.facts]
            await self._ship(facts, [batch for each in files.values() for batch in each.batches])
        finally:
            for parcel in parcels:
                parcel.is_on_its_way = False
        for name in (name for name, contents in files.items() if not contents.is_whole):
            log.error("part of the recorder's disk is damaged or gone", extra={"file": name})
            self._on_loss()
        for parcel in parcels:
            self._spool.drop_parcel(parcel)

    async def _read(self, parcels: list[Parcel]) -> Contents:
        for _ in range(_READ_TRIES):
            with suppress(OSError):
                return await self._spool.read_parcels(parcels)
            await asyncio.sleep(RETRY_S)
        parcels[0].segment.is_unreadable = True
        return Contents([], [], is_whole=False)

    def _resize_part(self, shipped_bytes: int) -> None:
        """A wait that the least part had is not of its own making. A whole file shows that the store is strong."""
        if self._slowness_s < self._quickest_s or self._entries == _LEAST_PART:
            self._quickest_s = self._slowness_s
        entries = self._entries * (0.75 if self._slowness_s > self._quickest_s + _QUEUED_S else 1.5)
        self._entries = 1 if shipped_bytes > self._room_bytes(1) else min(max(entries, _LEAST_PART), 1)

    async def _ship(self, facts: list[PackedFact], batches: Iterable[tuple[int, tuple[str, ...]]]) -> None:
        """`batches` has their ids and holders. It is read afterwards, since a late batch gains holders."""
        began_s = self._io.now_s()
        try:
            await self._shipper.ship(facts)
        except StoreAway:
            self._is_store_away, self.failed_s, self._quickest_s = True, self._io.now_s(), inf
            self._entries = max(min(self._entries / 4, 1), _LEAST_PART)
            raise
        self._is_store_away, self._slowness_s = False, self._io.now_s() - began_s
        if self._entries < 1:
            self._resize_part(sum(len(fact.packed) for fact in facts))
        elif self._slowness_s > _SLOW_S:
            self._entries = max(self._entries // 2, 1)
        elif self._slowness_s < _QUICK_S or began_s > self.failed_s + _WARY_S:
            self._entries = min(self._entries + 1, _ENTRIES_IN_A_SHIPMENT)
        by_holder: defaultdict[str, list[int]] = defaultdict(list)
        for batch_id, holders in batches:
            for holder in holders:
                by_holder[holder].append(batch_id)
        by_holder.pop(self._io.me.name, None)
        is_behind = self._has_more_batches or self._has_more_parcels
        behind_s = self._behind_s() if is_behind else None
        for holder, ids in by_holder.items():
            for first in range(0, len(ids), _RECEIPTS_AT_ONCE):
                self._io.send(
                    holder, FactsShipped(ids[first : first + _RECEIPTS_AT_ONCE], is_behind, behind_s)
                )
