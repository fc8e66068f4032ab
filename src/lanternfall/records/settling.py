"""Runs settlers against the store, and chooses the nodes that do.

No lease guards a partition, since two settlers can do no harm (see `settler`). Each node works out from the
membership which partitions are its own, and a new owner carries on from the last checkpoint.
"""

import asyncio
import logging
import math
import zlib
from collections import Counter, deque
from collections.abc import Awaitable, Callable, Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from traceback import clear_frames

import msgspec
from isal import isal_zlib
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.protocol.node import Member, Node, recording_gates, store_regions
from lanternfall.protocol.records import PackedFact
from lanternfall.records.checkpoint import Checkpoint
from lanternfall.records.facts import pack
from lanternfall.records.following import LogFollower
from lanternfall.records.holes import holes_in, save_holes
from lanternfall.records.horizons import NOTHING_COUNTED
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Log, Table
from lanternfall.records.marks import Gap
from lanternfall.records.settler import MAX_HELD, Settler
from lanternfall.records.shipping import Shipper
from lanternfall.records.tasks import finish_all, map_concurrently
from lanternfall.records.usage import Settled, add_usage, last_counted, save_settled
from lanternfall.records.verdicts import Verdict, append_verdicts
from lanternfall.records.waivers import MAX_CHUNKS, Calls
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

SETTLING_ROLES = ("controller", "link", "scheduler")
_AFTER_BUG_S = 10.0
_STAND_IN_IDLE_ROUNDS = 20  # Ten minutes. It then watches again whether the owner is back.
_LAST_TURN = 3  # Stand-ins begin in turn, so that one is usually enough, but all within two minutes.
# A round's writes take seconds in a store that spans the world, so a round must be able to take in more than that.
_MAX_READS = 32
_BUSY_BYTES = 4 * 2**20  # A smaller round writes its verdicts at once, which makes answers final sooner.
_MAX_VERDICTS = 200_000  # Waiting to be appended, and as many waiting to be counted.
_LOADS_AT_ONCE = 32
_MAX_LOADS = 4 * _LOADS_AT_ONCE  # Before the entries or the verdicts that they were for are dealt with.
_APPENDS_AT_ONCE = 256  # A round has a page or two of each scheduler.
_TOTALS_LEAD = (
    100_000  # In entries. Totals are saved just before their checkpoint, and so are never further ahead.
)
_TURN_BYTES = 128 * 1024  # Applied in one turn of the event loop, which takes about a millisecond.

_decode_checkpoint = msgspec.msgpack.Decoder(Checkpoint).decode
_decode_chunk = msgspec.msgpack.Decoder(tuple[int, bytes]).decode


class _Restored(Exception):
    """The store has gone back to a backup, so a settler may have read and counted what it no longer has."""


@dataclass(frozen=True)
class Pace:
    round_s: float = 0.5
    # A page's verdicts are one append, which every store node syncs. So a busy settler has fewer rounds.
    round_s_per_page: float = 0.125
    longest_round_s: float = 2.0
    usage_s: float = 5.0  # Between checkpoints, while there are verdicts to count.
    idle_s: float = 30.0  # And while there are none.
    choose_s: float = 1.0  # Between looks at the membership.
    max_held: int = MAX_HELD
    round_bytes: int = 64 * 2**20  # Four seconds of 22,000 requests/s.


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
        return Report(
            settlers, ages_s, self.verdicts.copy(), self.waived, self.expired_facts, self.contradicted
        )


def partitions_of(name: str, members: Collection[Member], store_regions: Collection[str]) -> set[int]:
    """Returns that node's share."""
    lines = lines_of_settlers(members, store_regions)
    return {partition for partition, line in enumerate(lines) if line[0] == name}


def lines_of_settlers(members: Collection[Member], store_regions: Collection[str]) -> list[list[str]]:
    """Returns each partition's owner, and then its stand-ins: its neighbour, and one of each role and region.

    Nodes that carry no requests go first, and then those beside a store node.
    """

    def cost(member: Member) -> tuple[bool, bool]:
        return member.role == "scheduler", member.region not in store_regions

    able = sorted(
        (each for each in members if each.role in SETTLING_ROLES), key=lambda each: (cost(each), each.name)
    )
    cheapest = sum(cost(each) == cost(able[0]) for each in able)
    unlike = {(each.role, each.region): each.name for each in able}.values()
    firsts = [
        [able[(n % cheapest + rank) % len(able)].name for rank in (0, 1)] for n in range(PARTITIONS) if able
    ]
    return [list(dict.fromkeys([*first, *unlike])) for first in firsts]


def checkpoint_key(partition: int) -> str:
    return f"checkpoint.{partition}"


def checkpoint_in(value: bytes) -> Checkpoint:
    return _decode_checkpoint(zlib.decompress(value))


async def read_checkpoint(table: Table, partition: int) -> tuple[Checkpoint, int]:
    """Returns it with its revision."""
    entry = await table.get(checkpoint_key(partition))
    return checkpoint_in(entry.value) if entry.revision else Checkpoint(), entry.revision


async def settle_own_share(
    node: Node, records: Log, table: Table, progress: Progress, pace: Pace | None = None
) -> None:
    """Settles the partitions that the membership gives this node, and stands by for some others."""
    pace = pace or Pace()
    await follow_own_share(
        node, table, lambda share: keep_settling(records, table, share, progress, pace), pace
    )


async def follow_own_share(
    node: Node, table: Table, settle: Callable[[Callable[[], set[int]]], Awaitable[None]], pace: Pace
) -> None:
    """Runs `settle`, and gives it a function that returns the partitions which are now this node's."""
    fleet = node.config.fleet
    beside_store = set(store_regions(fleet))
    only_recording = {name for region in fleet.region_named for name in recording_gates(fleet, region)}
    adopted: set[int] = set()

    def able() -> Collection[Member]:
        members = node.members.values()
        return [each for each in members if each.name not in only_recording] if only_recording else members

    def share() -> set[int]:
        return partitions_of(node.io.me.name, able(), beside_store)

    async def stand_by(partition: int) -> None:
        """A node that cannot reach the store stays in the member lists of the peers that still hear it."""
        revision, unchanged_s = -1, 0.0
        while True:
            await rest(pace.idle_s / 2)
            lines = lines_of_settlers(able(), beside_store)
            stand_ins = lines[partition][1:] if lines else []
            if node.io.me.name not in stand_ins:
                unchanged_s = 0.0
                continue
            with suppress(StoreAway):
                before = revision
                revision = (await table.get_from_nearest(checkpoint_key(partition))).revision
                unchanged_s = unchanged_s + pace.idle_s / 2 if revision == before else 0.0
            turn = min(stand_ins.index(node.io.me.name), _LAST_TURN)
            if unchanged_s > pace.idle_s * (1 + turn / 2):
                log.warning("standing in for a settler that saves nothing", extra={"partition": partition})
                adopted.add(partition)
                await rest(_STAND_IN_IDLE_ROUNDS * pace.idle_s)
                adopted.remove(partition)
                unchanged_s = 0.0

    async with asyncio.TaskGroup() as group:
        for partition in range(PARTITIONS):
            group.create_task(stand_by(partition))
        await settle(lambda: share() | adopted)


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


def _bytes_in(entries: list[Entry]) -> int:
    return sum(len(each.body) for each in entries)


def _in_turns(entries: list[Entry]) -> Iterator[list[Entry]]:
    first = size_bytes = 0
    for count, entry in enumerate(entries, 1):
        size_bytes += len(entry.body)
        if size_bytes >= _TURN_BYTES or count == len(entries) or entry.kind is Kind.GAP:
            yield entries[first:count]
            first, size_bytes = count, 0


class PartitionRunner:
    """Reads one partition into a `Settler`, appends its verdicts, and saves its usage and checkpoints.

    Most of its time goes in waiting for the store. So while it is busy or behind, each round also reads the next
    round's entries and writes the last round's verdicts, and no round waits for the totals to be saved.
    """

    def __init__(self, records: Log, table: Table, partition: int, progress: Progress, pace: Pace) -> None:
        self._log = records
        self._table = table
        self._partition = partition
        self._progress = progress
        self._pace = pace
        self._settler: Settler | None = None
        self._unapplied: list[Entry] = []
        self._has_more = False  # After those.
        self._unwritten: dict[int, dict[str, bytes]] = {}  # Packed verdicts, by page and request.
        self._has_undecided = False  # The last round left due pages for the next.
        self._pages_written = 0  # In this round.
        self._saved_through = 0
        self._saved_chunks = 0
        self._saved_holes: list[Gap] | None = None
        self._counted_through = 0
        self._loads_at_once = _LOADS_AT_ONCE
        self._gaps: set[int] = set()
        self._carry_at_s = 0.0
        self._saving: asyncio.Task[None] | None = None
        self._follower = LogFollower(partition)

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._progress.saved_s[self._partition] = loop.time()
        try:
            while True:
                pause_s = self._pace.round_s
                try:
                    pause_s = self._pause_after_round_s() if await self.run_round() else 0
                except StoreAway as away:  # Its frames are a cycle that holds the round's entries.
                    clear_frames(away.__traceback__)
                except (
                    Exception
                ):  # To skip an entry would lose a bill, so this waits for a release that reads it.
                    log.exception("a settler failed, and starts again", extra={"partition": self._partition})
                    self._settler = None
                    pause_s = _AFTER_BUG_S
                await rest(pause_s)
        finally:
            if self._saving:
                self._saving.cancel()
            self._progress.settlers.pop(self._partition, None)
            self._progress.saved_s.pop(self._partition, None)

    def _pause_after_round_s(self) -> float:
        pace = self._pace
        return max(pace.round_s, min(pace.round_s_per_page * self._pages_written, pace.longest_round_s))

    async def run_round(self) -> bool:
        """Returns whether it reached the end of the partition."""
        self._pages_written = 0
        try:
            return await self._advance(self._settler or await self._restore())
        except _Restored:
            self._settler = None
            return False

    async def _advance(self, settler: Settler) -> bool:
        if len(settler.uncounted) > _MAX_VERDICTS or (self._saving and self._saving.done()):
            await self._finish_saving()
        if len(settler.uncounted) > _MAX_VERDICTS:
            await self._save(settler)
        await self._carry_if_wanted(settler)
        if not self._unapplied:
            await self._read(settler.through)
        entries = self._unapplied.copy()
        if (entries and self._has_more) or _bytes_in(entries) > _BUSY_BYTES:
            self._saving = self._saving or asyncio.create_task(self._save_if_due(settler, self._pace.usage_s))
            jobs = asyncio.create_task(self._catch_up(settler, entries))
            await finish_all(jobs, self._read(entries[-1].sequence, during=jobs))
            return False
        await self._finish_saving()
        await self._apply(settler, entries)
        every_s = self._pace.usage_s if settler.uncounted else self._pace.idle_s
        await finish_all(self._save_if_due(settler, every_s), self._decide_and_append(settler))
        return not self._has_undecided

    async def _carry_if_wanted(self, settler: Settler) -> None:
        async def carry(page: int) -> None:
            if settler.lacks(page):
                await self._load(settler, page)
            if facts := settler.facts_to_carry(page):
                packed = (PackedFact(each.request.id, page, pack(each)) for each in facts)
                settler.note_carried(page, await Shipper(self._log).ship(packed))

        now_s = asyncio.get_running_loop().time()
        if settler.needed_from <= self._saved_through and now_s >= self._carry_at_s:
            self._carry_at_s = now_s + 2 * self._pace.usage_s
            wanted_through = await self._log.wanted_through(self._partition)
            await self._for_pages(carry, settler.pages_to_carry(wanted_through)[:_MAX_LOADS])

    async def _catch_up(self, settler: Settler, entries: list[Entry]) -> None:
        async def apply_and_decide() -> None:
            await self._apply(settler, entries)
            await self._decide(settler)

        await finish_all(self._append(settler), apply_and_decide())

    async def _finish_saving(self) -> None:
        saving, self._saving = self._saving, None
        if saving:
            await saving

    async def _decide_and_append(self, settler: Settler) -> None:
        with suppress(StoreAway):  # A page that cannot be read stays due, and must not hold back the others.
            await self._decide(settler)
        await self._append(settler)

    async def _save_if_due(self, settler: Settler, every_s: float) -> None:
        now_s = asyncio.get_running_loop().time()
        if now_s >= self._progress.saved_s.setdefault(self._partition, now_s) + every_s:
            await self._save(settler)

    async def _save(self, settler: Settler) -> None:
        """Saves the settler as it is now. The checkpoint goes last, since a successor reads only from there."""
        checkpoint, needed_from, marks_ms = settler.checkpoint(), settler.needed_from, settler.now_ms
        verdicts, begun_ms, holes = settler.uncounted.copy(), settler.begun_ms, holes_in(settler.coverage)
        chunks = list(enumerate(settler.calls.chunks, settler.calls.first_chunk))

        async def save_chunk(chunk: tuple[int, bytes]) -> None:
            await self._table.put(self._chunk_key(chunk[0]), pack(chunk))

        stored, revision = await read_checkpoint(self._table, self._partition)
        if stored.through < self._saved_through:
            raise _Restored
        await add_usage(
            self._table, self._partition, verdicts, checkpoint.through, self._progress.count, begun_ms
        )
        del settler.uncounted[: len(verdicts)]
        self._progress.expired_facts += settler.expired_facts
        settler.expired_facts = 0
        self._progress.contradicted += len(settler.contradicted)
        while settler.contradicted:
            log.error(
                "a request completed, but its verdict says otherwise",
                extra={"request": settler.contradicted.pop()},
            )
        await map_concurrently(save_chunk, [each for each in chunks if each[0] >= self._saved_chunks])
        self._saved_chunks = checkpoint.call_chunks[1]
        # While it loads pages it saves the same checkpoint again, so that its neighbour does not stand in.
        if stored.through < checkpoint.through or (stored.through == checkpoint.through and self._unapplied):
            value = isal_zlib.compress(pack(checkpoint), 1)
            if await self._table.put(checkpoint_key(self._partition), value, revision=revision):
                self._saved_through = checkpoint.through
                if holes != self._saved_holes:  # Before the totals are said to have got that far.
                    await save_holes(self._table, self._partition, holes, marks_ms)
                    self._saved_holes = holes
                settled = Settled(marks_ms, checkpoint.horizons)
                await finish_all(
                    save_settled(self._table, self._partition, settled),
                    self._log.release(self._partition, needed_from),
                )
        if checkpoint.through > self._counted_through or not self._unapplied:  # Otherwise it may be stuck.
            self._progress.saved_s[self._partition] = asyncio.get_running_loop().time()
        self._counted_through = checkpoint.through

    async def _restore(self) -> Settler:
        with suppress(StoreAway, _Restored):
            await self._finish_saving()
        start, _ = await read_checkpoint(self._table, self._partition)
        numbers = range(*start.call_chunks)
        entries = await map_concurrently(self._table.get, map(self._chunk_key, numbers))
        calls = Calls(numbers.start)
        for number, entry in zip(numbers, entries, strict=True):
            stored_number, keys = _decode_chunk(entry.value) if entry.revision else (-1, b"")
            if stored_number == number:
                calls.add_all(keys)
            else:  # A settler that got further has replaced the oldest.
                calls = Calls(number + 1)
            await rest(0)
        calls.add_all(start.calls)
        ahead = await self._log.read_page(
            Kind.MARKS, self._partition, start.through, start.through + _TOTALS_LEAD
        )
        may_lack_entries = ahead.lost or not start.through
        counted = await last_counted(self._table, self._partition) if may_lack_entries else NOTHING_COUNTED
        self._unapplied.clear()
        self._unwritten.clear()
        self._saved_through = self._counted_through = start.through
        self._saved_chunks, self._saved_holes = numbers.stop, None
        self._settler = self._progress.settlers[self._partition] = Settler(
            start, calls, self._pace.max_held, counted
        )
        return self._settler

    async def _read(self, after: int, during: asyncio.Task[None] | None = None) -> None:
        """Reads to the end of the log, and follows it `during` that task, unless a round's worth comes first."""
        pace, loop = self._pace, asyncio.get_running_loop()
        room_bytes = min(2 * pace.round_bytes - _bytes_in(self._unapplied), pace.round_bytes)
        until_s = loop.time() + pace.longest_round_s
        for _ in range(_MAX_READS):
            if room_bytes <= 0:
                return
            entries, self._has_more, _ = await self._follower.read(self._log, after)
            self._unapplied += entries
            after = entries[-1].sequence if entries else after
            room_bytes -= _bytes_in(entries)
            if during and not self._has_more:
                await asyncio.wait([during], timeout=self._pace.round_s)
            if (not self._has_more or loop.time() > until_s) and (not during or during.done()):
                return

    async def _apply(self, settler: Settler, entries: list[Entry]) -> None:
        if gaps := {each.sequence for each in entries if each.kind is Kind.GAP} - self._gaps:
            self._gaps |= gaps
            raise _Restored
        turns = deque(_in_turns(entries))
        settler.trim()
        while turns:
            some: list[list[Entry]] = []
            needed: set[int] = set()
            while turns and len(needed) < _MAX_LOADS:
                some.append(turns.popleft())
                needed.update(settler.pages_to_load(some[-1]))
                # A gap changes what a page that is loaded after it may lack.
                if not needed or some[-1][-1].kind is Kind.GAP:
                    break
                await rest(0)  # Its node has other work.
            if needed:
                await self._for_pages(partial(self._load, settler), sorted(needed))
            for turn in some:
                for entry in turn:
                    settler.apply(entry)
                del self._unapplied[: len(turn)]
                await rest(0)
            if needed:
                settler.trim()

    async def _for_pages(self, load: Callable[[int], Awaitable[None]], pages: list[int]) -> None:
        """Loads fewer at once after a failure. On a slow link, each could wait too long behind the others."""
        try:
            await map_concurrently(load, pages, self._loads_at_once)
        except StoreAway:
            self._loads_at_once = max(self._loads_at_once // 2, 1)
            raise
        self._loads_at_once = min(self._loads_at_once + math.ceil(len(pages) / 16), _LOADS_AT_ONCE)

    async def _load(self, settler: Settler, page: int) -> None:
        read = partial(self._log.read_page, page=page, through=settler.through)
        facts, verdicts = await map_concurrently(read, (Kind.FACTS, Kind.VERDICTS))
        history = History(
            sorted(facts.entries + verdicts.entries),
            max(facts.whole_since_ms, verdicts.whole_since_ms),
            verdicts.lost,
            max(facts.dropped_through, verdicts.dropped_through),
        )
        for last in settler.undated_gaps(history):
            settler.date_gap(last, (await self._log.read(self._partition, last)).entries)
        settler.load(page, history)
        settler.note_decided(page, self._unwritten.get(page, ()))

    async def _decide(self, settler: Settler) -> None:
        def decide(page: int) -> bool:
            if verdicts := settler.decide(page):
                self._unwritten.setdefault(page, {}).update(verdicts)
            return bool(verdicts)

        async def load_and_decide(page: int) -> None:
            await self._load(settler, page)
            decide(page)
            settler.trim()

        due = settler.begin_round()
        self._has_undecided = sum(map(len, self._unwritten.values())) > _MAX_VERDICTS
        if self._has_undecided:
            settler.trim()
            return
        lacking = [page for page in due if settler.lacks(page) and page not in self._unwritten]
        for page in due:
            if not settler.lacks(page) and decide(page):
                await rest(0)
        settler.trim()
        await self._for_pages(load_and_decide, lacking[:_MAX_LOADS])
        self._has_undecided = len(lacking) > _MAX_LOADS

    async def _append(self, settler: Settler) -> None:
        async def append(page: int) -> None:
            verdicts = self._unwritten[page].copy()
            settler.note_written(page, await append_verdicts(self._log, page, verdicts.values()))
            self._pages_written += 1
            unwritten = self._unwritten.pop(page)
            if len(unwritten) > len(verdicts):  # More were decided meanwhile.
                self._unwritten[page] = dict(islice(unwritten.items(), len(verdicts), None))

        await map_concurrently(append, list(self._unwritten), _APPENDS_AT_ONCE)

    def _chunk_key(self, number: int) -> str:
        return f"calls.{self._partition}.{number % MAX_CHUNKS}"
