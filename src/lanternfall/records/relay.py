"""Makes up for the far copies of ends that clients were told of while their region was cut off.

The store may return long after another region does, and until then those ends are on one region's disks. A
scheduler sends its newest from memory, at once. Its recorders relay all of them from their files, which outlast a
restart. Each sender has one small batch on its way, so that a backlog fills neither a link nor the far recorder.
"""

import asyncio
from collections import deque
from contextlib import suppress
from itertools import cycle

import msgspec

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.records import FactsSaved, PackedFact, SaveFacts
from lanternfall.records.facts import Fact
from lanternfall.records.reach import Reach
from lanternfall.records.spool import Segment, Spool

_BATCH_BYTES = 10_000  # With one more fact, it still fits in the largest message that a gate may send.
_AWAIT_ANSWER_S = 2.0
_LOOK_EVERY_S = 0.25
_FACTS_IN_A_TURN = 200
_decode = msgspec.msgpack.Decoder(Fact).decode


class FarCopies:
    def __init__(self, io: NodeIO, reach: Reach, max_facts: int | None) -> None:
        self._io = io
        self._reach = reach
        self.owed: deque[PackedFact] = deque(maxlen=max_facts)
        self._sent: tuple[SaveFacts, float] | None = None  # With the time at which it is given up.
        self._holder = reach.far_recorder
        self._others = cycle(reach.far_recorders)

    def send(self) -> None:
        """Sends the next batch, unless one is on its way."""
        now_s = self._io.now_s()
        if self._sent and self._sent[1] < now_s:
            self.owed.extend(self._sent[0].facts)
            self._sent = None
            # A node that writes no facts never learns who is silent, so every other try goes to the next in turn.
            best = self._reach.far_recorder
            self._holder = next(self._others) if self._holder == best else best
        if self.owed and not self._sent:
            facts, size_bytes = [], 0
            while self.owed and size_bytes < _BATCH_BYTES:
                facts.append(fact := self.owed.popleft())
                size_bytes += len(fact.request_id) + len(fact.packed)
            message = SaveFacts(self._io.rng.getrandbits(63), 0, (self._holder,), facts)
            self._sent = message, now_s + _AWAIT_ANSWER_S
            self._io.send(self._holder, message)

    def note_saved(self, saved: FactsSaved) -> None:
        if self._sent and self._sent[0].batch in saved.batches:
            self._sent = None
        self.send()

    async def relay(self, spool: Spool, segment: Segment) -> None:
        """Returns once another region or the log has the ends that are now in that file. It may raise `OSError`."""
        facts = await spool.read(segment)
        for first in range(segment.relayed_facts, len(facts), _FACTS_IN_A_TURN):
            self.owed.extend(filter(self._is_own_end, facts[first : first + _FACTS_IN_A_TURN]))
            await asyncio.sleep(0)
        while (self.owed or self._sent) and not segment.is_shipped:
            self.send()
            await asyncio.sleep(_LOOK_EVERY_S)
        self.owed.clear()
        self._sent, segment.relayed_facts = None, len(facts)

    def _is_own_end(self, packed: PackedFact) -> bool:
        with suppress(msgspec.DecodeError):
            fact = _decode(packed.packed)
            return bool(fact.ending) and fact.scheduler not in self._reach.far_schedulers
        return False
