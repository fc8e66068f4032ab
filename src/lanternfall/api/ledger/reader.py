"""Answers `GET /v1/requests/{id}`.

If the store has no final record yet, the other schedulers are asked, since one may hold what it has not yet
shipped. An answer is called final only after it has been read back from the store, so two readers that race
with each other, or with a scheduler's late return, agree. Nothing has to watch for requests whose scheduler
died: the id proves that there was one, and the first reader after its deadline writes the verdict.

A verdict waits until the store has been back long enough for every spool to reach it. A scheduler that has just
started or woken cannot know that for itself, so it takes the word of any other that it asks.
"""

import asyncio
import random
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec

from lanternfall.api.clock import FleetClock
from lanternfall.api.errors import ApiError
from lanternfall.api.ids import Ticket
from lanternfall.api.ledger.archive import RETENTION_S, Archive
from lanternfall.api.ledger.records import Record, final, latest, pack, timeline, unpack, verdict_on
from lanternfall.api.shapes import usage
from lanternfall.api.streams import Streams
from lanternfall.model.messages.outcomes import AskOutcome, TellOutcome
from lanternfall.model.node import Node
from lanternfall.runtime.store import StoreAway

GRACE_S = 20.0  # After the deadline, for a restarting scheduler to ship its spool.
STEADY_S = 10.0  # The same, after the store returns.
ASK_S, STORE_S = 0.75, 2.5
SYNC_S = 5.0  # For a scheduler that has just shown that it is there, and may have a busy disk.
_UNCLAIMED = ("accepted", "resumed", "moved")  # As the latest record: nobody says that it is open, or ended.
NOT_FOUND = ApiError(
    404, "request_not_found", "This key has no accepted request with that id on record.", "id"
)
_UNKNOWN = ApiError(
    503, "ledger_unavailable", "The store is away, and no scheduler can say. Try again shortly."
)


@dataclass
class Question:
    silent: set[str]
    records: list[Record]
    steady_s: float  # The longest that the store has answered anyone who has replied.
    knowing: set[str] = field(default_factory=set)  # Those that had something to tell.
    settled: asyncio.Event = field(default_factory=asyncio.Event)


class Reader:
    def __init__(self, node: Node, archive: Archive, streams: Streams, clock: FleetClock) -> None:
        self._node, self._archive, self._streams, self._clock = node, archive, streams, clock
        self._questions: dict[int, Question] = {}
        self._answering: set[asyncio.Task[None]] = set()
        node.handlers |= {AskOutcome: self._on_ask, TellOutcome: self._on_tell}

    async def describe(self, ticket: Ticket) -> dict[str, Any]:
        if self._clock.now_s() - ticket.arrived_ms / 1000 > RETENTION_S - 3600:
            raise replace(NOT_FOUND)
        stored = self._archive.known(ticket.page, ticket.id)
        if (outcome := final(stored)) and any(record.event == "accepted" for record in stored):
            return _view(ticket, stored, outcome, is_final=True)
        try:
            async with asyncio.timeout(2 * ASK_S + STORE_S):
                return await self._settle(ticket)
        except (StoreAway, TimeoutError):
            return await self._without_store(ticket)

    def _is_overdue(self, ticket: Ticket) -> bool:
        return self._clock.now_s() > ticket.deadline_ms / 1000 + GRACE_S

    async def _settle(self, ticket: Ticket, may_wait: bool = True) -> dict[str, Any]:
        stored = await self._archive.read(ticket.page, ticket.id)
        if (outcome := final(stored)) and any(record.event == "accepted" for record in stored):
            return _view(ticket, stored, outcome, is_final=True)
        question = await self._ask(ticket)
        told, steady_s = question.records, question.steady_s
        if outcome := final(stored):
            return _view(ticket, stored + told, outcome, is_final=True)
        last = latest(stored + told) or Record(ticket.id, ticket.page, "accepted", ticket.arrived_ms)
        if last.event != "completed":
            if not told and await self._archive.may_have_discarded(ticket.page, ticket.arrived_ms / 1000):
                raise replace(NOT_FOUND)
            overdue = self._is_overdue(ticket) and steady_s > STEADY_S and last.event != "progress"
            # Its scheduler may just be slow, or the others slow to vouch for the store.
            if may_wait and not overdue and (last.event in _UNCLAIMED or self._is_overdue(ticket)):
                return await self._settle(ticket, may_wait=False)
            # Another leg may have completed, out of hearing for now.
            surely_failed = last.event == "failed" and last.leg == 0 and not question.silent
            if not overdue and not surely_failed:
                return _view(ticket, stored + told, last, is_final=False)
            if last.status == "running":
                last = msgspec.structs.replace(last, at_ms=ticket.deadline_ms)
            last = verdict_on(last)
        news = [record for record in told if record.event not in ("progress", "completed")]
        sequence = await self._archive.append(ticket.page, b"".join(map(pack, [*news, last])))
        stored = await self._archive.read(ticket.page, ticket.id, sequence)
        return _view(ticket, stored, final(stored) or last, is_final=True)

    async def _without_store(self, ticket: Ticket) -> dict[str, Any]:
        stored = self._archive.known(ticket.page, ticket.id)
        outcome = final(stored)
        question = await self._ask(ticket)
        if outcome:
            return _view(ticket, stored + question.records, outcome, is_final=True)
        records = stored + (await self._ask(ticket, from_disks_of=question.knowing)).records
        last = latest(records)
        # Past the deadline the store may hold a verdict, and an old `accepted` says nothing about now.
        if last is None or self._is_overdue(ticket) or last.event in _UNCLAIMED:
            raise replace(_UNKNOWN)
        return _view(ticket, records, last, is_final=False)

    async def _ask(self, ticket: Ticket, from_disks_of: set[str] | None = None) -> Question:
        """What the schedulers know of the request, and for how long the store has been steady.

        With `from_disks_of`, only what this one and those have synced.
        """
        port, number, from_disk = self._node.port, random.getrandbits(63), from_disks_of is not None
        others = set(self._node.names_of("scheduler") if from_disks_of is None else from_disks_of)
        others.discard(port.me.name)
        records = unpack(await self._own_records(ticket.id, from_disk))
        question = Question(others, records, self._archive.steady_s())
        if not others or _is_whole(records):
            return question
        self._questions[number] = question
        try:
            port.broadcast(sorted(others), AskOutcome(number, ticket.id, from_disk))
            with suppress(TimeoutError):
                await asyncio.wait_for(question.settled.wait(), SYNC_S if from_disk else ASK_S)
        finally:
            del self._questions[number]
        return question

    async def _own_records(self, request_id: str, from_disk: bool) -> bytes:
        ledger = self._streams.ledger
        packed = ledger.recall(request_id) + b"".join(map(pack, self._streams.progress(request_id)))
        if packed and from_disk:
            try:
                await ledger.spool.sync()
            except OSError:
                return b""
        return packed

    def _on_ask(self, sender: str, ask: AskOutcome) -> None:
        async def answer() -> None:
            records = await self._own_records(ask.request_id, ask.from_disk)
            self._node.port.send(sender, TellOutcome(ask.question, records, self._archive.steady_s()))

        if len(self._answering) < 4096:
            task = asyncio.create_task(answer())
            self._answering.add(task)
            task.add_done_callback(self._answering.discard)

    def _on_tell(self, sender: str, tell: TellOutcome) -> None:
        if question := self._questions.get(tell.question):
            with suppress(msgspec.DecodeError):
                question.records += unpack(tell.records)
            question.steady_s = max(question.steady_s, tell.steady_s)
            question.silent.discard(sender)
            if tell.records:
                question.knowing.add(sender)
            if not question.silent or _is_whole(question.records):
                question.settled.set()


def _is_whole(records: list[Record]) -> bool:
    return {"accepted", "completed"} <= {record.event for record in records}


def _view(ticket: Ticket, records: list[Record], outcome: Record, is_final: bool) -> dict[str, Any]:
    in_order = sorted(dict.fromkeys(records), key=lambda record: (record.leg, record.at_ms))
    plans = [record.placement for record in in_order if record.placement]
    plan = plans[-1] if plans else None
    if plan and plan.estimated and outcome.cached_tokens is not None and len(plans) == 1:
        plan = plan.with_cache_hit(outcome.cached_tokens)
    outline = plan or next((record.inherited for record in reversed(in_order) if record.inherited), None)
    return {
        "id": ticket.id,
        "object": "request",
        "status": outcome.status,
        "final": is_final,
        "finish_reason": outcome.reason if outcome.status == "completed" else None,
        "error": outcome.reason if outcome.status in ("failed", "cancelled") else None,
        "created": ticket.arrived_ms // 1000,
        "deadline": ticket.deadline_ms / 1000,
        "usage": usage(outcome.prompt_tokens, outcome.cached_tokens, outcome.completion_tokens),
        **{
            name: outline and getattr(outline, name)
            for name in ("prefill_pod", "decode_pod", "transport", "reason")
        },
        "plan": plan,
        "earlier_plans": plans[:-1],
        "timeline": [{"event": "arrived", "at": ticket.arrived_ms / 1000}, *timeline(records, outcome)],
    }
