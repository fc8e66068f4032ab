"""The campaign for settling with a backlog. Once all has caught up, every tenant's total must be exact.

The settlers are the product's, in virtual time. The store is in memory, with a small archive that drops what they
release, and disks that can fill. Recorders are modelled: they ship late, out of order and again, and mark truly.
Each call has a tenant of its own, so a total that is wrong names it.

A restore loses records, so a call that a hole overlaps may then be missing. None may ever be billed twice.
"""

import asyncio
import logging
import sys
from bisect import bisect_right
from collections import Counter, defaultdict, deque
from copy import copy
from dataclasses import dataclass, field
from datetime import datetime
from logging.handlers import BufferingHandler
from math import inf
from operator import attrgetter
from random import Random
from typing import Any, NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from lanternfall.protocol.node import Member
from lanternfall.records.facts import Fact, RequestRef, Resumes, body_of, pack
from lanternfall.records.log import PARTITIONS, Entry, Kind, Pages, Stretch
from lanternfall.records.marks import Mark, encode_mark
from lanternfall.records.retirements import tag_of
from lanternfall.records.settling import Pace, PartitionRunner, Progress
from lanternfall.records.usage import Export, Query, export_usage
from lanternfall.runtime.archive import LEAP
from lanternfall.runtime.store import StoreAway
from lanternfall_lab.emulation.memory_log import MemoryLog, MemoryStore, MemoryTable
from lanternfall_lab.fuzz.api.loop import EPOCH_S, LoopHost
from lanternfall_lab.native.clock import Clock

_TICK_S, _LOAD_S, _HEALED_S, _LONGEST_S = 2, 400, 800, 4000
_TRIOS, _SCHEDULERS_PER_TRIO = 3, 2
_TIMEOUT_S = 5.0
_PROMPT_TOKENS = 100

Spans = list[tuple[float, float]]


class Call(NamedTuple):
    arrived_s: float
    completed_s: float  # Infinite if a try is hung up on.
    over_s: float  # Its last try can no longer be resumed.
    bill: tuple[int, int, int]  # Requests, their completion tokens, and waived requests.


@dataclass
class Trio:
    name: str
    silent: Spans
    starved: Spans  # Some of its fresh batches pass its backlog, which hardly moves.
    unmarked: Spans
    due: defaultdict[int, list[Fact]] = field(default_factory=lambda: defaultdict(list))  # By tick.
    backlog: deque[int] = field(default_factory=deque)
    shipped: list[int] = field(default_factory=list)


class Report(NamedTuple):
    seed: int
    breaches: list[str]
    seen: Counter[str]  # What happened, by which to tell that the campaign has teeth.
    faults: list[str]


class _DroppingLog(MemoryLog):
    async def read(self, partition: int, after: int, through: int | None = None) -> Stretch:
        stretch = await super().read(partition, after, through)
        if after < (dropped := self._store.dropped_through[partition]):
            return Stretch([Entry(min(dropped, through or dropped), Kind.GAP, partition, b"")], has_more=True)
        return stretch


def _ms(at_s: float) -> int:
    return int(1000 * (EPOCH_S + at_s))


def _seconds(written: str) -> float:
    return datetime.fromisoformat(written).timestamp() - EPOCH_S


def _at_once(coroutine: Any) -> Any:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value


class World:
    def __init__(self, seed: int) -> None:
        rng = self._rng = Random(seed)
        self.faults: list[str] = []
        self._clock, self._store, self.counts = Clock(), MemoryStore(), Counter[str]()
        self._outages, self._slow = self._spans(0.3, 300), self._spans(0.5, 300)
        self._slow_trip_s, self._loss = rng.choice((0.3, 1, 2)), rng.choice((0, 0.01, 0.05))
        self._again = rng.choice((0, 0.1, 0.5))
        self._archive_entries = rng.choice((30, 150, 600))
        self._disk_entries = self._archive_entries + rng.choice((1500, inf))
        self._pace = Pace(round_s=2, idle_s=15, max_held=rng.choice((100, 500, 10**6)))
        all_unmarked = self._spans(0.2, 400)
        self._trios = [
            Trio(
                f"trio-{n}",
                self._spans(0.15, 300),
                self._spans(0.3, 400),
                self._spans(0.1, 300) + all_unmarked,
            )
            for n in range(_TRIOS)
        ]
        self.calls: dict[str, Call] = {}  # By tenant.
        self._plan_requests()
        self._hosts: list[LoopHost] = []
        self._settlers: dict[int, LoopHost] = {}
        self._outside = self._new_host()
        self._has_lost_records = False
        self._started_ms = 1  # Of the recorders.
        self._plan_faults()
        for trio in self._trios:
            self._mark(trio, -1)
        self._tick(0)

    def _spans(self, chance: float, longest_s: float) -> Spans:
        firsts_s = [self._rng.uniform(10, _LOAD_S) for _ in range(2) if self._rng.random() < chance]
        return [(at_s, at_s + self._rng.uniform(5, longest_s)) for at_s in firsts_s]

    def _is_in(self, spans: Spans) -> bool:
        return any(first_s <= self._clock.now_s < last_s for first_s, last_s in spans)

    def _plan_requests(self) -> None:
        rng = self._rng
        resumes, gap_s = rng.choice((Resumes.SAME_REPLY, Resumes.ANY_REPLY)), rng.choice((0.7, 3))
        names = [f"scheduler-{n}" for n in range(_TRIOS * _SCHEDULERS_PER_TRIO)]
        pages, at_s = {name: Pages(rng.randbytes, name) for name in names}, 0.0
        while (at_s := at_s + rng.choice((0.01, rng.expovariate(1 / gap_s)))) < _LOAD_S:
            tenant, tokens = f"tenant-{len(self.calls)}", rng.randint(1, 999)
            call = rng.choice((b"", b"\0" + rng.randbytes(15)))
            tries = 2 if call and rng.random() < 0.2 else 1
            hang_ups, ends_s = [rng.random() < (0.1 if tries == 1 else 0.4) for _ in range(tries)], []
            allowed_s = rng.choice((100, 300))
            for number, place in enumerate(rng.sample(range(len(names)), tries)):
                page = pages[names[place]].next(b"\0", at_s)
                first = Fact(
                    request=RequestRef(f"{tenant}-{number}", page, _ms(at_s), _ms(at_s + allowed_s)),
                    tenant=tenant,
                    model="m",
                    resumes=resumes,
                    call=call,
                    prompt_tokens=_PROMPT_TOKENS,
                    scheduler=names[place],
                    opened_ms=_ms(at_s),
                    at_ms=_ms(at_s),
                    branch=0,
                    cached_tokens=0,
                    retired=self._silent_tags(at_s),
                )
                ends_s.append(end_s := at_s + min(rng.expovariate(1 / 14), 90))
                end = replace(first, step=1, at_ms=_ms(end_s), position=tokens, ending="completed")
                if hang_ups[number]:
                    facts = [first, replace(end, ending="cancelled", reason="client_disconnected")]
                else:
                    facts = [first, replace(end, is_unsent=True), replace(end, step=2)]
                for fact in facts:
                    tick = (fact.at_ms - _ms(0)) // (1000 * _TICK_S)
                    # A trio takes a few facts of others' schedulers, when theirs is slow to answer.
                    trio = self._trios[place % _TRIOS] if rng.random() < 0.95 else rng.choice(self._trios)
                    trio.due[tick].append(fact)
            completed_s = inf if any(hang_ups) else max(ends_s)
            self.calls[tenant] = Call(at_s, completed_s, at_s + allowed_s, (1, tokens, tries - 1))

    def _silent_tags(self, at_s: float) -> tuple[int, ...]:
        return tuple(
            tag_of(trio.name)
            for trio in self._trios
            if any(first_s + 20 < at_s < last_s for first_s, last_s in trio.silent + trio.starved)
        )

    def _plan_faults(self) -> None:
        rng, call_at = self._rng, self._clock.call_at
        call_at(rng.choice((0, 0, 100, 200)), self._start, 0)
        for _ in range(rng.randrange(6)):
            call_at(at_s := rng.uniform(20, _HEALED_S - 100), self._kill, 0)
            call_at(at_s + 15, self._start, 0)
        for node in range(1, rng.randint(1, 4)):
            call_at(at_s := rng.uniform(20, _LOAD_S), self._start, node)
            call_at(rng.uniform(at_s, _HEALED_S), self._kill, node)
        for _ in range(rng.randrange(4)):
            call_at(rng.uniform(20, _LOAD_S), self._freeze, rng.uniform(5, 300))
        if rng.random() < 0.2:
            backup, at_s = MemoryStore(), rng.uniform(50, _LOAD_S)
            call_at(at_s, self._copy_log, self._store, backup)
            call_at(at_s - rng.uniform(0, 20), lambda: backup.table.update(self._store.table))
            call_at(at_s := at_s + rng.uniform(30, 100), self._restore, backup)
            self._outages.append((at_s - _TIMEOUT_S, at_s + _TIMEOUT_S))

    def _note(self, kind: str, what: str) -> None:
        self.counts[kind] += 1
        self.faults.append(f"{self._clock.now_s:.0f} s: {what}")

    def _new_host(self) -> LoopHost:
        member = Member("gate", "link", "far", 1)
        self._hosts.append(LoopHost(member, self._clock, lambda *_: None, Random(0)))
        return self._hosts[-1]

    def _start(self, node: int) -> None:
        self._kill(node)
        host = self._settlers[node] = self._new_host()
        log, table = _DroppingLog(self._store, self._trip), MemoryTable(self._store, self._trip)
        host.enter(host.loop.create_task, PartitionRunner(log, table, 0, Progress(), self._pace).run())
        self._note("settlers", f"settler {node} starts")

    def _kill(self, node: int) -> None:
        if node in self._settlers:
            self._settlers.pop(node).kill()
            self._note("kills", f"settler {node} is killed")

    def _freeze(self, seconds: float) -> None:
        if hosts := [host for host in self._settlers.values() if host.running]:
            (host := self._rng.choice(hosts)).pause()
            self._note("freezes", f"a settler is frozen for {seconds:.0f} s")
            self._clock.call_at(self._clock.now_s + seconds, lambda: host.wake() if host.alive else None)

    async def _trip(self) -> None:
        began_s, is_slow = self._clock.now_s, self._is_in(self._slow)
        await asyncio.sleep(self._rng.uniform(0.3, 0.7) * (self._slow_trip_s if is_slow else 0.1))
        if self._clock.now_s > began_s + _TIMEOUT_S:
            raise StoreAway
        if self._is_in(self._outages) or (is_slow and self._rng.random() < self._loss):
            await asyncio.sleep(_TIMEOUT_S)
            raise StoreAway

    def _copy_log(self, source: MemoryStore, target: MemoryStore) -> None:
        target.partitions[0][:] = source.partitions[0]
        target.pages = defaultdict(list, {key: each.copy() for key, each in source.pages.items()})
        for name in "released", "wanted_through", "dropped_through", "whole_since_ms":
            setattr(target, name, copy(getattr(source, name)))

    def _restore(self, backup: MemoryStore) -> None:
        store = self._store
        self._copy_log(backup, store)
        store.table.clear()
        store.table.update(backup.table)
        store.lost = ((store.end(0) + 1, store.end(0) + LEAP),)
        store.partitions[0].append(Entry(store.lost[0][1], Kind.GAP, 0, b""))
        self._has_lost_records, self._started_ms = True, _ms(self._clock.now_s)
        self._note("restores", "the store is restored from a backup")
        for node in list(self._settlers):  # The manual has every node stopped for it.
            self._start(node)

    def _append(self, kind: Kind, page: int, body: bytes) -> None:
        _at_once(MemoryLog(self._store).append(kind, page, body))

    def _mark(self, trio: Trio, through_s: float) -> None:
        self._append(
            Kind.MARKS, 0, encode_mark(Mark(trio.name, trio.name, self._started_ms, 0, 0, _ms(through_s)))
        )

    def _ship(self, trio: Trio, tick: int) -> None:
        pages = defaultdict[int, list[bytes]](list)
        for fact in trio.due[tick]:
            pages[fact.request.page].append(pack(fact))
        for page, packed in pages.items():
            self._append(Kind.FACTS, page, body_of(packed))
        trio.shipped.append(tick)

    def _tick(self, tick: int) -> None:
        """Each trio has taken that tick's facts."""
        rng, now_s = self._rng, self._clock.now_s
        self._clock.call_at((tick + 2) * _TICK_S, self._tick, tick + 1)
        is_full = self._make_room() > self._disk_entries
        self.counts["full ticks"] += is_full
        for trio in self._trios:
            is_heard = not self._is_in(self._outages) and not self._is_in(trio.silent)
            is_starved = self._is_in(trio.starved)
            if tick in trio.due and is_heard and not is_full and (not is_starved or rng.random() < 0.4):
                self._ship(trio, tick)
            elif tick in trio.due:
                trio.backlog.append(tick)
            if is_heard and not is_full:
                for _ in range(min(int(rng.random() < 0.2 if is_starved else 2), len(trio.backlog))):
                    self._ship(trio, trio.backlog.popleft())
                if trio.shipped and now_s < _HEALED_S and rng.random() < self._again:
                    self._ship(trio, rng.choice(trio.shipped))
            if is_heard and tick and not self._is_in(trio.unmarked) and (not is_full or tick % 30 == 0):
                self._mark(trio, _TICK_S * (trio.backlog[0] if trio.backlog else tick) - 0.001)

    def _make_room(self) -> int:
        """Drops as an archiver does, and returns how many entries are left."""
        store, by_sequence = self._store, attrgetter("sequence")
        entries = store.partitions[0]
        if len(entries) > self._archive_entries:
            store.wanted_through[0] = entries[-self._archive_entries].sequence
            last = min(store.wanted_through[0], store.released[0] - 1)
            if count := bisect_right(entries, last, key=by_sequence):
                for key in {(each.kind, each.page) for each in entries[:count]}:
                    del store.pages[key][: bisect_right(store.pages[key], last, key=by_sequence)]
                store.dropped_through[0] = entries[count - 1].sequence
                store.whole_since_ms = _ms(self._clock.now_s + 60)
                store.lost = tuple(each for each in store.lost if each[1] > last)
                self.counts["dropped entries"] += count
                self.counts["dropped traces"] += sum(each.kind is Kind.TRACES for each in entries[:count])
                del entries[:count]
        return len(entries)

    def _export(self) -> Export:
        """The other partitions are as far as this one."""
        view = MemoryStore()
        view.table.update(self._store.table)
        if settled := view.table.get("settled.0"):
            view.table.update({f"settled.{n}": settled for n in range(PARTITIONS)})
        task = self._outside.enter(self._outside.loop.create_task, export_usage(MemoryTable(view), Query()))
        self._clock.run_until(self._clock.now_s + 0.001)
        export: Export = task.result()
        return export

    def _compare(self) -> tuple[list[str], list[str]]:
        """Returns what is wrong for good, and what is still missing."""
        export, wrong, missing = self._export(), [], []
        bills = defaultdict[str, tuple[int, ...]](lambda: (0, 0, 0))
        for row in export.data:
            numbers = row.requests, row.completion_tokens, row.waived_requests
            bills[row.tenant] = tuple(map(sum, zip(bills[row.tenant], numbers, strict=True)))
        corrected = defaultdict[str, tuple[int, int]](lambda: (0, 0))
        for each in export.corrections:
            requests, tokens = corrected[each.tenant]
            corrected[each.tenant] = requests + each.requests, tokens + each.completion_tokens
        counted_s = _seconds(export.counted_through) if export.counted_through else -inf
        holes = [(_seconds(each.since), _seconds(each.until) if each.until else inf) for each in export.holes]
        for tenant, call in self.calls.items():
            if (bill := bills[tenant]) == call.bill:
                wrong += [f"{tenant}'s right bill is corrected by {corrected[tenant]}"] * any(
                    corrected[tenant]
                )
                continue
            said = f"{tenant}, who called at {call.arrived_s:.0f} s, has {bill} and not {call.bill}"
            has_hole = any(first_s <= call.over_s and call.arrived_s <= last_s for first_s, last_s in holes)
            if bill[0] + bill[2] > call.bill[0] + call.bill[2]:
                wrong.append(said)
            elif has_hole and self._has_lost_records:
                continue
            elif call.completed_s <= counted_s and not has_hole:
                wrong.append(f"{said}, though the export is counted through {counted_s:.0f} s")
            else:
                missing.append(said)
        if not self._has_lost_records:
            missing += [f"the export has a hole from {first_s:.0f} s" for first_s, _ in holes]
            missing += ["the export is not counted through the load"] * (counted_s < _LOAD_S)
        return wrong, missing

    def play(self) -> list[str]:
        try:
            while True:
                self._clock.run_until(self._clock.now_s + self._rng.uniform(5, 60))
                wrong, missing = self._compare()
                is_over = self._clock.now_s > (_LONGEST_S if missing else _HEALED_S + 60)
                if wrong or is_over:
                    return wrong or missing
        finally:
            for host in self._hosts:
                host.loop.abandon_tasks()


def run_backlog_seed(seed: int) -> Report:
    world = World(seed)
    logger, errors = logging.getLogger("lanternfall.records"), BufferingHandler(sys.maxsize)
    logger.addHandler(errors)
    try:
        # Its pages are few, so for half of the seeds a successor reads the log again as a large fleet's does.
        with patch("lanternfall.records.rereading._FEW_PAGES", 64 * (seed % 2)):
            breaches = world.play()
    finally:
        logger.removeHandler(errors)
    breaches += [errors.format(each) for each in errors.buffer if each.exc_info]
    return Report(seed, breaches, world.counts + Counter(calls=len(world.calls)), world.faults)
