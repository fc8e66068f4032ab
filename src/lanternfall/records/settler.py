"""The settler's decisions: a fold over one partition of the log, which says which verdicts to append.

The log is the settler's disk. Its state follows from the entries that it has read, and a verdict of its own counts
only once it has been read back. So a crash, a lost reply or a second settler can add only later verdicts,
and those are ignored.

Whether a request is pending or settled can be read from its page. So memory holds only the pages in use, and for
each other page with a pending request, the time at which to read it again. A fact that is shipped again days later
finds its verdict in the same way.
"""

from collections import Counter, OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lanternfall.records.facts import Fact, pack
from lanternfall.records.log import Entry, Kind
from lanternfall.records.marks import FOREVER_MS, Coverage, CoverageState, decode_mark
from lanternfall.records.outcome import Outcome, outcome
from lanternfall.records.verdicts import MAX_DOUBT_MS, Verdict, decode_verdicts, due_of, verdict_of
from lanternfall.records.waivers import Calls, Credits

MAX_HELD = (
    2_000_000  # A settled id counts as one, and a pending fact as `_FACT_SIZE`. Each takes about 150 bytes.
)
_FACT_SIZE = 3
_IDLE_MS = 120_000  # A page with nothing pending is dropped from memory after this long without an entry.
_MARKS_LAG_MS = 15_000  # More than one trio's marks trail another's, when nothing is wrong.
_MIN_RETRY_MS = 2000
# After the marks have stood still for an hour, recorders get ten minutes to ship before any request is given up.
_LONG_OUTAGE_MS = 3600_000
_CATCH_UP_MS = 600_000
_KEEP_RUNS_MS = 8 * 24 * 3600 * 1000 + MAX_DOUBT_MS  # Longer than a request with no new fact stays pending.

_split = msgspec.msgpack.Decoder(list[Raw]).decode
_decode_fact = msgspec.msgpack.Decoder(Fact).decode


class OpenPage(Struct, array_like=True, gc=False):
    """All that must be remembered of a page that has pending requests."""

    first_sequence: int  # The log keeps all from here on.
    whole_since_ms: int  # A request that arrived earlier may have had a verdict that is no longer kept.
    covered_ms: int = 0  # Look again when the marks cover this time,
    latest_ms: int = 0  # or when the newest mark passes this one.


class Checkpoint(Struct, frozen=True, kw_only=True, tag=1):
    """A settler's state after the entry `through`. It is stored, and its tag is the format's version."""

    through: int = 0
    coverage: CoverageState = CoverageState()
    open_pages: dict[int, OpenPage] = {}
    patient_until_ms: int = 0
    credits: dict[str, int] = {}
    repeats: set[str] = set()
    call_chunks: tuple[int, int] = (0, 0)  # The range of their numbers. They are stored apart.
    calls: bytes = b""  # Those after the last chunk.


@dataclass(slots=True)
class _Pending:
    facts: list[bytes] = field(default_factory=list)  # Packed, since they then take a quarter of the memory.
    has_completion: bool = False
    covered_ms: int = 0  # As in `OpenPage`.
    latest_ms: int = 0


@dataclass(slots=True)
class _Page:
    first_sequence: int
    whole_since_ms: int
    used_ms: int
    size: int = 0
    settled: set[str] = field(default_factory=set)
    pending: dict[str, _Pending] = field(default_factory=dict)


class Settler:
    def __init__(self, start: Checkpoint, calls: Calls, max_held: int = MAX_HELD) -> None:
        self.through = start.through
        self.calls = calls
        self.coverage = Coverage.from_state(start.coverage)
        self.now_ms = self.coverage.newest_ms
        self.covered_ms = 0  # How far every trio's marks have got, though there may be gaps behind that.
        self.open_pages = start.open_pages.copy()
        self.uncounted: list[
            tuple[int, Verdict]
        ] = []  # First verdicts, with their entries' sequence numbers.
        self.expired_facts = 0
        self._patient_until_ms = start.patient_until_ms
        self._credits = Credits(start.credits.copy())
        self._repeats = start.repeats.copy()  # The pending requests whose completions are to be waived.
        self._pages: OrderedDict[int, _Page] = OrderedDict()  # The least recently used is first.
        self._held = 0
        self._max_held = max_held
        # These two last for one round.
        self._promised_tokens = Counter[str]()
        self._covered_from: dict[int, int] = {}

    @property
    def pending_requests(self) -> int:
        """Counts those in memory."""
        return sum(len(page.pending) for page in self._pages.values())

    @property
    def needed_from(self) -> int:
        """The first sequence number that the log must keep."""
        return min([self.through + 1, *(page.first_sequence for page in self.open_pages.values())])

    def lagging_trios(self) -> list[str]:
        expected_ms = self.now_ms - _MARKS_LAG_MS
        return self.coverage.lagging(expected_ms, expected_ms) if self.covered_ms < expected_ms else []

    def checkpoint(self) -> Checkpoint:
        self.coverage.forget_before(self.now_ms - _KEEP_RUNS_MS)
        return Checkpoint(
            through=self.through,
            coverage=self.coverage.state(),
            open_pages={number: replace(page) for number, page in self.open_pages.items()},
            patient_until_ms=self._patient_until_ms,
            credits=self._credits.shares.copy(),
            repeats=self._repeats.copy(),
            call_chunks=(self.calls.first_chunk, self.calls.end_chunk),
            calls=bytes(self.calls.tail),
        )

    def lacks(self, page: int) -> bool:
        """Whether that page must be loaded before it is applied to or decided."""
        return page not in self._pages

    def load(self, number: int, entries: Iterable[Entry], whole_since_ms: int) -> None:
        """Takes a page's facts and verdicts up to `through`, in order."""
        known = self.open_pages.get(number)
        page = _Page(self.through + 1, known.whole_since_ms if known else whole_since_ms, self.now_ms)
        self._pages[number] = page
        for entry in entries:
            page.first_sequence = min(page.first_sequence, entry.sequence)
            if entry.kind is Kind.FACTS:
                self._file_facts(page, entry.body)
            elif entry.kind is Kind.VERDICTS:
                self._file_verdicts(page, entry.body)
        self._note_change(number, page)

    def apply(self, entry: Entry) -> None:
        if entry.kind is Kind.GAP:
            self.coverage.void()
        elif entry.kind is Kind.MARKS:
            mark = decode_mark(entry.body)
            self.coverage.add(mark)
            if mark.through_ms > self.now_ms + _LONG_OUTAGE_MS:
                self._patient_until_ms = mark.through_ms + _CATCH_UP_MS
            self.now_ms = max(self.now_ms, mark.through_ms)
        else:
            page = self._use(entry.page)
            if entry.kind is Kind.FACTS:
                for completion in self._file_facts(page, entry.body):
                    self._claim_call(completion)
            else:
                for verdict in self._file_verdicts(page, entry.body):
                    self._count(entry.sequence, verdict)
            self._note_change(entry.page, page)
        self.through = entry.sequence

    def begin_round(self) -> list[int]:
        """Returns the pages that may have a request to settle."""
        self._promised_tokens.clear()
        self._covered_from.clear()
        for from_ms in (self.covered_ms, self.now_ms - _MARKS_LAG_MS):
            if (reached_ms := self.coverage.covered_through_ms(from_ms)) >= from_ms:
                self.covered_ms = max(self.covered_ms, reached_ms)
        if self.covered_ms >= FOREVER_MS:  # Every trio has closed, but one may yet start again.
            self.covered_ms = self.now_ms
        return [number for number, page in self.open_pages.items() if self._is_due(page)]

    def decide(self, number: int) -> list[Verdict]:
        """Returns the page's verdicts that are due. It does so in each round until they are read back."""
        if not (opened := self.open_pages.get(number)):
            return []
        page = self._use(number)
        requests = page.pending.values()
        verdicts = [
            verdict for each in requests if self._is_due(each) and (verdict := self._judge(page, each))
        ]
        opened.covered_ms = min(each.covered_ms for each in requests)
        opened.latest_ms = min(each.latest_ms for each in requests)
        return verdicts

    def trim(self) -> None:
        """Drops pages from memory, until it is within its bound."""
        for number, page in list(self._pages.items()):
            is_idle = page.used_ms < self.now_ms - _IDLE_MS
            if self._held > self._max_held or (is_idle and not page.pending):
                self._held -= self._pages.pop(number).size
            elif not is_idle:
                return

    def _use(self, number: int) -> _Page:
        self._pages.move_to_end(number)
        page = self._pages[number]
        page.used_ms = self.now_ms
        return page

    def _note_change(self, number: int, page: _Page) -> None:
        if page.pending:
            self.open_pages[number] = OpenPage(page.first_sequence, page.whole_since_ms)
        else:
            self.open_pages.pop(number, None)

    def _file_facts(self, page: _Page, body: bytes) -> list[Fact]:
        """Returns the facts that are the first completions of their requests."""
        completions: list[Fact] = []
        filed = 0
        for packed in _split(body):
            fact = _decode_fact(packed)
            request = fact.request
            if request.id in page.settled:
                continue
            if request.arrived_ms < page.whole_since_ms:
                self.expired_facts += 1
                continue
            if pending := page.pending.get(request.id):
                pending.covered_ms = 0
            else:
                pending = page.pending[request.id] = _Pending()
                if not fact.ending:  # Nothing can come of a lone open before its deadline.
                    pending.covered_ms = request.deadline_ms
                    pending.latest_ms = request.arrived_ms + MAX_DOUBT_MS
            pending.facts.append(bytes(packed))
            filed += 1
            if fact.ending == "completed" and not pending.has_completion:
                pending.has_completion = True
                completions.append(fact)
        self._resize(page, _FACT_SIZE * filed)
        return completions

    def _file_verdicts(self, page: _Page, body: bytes) -> list[Verdict]:
        """Returns the verdicts that are the first of their requests."""
        firsts: list[Verdict] = []
        dropped = 0
        for verdict in decode_verdicts(body):
            if verdict.id not in page.settled:
                page.settled.add(verdict.id)
                firsts.append(verdict)
                if pending := page.pending.pop(verdict.id, None):
                    dropped += len(pending.facts)
        self._resize(page, len(firsts) - _FACT_SIZE * dropped)
        return firsts

    def _resize(self, page: _Page, change: int) -> None:
        page.size += change
        self._held += change

    def _claim_call(self, completion: Fact) -> None:
        if not completion.call:
            return
        tokens = completion.prompt_tokens + completion.position
        if completion.call not in self.calls:
            self.calls.add(completion.call)
        elif tokens <= self._credits.tokens(completion.tenant):
            self._credits.spend(completion.tenant, tokens)
            self._repeats.add(completion.request.id)

    def _count(self, sequence: int, verdict: Verdict) -> None:
        self.uncounted.append((sequence, verdict))
        tokens = verdict.prompt_tokens + verdict.completion_tokens
        if verdict.id in self._repeats:
            self._repeats.remove(verdict.id)
        elif verdict.is_waived:
            self._credits.spend(verdict.tenant, tokens)
        else:
            self._credits.earn(verdict.tenant, tokens)

    def _is_due(self, waiting: OpenPage | _Pending) -> bool:
        return waiting.covered_ms <= self.covered_ms or self._is_past(waiting.latest_ms)

    def _is_past(self, latest_ms: int) -> bool:
        return max(latest_ms, self._patient_until_ms) <= self.now_ms

    def _judge(self, page: _Page, pending: _Pending) -> Verdict | None:
        """Returns the request's verdict, or notes when to look at it again."""
        found = outcome(map(_decode_fact, pending.facts), self.coverage.starts_ms)
        covered_ms, pending.latest_ms = due_of(found)
        is_sure = covered_ms == 0 or (found.ends_sent_by_ms is not None and self._covers(found, covered_ms))
        if is_sure or self._is_past(pending.latest_ms) or self._is_lost(found, covered_ms):
            return verdict_of(found, is_sure=is_sure, is_waived=self._waives(pending, found))
        self._resize(page, _FACT_SIZE * (len(found.legs) - len(pending.facts)))
        pending.facts = [pack(leg) for leg in found.legs]  # A leg's last fact stands alone.
        if covered_ms > self.covered_ms:
            pending.covered_ms = covered_ms
        else:  # It lacks an end, or its life has a gap in the marks. A node that comes back may settle either.
            pending.covered_ms = self.covered_ms + max((self.covered_ms - covered_ms) // 8, _MIN_RETRY_MS)
        return None

    def _is_lost(self, found: Outcome, through_ms: int) -> bool:
        """Whether all that the request still lacks was on disks that have been lost."""
        if found.ends_sent_by_ms is None or through_ms > self.covered_ms:
            return False
        return self.coverage.has_lasting_gap(found.deciding.request.arrived_ms, through_ms)

    def _covers(self, found: Outcome, through_ms: int) -> bool:
        """Asks first from the start of the request's second, since one answer then serves thousands of requests."""
        arrived_ms = found.deciding.request.arrived_ms
        second_ms = arrived_ms - arrived_ms % 1000
        if second_ms not in self._covered_from:
            self._covered_from[second_ms] = self.coverage.covered_through_ms(second_ms)
        reached_ms = self._covered_from[second_ms]
        return (
            reached_ms if reached_ms >= arrived_ms else self.coverage.covered_through_ms(arrived_ms)
        ) >= through_ms

    def _waives(self, pending: _Pending, found: Outcome) -> bool:
        """A try that never completed is waived too, if by now another has."""
        leg = found.deciding
        if pending.has_completion or not leg.call:
            return leg.request.id in self._repeats
        tokens = self._promised_tokens[leg.tenant] + leg.prompt_tokens + found.completion_tokens
        if leg.call not in self.calls or tokens > self._credits.tokens(leg.tenant):
            return False
        self._promised_tokens[leg.tenant] = tokens
        return True
