"""Runs settlers against the store.

A settler far from its store mostly waits for it. So reading, loading pages, appending and saving each run by
themselves, and one loop folds what has come. No stage waits for another but through a bounded queue, and no call
that fails undoes another's work.
"""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import PackedFact
from lanternfall.records.facts import Fact, pack
from lanternfall.records.following import LogFollower
from lanternfall.records.loading import MAX_FETCHES, Loader
from lanternfall.records.log import Entry, Kind, Log, Table
from lanternfall.records.saving import Outdated, Saver
from lanternfall.records.settler import MAX_HELD, Settler
from lanternfall.records.shipping import Shipper
from lanternfall.records.stand_ins import follow_own_share
from lanternfall.records.tasks import finish_all, map_concurrently
from lanternfall.records.traces import Tracer
from lanternfall.records.verdicts import Verdict, append_verdicts
from lanternfall.records.window import Window
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

_AFTER_BUG_S = 10.0
_MAX_UNWRITTEN, _MAX_UNCOUNTED = 200_000, 400_000  # Verdicts.
_TURN_BYTES = 128 * 1024  # Applied in one turn of the event loop, which takes about a millisecond.
_STEP_BYTES = 4 * 2**20  # Applied before it looks at the other stages' work.
_CLAIMS_AT_ONCE = 1000
_TRACED_BYTES = 256 * 2**20  # Of entries, whose traces are appended together.
_TRACES_BYTES_PER_S = 2**20  # Otherwise a store that they alone fill would be sent them without end.


@dataclass(frozen=True)
class Pace:
    round_s: float = 0.5
    # A page's verdicts are one append, which every store node syncs. So a busy settler decides less often.
    round_s_per_page: float = 0.125
    longest_round_s: float = 2.0
    usage_s: float = 5.0  # Between checkpoints, while there are verdicts to count.
    idle_s: float = 30.0  # And while there are none.
    choose_s: float = 1.0  # Between looks at the membership.
    # A node's settlers share these two, which so bound its memory.
    max_held: int = MAX_HELD
    round_bytes: int = 64 * 2**20  # Of entries that have been read, and wait to be applied.

    def round_after_s(self, pages_written: int) -> float:
        return max(self.round_s, min(self.round_s_per_page * pages_written, self.longest_round_s))


class SettlerStatus(Struct, frozen=True):
    partition: int
    pending_requests: int  # In its memory.
    checkpoint_age_s: float
    lagging_trios: list[str]  # Those whose marks hold verdicts back.
    marks_ms: int = 0  # The newest that it has read.
    marks_lag_ms: int = 0


@dataclass(frozen=True)
class Report:
    """A copy of the figures in `Progress`, which may be of another process."""

    settlers: list[SettlerStatus] = field(default_factory=list)
    ages_s: dict[int, float] = field(
        default_factory=dict
    )  # Of checkpoints, even of settlers that cannot start.
    verdicts: Counter[tuple[str, bool]] = field(default_factory=Counter)
    waived: int = 0
    expired_facts: int = 0
    contradicted: int = 0
    have_saved: frozenset[int] = frozenset()  # Any other's age is the time since it began.

    def running_ages_s(self) -> dict[int, float]:
        return {each.partition: self.ages_s[each.partition] for each in self.settlers}

    def status(self) -> list[SettlerStatus]:
        return [replace(each, checkpoint_age_s=self.ages_s[each.partition]) for each in self.settlers]


@dataclass
class Progress:
    """What a node's settlers have done, for its metrics and for `lanternfall status`."""

    settlers: dict[int, Settler] = field(default_factory=dict)  # By partition.
    saved_s: dict[int, float] = field(default_factory=dict)  # The loop's time of each one's last checkpoint.
    verdicts: Counter[tuple[str, bool]] = field(default_factory=Counter)  # By status, and whether in doubt.
    waived: int = 0
    expired_facts: int = 0
    contradicted: int = 0
    have_saved: set[int] = field(default_factory=set)

    def count(self, verdicts: list[Verdict]) -> None:
        self.verdicts.update((each.status, each.is_in_doubt) for each in verdicts)
        self.waived += sum(each.is_waived for each in verdicts)

    def report(self) -> Report:
        now_s = asyncio.get_running_loop().time()
        settlers = [
            SettlerStatus(
                number, each.pending_requests, 0, each.lagging_trios(), each.now_ms, each.marks_lag_ms
            )
            for number, each in self.settlers.items()
        ]
        ages_s = dict.fromkeys(self.settlers, 0.0) | {
            number: now_s - at_s for number, at_s in self.saved_s.items()
        }
        counts = self.verdicts.copy(), self.waived, self.expired_facts, self.contradicted
        return Report(settlers, ages_s, *counts, frozenset(self.have_saved))


async def settle_own_share(
    node: Node, records: Log, table: Table, progress: Progress, pace: Pace | None = None
) -> None:
    """Settles the partitions that the membership gives this node, and stands by for some others."""
    pace = pace or Pace()
    settle = partial(keep_settling, records, table, progress=progress, pace=pace)
    await follow_own_share(node, table, settle, lambda: progress.report().running_ages_s(), pace.idle_s)


async def keep_settling(
    records: Log, table: Table, share: Callable[[], set[int]], progress: Progress, pace: Pace | None = None
) -> None:
    """Runs a settler for each partition that is in `share`, for as long as it is."""
    pace = pace or Pace()
    tasks: dict[int, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as group:
        while True:
            wanted = share()
            for partition in sorted(tasks.keys() - wanted):
                tasks.pop(partition).cancel()
            for partition in sorted(wanted - {number for number, task in tasks.items() if not task.done()}):
                runner = PartitionRunner(records, table, partition, progress, pace)
                tasks[partition] = group.create_task(runner.run())
            await rest(pace.choose_s)


class PartitionRunner:
    """Keeps a settler working on one partition, and starts another from the checkpoint when it must."""

    def __init__(self, records: Log, table: Table, partition: int, progress: Progress, pace: Pace) -> None:
        self._log = records
        self._table = table
        self._partition = partition
        self._progress = progress
        self._pace = pace
        self._gaps: set[int] = set()
        self._stages: _Stages | None = None

    async def run(self) -> None:
        self._progress.saved_s[self._partition] = asyncio.get_running_loop().time()
        try:
            while True:
                try:
                    await (await self._start(is_patient=True)).run()
                except Outdated:
                    pause_s = self._pace.round_s
                except (
                    Exception
                ):  # To skip an entry would lose a bill, so this waits for a release that reads it.
                    log.exception("a settler failed, and starts again", extra={"partition": self._partition})
                    pause_s = _AFTER_BUG_S
                self._progress.settlers.pop(self._partition, None)
                await rest(pause_s)
        finally:
            self._progress.settlers.pop(self._partition, None)
            self._progress.saved_s.pop(self._partition, None)
            self._progress.have_saved.discard(self._partition)

    async def run_round(self) -> bool:
        """Runs each stage once, for a caller that steps it. Returns whether it reached the end of the partition."""
        try:
            self._stages = self._stages or await self._start(is_patient=False)
            return await self._stages.run_once()
        except Outdated:
            self._stages = None
            return False

    async def _start(self, *, is_patient: bool) -> "_Stages":
        saver = Saver(self._log, self._table, self._partition, is_patient=is_patient)
        settler = self._progress.settlers[self._partition] = await saver.restore()
        return _Stages(
            self._log, self._partition, settler, saver, self._progress, self._pace, self._gaps, is_patient
        )


class _Stages:
    def __init__(
        self,
        records: Log,
        partition: int,
        settler: Settler,
        saver: Saver,
        progress: Progress,
        pace: Pace,
        gaps: set[int],
        is_patient: bool,
    ) -> None:
        """`gaps` are those that were known before the settler was restored. It adds any other, and then ends."""
        self._log, self._partition, self._settler, self._saver = records, partition, settler, saver
        self._progress, self._pace, self._gaps = progress, pace, gaps
        self._news = asyncio.Event()
        self._jobs: set[asyncio.Task[None]] = set()
        self._loader = Loader(records, settler, saver, self._news.set, is_patient=is_patient)
        self._appends = Window(
            256, 2048, is_patient=is_patient
        )  # A round has a page or two of each scheduler.
        self._follower = LogFollower(partition)
        self._read_through = self._counted_through = settler.through
        self._unapplied: deque[Entry] = deque()
        self._unapplied_bytes = 0
        self._has_more = False  # After those.
        self._is_log_away = False
        self._unwritten: dict[int, dict[str, bytes]] = {}  # Packed verdicts, by page and request.
        self._appending: set[int] = set()
        self._is_claiming = False
        self._untrimmed_loads = 0
        self._wanted_through = 0

    async def run(self) -> None:
        loop, decide_at_s = asyncio.get_running_loop(), 0.0
        try:
            for stage in self._keep_reading, self._keep_saving, self._keep_making_room:
                self._spawn(stage())
            while True:
                self._news.clear()
                for job in [each for each in self._jobs if each.done()]:
                    self._jobs.remove(job)
                    job.result()
                has_more = await self._apply()
                if (now_s := loop.time()) >= decide_at_s:
                    await self._decide()
                    decide_at_s = now_s + self._pace.round_after_s(len(self._unwritten))
                await (rest(0) if has_more else self._news.wait())
        finally:
            self._loader.discard_all()
            for job in self._jobs:
                job.cancel()

    async def run_once(self) -> bool:
        async def await_a_page() -> None:
            if fetches := self._loader.under_way:
                await asyncio.wait(fetches)

        try:
            await self._read()
            while self._unapplied:
                if not await self._apply():
                    await await_a_page()
                    if len(self._settler.uncounted) > _MAX_UNCOUNTED:
                        await self._save()
            await self._save()
            self._wanted_through = await self._log.wanted_through(self._partition)
            await self._trace()
            if not (is_done := await self._decide()):
                await await_a_page()
                is_done = await self._decide()
        finally:
            jobs, self._jobs = self._jobs, set()
            await finish_all(*jobs)
        return is_done and not self._has_more

    def _spawn(self, job: Coroutine[None, None, None]) -> None:
        self._jobs.add(task := asyncio.create_task(job))
        task.add_done_callback(self._note_done)

    def _note_done(self, job: asyncio.Task[None]) -> None:
        if not job.cancelled() and job.exception():
            self._news.set()

    def _share_of(self, bound: int) -> int:
        return bound // max(len(self._progress.settlers), 1)

    @property
    def _is_full(self) -> bool:
        return self._unapplied_bytes >= self._share_of(self._pace.round_bytes)

    async def _keep_reading(self) -> None:
        while True:
            try:
                await self._read()
            except StoreAway:
                self._is_log_away, self._has_more = True, False
            self._news.set()
            await rest(
                self._pace.round_s / 5 if self._is_full else 0 if self._has_more else self._pace.round_s
            )

    async def _read(self) -> None:
        if self._is_full:
            return
        entries, self._has_more, _ = await self._follower.read(self._log, self._read_through)
        if gaps := {each.sequence for each in entries if each.kind is Kind.GAP} - self._gaps:
            self._gaps |= gaps
            raise Outdated
        self._is_log_away = False
        self._unapplied += entries
        self._unapplied_bytes += sum(len(each.body) for each in entries)
        self._read_through = entries[-1].sequence if entries else self._read_through

    async def _apply(self) -> bool:
        """Applies a step's worth of entries, unless one must wait. Returns whether it could go on."""
        settler, loader, entries = self._settler, self._loader, self._unapplied
        step_bytes = turn_bytes = 0
        while entries and step_bytes < _STEP_BYTES and len(settler.uncounted) <= _MAX_UNCOUNTED:
            if settler.must_load(entry := entries[0]):
                if not loader.load_for_entry(entry.page):
                    break
                self._note_loaded(entry.page)
                turn_bytes = _TURN_BYTES
            if entry.kind is Kind.GAP:  # It changes what a page may lack.
                loader.discard_all()
            elif entry.kind in (Kind.FACTS, Kind.VERDICTS):
                loader.discard(entry.page)
            settler.apply(entries.popleft())
            self._unapplied_bytes -= (size_bytes := len(entry.body))
            step_bytes, turn_bytes = step_bytes + size_bytes, turn_bytes + size_bytes
            if self._untrimmed_loads >= MAX_FETCHES:
                self._trim()
            if turn_bytes >= _TURN_BYTES:
                turn_bytes = 0
                await rest(0)  # Its node has other work.
        if step_bytes < _STEP_BYTES or self._untrimmed_loads:
            loader.look_ahead(entries)
        return step_bytes >= _STEP_BYTES

    def _note_loaded(self, page: int) -> None:
        self._settler.note_decided(page, self._unwritten.get(page, ()))
        self._untrimmed_loads += 1

    def _trim(self) -> None:
        self._settler.trim(self._share_of(self._pace.max_held))
        self._untrimmed_loads = 0

    def _has_in_memory(self, page: int) -> bool:
        """One that it lacks is fetched meanwhile, for a later round."""
        if not self._settler.lacks(page):
            return True
        if is_loaded := page not in self._unwritten and self._loader.load_unhurried(page):
            self._note_loaded(page)
        return is_loaded

    async def _decide(self) -> bool:
        """Starts the appends of the verdicts that are due, and of copies. Returns whether no page had to wait."""
        settler, is_done = self._settler, True
        due = settler.begin_round() if sum(map(len, self._unwritten.values())) <= _MAX_UNWRITTEN else []
        for page in due:
            if not self._has_in_memory(page):
                is_done = False
            elif verdicts := settler.decide(page):
                self._unwritten.setdefault(page, {}).update(verdicts)
                await rest(0)
        for page in self._unwritten.keys() - self._appending:
            self._appending.add(page)
            self._spawn(self._append(page))
        if settler.claims and not self._is_claiming:
            self._is_claiming = True
            self._spawn(self._claim())
        # While it is behind, most of what is pending will end further on, and copies would only add to the backlog.
        wanted = [] if self._has_more else settler.pages_to_carry(self._wanted_through)
        for page in wanted:
            if not self._has_in_memory(page):
                is_done = False
            elif facts := settler.facts_to_carry(page):
                self._spawn(self._carry(page, facts))
                await rest(0)
        self._loader.discard_unhurried(but={*due, *wanted})
        self._trim()
        return is_done and not (settler.claims or settler.has_put_off)

    async def _append(self, page: int) -> None:
        async def attempt() -> None:
            verdicts = self._unwritten[page].copy()
            self._settler.note_written(page, await append_verdicts(self._log, page, verdicts.values()))
            unwritten = self._unwritten.pop(page)
            if len(unwritten) > len(verdicts):  # More were decided meanwhile.
                self._unwritten[page] = dict(islice(unwritten.items(), len(verdicts), None))

        try:
            await self._appends.call(attempt)
        finally:
            self._appending.remove(page)

    async def _ship(self, facts: Iterable[Fact]) -> int:
        packed = [PackedFact(each.request.id, each.request.page, pack(each)) for each in facts]
        return await self._appends.call(partial(Shipper(self._log).ship, packed))

    async def _claim(self) -> None:
        claims = dict(islice(self._settler.claims.items(), _CLAIMS_AT_ONCE))
        try:
            await self._ship(claims.values())
            for name in claims:
                del self._settler.claims[name]
        finally:
            self._is_claiming = False

    async def _carry(self, page: int, facts: list[Fact]) -> None:
        sequence = 0
        try:
            sequence = await self._ship(facts)
        finally:
            self._settler.note_carried(page, sequence)

    async def _keep_making_room(self) -> None:
        while True:
            await rest(max(2 * self._pace.usage_s, self._pace.round_s))
            if self._settler.needed_from <= self._saver.saved_through:
                with suppress(StoreAway):
                    self._wanted_through = await self._log.wanted_through(self._partition)
                    await rest(await self._trace() / _TRACES_BYTES_PER_S)

    async def _trace(self) -> int:
        """Appends traces of the verdicts that alone keep the store from making room. Returns their size."""

        async def append(each: tuple[int, bytes]) -> int:
            return await self._appends.call(partial(self._log.append, Kind.TRACES, *each))

        settler, follower, size_bytes = self._settler, LogFollower(self._partition), 0
        after, last = settler.entries_to_trace(self._wanted_through)
        while after < last:
            tracer, read_bytes = Tracer(settler.retention.forgotten.begun_ms), 0
            while after < last and read_bytes < _TRACED_BYTES:
                entries = (await self._appends.call(partial(follower.read, self._log, after))).entries
                for entry in entries:
                    if entry.kind is Kind.GAP:
                        await self._saver.account_for_drop(settler, entry.sequence)
                        settler.note_untraced(after + 1, entry.sequence)
                    tracer.take(entry)
                    after, read_bytes = entry.sequence, read_bytes + len(entry.body)
                    if after >= last:
                        break
                    await rest(0)
                await rest(0 if entries else self._pace.round_s)
            settler.retention.note_traced(
                after, max(await map_concurrently(append, tracer.bodies(), 256), default=0)
            )
            size_bytes += tracer.size_bytes
        return size_bytes

    async def _keep_saving(self) -> None:
        pace, loop = self._pace, asyncio.get_running_loop()
        began_s = loop.time()
        while True:
            await rest(pace.round_s)
            settler = self._settler
            is_busy = settler.uncounted or settler.late_ends or settler.waivers.rebills or self._has_more
            if loop.time() >= began_s + (pace.usage_s if is_busy or self._saver.has_spares else pace.idle_s):
                began_s = loop.time()
                await self._save(is_working=not self._is_log_away)

    async def _save(self, *, is_working: bool = False) -> None:
        settler, progress = self._settler, self._progress
        await self._saver.save(settler, progress.count, is_working)
        progress.expired_facts += settler.retention.expired.total()
        progress.contradicted += len(settler.contradicted)
        for name in settler.retention.expired:
            log.error("a request may not be billed, since its records came too late", extra={"request": name})
        for name in settler.contradicted:
            log.error("a request completed, but its verdict says otherwise", extra={"request": name})
        settler.retention.expired.clear()
        settler.contradicted.clear()
        is_stuck = self._is_log_away or (self._unapplied and settler.through == self._counted_through)
        if not is_stuck:
            progress.have_saved.add(self._partition)
            progress.saved_s[self._partition] = asyncio.get_running_loop().time()
        self._counted_through = settler.through
