"""Answers `GET /v1/requests/{id}`.

If the store has no final outcome yet, the other schedulers are asked, since one may hold what it has not yet
shipped. An answer is called final only after it has been read back from the store, so two readers that race
with each other, or with a scheduler's late return, agree.

A completion needs only one scheduler to report it. Anything else about a resumable stream needs every scheduler,
since any might have taken a resume: even an open connection may be one that its client has left. While one is
silent, or may have lost records, the answer is `unknown`. `failed` and `cancelled` become final when no resume can
add anything, and every scheduler's watermark shows that the store has all that it wrote. The first reader to find
that writes the final record, so nothing has to watch for it.

A tentative completion (see `records`) is final once every scheduler has said that it has no rival to it. Each is
shown the completion as it is asked, and holds any later resume to that, even if it is cut off by then, or has
restarted (see `shown`).
"""

import asyncio
import random
import time
from collections import OrderedDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from math import inf
from operator import attrgetter
from typing import Any

import msgspec

from lanternfall.api.errors import ApiError
from lanternfall.api.reply.delivery import OutputProcessor
from lanternfall.api.reply.writer import usage
from lanternfall.api.request_log.archive import RETENTION_S, Archive
from lanternfall.api.request_log.records import (
    ENDINGS,
    SOLE,
    Known,
    LongHistory,
    Outline,
    Record,
    all_have_ended,
    binding,
    decisive,
    final_prefix,
    final_record_for,
    first_with,
    is_disputed,
    may_have_parted,
    ordered,
    pack,
    summarize,
    timeline,
    unpack,
    with_open_rivals,
)
from lanternfall.api.request_log.writer import WatermarkReader
from lanternfall.api.resume.ids import FleetClock, RequestId
from lanternfall.api.tenants.quotas import CpuBudget
from lanternfall.protocol.node import Node
from lanternfall.protocol.peers import AskOutcome, TellOutcome
from lanternfall.protocol.placement import Placement
from lanternfall.runtime.process import CrashNote
from lanternfall.runtime.store import StoreAway

GRACE_S = 5.0  # After the deadline. A scheduler whose clock is then set back might otherwise serve a resume.
ASK_S, STORE_S = 0.75, 2.5
_STORE_TRIPS = 24  # To make an outcome final, one after another. Each call has a shorter limit of its own.
_READ_TRIPS, _MIN_HEARING_S = 4, 0.3
# After a tentative completion. A scheduler that has been silent for so long may never be back, and a bill is due.
MAX_DOUBT_S = 6 * 3600.0
_MAX_FINALS = 32_768
_MAX_COMPARED = 4
USUAL_RECORDS = 64  # Each connection of a request writes two. This many cost about what a look-up is charged.
# What a resume is charged covers this many, so one that a fault has caused is charged no more.
_COVERED_RECORDS = 16
_RECORD_CPU_S = 20e-6  # To decode one and weigh it, here and at the peer that sent it. Some of that is slack.
_ASK_CPU_S = 0.0005  # For a resume with no token to ask for its hit.
_RESUME_CPU_S = 0.0005  # To place one, end it, and copy and ship its records.
_RECORD_BYTES = 256  # A little more than most take.
_BRIEF_BYTES = 4096  # A history that is no longer than this is always told whole.
_OUTLINE = attrgetter("prefill_pod", "decode_pod", "transport", "reason")
NOT_FOUND = ApiError(
    404, "request_not_found", "This key has no accepted request with that id on record.", "id"
)
_EXPIRED = ApiError(
    404,
    "request_expired",
    "Records as old as this request's are no longer kept. It may have completed.",
    "id",
)
_UNKNOWN = ApiError(
    503,
    "ledger_unavailable",
    "The store is unavailable, and the schedulers cannot be sure of the outcome. Try again.",
)


@dataclass
class Meter:
    """Charges a tenant for the records that are read for it, since it can make a history long.

    Its next requests wait for that. The reading itself never does, or a scheduler might be taken for silent.
    """

    cpu: CpuBudget | None = None
    covered_records: int = _COVERED_RECORDS

    def count(self, records: list[Record]) -> list[Record]:
        self.charge(len(records))
        return records

    def charge(self, records: int) -> None:
        beyond = records - self.covered_records
        self.covered_records = max(-beyond, 0)
        if self.cpu and beyond > 0:
            self.cpu.charge(time.monotonic(), beyond * _RECORD_CPU_S)


class FinalAnswers:
    """The requests that this process has said are final. No other answer may differ from such a one."""

    def __init__(self, clock: FleetClock, crash_note: CrashNote | None = None) -> None:
        self._clock, self._said_s = clock, OrderedDict[str, float]()
        self._note = crash_note or CrashNote()
        self._recalls_since_s = self._note.said_final_s = self._note.said_final_s or time.monotonic()

    def note(self, request_id: str) -> None:
        self._note.said_final_s = time.monotonic()
        self._said_s.setdefault(request_id, self._note.said_final_s)
        if len(self._said_s) > _MAX_FINALS:
            _, self._recalls_since_s = self._said_s.popitem(last=False)

    def may_include(self, request_id: str, arrived_ms: int) -> bool:
        since_s = self._clock.now_s() - (time.monotonic() - self._recalls_since_s)
        return request_id in self._said_s or arrived_ms <= int(1000 * since_s)


@dataclass
class Question:
    """One look-up's query to the schedulers, and their answers so far."""

    silent: set[str]
    records: list[Record]
    is_enough: Callable[[list[Record]], object]  # To settle it while some are silent.
    meter: Meter
    room_bytes: float  # For answers. Once it is below zero, the question has been given up.
    # By each that has answered: whether it recalls all that it wrote of the request.
    recalls_whole: dict[str, bool] = field(default_factory=dict)
    # The schedulers that have reported, or stored, all that they wrote.
    complete: set[str] = field(default_factory=set)
    forgetful: set[str] = field(default_factory=set)  # Those that may have lost some of it for good.
    may_be_final: bool = False  # One of them may have told a client so.
    settled: asyncio.Event = field(default_factory=asyncio.Event)

    def hear(self, scheduler: str, tell: TellOutcome) -> None:
        self.room_bytes -= len(tell.records)
        if self.room_bytes < 0:
            self.meter.charge(len(tell.records) // _RECORD_BYTES)  # They may have crossed a link.
            self.settled.set()
            return
        self.records += self.meter.count(unpack(tell.records))
        self.silent.discard(scheduler)
        self.recalls_whole[scheduler] = tell.is_whole
        self.may_be_final |= tell.may_have_said_final
        if tell.is_complete:
            self.complete.add(scheduler)
        if tell.may_have_lost:
            self.forgetful.add(scheduler)
        if not self.silent or _is_sole(self.records) or self.is_enough(self.records):
            self.settled.set()


class Reader:
    def __init__(
        self,
        node: Node,
        archive: Archive,
        watermarks: WatermarkReader,
        streams: OutputProcessor,
        clock: FleetClock,
        crash_note: CrashNote | None = None,
    ) -> None:
        self._node, self._archive, self._watermarks = node, archive, watermarks
        self._streams, self._clock = streams, clock
        self._questions: dict[int, Question] = {}
        self._finals = FinalAnswers(clock, crash_note)
        node.handlers |= {AskOutcome: self._on_ask, TellOutcome: self._on_tell}

    async def describe(
        self, signed_id: RequestId, cpu: CpuBudget, max_records: float = USUAL_RECORDS
    ) -> dict[str, Any]:
        """Raises `LongHistory`, having done little, if the answer needs more records than that."""
        answer = await self._describe(signed_id, cpu, max_records)
        if answer["final"]:
            self._finals.note(signed_id.id)
        return answer

    async def _describe(self, signed_id: RequestId, cpu: CpuBudget, max_records: float) -> dict[str, Any]:
        if self._clock.now_s() - signed_id.arrived_ms / 1000 > RETENTION_S - 3600:
            raise replace(_EXPIRED)
        if _has_acceptance(
            prefix := final_prefix(self._archive.known(signed_id.page, signed_id.id, max_records))
        ):
            return _response(signed_id, prefix, is_final=True)
        try:
            async with asyncio.timeout(2 * ASK_S + STORE_S + _STORE_TRIPS * self._longest_rtt_s()):
                return await self._settle(signed_id, max_records)
        except (StoreAway, TimeoutError):
            return await self._without_store(signed_id, Meter(cpu, USUAL_RECORDS), max_records)

    def _longest_rtt_s(self) -> float:
        return max((link.rtt_ms for link in self._node.config.fleet.links), default=0) / 1000

    def hearing_s(self) -> float:
        """How long it can take, with no fault, to hear from every scheduler and read the store."""
        return max(_MIN_HEARING_S, _READ_TRIPS * self._longest_rtt_s())

    def _charge_for_asking(self, signed_id: RequestId, cpu: CpuBudget, questions: int) -> None:
        """Only a request that is resumed again and again pays, or a mass failover would wait behind the debt."""
        if len(self._streams.request_log.recall(signed_id.id)) > _BRIEF_BYTES:
            cpu.charge(time.monotonic(), questions * _ASK_CPU_S)

    def charge_for_resume(self, cpu: CpuBudget, position: int) -> None:
        """For one from there that was left, or repeated a completion. That is rare after a fault."""
        cpu.charge(time.monotonic(), _RESUME_CPU_S + (0 if position else _ASK_CPU_S))

    async def find_completion(
        self, signed_id: RequestId, before: Record | None, cpu: CpuBudget
    ) -> Record | None:
        """A record that the reply was written whole, from the store or a scheduler, whichever shows one first."""
        meter, wants_any = Meter(cpu), before is None
        self._charge_for_asking(signed_id, cpu, 2 if wants_any else 0)  # The store is asked too.

        def among(records: list[Record]) -> Record | None:
            return next((r for r in records if r.event == "completed" and _comes_before(r, before)), None)

        async def told() -> list[Record]:
            # Copies are slow to search, and only a resume that waits for the answer is worth that.
            question = await self._ask(
                signed_id, among, wants_copies=wants_any, is_brief=wants_any, meter=meter
            )
            return question.records

        sources = [asyncio.ensure_future(each) for each in (told(), self._first_stored(signed_id, meter))]
        try:
            for source in asyncio.as_completed(sources, timeout=STORE_S):
                with suppress(StoreAway, TimeoutError):
                    if completion := among(await source):
                        return completion
            return None
        finally:
            for task in sources:
                task.cancel()
            await asyncio.gather(*sources, return_exceptions=True)

    async def find_first_prefill(
        self, signed_id: RequestId, note: Callable[[Record | None], None], cpu: CpuBudget
    ) -> Record | None:
        """All find the same. `note` is told the best so far, since an ending cannot wait for one that is silent."""
        self._charge_for_asking(signed_id, cpu, 1)

        def is_enough(records: list[Record]) -> object:
            note(_first_prefill(records))
            return decisive(records)

        return _first_prefill(
            (await self._ask(signed_id, is_enough, is_brief=True, meter=Meter(cpu))).records
        )

    async def take_over(
        self,
        signed_id: RequestId,
        within_s: float,
        needs_moves: bool,
        reply_turn: int,
        is_latest: bool,
        cpu: CpuBudget,
    ) -> tuple[list[Record], Known]:
        """Ends its connections to other schedulers, and gives the records that come in time and bind its resume."""
        within_s, records = min(within_s, max(ASK_S, self.hearing_s())), list[Record]()
        in_fleet = sum(region.schedulers for region in self._node.config.fleet.regions)
        meter = Meter(cpu)

        async def read() -> None:
            with suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(within_s):
                    records.extend(meter.count(await self._archive.read(signed_id.page, signed_id.id)))

        async with asyncio.TaskGroup() as tasks:
            reading = tasks.create_task(read())
            question = await self._ask(
                signed_id, takes_over=True, wants_copies=True, within_s=within_s, meter=meter
            )
            has_all = not question.silent and all(question.recalls_whole.values())
            if has_all and len(question.recalls_whole) >= in_fleet:  # One that is cut off is soon unlisted.
                reading.cancel()
        found = records + question.records
        records = binding(found, reply_turn, is_latest=is_latest)
        if needs_moves and may_have_parted(found, reply_turn):
            return records, Known.SOME
        # A scheduler that is gone for good is not even silent. The connection that asks is still open.
        others = [r for r in found if r.event in ENDINGS or not self._streams.wrote(r)]
        if (has_all and all_have_ended(others)) or any(r.event == "completed" for r in records):
            return records, Known.ALL
        # A move is known at its scheduler, and unless it had a call key, at another or the store too. The store is
        # read last, since a peer drops its copies once they are there.
        heard = question.complete | {each for each, is_whole in question.recalls_whole.items() if is_whole}
        unheard = max(in_fleet, len(question.silent) + len(question.recalls_whole)) - len(heard)
        if needs_moves and unheard <= (0 if signed_id.has_call_key else 1):
            with suppress(StoreAway, TimeoutError):
                async with asyncio.timeout(within_s):
                    found += meter.count(await self._archive.read(signed_id.page, signed_id.id))
                    known = Known.SOME if may_have_parted(found, reply_turn) else Known.MOVES
                    return binding(found, reply_turn, is_latest=is_latest), known
        return records, Known.SOME

    async def _first_stored(self, signed_id: RequestId, meter: Meter) -> list[Record]:
        try:
            return meter.count(
                await self._archive.read(signed_id.page, signed_id.id, max_records=USUAL_RECORDS)
            )
        except LongHistory as history:
            return history.first if decisive(meter.count(history.first)) else []

    async def _settle(
        self, signed_id: RequestId, max_records: float, heard: Sequence[Record] = ()
    ) -> dict[str, Any]:
        """`heard` has the endings which show that a completion was left. The store may not have them yet."""
        stored = await self._archive.read(signed_id.page, signed_id.id, max_records=max_records)
        prefix = final_prefix(stored)
        # A full store drops the oldest records first. What is left might add up to another answer than was given.
        lacks_acceptance = decisive(stored) and not _has_acceptance(prefix or stored)
        if lacks_acceptance and await self._archive.may_have_discarded(
            signed_id.page, signed_id.arrived_ms / 1000
        ):
            raise replace(_EXPIRED)
        if prefix:
            return _response(signed_id, prefix, is_final=True)
        if outcome := _tentative([*stored, *heard]):
            return await self._confirm(signed_id, outcome)

        def is_enough(told: list[Record]) -> object:
            return (final_prefix(told) and final_prefix(stored + told)) or _tentative(
                [*stored, *heard, *told]
            )

        question = await self._ask(signed_id, is_enough)
        if question.silent and not question.records and not decisive(stored) and not all_have_ended(stored):
            question = await self._ask(signed_id)  # Its scheduler may just be slow.
        told = [*heard, *question.records]
        if outcome := decisive(stored + told):
            if outcome.is_tentative:
                return await self._confirm(signed_id, outcome)
            return await self._finalize(signed_id, told, outcome)
        if _is_open(told):
            if not _is_sole(told):
                unaccounted_for = await self._watermarks.unaccounted_for(*_lifetime_ms(signed_id))
                if silent := unaccounted_for - question.recalls_whole.keys():
                    return _unknown(signed_id, stored + told, silent)
            return _response(signed_id, stored + told)
        unaccounted_for, may_have_discarded = await asyncio.gather(
            self._watermarks.unaccounted_for(*_lifetime_ms(signed_id)),
            self._archive.may_have_discarded(signed_id.page, signed_id.arrived_ms / 1000),
        )
        if may_have_discarded:
            if not stored and not told:
                raise replace(_EXPIRED)
            lost = await self._watermarks.with_lost_records(signed_id.page, signed_id.arrived_ms)
            return _unknown(signed_id, stored + told, (unaccounted_for - question.complete) | lost)
        if not unaccounted_for:
            # The page is read again, since only what was stored before the watermark was read is sure to be there.
            stored = await self._archive.read(signed_id.page, signed_id.id)
            stored += heard
            if outcome := decisive(stored):
                if outcome.is_tentative:
                    return await self._confirm(signed_id, outcome)
                return await self._finalize(signed_id, [], outcome)
        unconfirmed = unaccounted_for - question.complete
        if not unconfirmed:  # A watermark holds only if the store still has the records that it covers.
            unconfirmed = await self._watermarks.with_lost_records(signed_id.page, signed_id.arrived_ms)
        if not (unconfirmed or unaccounted_for) and all_have_ended(stored) and (outcome := summarize(stored)):
            return await self._finalize(signed_id, [], outcome)
        if unconfirmed or not all_have_ended(stored + told):
            crashed = self._watermarks.crashed(*_lifetime_ms(signed_id))
            return _unknown(signed_id, stored + told, unconfirmed or crashed)
        return _response(signed_id, stored + told)

    async def _confirm(self, signed_id: RequestId, shown: Record) -> dict[str, Any]:
        """Answers for a request that has a tentative completion."""
        question = await self._ask(signed_id, lambda _: False, shown=shown)
        if question.forgetful and not question.silent:  # What one has lost, a peer may not have shipped yet.
            question = await self._ask(signed_id, lambda _: False, wants_copies=True, shown=shown)
        is_kept = asyncio.Event()  # This scheduler has been shown it too.
        self._streams.request_log.shown.wal.when_synced(is_kept.set)
        await is_kept.wait()
        unaccounted_for, may_have_discarded = await asyncio.gather(
            self._watermarks.unaccounted_for(*_lifetime_ms(signed_id)),
            self._archive.may_have_discarded(signed_id.page, signed_id.arrived_ms / 1000),
        )
        # Only now is the store sure to have what those who vouched have left out.
        stored = await self._archive.read(signed_id.page, signed_id.id)
        if prefix := final_prefix(stored):
            return _response(signed_id, prefix, is_final=True)
        told = list(dict.fromkeys([*question.records, shown]))
        records = stored + told
        if not (outcome := decisive(records)):  # Its client went on without it.
            return await self._settle(signed_id, inf, [each for each in told if each.event in ENDINGS])
        doubted = (unaccounted_for & self._watermarks.may_be_serving()) - question.complete
        doubted |= with_open_rivals(outcome, records)
        if is_disputed(outcome, records):
            return _unknown(signed_id, records, doubted)
        if not doubted and outcome.completion_tokens != shown.completion_tokens:
            return await self._confirm(signed_id, outcome)
        if doubted:
            waited_s = self._clock.now_s() - max(outcome.at_ms, signed_id.arrived_ms) / 1000
            if waited_s < MAX_DOUBT_S or _is_open(told):
                caveats = {"usage_in_doubt": True, "unaccounted_for": sorted(doubted)}
                return _response(signed_id, records) | caveats
        stopped_with_gaps = unaccounted_for - self._watermarks.may_be_serving()
        if (doubted or question.forgetful or stopped_with_gaps or may_have_discarded) and outcome.inherited:
            outline = msgspec.structs.replace(outcome.inherited, is_in_doubt=True)
            outcome = msgspec.structs.replace(outcome, inherited=outline)
        return await self._finalize(signed_id, told, outcome)

    async def _finalize(self, signed_id: RequestId, told: list[Record], outcome: Record) -> dict[str, Any]:
        news = [record for record in told if record.event != "progress"]
        news.sort(key=lambda record: decisive([record]) is not None)  # Nothing after the outcome would count.
        packed = b"".join(map(pack, [*news, final_record_for(outcome)]))
        sequence = await self._archive.append(signed_id.page, packed)
        if prefix := final_prefix(await self._archive.read(signed_id.page, signed_id.id, sequence)):
            return _response(signed_id, prefix, is_final=True)
        raise StoreAway  # It has lost the write already.

    async def _without_store(self, signed_id: RequestId, meter: Meter, max_records: float) -> dict[str, Any]:
        stored = meter.count(self._archive.known(signed_id.page, signed_id.id, max_records))
        if prefix := final_prefix(stored):
            return _response(signed_id, prefix, is_final=_has_acceptance(prefix))
        question = await self._ask(signed_id, lambda _: False, meter=meter, max_records=max_records)
        if question.room_bytes < 0:
            raise LongHistory([])
        records = stored + question.records
        has_all = all(map(question.recalls_whole.get, self._watermarks.may_be_serving()))
        may_be_final = question.may_be_final or self._watermarks.has_any_gone_since(signed_id.arrived_ms)
        is_sure = _is_sole(records) or (has_all and _agree(signed_id, records, in_full=may_be_final))
        outcome = decisive(records)
        if outcome and outcome.is_tentative:
            is_sure = is_sure and not (is_disputed(outcome, records) or with_open_rivals(outcome, records))
        if is_sure and (outcome or _is_open(records)):
            return _response(signed_id, records)
        # The store may hold a final record that says otherwise.
        raise replace(_UNKNOWN)

    async def _ask(
        self,
        signed_id: RequestId,
        is_enough: Callable[[list[Record]], object] = final_prefix,
        *,
        takes_over: bool = False,
        wants_copies: bool = False,
        within_s: float = 0.0,
        shown: Record | None = None,
        is_brief: bool = False,
        meter: Meter | None = None,
        max_records: float = inf,
    ) -> Question:
        """What the schedulers know of the request."""
        io, number = self._node.io, random.getrandbits(63)
        others = set(self._node.names_of("scheduler")) - {io.me.name}
        packed = pack(shown) if shown else b""
        ask = AskOutcome(
            number, signed_id.id, *_lifetime_ms(signed_id), takes_over, wants_copies, packed, is_brief
        )
        question = Question(set(others), [], is_enough, meter or Meter(), max_records * _RECORD_BYTES)
        question.hear(io.me.name, self._answer(ask))
        if question.settled.is_set():
            return question
        self._questions[number] = question
        try:
            io.broadcast(sorted(others), ask)
            with suppress(TimeoutError):
                await asyncio.wait_for(question.settled.wait(), within_s or ASK_S)
        finally:
            del self._questions[number]
        return question

    def _answer(self, ask: AskOutcome) -> TellOutcome:
        request_log = self._streams.request_log
        packed = request_log.recall(ask.request_id)
        if is_cut := ask.is_brief and len(packed) > _BRIEF_BYTES:
            packed = first_with("completed", packed, ask.request_id)
        packed += b"".join(map(pack, self._streams.progress(ask.request_id, takes_over=ask.takes_over)))
        if ask.wants_copies:
            packed += request_log.recall_copies(ask.request_id) + request_log.shown.recall(ask.request_id)
        if is_cut:
            return TellOutcome(ask.question, packed, is_complete=False, is_whole=False)
        is_complete = request_log.recalls_all_unstored(ask.from_ms, ask.until_ms)
        is_whole = request_log.recalls_whole(ask.request_id, ask.from_ms)
        if ask.shown:
            self._note_shown(ask)
            is_complete = is_whole or request_log.recalls_all_that_is_left()  # What is lost will not be back.
        may_have_lost = not is_whole and request_log.watermark.may_have_lost(ask.from_ms, ask.until_ms)
        if not ask.takes_over:  # A disk will do if no outcome in the store can rest on what it lacks.
            is_whole = is_whole or request_log.recalls_endings(ask.request_id, ask.from_ms)
            is_whole = is_whole or request_log.recalls_up_to_outcome(ask.request_id)
        may_be_final = self._finals.may_include(ask.request_id, ask.from_ms)
        return TellOutcome(ask.question, packed, is_complete, is_whole, may_have_lost, may_be_final)

    def _note_shown(self, ask: AskOutcome) -> None:
        can_resume = self._clock.now_s() < ask.until_ms / 1000
        with suppress(msgspec.DecodeError):
            self._streams.request_log.shown.note(ask.request_id, ask.shown, can_resume=can_resume)

    def _on_ask(self, sender: str, ask: AskOutcome) -> None:
        if ask.takes_over:
            self._streams.end_connections(ask.request_id)
        tell = partial(self._node.io.send, sender, self._answer(ask))
        if ask.shown:
            self._streams.request_log.shown.wal.when_synced(tell)
        else:
            tell()

    def _on_tell(self, sender: str, tell: TellOutcome) -> None:
        if question := self._questions.get(tell.question):
            with suppress(msgspec.DecodeError):
                question.hear(sender, tell)


def _lifetime_ms(signed_id: RequestId) -> tuple[int, int]:
    """The time in which a scheduler might deliver any of the reply."""
    return signed_id.arrived_ms, signed_id.deadline_ms + int(1000 * GRACE_S)


def _comes_before(one: Record, other: Record | None) -> bool:
    """An order that every scheduler agrees on, so that of two endings at once exactly one is the first.

    It leaves out `connection`, which changes if that is merged with others.
    """

    def turn(record: Record) -> tuple[bool, int, str]:
        return record.connection_number > 0, record.at_ms, record.scheduler

    return other is None or turn(one) < turn(other)


def _first_prefill(records: list[Record]) -> Record | None:
    """A completion, or else the open connection with the earliest first token."""
    begun = [r for r in records if r.event == "progress" and r.first_token_ms and r.cached_tokens is not None]
    return next((r for r in records if r.event == "completed"), None) or min(
        begun, key=lambda r: (r.first_token_ms, r.scheduler, r.connection), default=None
    )


def _has_acceptance(records: list[Record]) -> bool:
    return any(record.event == "accepted" for record in records)


def _tentative(records: list[Record]) -> Record | None:
    return outcome if (outcome := decisive(records)) and outcome.is_tentative else None


def _is_open(records: list[Record]) -> bool:
    return any(record.event == "progress" for record in records)


def _is_sole(records: list[Record]) -> bool:
    """Whether they show that the request cannot be resumed, so that its one scheduler knows all."""
    return any(record.verdict or record.reason == SOLE for record in records)


def _agree(signed_id: RequestId, records: list[Record], *, in_full: bool = True) -> bool:
    """Whether a final answer says what these add up to, in whatever order they were stored.

    Few resumed requests pass in full, since the timeline shows each record. That is needed only if a final answer
    may have been given already.
    """

    def facts(some: list[Record]) -> list[Any]:
        answer = _response(signed_id, some)
        names = answer if in_full else ("usage", "prefill_pod", "decode_pod", "transport")
        return [(name, answer[name]) for name in names]

    def up_to(last: Record) -> list[Record]:
        own = [r for r in records if (r.scheduler, r.connection) == (last.scheduler, last.connection)]
        return own if last.event == "completed" else [r for r in own if r.at_ms <= last.at_ms]

    def prefixes(last: Record) -> Iterator[list[Record]]:
        """Other connections' records may have reached the store before it, or only after."""
        yield up_to(last) + [r for r in records if r.connection_number < last.connection_number]
        for plan in plans:
            yield up_to(last) + acceptances + up_to(plan)

    completions = {record for record in records if record.event == "completed"}
    plans = {record for record in records if record.placement}
    acceptances = [record for record in records if record.event == "accepted"]
    if len(completions) > _MAX_COMPARED or len(completions) * len(plans) > _MAX_COMPARED**3:
        return False
    whole = facts(records)
    return all(facts(prefix) == whole for last in completions for prefix in prefixes(last))


def _unknown(signed_id: RequestId, records: list[Record], unaccounted_for: set[str]) -> dict[str, Any]:
    """The records that were found are only a lower bound, so they are shown apart, as `last_known`."""
    response = _response(signed_id, records)
    last_known = {name: response[name] for name in ("status", "error", "usage")} if records else None
    caveats = {"last_known": last_known, "unaccounted_for": sorted(unaccounted_for)}
    return response | {"status": "unknown", "error": None, "usage": None} | caveats


def _plans(in_order: list[Record]) -> list[Placement]:
    plans: list[Placement] = []
    latest: dict[tuple[str, int], int] = {}  # The index of each connection's latest plan.
    for record in in_order:
        connection = record.scheduler, record.connection
        if record.placement and record.event == "measured" and connection in latest:
            plans[latest[connection]] = record.placement
        elif record.placement:
            latest[connection] = len(plans)
            plans.append(record.placement)
    return plans


def _unrecorded_plan(in_order: list[Record], plans: list[Placement]) -> Outline | None:
    """The latest plan, if only a resume or an ending shows it, because its own record is not in the store.

    Pods that an earlier plan had may come from an old event id, or the stream may have moved back to them. It has,
    if that connection got beyond the place where the last plan on record began. But if the connection with that
    plan completed, its ending outlines its latest plan, and one that did not complete has nothing to add.
    """
    recorded = [(plan.prefill_pod, plan.decode_pod) for plan in plans]
    began_tokens = next((record.completion_tokens for record in reversed(in_order) if record.placement), 0)
    furthest = {(record.scheduler, record.connection): record.completion_tokens for record in in_order}
    planner = next(((r.scheduler, r.connection) for r in reversed(in_order) if r.placement), None)
    completed = {(r.scheduler, r.connection) for r in in_order if r.event == "completed" and not r.is_old}
    for record in reversed(in_order):
        if record.placement:
            break
        if planner in completed and (record.scheduler, record.connection) not in completed:
            continue
        if outline := record.inherited:
            pods = outline.prefill_pod, outline.decode_pod
            if pods not in recorded or furthest[record.scheduler, record.connection] > began_tokens:
                is_last = [pods] == recorded[-1:] and not _has_moved_in_place(record, plans[-1], in_order)
                return None if is_last else outline
    return None


def _has_moved_in_place(record: Record, last: Placement, in_order: list[Record]) -> bool:
    """A stream can be made again on the pods that it has. Only a transport that no plan explains shows that."""
    if record.is_old or last.awaits_prefix or record.cached_tokens is None or not record.inherited:
        return False
    plans = [last.with_cache_hit(record.cached_tokens), *(r.placement for r in in_order if r.placement)]
    return record.inherited.transport not in {"unknown", *(plan.transport for plan in plans)}


def _plan_behind(outline: Outline, in_order: list[Record], hit_tokens: int | None) -> Placement | None:
    """The plan of that outline, if it is on record after all, and only another connection's was made later.

    A connection with plans of its own is on another's only if it was given that one's completed reply.
    """
    if any(record.is_old for record in in_order):
        return None
    latest = {(r.scheduler, r.connection): r for r in in_order if r.placement}
    own = next((r.scheduler, r.connection) for r in reversed(in_order) if r.inherited is outline)
    completed = [(r.scheduler, r.connection) for r in in_order if r.event == "completed"]
    for record in map(latest.get, [own, *completed]) if own in latest else reversed(in_order):
        if record and (plan := record.placement):
            # The first plan's hit is never corrected on record.
            is_true = record.event != "accepted" or plan.cached_tokens == hit_tokens
            if is_true and _OUTLINE(plan) == _OUTLINE(outline):
                return plan
    return None


def _inherited_transport(in_order: list[Record], plan: Placement) -> str:
    """The record of the latest plan's cache hit may be cut off, but a resume since then carries the result."""
    for record in reversed(in_order):
        if record.placement:
            break
        outline = record.inherited
        is_same = outline and (outline.prefill_pod, outline.decode_pod) == (plan.prefill_pod, plan.decode_pod)
        if outline and is_same and outline.transport != "unknown":
            return outline.transport
    return "unknown"


def _response(signed_id: RequestId, records: list[Record], is_final: bool = False) -> dict[str, Any]:
    outcome = summarize(records) or Record(signed_id.id, signed_id.page, "accepted", signed_id.arrived_ms)
    in_order = ordered(records)
    plans = _plans(in_order)
    inherited = _unrecorded_plan(in_order, plans)
    found = _plan_behind(inherited, in_order, outcome.cached_tokens) if inherited else None
    if found and found in plans:  # Its measured hit may have taken its place.
        plans.remove(found)
        plans, inherited = [*plans, found], None
    plan = plans[-1] if plans and not inherited else None
    hit_tokens = outcome.cached_tokens if len(plans) == 1 and _has_acceptance(records) else None
    if plan and hit_tokens is not None and (not plan.is_hit_known or hit_tokens != plan.cached_tokens):
        plan = plan.with_cache_hit(hit_tokens)
    elif plan and plan.awaits_prefix and not plan.is_disaggregated:
        plan = msgspec.structs.replace(plan, transport=_inherited_transport(in_order, plan))
    outline = plan or inherited
    return {
        "id": signed_id.id,
        "object": "request",
        "status": outcome.status,
        "final": is_final,
        "finish_reason": outcome.reason if outcome.status == "completed" else None,
        "error": outcome.reason if outcome.status in ("failed", "cancelled") else None,
        "created": signed_id.arrived_ms // 1000,
        "deadline": signed_id.deadline_ms / 1000 if signed_id.has_deadline else None,
        "usage": usage(outcome.prompt_tokens, outcome.cached_tokens, outcome.completion_tokens),
        **({"usage_in_doubt": True} if outcome.inherited and outcome.inherited.is_in_doubt else {}),
        **{
            name: outline and getattr(outline, name)
            for name in ("prefill_pod", "decode_pod", "transport", "reason")
        },
        "plan": plan,
        "earlier_plans": plans if inherited else plans[:-1],
        "timeline": [{"event": "arrived", "at": signed_id.arrived_ms / 1000}, *timeline(records)],
    }
