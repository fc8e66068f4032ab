"""A second copy of each record at another scheduler, until the store has it.

A completion is a bill, and cannot be worked out again, so one disk is not enough for it. Each scheduler sends its
records to the nearest other that answers, and later tells it how far the store has them. That usually takes half a
second. If no such word comes, the holder adopts the copies: it logs and ships them as it does its own. It need not
know whether their sender or the store is away, since a record may be stored twice.
So that a crash does not take them, one that cannot ship logs them at once, and any other writes them to a
spare log. It answers for a completion once that is synced.

A whole region can be lost too. So if that peer is a neighbour, another region gets a copy as well. The ending of
a reply that can be resumed waits for both.

The keys of calls travel with the records (see `api.calls`), so both peers know of a call before it is completed.
"""

import asyncio
import random
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from zlib import crc32

from lanternfall.api.request_log.records import Record, find, split, unpack
from lanternfall.api.request_log.wal import GATHER_S, Safeguard, WriteAheadLog
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import KeepRecords, RecordsKept, RecordsStored

ADOPT_S = 2.0
_ANSWER_S = (
    0.1  # Beyond the round trip. An ending can then still wait for the next peer. The last gets double.
)
_PROBE_S = 0.25
_FAR_GATHER_S = 0.01
_MAX_UNSENT = 50_000  # Records. Beyond that, the oldest rest on this scheduler's disk alone.
_MAX_MOVED, _MAX_MOVES_EACH = 4096, 4
_MESSAGE_BYTES = 64 * 1024  # One for each round trip must keep up with a busy scheduler.

Call = tuple[bytes, bytes]  # Its key, and its first event id.
# A message's process, when its first record was written, and whether it was sent ahead. One that was may begin
# with older records, so it is no part of the batch that has the same time.
_Key = tuple[int, float, bool]


class CopySender:
    """One message is under way at a time, and takes all that gathered while the last was."""

    _gather_s, _asker = GATHER_S, 0

    def __init__(self, node: Node, on_progress: Callable[[], None]) -> None:
        self.copied = Safeguard(on_progress)
        self._node, self._process = node, random.getrandbits(63)
        # Each record or call, with when it was written.
        self._unsent: deque[tuple[float, bytes | Call]] = deque(maxlen=_MAX_UNSENT)
        self._has_news, self._is_kept = asyncio.Event(), asyncio.Event()
        self._holders: dict[str, float] = {}  # When the last record that each was sent was written.
        self._silent: set[str] = set()  # These get only probes, so that no ending waits for them again.
        self._probed_s = self._trace_s = self._dropped_s = 0.0
        self.unvouched_s = 0.0  # When the last record was written that no peer's watermark will cover.
        self._sorted: list[str] = []
        self._sorted_from: object = None

    @property
    def nearest(self) -> str | None:
        """The peer that is being sent to."""
        return next((name for name in self._peers() if name not in self._silent), None)

    @property
    def neighbour(self) -> str | None:
        """The peer that is being sent to, if it is in this region."""
        peer = self.nearest
        return peer if peer and self._node.members[peer].region == self._node.io.me.region else None

    def relies_on(self, peer: str) -> bool:
        """Whether the copies go there when every peer answers, or some have that the store lacks."""
        return self._peers()[:1] == [peer] or peer in self._holders

    def has_copied(self, written_s: float) -> bool:
        """Whether a peer, or else the store, has confirmed the record that was written then."""
        return self._dropped_s < written_s <= self.copied.through_s

    def add(self, news: bytes | Call, written_s: float) -> None:
        if len(self._unsent) == _MAX_UNSENT:
            self._dropped_s = self._unsent[0][0]
            self.unvouched_s = max(self.unvouched_s, self._unsent[0][0])
        self._unsent.append((written_s, news))
        self._has_news.set()

    def send_ahead(self, record: bytes, written_s: float) -> bool:
        """Across a link, for an ending that will not wait. It is sent in its turn too, and confirmed only then."""
        peer = self.nearest
        if (
            not peer or self.neighbour or self.copied.is_away
        ):  # A link that is behind has no room for it twice.
            return False
        self._node.io.send(peer, KeepRecords(self._process, written_s, 0.0, record))
        return True

    def mark_as_trace(self, written_s: float) -> None:
        self._trace_s = written_s

    def note_stored(self, through_s: float) -> None:
        self._node.io.broadcast(sorted(self._holders), RecordsStored(self._process, through_s))
        self._holders = {name: last_s for name, last_s in self._holders.items() if last_s > through_s}
        if self.copied.is_away:  # Otherwise an ending may be waiting for these.
            self._discard(through_s)

    async def keep_sending(self) -> None:
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            while self._unsent:
                await self._send()
                await asyncio.sleep(self._gather_s)

    async def _send(self) -> None:
        peers = self._peers()
        self._silent.intersection_update(peers)
        if self._silent and time.monotonic() > self._probed_s + _PROBE_S:
            self._probed_s = time.monotonic()
            self._node.io.broadcast(sorted(self._silent), KeepRecords(self._process, 0.0, 0.0, b""))
        if not (heard := [name for name in peers if name not in self._silent]):
            self.copied.give_up()
            await self._is_kept_within(_PROBE_S)
            return
        batch, calls, from_s, through_s = bytearray(), list[Call](), self._unsent[0][0], 0.0
        for written_s, news in self._unsent:
            if isinstance(news, bytes):
                batch += news
            else:
                calls.append(news)
            through_s = written_s
            if len(batch) > _MESSAGE_BYTES:
                break
        peer = heard[0]
        self._holders[peer] = through_s
        self.copied.travel_s = 2 * self._rtt_s(peer)  # The next record must first wait for this message.
        self.copied.on_change()
        has_trace = from_s <= self._trace_s
        keep = KeepRecords(
            self._process, from_s, through_s, bytes(batch), tuple(calls), has_trace, self._asker
        )
        self._node.io.send(peer, keep)
        if not await self._is_kept_within(self._rtt_s(peer) + _ANSWER_S * (1 if heard[1:] else 2)):
            self._silent.add(peer)

    async def _is_kept_within(self, within_s: float) -> bool:
        self._is_kept.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                await self._is_kept.wait()
        return self._is_kept.is_set()

    def _peers(self) -> list[str]:
        if self._sorted_from is not self._node.members:  # There may be thousands.
            me, self._sorted_from = self._node.io.me.name, self._node.members
            self._sorted = self._rank(me, [name for name in self._node.names_of("scheduler") if name != me])
        return self._sorted

    def _rank(self, me: str, others: list[str]) -> list[str]:
        """The nearest first, and among those the next by name, so that each holds the copies of one other."""
        return sorted(others, key=lambda name: (self._rtt_s(name), name < me))

    def _rtt_s(self, peer: str) -> float:
        here, there = self._node.io.me.region, self._node.members[peer].region
        return 0.0 if here == there else self._node.config.fleet.rtt_s(here, there)

    def on_kept(self, sender: str, kept: RecordsKept) -> None:
        if kept.process == self._process:
            self._silent.discard(sender)
            self._discard(kept.through_s)
            if not kept.is_vouched:
                self.unvouched_s = max(self.unvouched_s, kept.through_s)
            if kept.through_s > self.copied.through_s:
                self._is_kept.set()
                self.copied.reach(kept.through_s)

    def _discard(self, through_s: float) -> None:
        while self._unsent and self._unsent[0][0] <= through_s:
            self._unsent.popleft()


class FarCopySender(CopySender):
    """Sends to another region, unless the first copy already goes there for want of a neighbour."""

    _gather_s = _FAR_GATHER_S

    def add(self, news: bytes | Call, written_s: float) -> None:
        if self._peers():
            super().add(news, written_s)
        else:
            self.copied.is_away, self.unvouched_s = True, written_s

    def _rank(self, me: str, others: list[str]) -> list[str]:
        far = [name for name in others if self._node.members[name].region != self._node.io.me.region]
        if len(far) == len(others):
            return []
        return sorted(far, key=lambda name: (self._rtt_s(name), crc32(f"{me} {name}".encode())))


class CopyHolder:
    """Keeps other schedulers' copies, for no longer than `ADOPT_S`."""

    def __init__(
        self,
        node: Node,
        wal: WriteAheadLog,
        spare: WriteAheadLog,
        adopt: Callable[[bytes], None],
        put_by: Callable[[bytes], None],
        note_call: Callable[[bytes, bytes], None],
        is_registered: Callable[[], bool],
        is_shipping: Callable[[], bool],
        is_stale: Callable[[KeepRecords], bool],
    ) -> None:
        self._node, self._adopt, self._note_call, self._is_registered = node, adopt, note_call, is_registered
        self._wal, self._spare, self._put_by = wal, spare, put_by
        # A message which is sent again is held once. Oldest first.
        self._held: dict[_Key, tuple[float, KeepRecords]] = {}
        # Adopted, by request id, oldest first. A resume needs them even while the store is away.
        self._moves: OrderedDict[str, list[Record]] = OrderedDict()
        self._logged_bytes: dict[_Key, int] = {}  # Of those, while the store is away.
        self._is_shipping, self._is_stale, self._is_closed = is_shipping, is_stale, False
        self._was_shipping = False  # When the last copy came.
        node.handlers |= {KeepRecords: self._on_keep, RecordsStored: self._on_stored}

    @property
    def oldest_s(self) -> float:
        """When the oldest that is still held was received."""
        return next((received_s for received_s, _ in self._held.values()), inf)

    @property
    def oldest_trace_s(self) -> float:
        """When it was received, or before."""
        return next((received_s for received_s, keep in self._held.values() if keep.has_trace), inf)

    def find(self, request_id: str) -> list[Record]:
        held = [record for _, keep in self._held.values() for record in find(keep.records, request_id)]
        return self._moves.get(request_id, []) + held

    def adopt_overdue(self) -> None:
        while self._held:
            key, (received_s, _) = next(iter(self._held.items()))
            if not self._is_closed and time.monotonic() < received_s + ADOPT_S:
                return
            self._log(key)
            self._let_go(key)

    def _log(self, key: _Key) -> None:
        records = self._held[key][1].records  # A message that is sent again has only grown at its end.
        for _, record in split(records[self._logged_bytes.get(key, 0) :]):
            self._adopt(record)
            if b"moved" in record:
                self._note_moves(unpack(record))
        self._logged_bytes[key] = len(records)

    def _let_go(self, key: _Key) -> None:
        del self._held[key]
        self._logged_bytes.pop(key, None)

    def _note_moves(self, records: list[Record]) -> None:
        for record in records:
            if record.event == "moved":
                self._moves[record.id] = [*self._moves.get(record.id, [])[-_MAX_MOVES_EACH:], record]
                if len(self._moves) > _MAX_MOVED:
                    self._moves.popitem(last=False)

    def close(self) -> None:
        self._is_closed = True
        self.adopt_overdue()

    def _on_keep(self, sender: str, keep: KeepRecords) -> None:
        if not self._is_closed and not self._is_stale(keep):
            key = keep.process, keep.from_s, not keep.through_s
            received_s, known = self._held.get(key, (time.monotonic(), keep))
            self._held[key] = received_s, max(known, keep, key=lambda each: each.through_s)
            if is_shipping := self._is_shipping():
                self._put_by(keep.records)
            else:  # A completion must not overtake a move that was only put by.
                for each in self._held if self._was_shipping else [key]:
                    self._log(each)
            self._was_shipping = is_shipping
            for call in keep.calls:
                self._note_call(*call)
            kept = RecordsKept(keep.process, keep.through_s, self._is_registered())
            if b"completed" in keep.records:
                log = self._spare if is_shipping else self._wal
                log.when_synced(partial(self._node.io.send, sender, kept))
            else:
                self._node.io.send(sender, kept)
            self.adopt_overdue()

    def _on_stored(self, _: str, stored: RecordsStored) -> None:
        for key, (_received_s, keep) in list(self._held.items()):
            if keep.process == stored.process and max(keep.from_s, keep.through_s) <= stored.through_s:
                self._let_go(key)
