"""The settler's decisions: a fold over one partition of the log, which says which verdicts to append.

The log is the settler's disk. Its state follows from the entries that it has read, and a verdict of its own counts
only once it has been read back. So a crash, a lost reply or a second settler can add only later verdicts,
and those are ignored.

Whether a request is pending or settled can be read from its page. So memory holds only the pages in use, and for
each other page with a pending request, the time at which to read it again. A fact that is shipped again days later
finds its verdict in the same way. A request that arrived after all those outside memory can have no entry there, so
a new page is begun without reading it.

The log keeps all from the oldest such page on. When the store needs that room, the page's pending facts are
*carried*: they are appended again, and the rest is released. The log also keeps the verdict of each request that
began after the slowest trio's marks, or else its trace (see `traces`).
"""

from collections import OrderedDict
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from lanternfall.records.awaited import Awaited
from lanternfall.records.carriers import Carriers
from lanternfall.records.checkpoint import Checkpoint, OpenPage
from lanternfall.records.contests import CallClaim
from lanternfall.records.facts import Fact, RequestRef, decode_facts, pack
from lanternfall.records.holes import while_retired
from lanternfall.records.horizons import NOTHING_COUNTED, Horizon, SchedulerHorizons, thinned, whole_since_ms
from lanternfall.records.log import PAGE_S, Entry, History, Kind
from lanternfall.records.marks import FOREVER_MS, Coverage, Gap, decode_mark
from lanternfall.records.outcome import Bill, Outcome, is_receipt, legs_of, outcome
from lanternfall.records.pending import ENDED, Page, Pending
from lanternfall.records.plain import decode_outlines, is_plain, plain_covered_ms, plain_verdict
from lanternfall.records.retention import Retention
from lanternfall.records.retirements import (
    Retirement,
    is_open_to_any,
    may_be_resumed_unseen,
    not_awaited,
    retirements_in,
    stopped_tags,
    tag_of,
)
from lanternfall.records.spares import spares_in
from lanternfall.records.traces import decode_traces, each_trace, trace_of
from lanternfall.records.truths import is_withdrawal
from lanternfall.records.unread import UnreadPages
from lanternfall.records.verdicts import MAX_DOUBT_MS, Verdict, decode_verdicts, due_of, verdict_of
from lanternfall.records.waivers import Calls, Waivers

MAX_HELD = (
    2_000_000  # A settled id counts as one, and a pending fact as `_FACT_SIZE`. Each takes about 150 bytes.
)
_FACT_SIZE = 3
_IDLE_MS = 120_000  # After this long without an entry, a page's settled requests are dropped from memory.
_MARKS_LAG_MS = 15_000  # More than one trio's marks trail another's, when nothing is wrong.
_MIN_RETRY_MS = 1000
_HELD_UP_MS = 40_000  # Longer than a completion waits for a receipt or a rival, when nothing is wrong.
_FEW_REQUESTS = 8  # Looking at so many takes less than keeping to an agenda.
_YOUNG_MS = MAX_DOUBT_MS // 2
_DATING_MARKS = 6  # Any one may be of a recorder that is behind.
_CLOCK_ERROR_MS = 1000  # A resume may seem to have opened this long before its request was accepted.
# A page is carried again after that time, or to free so many entries. A store with no room would else get copies
# without end.
_CARRY_EVERY_MS, _ENTRIES_PER_COPY = 60_000, 8
# After the marks have stood still for an hour, recorders get ten minutes to ship before any request is given up.
_LONG_OUTAGE_MS = 3600_000
_CATCH_UP_MS = 600_000
_UNSEEN_LEAD_MS = 3600_000  # Far more than a request in the log can have arrived after the next mark's time.
# Traces are kept for a retired trio this many times as long as the archive keeps records. They then fill an eighth.
_TRACES_OUTLAST = 16
_KEEP_RUNS_MS = 8 * 24 * 3600 * 1000 + MAX_DOUBT_MS  # Longer than a request with no new fact stays pending.


@dataclass
class _Copies:
    replaced: Horizon
    last: int = 0  # Their last entry, once they have been appended.
    oldest_ms: int = FOREVER_MS  # As in `OpenPage`, of the requests that came after them.


class Settler:
    def __init__(
        self,
        start: Checkpoint,
        calls: Calls,
        counted: Horizon = NOTHING_COUNTED,
        carriers: Carriers | None = None,
    ) -> None:
        """`counted` says how far the totals are ahead of `start`, if entries there may be lost."""
        self._counted = counted
        self.through = start.through
        self.calls = calls
        self.coverage = Coverage.from_state(start.coverage)
        self.now_ms = self.coverage.newest_ms
        self.covered_ms = 0  # How far every trio's marks have got, though there may be gaps behind that.
        self.open_pages = {number: page.from_store() for number, page in start.open_pages.items()}
        self._unread = UnreadPages(self.open_pages)
        self.uncounted: list[
            tuple[int, Verdict]
        ] = []  # First verdicts, with their entries' sequence numbers.
        self.retention = Retention(start)
        # By page: how far trios must have shipped, or else marked, before it is worth another look.
        self._asleep: dict[int, tuple[int, int]] = {}
        self.claims: dict[str, Fact] = {}  # By request: those that must be appended.
        self.has_put_off = False  # This round has left a verdict for the next.
        self.contradicted: list[str] = []  # The requests that completed, though their verdicts say otherwise.
        self.late_ends: list[Fact] = []  # They came after their verdicts (see `truths`).
        self._doubted_until_ms = start.doubted_until_ms
        self._awaited = Awaited(start.awaited)
        self._schedulers = start.schedulers.copy() if start.through else SchedulerHorizons(0)
        self._patient_until_ms = start.patient_until_ms
        self._skipped = start.skipped.copy()
        self._longest_wait_ms = start.longest_wait_ms
        first = Horizon(start.through, self.now_ms + _MARKS_LAG_MS if start.through else 0)
        self._horizons = start.horizons or [first]
        # Of the last request to begin, of those that it has read.
        self.begun_ms = max(
            (each.begun_ms for each in self._horizons if each.begun_ms < FOREVER_MS), default=0
        )
        self._carrying: dict[int, _Copies] = {}  # By page.
        self._archived_ms = FOREVER_MS  # How long the store can keep records.
        self._reached_ms = 0  # No trio has been silent since before this time.
        self.waivers = Waivers(calls, start, carriers)
        self.carriers = self.waivers.carriers
        self._pages: OrderedDict[int, Page] = OrderedDict()  # The least recently used is first.
        self._held = 0
        self._unheld_until_ms = (
            start.last_arrival_ms if start.through else 0
        )  # The last arrival outside memory.
        # By sequence number: what the last `must_load` decoded, since that entry is applied next.
        self._facts_in: dict[int, list[Fact]] = {}
        self._verdicts_in: dict[int, list[Verdict]] = {}
        self._gap_ends_ms: dict[int, int] = {}
        self._covered_from: dict[tuple[int, tuple[int, ...]], int] = {}  # It lasts until the next mark.
        self._retirements: list[Retirement] = []  # It lasts for one round, as does the next.
        self._stopped: tuple[int, ...] = ()
        self._reached_without: dict[tuple[int, ...], int] = {}

    @property
    def pending_requests(self) -> int:
        """Counts those in memory."""
        return sum(len(page.pending) + len(page.decided) for page in self._pages.values())

    @property
    def needed_from(self) -> int:
        """The first sequence number that the log must keep."""
        return min(self.retention.forgotten.through + 1, self._first_open_sequence())

    @property
    def oldest_pending_ms(self) -> int:
        """No pending request arrived earlier. A page that does not say holds `counted` at 0 instead."""
        return min(filter(None, (page.arrived_ms for page in self.open_pages.values())), default=FOREVER_MS)

    @property
    def marks_lag_ms(self) -> int:
        """How far the trio that holds verdicts back most is behind the newest mark."""
        return self.now_ms - self._slowest_ms(self.coverage.whole_through_ms)

    def _slowest_ms(self, reached_ms: Callable[[str], int]) -> int:
        """A trio that has covered nothing yet has taken nothing before it started."""
        coverage = self.coverage
        times_ms = (
            reached_ms(trio) or min(mark.started_ms for mark in coverage.marks_of(trio))
            for trio in coverage.open_trios()
        )
        return min([self.now_ms, *times_ms])

    def _first_open_sequence(self) -> int:
        return min([self.through + 1, *(page.first_sequence for page in self.open_pages.values())])

    def counted(self, holes: list[Gap]) -> tuple[int, list[Gap]]:
        """Returns a time, and those holes with more for completions that would hold it back for long.

        Each request that had completed by then has a verdict up to the last checkpoint, or is in a hole.
        """
        unreported_ms = (
            after_ms
            for after_ms, through_ms in self.coverage.gaps()
            if after_ms and not any(each[0] <= after_ms and through_ms <= each[1] for each in holes)
        )
        ended_ms = (max(page.ended_ms - _CLOCK_ERROR_MS, 0) for page in self.open_pages.values())
        counted_ms = min([self._slowest_ms(self.coverage.reached_ms), *unreported_ms, *ended_ms])
        overdue_ms, holes = counted_ms - _HELD_UP_MS, holes.copy()
        for held_up in filter(None, (page.held_up for page in self.open_pages.values())):
            if held_up.ended_ms < overdue_ms:
                holes.append((held_up.first_arrival_ms - 1, held_up.last_arrival_ms))
            else:
                counted_ms = min(counted_ms, max(held_up.ended_ms - _CLOCK_ERROR_MS, 0))
        return counted_ms, holes

    def lagging_trios(self) -> list[str]:
        coverage, expected_ms = self.coverage, self.now_ms - _MARKS_LAG_MS
        return [trio for trio in coverage.open_trios() if coverage.whole_through_ms(trio) < expected_ms]

    def checkpoint(self) -> Checkpoint:
        self._note_horizon()
        self._release_carried()
        self._forget()
        for number, page in self._pages.items():
            self._note_first_end(number, page)
        self.coverage.forget_before(self.now_ms - _KEEP_RUNS_MS)
        first_ms = min([verdict.arrived_ms for _, verdict in self.uncounted], default=FOREVER_MS)
        self._longest_wait_ms = max(self._longest_wait_ms, self.now_ms - first_ms)
        oldest_first = sorted(self.open_pages, key=lambda number: self.open_pages[number].first_sequence)
        return Checkpoint(
            through=self.through,
            coverage=self.coverage.state(),
            open_pages={number: replace(page) for number, page in self.open_pages.items()},
            patient_until_ms=self._patient_until_ms,
            credits=dict(self.waivers.credits.shares),
            repeats=self.waivers.repeats.copy(),
            call_chunks=(self.calls.first_chunk, self.calls.end_chunk),
            calls=bytes(self.calls.tail),
            carrier_chunks=(self.carriers.first_chunk, self.carriers.end_chunk),
            carriers=self.carriers.tail,
            has_carriers=True,
            longest_wait_ms=self._longest_wait_ms,
            skipped=self._skipped.copy(),
            horizons=self._horizons,
            contests=self.waivers.contests.state(),
            schedulers=self._schedulers.copy(),
            doubted_until_ms=self._doubted_until_ms,
            forgotten=self.retention.forgotten,
            traced_ms=self.retention.traced_ms,
            tries=self.waivers.tries.state(),
            waived_tries=dict(self.waivers.waived_tries),
            awaited=self._awaited.state(oldest_first, self._pages),
            last_arrival_ms=max(
                [self._unheld_until_ms, *(each.last_arrival_ms for each in self._pages.values())]
            ),
        )

    def lacks(self, page: int) -> bool:
        """Whether that page must be loaded before it is decided."""
        return page not in self._pages

    def must_load(self, entry: Entry) -> bool:
        """Whether the entry's page must be loaded before it is applied. It begins a page that is new."""
        if entry.kind not in (Kind.FACTS, Kind.VERDICTS):
            return False
        self._facts_in.clear()
        self._verdicts_in.clear()
        if page := self._page_for(entry):
            self._pages[entry.page] = page
        return not page

    def will_load(self, entry: Entry) -> bool:
        """Says the same of a page's next entry, further on. A page that would not do leaves memory now."""
        is_known = self._page_for(entry)
        self._facts_in.clear()
        self._verdicts_in.clear()
        if entry.page in self._pages and is_known:
            self._pages.move_to_end(entry.page)
        elif entry.page in self._pages:
            self._drop(entry.page)
        return not is_known

    def _page_for(self, entry: Entry) -> Page | None:
        number, page = entry.page, self._pages.get(entry.page)
        if not page and number not in self.open_pages:
            from_ms = self._unheld_until_ms + 1
            page = Page(number, self.through + 1, 0, self.now_ms, begun_ms=from_ms, listed_from_ms=from_ms)
            page.is_kept_whole = True
        return page if page and (not page.listed_from_ms or page.knows(self._requests_in(entry))) else None

    def _requests_in(self, entry: Entry) -> list[RequestRef] | list[Verdict]:
        if entry.kind is Kind.FACTS:
            facts = self._facts_in[entry.sequence] = decode_outlines(entry.body)
            return [fact.request for fact in facts]
        verdicts = self._verdicts_in[entry.sequence] = decode_verdicts(entry.body)
        return verdicts

    def load(self, number: int, history: History) -> None:
        """Takes a page's facts and verdicts up to `through`, in order, and its traces."""
        if number in self._pages:
            self._drop(number)
        self._unread.discard(number)
        unsettled_ms = self._schedulers.unsettled_since_ms(number, history.dropped_through or self.through)
        entries, since_ms = history.entries, min(whole_since_ms(history, self._horizons), unsettled_ms)
        page = self._pages[number] = Page(number, self.through + 1, since_ms, self.now_ms, is_loading=True)
        for traces in (decode_traces(each.body) for each in entries if each.kind is Kind.TRACES):
            if traces.through <= self.through:
                page.traced.update(each_trace(traces))
        self._resize(page, len(page.traced))
        entries = [each for each in entries if each.kind is not Kind.TRACES]
        if known := self.open_pages.get(number):
            page.whole_since_ms = known.admits_since_ms(since_ms, history.dropped_through)
            page.undecidable_before = known.written_through
            dropped = history.dropped_through or (self.through if history.whole_since_ms else 0)
            gone_through = max([dropped, *(last for _, last in history.lost)])
            page.lulls = tuple(each for each in known.lulls if each.through >= gone_through)
            page.copied_through = self.through
        page.traced_since_ms = self.retention.traced_since_ms(history.dropped_through)
        if known and page.whole_since_ms:
            for fact in (
                fact for each in entries if each.kind is Kind.FACTS for fact in decode_facts(each.body)
            ):
                if fact.carried_through >= max(history.dropped_through, 1):
                    pending = Pending(arrived_ms=fact.request.arrived_ms)
                    page.pending[fact.request.id] = page.agenda[0][fact.request.id] = pending
                    # The copy may be another settler's, and holds only while nothing later is dropped.
                    page.first_sequence = min(page.first_sequence, fact.carried_through + 1)
        contradicted = self.contradicted.copy()
        doubted_before, doubted_through = max(filter(self._was_counted, history.lost), default=(0, 0))
        if doubted_through:
            known_ms = (each.begun_ms for each in self._horizons if each.through >= doubted_through)
            until_ms = next((each for each in known_ms if each < FOREVER_MS), self.begun_ms)
            page.doubted_until_ms = min(until_ms, self._gap_ends_ms.get(doubted_through, FOREVER_MS))
        for entry in entries:
            page.first_sequence = min(page.first_sequence, entry.sequence)
            if entry.kind is Kind.FACTS:
                # The release that kept no horizons let a completion claim its call without a receipt.
                self._file_facts(page, entry, needs_receipt=entry.sequence > self._horizons[0].through)
            elif entry.kind is Kind.VERDICTS:
                self._file_verdicts(page, entry, is_news=False)
            if entry.sequence < doubted_before:
                for pending in page.pending.values():
                    pending.may_be_counted = True
        if doubted_through or self._doubted_until_ms:
            self._awaited.lift_doubts(page)
        # All of these were noted when their entries were first read.
        self.contradicted, page.accepted_ms, page.is_loading = contradicted, 0, False
        if known:
            page.admitted_ms = FOREVER_MS
            if known.arrived_ms and all(each.arrived_ms > known.arrived_ms for each in page.pending.values()):
                self.retention.note_expired(
                    f"page {number:x}", known.arrived_ms, known.arrived_ms + int(1000 * PAGE_S)
                )
        page.heard_ms.clear()
        if known and known.carried_ms:
            page.first_sequence, page.begun_ms, page.carried_ms = (
                known.first_sequence,
                known.begun_ms,
                known.carried_ms,
            )
        self._note_change(number, page)

    def load_from_its_start(self, number: int, entries: list[Entry]) -> None:
        """Takes all from the `first_sequence` of a page that was begun unread, and so knows what it knew then."""
        begun_ms = self.open_pages[number].begun_ms
        self.load(number, History(entries))
        page = self._pages[number]
        page.begun_ms = page.listed_from_ms = begun_ms
        self._note_change(number, page)

    def apply(self, entry: Entry) -> None:
        if entry.kind is Kind.GAP:
            self._pass_gap(entry.sequence)
        elif entry.kind is Kind.MARKS:
            mark = decode_mark(entry.body)
            self.coverage.add(mark)
            self._covered_from.clear()
            if not self.now_ms and self._horizons[0].begun_ms == FOREVER_MS:
                self.begun_ms = max(self.begun_ms, mark.through_ms + _MARKS_LAG_MS)
            if mark.through_ms > self.now_ms + _LONG_OUTAGE_MS:
                self._patient_until_ms = mark.through_ms + _CATCH_UP_MS
            if self._unheld_until_ms == FOREVER_MS and mark.through_ms > self.now_ms:
                self._unheld_until_ms = mark.through_ms + _UNSEEN_LEAD_MS
            if self._schedulers.floor_ms == FOREVER_MS and mark.through_ms > self.now_ms:
                self._schedulers.floor_ms = max(self.begun_ms, mark.through_ms + _UNSEEN_LEAD_MS)
            self.waivers.contests.note_mark(mark, self.now_ms, self.coverage.open_trios())
            self.now_ms = max(self.now_ms, mark.through_ms)
        elif entry.kind is Kind.TRACES:
            self.retention.traced_ms = max(self.retention.traced_ms, decode_traces(entry.body).begun_ms)
            for truth in spares_in(entry.body).truths:
                self.waivers.revise(truth, self.now_ms)
        else:
            page = self._use(entry.page)
            if entry.kind is Kind.FACTS:
                for claim in self._file_facts(page, entry):
                    self.waivers.claim(claim)
            else:
                for verdict in self._file_verdicts(page, entry, is_news=True):
                    self.uncounted.append((entry.sequence, verdict))
                    if verdict.is_free and verdict.completion_tokens:  # Lost entries may have billed it.
                        self.retention.note_hole(verdict.arrived_ms, verdict.arrived_ms)
            self._schedulers.note(entry.page, page.accepted_ms, page.heard_ms, self.through, self.now_ms)
            page.heard_ms.clear()
            self._note_change(entry.page, page)
        self.through = entry.sequence

    def _pass_gap(self, last: int) -> None:
        counted = self._counted
        self.coverage.void()
        self._covered_from.clear()
        self._schedulers.lulls.clear()
        for held in self._pages.values():
            held.lulls = ()
        if counted.through <= self.through:
            self._skipped.append((self.through + 1, last))
        else:
            self._awaited.forget()
            for pending in (each for page in self._pages.values() for each in page.pending.values()):
                pending.may_be_counted = True
            if counted.begun_ms < FOREVER_MS:
                self.begun_ms = max(self.begun_ms, counted.begun_ms)
                if self.through and counted.through <= last:
                    self._doubted_until_ms = counted.begun_ms
        if not self.through:  # Its checkpoint was lost, so only the totals say what may have been billed.
            self._horizons = [Horizon(last, counted.begun_ms or FOREVER_MS)]
        self.through = last
        self._note_horizon()
        self._unheld_until_ms = self._schedulers.floor_ms = FOREVER_MS

    def undated_gaps(self, history: History) -> list[int]:
        """Returns the last entries of the lost stretches that precede every horizon."""
        ends = (last for _, last in history.lost if last < self._horizons[0].through)
        return [last for last in ends if last not in self._gap_ends_ms]

    def date_gap(self, last: int, following: list[Entry]) -> None:
        """No request with a record in a lost stretch began long after the marks that follow it."""
        marks = (decode_mark(each.body) for each in following if each.kind is Kind.MARKS)
        times_ms = [mark.through_ms for mark in marks if mark.through_ms][:_DATING_MARKS]
        self._gap_ends_ms[last] = max(times_ms, default=FOREVER_MS) + _MARKS_LAG_MS

    def _was_counted(self, lost: tuple[int, int]) -> bool:
        return lost[0] <= self.through and not any(first <= lost[0] <= last for first, last in self._skipped)

    def begin_round(self) -> list[int]:
        """Returns the pages that may have a request to settle."""
        self.has_put_off = False
        self._reached_without.clear()
        self._retirements, self._stopped = retirements_in(self.coverage), stopped_tags(self.coverage)
        self._reached_ms = min(map(self.coverage.reached_ms, self.coverage.open_trios()), default=FOREVER_MS)
        for from_ms in (self.covered_ms, min(self._reached_ms, self.now_ms - _MARKS_LAG_MS)):
            if (reached_ms := self.coverage.covered_through_ms(from_ms)) >= from_ms:
                self.covered_ms = max(self.covered_ms, reached_ms)
        if self.covered_ms >= FOREVER_MS:  # Every trio has closed, but one may yet start again.
            self.covered_ms = self.now_ms
        due = [
            number
            for number, opened in self.open_pages.items()
            if (
                self._is_due(opened)
                or number in self._unread.wanted
                or not (opened.ended_ms or number in self._pages)
            )
            and not self._is_asleep(number)
            and max(self._undecidable_before(number), self._counted.through) <= self.through
        ]
        return sorted(due, key=lambda number: number not in self._unread.wanted)

    def decide(self, number: int) -> dict[str, bytes]:
        """Returns the verdicts that are due, packed and by request. Each comes once, and so must be appended."""
        if not (opened := self.open_pages.get(number)):
            return {}
        page = self._pages[number]
        shipped_ms, covered_ms = self.waivers.contests.shipped_ms, self.covered_ms
        past_ms = self.now_ms if self._is_past(0) else -1
        # No request of a young page is overdue, so its agenda has all that can be due.
        young_until_ms = page.last_arrival_ms + _YOUNG_MS
        has_agenda = len(page.pending) > _FEW_REQUESTS and self.now_ms < young_until_ms
        early_ms = max(covered_ms, self._reached_without_ms(page.named)) if page.named else covered_ms
        requests = page.take_from_agenda(early_ms if has_agenda else None)
        verdicts, opened.ended_ms = {}, 0
        contested_ms = next_ms = next_early_ms = FOREVER_MS
        for request_id, each in requests.items():
            if each.is_decided:
                continue
            is_due = each.covered_ms <= covered_ms or each.latest_ms <= past_ms
            verdict = None
            if each.completed_ms > shipped_ms and each.call:  # An earlier try may yet be shipped.
                is_due, contested_ms = False, min(contested_ms, each.completed_ms)
            elif is_due:
                verdict = self._judge_plain(request_id, each) or self._judge(page, each)
            elif each.covered_ms <= early_ms:
                is_early = self._stopped and not each.is_plain
                verdict = self._judge(page, each) if is_early else self._judge_plain(request_id, each)
            if verdict:
                verdicts[request_id] = verdict
                continue
            page.agenda[each.covered_ms // 1000][request_id] = each
            if is_due or each.covered_ms > covered_ms:
                next_ms = min(next_ms, each.covered_ms)
            if each.covered_ms > early_ms:
                next_early_ms = min(next_early_ms, each.covered_ms)
        self.note_decided(number, verdicts)
        while page.may_claim and not next(reversed(page.may_claim.values())).may_yet_claim:
            page.may_claim.popitem()
        if page.named:
            opened.named = page.named
            later_ms = (1000 * second for second in page.agenda if second > early_ms // 1000)
            opened.without_named_ms = (
                early_ms if contested_ms < FOREVER_MS else min([next_early_ms, *later_ms])
            )
        elif contested_ms < FOREVER_MS or (page.may_claim and has_agenda):
            later_ms = (1000 * second for second in page.agenda if second > covered_ms // 1000)
            self._asleep[number] = contested_ms, min(next_ms, page.unlisted_ms, *later_ms)
        if page.decided:  # It stays due, since a successor may have to write those verdicts.
            return verdicts
        if has_agenda:
            opened.covered_ms = min(1000 * min(page.agenda, default=FOREVER_MS), page.unlisted_ms)
            opened.latest_ms = young_until_ms
        else:
            opened.covered_ms = min(each.covered_ms for each in requests.values())
            opened.latest_ms = min(each.latest_ms for each in requests.values())
        if page.may_claim:  # A successor must load it before it decides another try of that call.
            opened.covered_ms = 0
        return verdicts

    def note_decided(self, number: int, request_ids: Iterable[str]) -> None:
        """A page that is loaded again must be told of the verdicts that are still to be appended."""
        page, freed = self._pages[number], 0
        for request_id in request_ids:
            if pending := page.pending.pop(request_id, None):
                page.decided[request_id] = pending
                freed += _FACT_SIZE * pending.count - 1
                pending.facts, pending.is_decided = b"", True
        self._resize(page, -freed)

    def note_written(self, number: int, sequence: int) -> None:
        if opened := self.open_pages.get(number):
            opened.written_through = max(opened.written_through, sequence)

    def pages_to_carry(self, wanted_through: int) -> list[int]:
        """Returns the pages that keep the store from dropping that entry, or soon would. The oldest is first."""
        if wanted_through < self.needed_from:
            return []
        last = (wanted_through + self.through) // 2
        worth_before = wanted_through - _ENTRIES_PER_COPY * len(self.open_pages)  # Marks may stand still.
        firsts = [
            (page.first_sequence, number)
            for number, page in self.open_pages.items()
            if number not in self._carrying
            and (page.carried_ms + _CARRY_EVERY_MS <= self.now_ms or page.first_sequence < worth_before)
        ]
        return [number for first, number in sorted(firsts) if first <= last]

    def facts_to_carry(self, number: int) -> list[Fact]:
        """Returns none while a verdict is on its way, since a successor may need the facts to write it again."""
        page = self._pages[number]
        requests = () if page.decided or page.undecidable_before > self.through else page.pending.values()
        page.copied_through, page.is_kept_whole = self.through, False
        legs = [
            replace(leg, is_claim=each.has_claimed, carried_through=self.through)
            for each in requests
            for leg in legs_of(each.decoded_facts())
        ]
        if legs:
            self._carrying[number] = _Copies(Horizon(self.through, self.begun_ms))
        return legs

    def note_carried(self, number: int, sequence: int) -> None:
        """Takes the last entry of the copies, or 0 if they could not be appended."""
        if sequence:
            self._carrying[number].last = sequence
        else:
            del self._carrying[number]

    def _release_carried(self) -> None:
        """Copies count once they have been read back, since a page is loaded only as far as `through`."""
        for number in [number for number, each in self._carrying.items() if 0 < each.last <= self.through]:
            copies = self._carrying.pop(number)
            for page in self._pages.get(number), self.open_pages.get(number):
                if page:
                    page.first_sequence, page.begun_ms = (
                        copies.replaced.through + 1,
                        copies.replaced.begun_ms + 1,
                    )
                    page.carried_ms = self.now_ms
            if opened := self.open_pages.get(number):
                opened.oldest_ms = copies.oldest_ms

    def entries_to_trace(self, wanted_through: int) -> tuple[int, int]:
        """Returns the entries after one and up to another, whose verdicts keep the store from making that room."""
        if wanted_ms := max(
            (each.begun_ms for each in self._horizons if each.through <= wanted_through), default=0
        ):
            self._archived_ms = self.now_ms - wanted_ms
        after = self.retention.traced_through
        last = min((wanted_through + self.through) // 2, self._first_open_sequence() - 1)
        return after, last if after < wanted_through else after

    def note_untraced(self, first: int, last: int) -> None:
        """Takes entries that were gone before they could be traced."""
        is_skipped = any(each[0] <= first and last <= each[1] for each in self._skipped)
        if last > self.retention.forgotten.through and not is_skipped:
            begun_ms = next((each.begun_ms for each in self._horizons if each.through >= last), self.begun_ms)
            self.retention.adopt(Horizon(0, begun_ms))

    def _forget(self) -> None:
        """A request's first fact is saved as it begins, and so is in the log before the marks pass that time."""
        shipped_ms = (
            self._slowest_ms(self.coverage.whole_through_ms) - _MARKS_LAG_MS if self.now_ms else FOREVER_MS
        )
        for trio in (trio for trio, gap in while_retired(self.coverage) if gap[1] == FOREVER_MS):
            heard_ms = min(
                mark.through_ms or mark.started_ms for mark in self.coverage.last_marks(trio).values()
            )
            if self.now_ms - heard_ms < _TRACES_OUTLAST * self._archived_ms:
                shipped_ms = min(shipped_ms, heard_ms - _MARKS_LAG_MS)
        oldest_ms = min([shipped_ms, *(page.oldest_ms - 1 for page in self.open_pages.values())])
        self.retention.forget(oldest_ms, self._horizons)

    def trim(self, max_held: int) -> None:
        """Drops pages from memory, until it is within that bound."""
        for number, page in list(self._pages.items()):
            is_idle = page.used_ms < self.now_ms - _IDLE_MS
            if self._held > max_held or (is_idle and number not in self.open_pages):
                self._drop(number)
            elif not is_idle:
                return
            elif page.settled:  # Nearly every page has a request or two that wait for their deadlines.
                self._resize(page, -len(page.settled))
                page.settled.clear()
                page.unfinished.clear()
                page.doubted.clear()
                page.renew_agenda()
                page.pending, page.decided = (
                    dict(page.pending.items()),
                    dict(page.decided.items()),
                )  # Frees slots.
                page.listed_from_ms = max(page.listed_from_ms, page.last_arrival_ms + 1)

    def _note_horizon(self) -> None:
        if self.through > self._horizons[-1].through:
            # One scheduler's wrong clock must not make later requests seem expired. But marks may stand still.
            known_ms = max(self.now_ms, self._schedulers.agreed_ms())
            is_wrong = self.now_ms and self.begun_ms > known_ms + _UNSEEN_LEAD_MS
            latest = Horizon(self.through, known_ms + _MARKS_LAG_MS if is_wrong else self.begun_ms)
            self._horizons = thinned([*self._horizons, latest])

    def _drop(self, number: int) -> None:
        page = self._pages.pop(number)
        self._note_first_end(number, page)
        self._awaited.note(page)
        self._held -= page.size
        self._unheld_until_ms = max(self._unheld_until_ms, page.last_arrival_ms)

    def _undecidable_before(self, number: int) -> int:
        """Only a page that has stayed in memory knows which of its requests were decided."""
        page = self._pages.get(number)
        return page.undecidable_before if page else self.open_pages[number].written_through

    def _use(self, number: int) -> Page:
        self._pages.move_to_end(number)
        page = self._pages[number]
        page.used_ms = self.now_ms
        return page

    def _note_first_end(self, number: int, page: Page) -> None:
        if (opened := self.open_pages.get(number)) and not opened.ended_ms:
            opened.arrived_ms, opened.ended_ms, opened.held_up = page.first_times()
            opened.calls = page.waiting_calls()

    def _is_asleep(self, number: int) -> bool:
        shipped_ms, covered_ms = self._asleep.get(number, (0, 0))
        return self.waivers.contests.shipped_ms < shipped_ms and self.covered_ms < covered_ms

    def _note_change(self, number: int, page: Page) -> None:
        self._asleep.pop(number, None)
        admitted_ms, page.admitted_ms = page.admitted_ms, FOREVER_MS
        if copies := self._carrying.get(number):
            copies.oldest_ms = min(copies.oldest_ms, admitted_ms)
        if page.pending or page.decided:
            known = self.open_pages.get(number)
            self.open_pages[number] = OpenPage(
                page.first_sequence,
                page.whole_since_ms,
                written_through=known.written_through if known else 0,
                begun_ms=page.begun_ms,
                carried_ms=page.carried_ms,
                reopened_ms=known.reopened_ms if known else FOREVER_MS,
                lulls=page.lulls,
                named=page.named,
                oldest_ms=min(admitted_ms, known.oldest_ms) if known else admitted_ms,
            )
        else:
            page.lulls, page.is_kept_whole = (), False
            self.open_pages.pop(number, None)

    def _file_facts(self, page: Page, entry: Entry, *, needs_receipt: bool = True) -> list[CallClaim]:
        """This runs four times for each request, so a fact that only replaces its leg's last takes a short way."""
        claims: list[CallClaim] = []
        completions: list[tuple[str, Pending]] = []
        for fact in self._facts_in.pop(entry.sequence, None) or decode_outlines(entry.body):
            pending = page.pending.get(request_id := fact.request.id)
            if not pending or pending.order is None or fact.leg:
                pending = self._admit(page, fact, claims)
            if not pending:
                continue
            was_due_ms = pending.covered_ms
            if fact.ending == "completed" and (pending.order is None or ENDED + fact.step >= pending.order):
                pending.ended_ms = min(pending.ended_ms, fact.at_ms)
            if pending.order is None:
                pending.facts += pack(fact)
                pending.count, pending.covered_ms = pending.count + 1, 0
                self._resize(page, _FACT_SIZE)
            elif not fact.ending:
                if fact.step >= pending.order:
                    pending.order, pending.facts = fact.step, pack(fact)
            elif ENDED + fact.step >= pending.order:
                pending.order, pending.is_plain = ENDED + fact.step, is_plain(fact)
                if pending.is_plain:
                    pending.facts, pending.covered_ms = plain_verdict(fact), plain_covered_ms(fact)
                    pending.latest_ms, pending.retired = pending.covered_ms + MAX_DOUBT_MS, fact.retired
                    if fact.retired and pending.covered_ms:
                        page.named = fact.retired
                else:
                    pending.facts, pending.covered_ms = pack(fact), 0
            if fact.ending or fact.call != pending.call:
                if claim := pending.note(fact, needs_receipt=needs_receipt):
                    claims.append(claim)
                elif pending.has_completion and pending.call:
                    completions.append((request_id, pending))
            if pending.covered_ms != was_due_ms:
                page.agenda[pending.covered_ms // 1000][request_id] = pending
        for request_id, pending in completions:
            if not pending.has_claimed:
                pending.covered_ms = 0  # If it was withdrawn, the next look at it ends that expectation.
                page.agenda[0][request_id] = pending
                self.waivers.expect_claim(request_id, pending.call)
        return claims

    def _admit(self, page: Page, fact: Fact, claims: list[CallClaim]) -> Pending | None:
        """Returns the request of that fact, unless it has a verdict or may have had one."""
        request, begun_ms = fact.request, fact.begun_ms
        if request.arrived_ms > page.last_arrival_ms:
            page.last_arrival_ms = request.arrived_ms
        if fact.leg:
            self.begun_ms = max(self.begun_ms, fact.opened_ms + _CLOCK_ERROR_MS)
        elif begun_ms > page.accepted_ms:
            page.accepted_ms, self.begun_ms = begun_ms, max(self.begun_ms, begun_ms)
        if request.id in page.settled:
            if request.id in page.unfinished and is_receipt(fact):
                page.unfinished.remove(request.id)
                self.contradicted.append(request.id)
            if fact.ending and request.id in page.doubted:
                self._note_late_end(page, fact)
            return None
        if request.id in page.decided:  # Who claims a call must follow from the log's order alone.
            if claim := page.decided[request.id].note(fact):
                claims.append(claim)
            return None
        if pending := page.pending.get(request.id):
            if pending.order is not None:
                pending.order = None
                pending.keep(pending.decoded_facts())
        elif page.traced and trace_of(request.id) in page.traced:
            if is_withdrawal(fact):
                self._note_late_end(page, fact)
            return None
        elif not self._is_new(page, begun_ms):
            if is_withdrawal(fact):
                self._note_late_end(page, fact)
            if not page.is_loading:
                self._expire(fact)
            return None
        else:
            if begun_ms < page.admitted_ms:
                page.admitted_ms = begun_ms
            pending = page.pending[request.id] = Pending(call=fact.call, arrived_ms=request.arrived_ms)
            pending.may_be_counted = begun_ms <= page.doubted_until_ms or begun_ms <= self._doubted_until_ms
            if fact.call:
                self.waivers.tries.begin(request.id, fact.call, request.deadline_ms)
            if fact.leg:
                page.agenda[0][request.id] = pending
            else:  # Nothing can come of an open first leg before its deadline.
                pending.order, pending.count = -1, 1
                pending.covered_ms, pending.latest_ms = request.deadline_ms, request.arrived_ms + MAX_DOUBT_MS
                page.unlisted_ms = min(page.unlisted_ms, request.deadline_ms)
                self._resize(page, _FACT_SIZE)
        if not fact.leg:
            pending.has_first_leg = True
        page.heard_ms.append((request.arrived_ms, begun_ms))
        return pending

    def _note_late_end(self, page: Page, fact: Fact) -> None:
        if not page.is_loading:
            self.late_ends += decode_facts(pack([fact]))

    def _expire(self, fact: Fact) -> None:
        """It is surely a repeat if every trio has vouched for its time, since its request was then in the log."""
        arrived_ms, saved_ms = fact.request.arrived_ms, fact.begun_ms + _MARKS_LAG_MS
        is_retired = any(
            at_ms <= saved_ms and arrived_ms <= back_ms for _, at_ms, back_ms in self.coverage.retirements()
        )
        if is_retired or not self._covers(arrived_ms, saved_ms):
            self.retention.note_expired(fact.request.id, arrived_ms, arrived_ms)

    def _is_new(self, page: Page, begun_ms: int) -> bool:
        """Whether a request that the page does not know can have had no verdict that has been dropped.

        A late one is about to end its lull, so the page keeps a copy of that, by which to load it again.
        """
        is_whole = begun_ms >= page.whole_since_ms or begun_ms >= page.traced_since_ms
        if is_whole and (page.is_kept_whole or begun_ms > self._horizons[-1].begun_ms):
            return True
        kept = [each for each in page.lulls if each.has(begun_ms)]
        if not any(each.through >= page.copied_through for each in kept) and (
            lull := self._schedulers.lull_with(page.number, begun_ms)
        ):
            page.lulls += (lull._replace(through=self.through),)
            return True
        return is_whole or bool(kept)

    def _file_verdicts(self, page: Page, entry: Entry, *, is_news: bool) -> list[Verdict]:
        """Returns the verdicts that are the first of their requests."""
        firsts: list[Verdict] = []
        freed, contests = 0, self.waivers.contests
        for verdict in self._verdicts_in.pop(entry.sequence, None) or decode_verdicts(entry.body):
            if verdict.id not in page.settled and not (
                is_news and self._may_have_been_counted(page, verdict)
            ):
                page.settled.add(verdict.id)
                firsts.append(verdict)
                self.waivers.expect_no_claim(verdict.id)
                if pending := page.decided.pop(verdict.id, None):
                    freed += 1
                elif pending := page.pending.pop(verdict.id, None):
                    freed += _FACT_SIZE * pending.count
                    pending.is_decided = True
                else:
                    page.last_arrival_ms = max(page.last_arrival_ms, verdict.arrived_ms)
                    self.begun_ms = max(self.begun_ms, verdict.arrived_ms)
                if pending and pending.completed_ms > contests.shipped_ms:
                    contests.close(verdict.id, pending.call)
                if not is_news:
                    self.waivers.tries.forget(verdict.id)
                elif pending:
                    self.waivers.count(verdict, pending.call, pending.completed_ms)
                else:
                    self.waivers.count(verdict)
                if not (pending and pending.has_first_leg):
                    page.accepted_ms = self.begun_ms
                    page.heard_ms.append((verdict.arrived_ms, self.begun_ms))
                if verdict.status != "completed" and not any(map(is_receipt, decode_facts(verdict.legs))):
                    page.unfinished.add(verdict.id)
                if verdict.is_in_doubt:
                    page.doubted.add(verdict.id)
        self._resize(page, len(firsts) - freed)
        return firsts

    def _may_have_been_counted(self, page: Page, verdict: Verdict) -> bool:
        """A settler that was frozen may append a verdict after the first has been dropped, with its facts."""
        if verdict.id in page.decided or verdict.id in page.pending or verdict.answer:
            return False
        return trace_of(verdict.id) in page.traced or not self._is_new(page, verdict.arrived_ms)

    def _resize(self, page: Page, change: int) -> None:
        page.size += change
        self._held += change

    def _is_due(self, waiting: OpenPage) -> bool:
        if waiting.named and waiting.without_named_ms <= self._reached_without_ms(waiting.named):
            return True
        return waiting.covered_ms <= self.covered_ms or self._is_past(waiting.latest_ms)

    def _reached_without_ms(self, named: tuple[int, ...]) -> int:
        """Returns what `covered_ms` would be, if it did not wait for those trios."""
        if named not in self._reached_without:
            others = (trio for trio in self.coverage.open_trios() if tag_of(trio) not in named)
            self._reached_without[named] = min([self.now_ms, *map(self.coverage.reached_ms, others)])
        return self._reached_without[named]

    def _is_past(self, latest_ms: int) -> bool:
        return max(latest_ms, self._patient_until_ms) <= self.now_ms

    def _judge_plain(self, request_id: str, pending: Pending) -> bytes | None:
        """Returns what `_judge` would, if the request is plain and nothing is amiss."""
        if not pending.is_plain or pending.may_be_counted:
            return None
        if self._retirements and is_open_to_any(
            self._retirements, pending.arrived_ms, pending.covered_ms, pending.retired
        ):
            return None
        if pending.covered_ms and not self._covers(
            pending.arrived_ms, pending.covered_ms, pending.retired or ()
        ):
            return None
        return None if self.waivers.is_granted(request_id, bool(pending.call)) else pending.facts

    def _judge(self, page: Page, pending: Pending) -> bytes | None:
        """Returns the request's verdict, or notes when to look at it again."""
        found = outcome(pending.decoded_facts(), self.coverage.starts_ms)
        covered_ms, pending.latest_ms = due_of(found)
        if found.status != "completed" and not pending.completed_ms:  # A branch that was left may come back.
            pending.ended_ms = FOREVER_MS
        reached_ms = self.covered_ms
        if named := not_awaited(found, self._stopped):
            page.named = tuple(sorted({*page.named, *named}))
            reached_ms = max(reached_ms, self._reached_without_ms(named))
        due_ms = covered_ms if covered_ms > reached_ms else 0
        is_news = found.call and not pending.has_claimed and self.waivers.note_waiting(found, due_ms)
        if found.call and found.status != "completed":
            self.waivers.expect_no_claim(found.deciding.request.id)
            may_be_repeat = (
                self._unread.may_have(found.call) or is_news or self.waivers.may_be_claimed(found.call)
            )
            may_be_repeat = may_be_repeat or self.waivers.tries.outranks_an_earlier(
                found.deciding.request.id, found.call
            )
            self.has_put_off |= bool(is_news) and covered_ms <= reached_ms
            if self.waivers.may_be_claimed(found.call):  # That completion may wait as long.
                pending.latest_ms += MAX_DOUBT_MS
            if not due_ms and not self._is_past(pending.latest_ms):
                if may_be_repeat:
                    pending.covered_ms = min(covered_ms, self.covered_ms)
                    return None
                if until_ms := self.waivers.may_be_outranked_until_ms(found):
                    pending.covered_ms = min(until_ms, reached_ms + _MIN_RETRY_MS)
                    return None
        arrived_ms = found.deciding.request.arrived_ms
        is_sure = covered_ms == 0 or (
            found.ends_sent_by_ms is not None and self._covers(arrived_ms, covered_ms, named)
        )
        if self._is_past(pending.latest_ms) and self._reached_ms < covered_ms:
            pending.latest_ms = FOREVER_MS  # A silent trio may have served it, and only its marks can tell.
        if is_sure or self._is_past(pending.latest_ms) or self._is_lost(found, covered_ms):
            is_unseen = self._retirements and may_be_resumed_unseen(found.legs, covered_ms, self._retirements)
            if not is_sure or is_unseen:
                is_covered = self._covers(arrived_ms, covered_ms) and not is_unseen
                found = outcome(
                    found.legs, self.coverage.starts_ms, has_every_leg=is_covered, is_overdue=True
                )
            if pending.may_be_counted:
                return pack(verdict_of(replace(found, is_in_doubt=True, bill=Bill.NOTHING)))
            if found.call and found.lacks_receipt and not self._is_claim_decided(found, pending):
                return None
            return pack(verdict_of(found, is_from_credit=self.waivers.grant(found, pending.has_claimed)))
        self._resize(page, _FACT_SIZE * (len(found.legs) - pending.count))
        pending.keep(found.legs)  # A leg's last fact stands alone.
        if found.call and found.lacks_receipt:
            page.may_claim[found.deciding.request.id] = pending
        if covered_ms > reached_ms:
            pending.covered_ms = covered_ms
        else:  # It lacks an end, or its life has a gap in the marks. A node that comes back may settle either.
            pending.covered_ms = reached_ms + max((reached_ms - covered_ms) // 8, _MIN_RETRY_MS)
        return None

    def _is_claim_decided(self, found: Outcome, pending: Pending) -> bool:
        """Another try's receipt may reach the log before this one's verdict would, so the log must order them."""
        if pending.has_claimed or self.waivers.is_claimed(found.call):
            return True
        if not pending.is_claiming:
            self.claims[found.deciding.request.id] = replace(found.deciding, call=found.call, is_claim=True)
        pending.is_claiming, pending.covered_ms = True, 0
        return False

    def _is_lost(self, found: Outcome, through_ms: int) -> bool:
        """Whether all that the request still lacks was on disks that have been lost."""
        if found.ends_sent_by_ms is None or through_ms > self.covered_ms:
            return False
        return self.coverage.has_lasting_gap(found.deciding.request.arrived_ms, through_ms)

    def _covers(self, arrived_ms: int, through_ms: int, named: tuple[int, ...] = ()) -> bool:
        """Asks first from the start of the request's second, since one answer then serves thousands of requests."""

        def reached_ms(from_ms: int) -> int:
            without = (
                {each.trio for each in self.coverage.marks if tag_of(each.trio) in named} if named else ()
            )
            return self.coverage.covered_through_ms(from_ms, without)

        if (key := (arrived_ms // 1000, named)) not in self._covered_from:
            self._covered_from[key] = reached_ms(1000 * key[0])
        known_ms = self._covered_from[key]
        return (known_ms if known_ms >= arrived_ms else reached_ms(arrived_ms)) >= through_ms
