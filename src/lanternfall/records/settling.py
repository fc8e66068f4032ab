"""Runs settlers against the store, and chooses the nodes that do.

No lease guards a partition, since two settlers can do no harm (see `settler`). Each node works out from the
membership which partitions are its own, and a new owner carries on from the last checkpoint.
"""

import asyncio
import logging
import zlib
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

import msgspec
from msgspec import Struct

from lanternfall.protocol.node import Member, Node, store_regions
from lanternfall.records.facts import pack
from lanternfall.records.log import PARTITIONS, Kind, Log, Table
from lanternfall.records.settler import MAX_HELD, Checkpoint, Settler
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.usage import add_usage
from lanternfall.records.verdicts import append_verdicts
from lanternfall.records.waivers import MAX_CHUNKS, Calls
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway

log = logging.getLogger(__name__)

SETTLING_ROLES = ("controller", "link", "scheduler")
_AFTER_BUG_S = 10.0
_STAND_IN_IDLE_ROUNDS = 20  # Ten minutes. It then watches again whether the owner is back.
_MAX_READS = 16  # In one round. Verdicts are then written, even if the end of the log has not been reached.
_MAX_UNCOUNTED = 50_000
_PAGES_AT_ONCE = 32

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


class SettlerStatus(Struct, frozen=True):
    partition: int
    pending_requests: int  # In its memory.
    checkpoint_age_s: float
    lagging_trios: list[str]  # Those whose marks hold verdicts back.


@dataclass
class Progress:
    """What a node's settlers have done, for its metrics and for `lanternfall status`."""

    settlers: dict[int, Settler] = field(default_factory=dict)  # By partition.
    saved_s: dict[int, float] = field(default_factory=dict)  # The loop's time of each one's last checkpoint.
    verdicts: Counter[tuple[str, bool]] = field(default_factory=Counter)  # By status, and whether in doubt.
    waived: int = 0
    expired_facts: int = 0

    def status(self) -> list[SettlerStatus]:
        now_s = asyncio.get_running_loop().time()
        return [
            SettlerStatus(
                number, settler.pending_requests, now_s - self.saved_s[number], settler.lagging_trios()
            )
            for number, settler in self.settlers.items()
        ]


def partitions_of(
    name: str, members: Collection[Member], store_regions: Collection[str], rank: int = 0
) -> set[int]:
    """Returns that node's share. Nodes that carry no requests go first, and then those beside a store node.

    With a `rank` of 1 it returns the partitions that the node stands by for.
    """

    def cost(member: Member) -> tuple[bool, bool]:
        return member.role == "scheduler", member.region not in store_regions

    able = sorted((cost(member), member.name) for member in members if member.role in SETTLING_ROLES)
    cheapest = sum(each == able[0][0] for each, _ in able)
    return {n for n in range(PARTITIONS) if able and able[(n % cheapest + rank) % len(able)][1] == name}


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
    """Settles the partitions that the membership gives this node, and stands by for those of the node before it."""
    beside_store = set(store_regions(node.config.fleet))
    pace = pace or Pace()
    adopted: set[int] = set()

    def share(rank: int = 0) -> set[int]:
        return partitions_of(node.io.me.name, node.members.values(), beside_store, rank)

    async def stand_by(partition: int) -> None:
        """A node that cannot reach the store stays in the member lists of the peers that still hear it."""
        revision, unchanged_s = -1, 0.0
        while True:
            await rest(pace.idle_s / 2)
            if partition not in share(rank=1):
                unchanged_s = 0.0
                continue
            with suppress(StoreAway):
                before, revision = revision, (await table.get(checkpoint_key(partition))).revision
                unchanged_s = unchanged_s + pace.idle_s / 2 if revision == before else 0.0
            if unchanged_s > pace.idle_s:
                log.warning("standing in for a settler that saves nothing", extra={"partition": partition})
                adopted.add(partition)
                await rest(_STAND_IN_IDLE_ROUNDS * pace.idle_s)
                adopted.remove(partition)
                unchanged_s = 0.0

    async with asyncio.TaskGroup() as group:
        for partition in range(PARTITIONS):
            group.create_task(stand_by(partition))
        await keep_settling(records, table, lambda: share() | adopted, progress, pace)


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
    """Reads one partition into a `Settler`, appends its verdicts, and saves its usage and checkpoints."""

    def __init__(self, records: Log, table: Table, partition: int, progress: Progress, pace: Pace) -> None:
        self._log = records
        self._table = table
        self._partition = partition
        self._progress = progress
        self._pace = pace
        self._settler: Settler | None = None
        self._written_through = 0
        self._pages_written = 0  # In this round.
        self._saved_through = 0
        self._saved_chunks = 0
        self._gaps: set[int] = set()

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._progress.saved_s[self._partition] = loop.time()
        try:
            while True:
                pause_s = self._pace.round_s
                try:
                    pause_s = self._pause_after_round_s() if await self.run_round() else 0
                except StoreAway:
                    pass
                except (
                    Exception
                ):  # To skip an entry would lose a bill, so this waits for a release that reads it.
                    log.exception("a settler failed, and starts again", extra={"partition": self._partition})
                    self._settler = None
                    pause_s = _AFTER_BUG_S
                await rest(pause_s)
        finally:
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
        if len(settler.uncounted) > _MAX_UNCOUNTED:
            await self._save(settler)
        is_at_end = False
        for _ in range(_MAX_READS):
            if is_at_end := not await self._read(settler):
                break
            if len(settler.uncounted) > _MAX_UNCOUNTED:
                return False
        now_s = asyncio.get_running_loop().time()
        every_s = self._pace.usage_s if settler.uncounted else self._pace.idle_s
        if now_s >= self._progress.saved_s.setdefault(self._partition, now_s) + every_s:
            await self._save(settler)
        if settler.through >= self._written_through:  # Otherwise it would write the same verdicts again.
            await self._decide(settler)
        return is_at_end

    async def _save(self, settler: Settler) -> None:
        """Writes the checkpoint last, since a successor reads the log only from there."""
        stored, revision = await read_checkpoint(self._table, self._partition)
        if stored.through < self._saved_through:
            raise _Restored
        await add_usage(self._table, self._partition, settler.uncounted, settler.through)
        for _, verdict in settler.uncounted:
            self._progress.verdicts[verdict.status, verdict.is_in_doubt] += 1
            self._progress.waived += verdict.is_waived
        settler.uncounted.clear()
        self._progress.expired_facts += settler.expired_facts
        settler.expired_facts = 0
        calls = settler.calls
        for number in range(max(self._saved_chunks, calls.first_chunk), calls.end_chunk):
            await self._table.put(
                self._chunk_key(number), pack((number, calls.chunks[number - calls.first_chunk]))
            )
            self._saved_chunks = number + 1
        if stored.through < settler.through:
            value = zlib.compress(pack(settler.checkpoint()), 1)
            if await self._table.put(checkpoint_key(self._partition), value, revision=revision):
                self._saved_through = settler.through
                await self._log.release(self._partition, settler.needed_from)
        self._progress.saved_s[self._partition] = asyncio.get_running_loop().time()

    async def _restore(self) -> Settler:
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
        self._written_through = 0
        self._saved_through = start.through
        self._saved_chunks = numbers.stop
        self._settler = self._progress.settlers[self._partition] = Settler(start, calls, self._pace.max_held)
        return self._settler

    async def _read(self, settler: Settler) -> bool:
        """Returns whether more is waiting."""
        entries, has_more = await self._log.read(self._partition, settler.through)
        if gaps := {each.sequence for each in entries if each.kind is Kind.GAP} - self._gaps:
            self._gaps |= gaps
            raise _Restored
        pages = dict.fromkeys(each.page for each in entries if each.kind in (Kind.FACTS, Kind.VERDICTS))
        await map_concurrently(partial(self._load, settler), filter(settler.lacks, pages))
        for entry in entries:
            settler.apply(entry)
            await rest(0)  # Its node has other work.
        settler.trim()
        return has_more

    async def _load(self, settler: Settler, page: int) -> None:
        read = partial(self._log.read_page, page=page, through=settler.through)
        facts, verdicts = await map_concurrently(read, (Kind.FACTS, Kind.VERDICTS))
        entries = sorted(facts.entries + verdicts.entries)
        settler.load(page, entries, max(facts.whole_since_ms, verdicts.whole_since_ms))

    async def _decide(self, settler: Settler) -> None:
        async def settle(page: int) -> None:
            if settler.lacks(page):
                await self._load(settler, page)
            verdicts = settler.decide(page)
            settler.trim()
            written = await append_verdicts(self._log, page, verdicts)
            self._written_through = max(self._written_through, written)
            self._pages_written += bool(verdicts)

        await map_concurrently(settle, settler.begin_round(), _PAGES_AT_ONCE)

    def _chunk_key(self, number: int) -> str:
        return f"calls.{self._partition}.{number % MAX_CHUNKS}"
