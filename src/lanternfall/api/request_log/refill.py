"""Gives a scheduler that has restarted its copies again, while the store is away.

Otherwise faults that came one after another, in one long outage, would take every copy of a record. No process can
tell what its predecessor had only in memory, nor whether its disk is whole, so each asks the others. One that
cannot ship sends what its own log has of that scheduler's records, and its own records too if it copies them to
that scheduler. They arrive as ordinary copies. Their holder adopts only those that it did not find in its log, so
restarts cannot multiply records.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from itertools import count

import numpy as np

from lanternfall.api.request_log import copies
from lanternfall.api.request_log.records import is_from, split
from lanternfall.api.request_log.wal import Segment, WriteAheadLog
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskForCopies, KeepRecords, RecordsKept

_GATHER_S = 0.05  # So that the copies which endings wait for have most of a link's quota.
_ASK_S = 0.5
_LAST_ASKS, _LAST_ASK_S = (
    5,
    2.0,
)  # Once it has the store itself. A peer may not, and may not have heard it yet.


class _RefillSender(copies.CopySender):
    """Sends to one peer. It numbers its records, where others date them."""

    _gather_s = _GATHER_S

    def __init__(self, node: Node, peer: str, asker: int) -> None:
        super().__init__(node, lambda: None)
        self._peer, self._asker, self._numbers = peer, asker, count(1)

    async def send_all(self, records: list[bytes], is_wanted: Callable[[], bool]) -> None:
        for record in records:
            self.add(record, next(self._numbers))
        while self._unsent and is_wanted():
            await self._send()
            await asyncio.sleep(self._gather_s)

    def _rank(self, me: str, others: list[str]) -> list[str]:
        return [name for name in others if name == self._peer]


class Refills:
    def __init__(
        self, node: Node, wal: WriteAheadLog, copies_to: Callable[[str], bool], is_behind: Callable[[], bool]
    ) -> None:
        self._node, self._wal, self._copies_to, self._is_behind = node, wal, copies_to, is_behind
        self._process, self.has_shipped = random.getrandbits(63), False
        self._left_over = list(wal.closed)
        self._found = np.empty(0, np.int64)  # Their records' hashes, in order. There may be millions.
        self._askers: dict[str, int] = {}  # The latest process of each.
        self._due: asyncio.Queue[tuple[str, int]] = asyncio.Queue()
        self._senders: dict[str, _RefillSender] = {}
        self.refill_replies: Callable[[str], Awaitable[None]] = lambda peer: asyncio.sleep(0)
        node.handlers[AskForCopies] = self._on_ask

    def was_found(self, record: bytes) -> bool:
        """Whether it was in the log when this process started."""
        at = self._found.searchsorted(wanted := hash(record))
        return bool(at < len(self._found) and self._found[at] == wanted)

    def is_stale(self, keep: KeepRecords) -> bool:
        """Whether a predecessor asked for it. This process asks again, once it knows what its log has."""
        return keep.asker not in (0, self._process)

    def on_kept(self, sender: str, kept: RecordsKept) -> None:
        if refill := self._senders.get(sender):
            refill.on_kept(sender, kept)

    async def keep_refilling(self) -> None:
        async with asyncio.TaskGroup() as refills:
            refills.create_task(self._keep_asking())
            while True:
                peer, process = await self._due.get()
                refills.create_task(self._refill(peer, process))
                refills.create_task(self._refill_replies(peer))

    async def _keep_asking(self) -> None:
        """Each peer acts only on the first that it hears."""
        found = [self._found]
        for segment in self._left_over:
            with suppress(OSError):
                packed = await self._wal.read(segment) if segment in self._wal.closed else b""
                found.append(np.array([hash(record) for _, record in split(packed)], np.int64))
        self._found = np.sort(np.concatenate(found))
        found.clear()
        while not self.has_shipped:
            self._ask()
            await asyncio.sleep(_ASK_S)
        self._found = np.empty(0, np.int64)
        for _ in range(_LAST_ASKS):
            self._ask()
            await asyncio.sleep(_LAST_ASK_S)

    def _ask(self) -> None:
        others = [name for name in self._node.names_of("scheduler") if name != self._node.io.me.name]
        self._node.io.broadcast(others, AskForCopies(self._process))

    def _on_ask(self, sender: str, ask: AskForCopies) -> None:
        if self._askers.get(sender) != ask.process:
            self._askers[sender] = ask.process
            self._due.put_nowait((sender, ask.process))

    async def _refill_replies(self, peer: str) -> None:
        await asyncio.sleep(_ASK_S)  # Until it is listed at its new address.
        await self.refill_replies(peer)

    async def _refill(self, peer: str, process: int) -> None:
        def is_wanted(segment: Segment) -> bool:
            return self._askers[peer] == process and segment in self._wal.closed

        await asyncio.sleep(1.5 * copies.ADOPT_S)  # Until the last that its predecessor sent are in the log.
        if self.has_shipped and not self._is_behind():
            return
        sender = self._senders[peer] = _RefillSender(self._node, peer, process)
        authors = [peer, *[self._node.io.me.name] * self._copies_to(peer)]
        self._wal.roll()
        for segment in reversed(list(self._wal.closed)):  # A crash takes only the newest.
            with suppress(OSError):
                packed = await self._wal.read(segment) if is_wanted(segment) else b""
                records = dict.fromkeys(record for _, record in split(packed))
                wanted = [record for record in records if is_from(record, authors)]
                await sender.send_all(wanted, partial(is_wanted, segment))
