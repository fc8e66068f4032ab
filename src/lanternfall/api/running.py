"""Asks schedulers what they know of a request's connections, beyond the records.

Only its scheduler knows whether a connection with no recorded ending is still being served. And since only a
scheduler writes its connections' facts, all the schedulers together know all that the records could say. So a
*roll call* stands in for the records while the store is away. It is complete if every scheduler of the fleet file
and of anybody's list answers, and if none has started, left or forgotten anything since the request arrived.
"""

import asyncio
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from math import inf
from zlib import crc32

from msgspec.structs import replace

from lanternfall.api.peers import Questions
from lanternfall.protocol.node import Node, scheduler_names
from lanternfall.protocol.peers import AskRunning, TellRunning
from lanternfall.records.facts import Fact, body_of, decode_facts, pack
from lanternfall.records.views import IsEnough, View

_ASK_S = 0.75
_MAX_CLOSED_BYTES, _OVERHEAD_BYTES = 16 * 2**20, 200
_REMEMBERED_S = 1800.0
_MAX_CALLED = 64  # A larger fleet seldom has all of its schedulers, and would dial too many that are far.
_CALLS_AT_ONCE, _CALL_AGAIN_S = 8, 1.0  # So a crowd of resumes asks little if some scheduler is missing.
_CLOCK_SLACK_S = 2.0


class RunningLegs:
    def __init__(
        self, node: Node, running_here: Callable[[str], list[Fact]], open_here: Callable[[str], list[Fact]]
    ) -> None:
        """`open_here` includes the connections whose clients have fallen silent."""
        self._node, self._io = node, node.io
        self._running_here, self._open_here = running_here, open_here
        # By request, oldest first: when a connection last closed, and the packed facts of all that have.
        self._closed = OrderedDict[str, tuple[float, list[bytes]]]()
        self._closed_bytes = 0
        self._knows_since_s = self._io.now_s()  # Or since any other does, if that is later.
        self._schedulers = node.names_of("scheduler")
        self._turns, self._missed_s = asyncio.Semaphore(_CALLS_AT_ONCE), -inf
        self._questions = Questions(node, TellRunning)
        node.handlers[AskRunning] = lambda sender, ask: self._io.send(sender, self._answer(ask))

    async def ask(self, open_legs: list[Fact]) -> list[Fact]:
        """Returns the present state of the request's connections, here and at those legs' schedulers."""
        request_id = open_legs[0].request.id
        schedulers = {leg.scheduler for leg in open_legs}
        answers = await self._questions.ask(schedulers, lambda number: AskRunning(number, request_id), _ASK_S)
        return self._running_here(request_id) + [
            fact for tell in answers.values() for fact in decode_facts(tell.facts)
        ]

    def note_closed(self, fact: Fact) -> None:
        _, facts = self._closed.pop(fact.request.id, (0.0, []))
        facts.append(pack(replace(fact, plans=fact.plans[-1:])))
        self._closed[fact.request.id] = self._io.now_s(), facts
        self._closed_bytes += len(facts[-1]) + _OVERHEAD_BYTES
        self._trim()

    def _trim(self) -> None:
        while self._closed:
            closed_s, facts = next(iter(self._closed.values()))
            if self._closed_bytes <= _MAX_CLOSED_BYTES and self._io.now_s() < closed_s + _REMEMBERED_S:
                return
            self._closed.popitem(last=False)
            self._closed_bytes -= sum([len(each) + _OVERHEAD_BYTES for each in facts])
            self._knows_since_s = max(self._knows_since_s, closed_s)

    def review(self) -> None:
        """Called each second. A scheduler that has left may have served any request that had arrived."""
        self._trim()
        before, self._schedulers = self._schedulers, self._node.names_of("scheduler")
        if before is not self._schedulers and not set(before) <= set(self._schedulers):
            self._knows_since_s = self._io.now_s()

    async def call_roll(
        self, request_id: str, arrived_s: float, is_enough: IsEnough = lambda _: False
    ) -> View:
        """Asks once, about a request that first arrived at that time."""
        fleet, me = self._node.config.fleet, self._io.me.name
        planned = [name for region in fleet.regions for name in scheduler_names(fleet, region.name)]
        names = {me, *planned, *self._node.names_of("scheduler")}
        asked_s, ask = self._io.now_s(), partial(AskRunning, request_id=request_id, wants_all=True)
        answers = await self._questions.ask(
            names if len(names) <= _MAX_CALLED else (),
            ask,
            _ASK_S,
            lambda tell: is_enough(decode_facts(tell.facts)),
        )
        answers[me] = own = self._answer(ask(0))
        self._knows_since_s = max(
            self._knows_since_s, asked_s - min(each.knows_for_s for each in answers.values())
        )
        has_all = answers.keys() == names and all(
            each.schedulers_crc == own.schedulers_crc for each in answers.values()
        )
        facts = [fact for tell in answers.values() for fact in decode_facts(tell.facts)]
        return View(facts, has_all and self._may_know(arrived_s), has_store=False)

    async def complete_roll(self, request_id: str, arrived_s: float) -> list[Fact]:
        """Asks until the roll call is complete, which may be never. The caller sets the timeout."""
        while True:
            async with self._turns:
                if self._may_know(arrived_s) and self._io.now_s() > self._missed_s + _CALL_AGAIN_S:
                    if (view := await self.call_roll(request_id, arrived_s)).is_complete:
                        return view.facts
                    self._missed_s = self._io.now_s()
            await asyncio.sleep(_CALL_AGAIN_S * self._io.rng.random())

    async def until_forgotten(self, arrived_s: float) -> None:
        """Returns once no roll call about a request of that time can be complete."""
        while self._may_know(arrived_s) and len(self._schedulers) <= _MAX_CALLED:
            await asyncio.sleep(_CALL_AGAIN_S)

    def _may_know(self, arrived_s: float) -> bool:
        return arrived_s > self._knows_since_s + _CLOCK_SLACK_S

    def _answer(self, ask: AskRunning) -> TellRunning:
        if not ask.wants_all:
            return TellRunning(ask.question, pack(self._running_here(ask.request_id)))
        self.review()
        _, closed = self._closed.get(ask.request_id, (0.0, []))
        facts = body_of([*closed, *map(pack, self._open_here(ask.request_id))])
        schedulers_crc = crc32(" ".join(self._schedulers).encode())
        return TellRunning(ask.question, facts, self._io.now_s() - self._knows_since_s, schedulers_crc)
