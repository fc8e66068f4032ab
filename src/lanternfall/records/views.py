"""Gathers a request's facts from the recorders and the log, and says whether any saved one could be missing.

Recorders are asked first, and the log is read afterwards. A recorder forgets a fact only once the log has it, so
in that order none slips between the two. Requests that are asked about together share one question.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import AskFacts, PackedFact, TellFacts
from lanternfall.records.facts import Fact, RequestRef, decode_facts
from lanternfall.records.horizons import is_whole
from lanternfall.records.interfaces import Clock, MarkSource
from lanternfall.records.log import Entry, Kind, partition_of
from lanternfall.records.marking import CLOCK_ERROR_MS, MARK_EVERY_S
from lanternfall.records.marks import FOREVER_MS, NO_TRIO, Coverage, Mark, decode_mark, recorders_of
from lanternfall.records.reading import PageCache
from lanternfall.records.retirements import Retirement, retirements_in
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.trios import Trio
from lanternfall.records.writer import Writer
from lanternfall.runtime.store import StoreAway

_GATHER_S = 0.002
_REQUESTS_AT_ONCE = 200
_SLACK_S = 0.25  # Recorders have this long to answer, on top of the longest round trip.
_AWAIT_STORE_S = 6.0
_RETRY_S = 0.25
_decode = msgspec.msgpack.Decoder(Fact).decode
# Reading the log finds all that was saved there directly, up to the present.
_LOG_READ = Mark(NO_TRIO, "", 0, 0, 0, FOREVER_MS)

IsEnough = Callable[[list[Fact]], bool]


class View(NamedTuple):
    facts: list[Fact]
    is_complete: bool  # It has every open and move that was saved before it was asked for.
    has_store: bool  # The log was read.
    lagging: tuple[str, ...] = ()  # The recorders for want of whose word it is not complete.
    # Recorders have given the log no fact or mark of a later time. It is known if most of each trio answered.
    stored_ms: int = FOREVER_MS
    starts_ms: Mapping[str, int] | None = None  # As in `Coverage`.
    retirements: Sequence[Retirement] = ()  # It counts as complete without the word of those trios.
    has_silent_trio: bool = False  # One that has yet to vouch for the request's life, and still may.


@dataclass(eq=False)
class _Asker:
    request: RequestRef
    is_enough: IsEnough | None
    view: asyncio.Future[View]
    life_ms: tuple[int, int] = (0, 0)  # The stamps that its facts may have so far.
    lagging: tuple[str, ...] = ()
    has_silent_trio: bool = False


@dataclass(eq=False)
class _Question:
    askers: list[_Asker]
    facts: dict[str, dict[Fact, None]]  # By request.
    unanswered: set[str]
    answers: list[Mark] = field(default_factory=list)
    stored_ms: int = 0
    starts_ms: Mapping[str, int] | None = None
    retirements: Sequence[Retirement] = ()
    has_news: asyncio.Event = field(default_factory=asyncio.Event)

    def add(self, facts: Iterable[Fact]) -> None:
        for fact in facts:
            if (known := self.facts.get(fact.request.id)) is not None:
                known[fact] = None

    def add_packed(self, packed: list[PackedFact]) -> None:
        self.add(_decode(each.packed) for each in packed)
        self.answer_early({each.request_id for each in packed})

    def add_entries(self, entries: list[Entry], request_ids: set[str]) -> None:
        names = [request_id.encode() for request_id in request_ids]
        for entry in entries:
            if any(name in entry.body for name in names):  # Far cheaper than decoding it.
                self.add(decode_facts(entry.body))

    def answer_early(self, changed: set[str]) -> None:
        """Answers the askers of those requests for whom the facts so far are enough."""
        for asker in self.askers:
            if asker.is_enough and asker.request.id in changed and not asker.view.done():
                facts = list(self.facts[asker.request.id])
                if facts and asker.is_enough(facts):
                    asker.view.set_result(View(facts, is_complete=False, has_store=False))


def _ids_by_page(askers: Iterable[_Asker]) -> dict[int, set[str]]:
    """Leaves out the askers that have their answers."""
    pages: dict[int, set[str]] = {}
    for asker in askers:
        if not asker.view.done():
            pages.setdefault(asker.request.page, set()).add(asker.request.id)
    return pages


class Views:
    def __init__(
        self,
        node: Node,
        clock: Clock,
        trios: list[Trio],
        writer: Writer,
        pages: PageCache,
        source: MarkSource,
    ) -> None:
        self._io = node.io
        self._clock = clock
        self._writer = writer
        self._pages = pages
        self._source = source
        fleet = node.config.fleet
        self._wait_s = _SLACK_S + max(fleet.rtt_s(node.io.me.region, each.name) for each in fleet.regions)
        self._trios = trios
        self._planned = [name for trio in trios for name in trio.recorders]
        self._recorders = (
            self._planned
        )  # And those that the log lists, which another fleet file may have named.
        self._gathered: list[_Asker] = []
        self._questions: dict[int, _Question] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        node.handlers |= {TellFacts: self._on_answer}

    async def view(self, request: RequestRef, is_enough: IsEnough | None = None) -> View:
        """Asks once. It returns early, as incomplete, if the first facts to come satisfy `is_enough`."""
        asker = _Asker(request, is_enough, asyncio.get_running_loop().create_future())
        if not self._gathered:
            self._io.call_at(self._io.now_s() + _GATHER_S, self._ask_gathered)
        self._gathered.append(asker)
        return await asker.view

    async def complete_view(self, request: RequestRef, is_enough: IsEnough | None = None) -> list[Fact]:
        """Asks until the view is complete, or satisfies `is_enough`. The caller sets the timeout."""
        while True:
            view = await self.view(request, is_enough)
            if view.is_complete or (is_enough and view.facts and is_enough(view.facts)):
                return view.facts
            await asyncio.sleep(_RETRY_S)

    async def until_lost(self, request: RequestRef) -> None:
        """Returns once no view of it can ever be complete, since the marks have a lasting gap in its life."""
        while True:
            await asyncio.sleep(MARK_EVERY_S)
            with suppress(StoreAway):
                coverage = await self._source.coverage(partition_of(request.page))
                ends_ms = [end_ms for _, end_ms in coverage.gaps() if end_ms >= request.arrived_ms]
                if coverage.has_lasting_gap(request.arrived_ms, min([request.deadline_ms, *ends_ms])):
                    return

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _ask_gathered(self) -> None:
        askers, self._gathered = sorted(self._gathered, key=lambda asker: asker.request.page), []
        for first in range(0, len(askers), _REQUESTS_AT_ONCE):
            task = asyncio.ensure_future(self._ask(askers[first : first + _REQUESTS_AT_ONCE]))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def _ask(self, askers: list[_Asker]) -> None:
        number = self._io.rng.getrandbits(63)
        question = _Question(askers, {asker.request.id: {} for asker in askers}, set(self._recorders))
        self._questions[number] = question
        now_ms = self._clock.now_ms() + 2 * CLOCK_ERROR_MS  # A stamp may be that far ahead of this clock.
        for asker in askers:
            arrived_ms = asker.request.arrived_ms
            asker.life_ms = arrived_ms, max(arrived_ms, min(asker.request.deadline_ms, now_ms))
        complete: set[_Asker] = set()
        has_store = False
        peeking = asyncio.ensure_future(self._peek_log(question))
        try:
            self._io.broadcast(self._recorders, AskFacts(number, list(question.facts)))
            question.add_packed(self._writer.unsaved_of(question.facts))
            with suppress(StoreAway, TimeoutError):
                covered = await self._await_coverage(question)
                async with asyncio.timeout(_AWAIT_STORE_S):
                    whole_since_ms = await self._read_log(question)
                complete = {
                    asker
                    for asker in covered
                    if is_whole(
                        asker.request,
                        question.facts[asker.request.id],
                        whole_since_ms.get(asker.request.page, 0),
                    )
                }
                has_store = True
        finally:
            peeking.cancel()
            del self._questions[number]
            silent = [
                trio for trio in self._trios if len(question.unanswered & {*trio.recorders}) >= trio.quorum
            ]
            for asker in askers:
                if not asker.view.done():
                    facts = list(question.facts[asker.request.id])
                    view = View(
                        facts,
                        asker in complete,
                        has_store,
                        asker.lagging,
                        FOREVER_MS if silent else question.stored_ms,
                        question.starts_ms,
                        question.retirements,
                        asker.has_silent_trio,
                    )
                    asker.view.set_result(view)

    async def _await_coverage(self, question: _Question) -> list[_Asker]:
        """Returns the askers whose requests' lives are covered, once all are or no more answers can be expected."""
        until_s = self._io.now_s() + self._wait_s
        partitions = sorted({partition_of(asker.request.page) for asker in question.askers})
        try:
            async with asyncio.timeout(_AWAIT_STORE_S):
                read = await map_concurrently(self._source.coverage, partitions)
        except (StoreAway, TimeoutError):
            while await self._await_answer(question, until_s):
                pass
            raise
        question.starts_ms, question.retirements = read[0].starts_ms, retirements_in(read[0])
        listed = [name for trio in read[0].open_trios() for name in recorders_of(trio)]
        self._recorders = list(dict.fromkeys([*self._planned, *listed]))
        states = {partition: coverage.state() for partition, coverage in zip(partitions, read, strict=True)}
        while True:
            coverages = {
                partition: Coverage([*state.marks, *question.answers, _LOG_READ], state.voids)
                for partition, state in states.items()
            }
            own = {asker: coverages[partition_of(asker.request.page)] for asker in question.askers}
            if all(coverage.covers(*asker.life_ms) for asker, coverage in own.items()):
                return question.askers
            if not await self._await_answer(question, until_s):
                break
        for asker, coverage in own.items():
            trios = coverage.lagging(*asker.life_ms)
            asker.lagging = tuple(name for trio in trios for name in recorders_of(trio))
            asker.has_silent_trio = any(coverage.reached_ms(trio) < asker.life_ms[1] for trio in trios)
        return [asker for asker, coverage in own.items() if coverage.covers(*asker.life_ms)]

    async def _await_answer(self, question: _Question, until_s: float) -> bool:
        if not question.unanswered:
            return False
        question.has_news.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(until_s - self._io.now_s()):
                return await question.has_news.wait()
        return False

    async def _peek_log(self, question: _Question) -> None:
        """A complete view takes several round trips to the store, and a late resume has time for one."""
        pages = _ids_by_page(asker for asker in question.askers if asker.is_enough)

        async def peek(page: int) -> None:
            question.add_entries(await self._pages.peek(Kind.FACTS, page), pages[page])
            question.answer_early(pages[page])

        with suppress(StoreAway):
            await map_concurrently(peek, pages)

    async def _read_log(self, question: _Question) -> dict[int, int]:
        """Returns, by page, the time since which the log has dropped nothing."""
        pages = _ids_by_page(question.askers)
        histories = await map_concurrently(lambda page: self._pages.read(Kind.FACTS, page), pages)
        for ids, history in zip(pages.values(), histories, strict=True):
            question.add_entries(history.entries, ids)
        return {page: history.whole_since_ms for page, history in zip(pages, histories, strict=True)}

    def _on_answer(self, sender: str, answer: TellFacts) -> None:
        if question := self._questions.get(answer.question):
            question.unanswered.discard(sender)
            question.stored_ms = max(question.stored_ms, answer.stored_ms)
            question.add_packed(answer.facts)
            if answer.mark:
                question.answers.append(decode_mark(answer.mark))
            question.has_news.set()
