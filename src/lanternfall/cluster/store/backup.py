"""The body of `lanternfall store backup`: has an archiver copy all that the store has, and fetches its files.

A backup is laid out as an archive is. It finds what the place holds, by content, and fetches the rest, from each
archive in turn. It ends when nothing is missing, or when the archives have said that they lack it too.
"""

import asyncio
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from itertools import count

from lanternfall.cluster.store.archive.copies import Copy, open_copy
from lanternfall.cluster.store.archive.holdings import Expected, Manifest
from lanternfall.cluster.store.archive.parquet import Unreadable
from lanternfall.cluster.store.archive.places import Place
from lanternfall.cluster.store.archive.ranges import Ranges, merged, without
from lanternfall.cluster.store.archive.service import Extent, Listing, Piece, Sizes, Unwritable, ask_to_flush
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.runtime.archive import NEAREST, LiveState, ask_archiver, is_table, stream_states
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection, ask_store_id

_PATIENCE_S = 30.0  # Spent in pauses and on archives that fail, which outlasts an election.
_RETRY_S = 0.5
_FLUSH_S = 20.0  # The next archive is then tried. One that was only slow has less to do at its next turn.
_MIN_ROUNDS = 3


class Incomplete(Exception):
    """The backup could not be finished. What it has written is whole, and the next one goes on from there."""


@dataclass
class Backup:
    store_id: str = ""
    folder: str = ""  # At the place. It is named for the store, unless that has been rolled back.
    files: int = 0
    size_bytes: int = 0
    lacking: list[tuple[str, Span]] = field(default_factory=list)  # The archives have lost or dropped these.
    unheard: list[int] = field(default_factory=list)  # The ranks of archives that may have them still.


async def back_up(connection: StoreConnection, place: Place, patience_s: float = _PATIENCE_S) -> Backup:
    run: _Run | None = None
    for rounds in count(1):
        try:
            run = run or await _Run.begin(connection, place)
            if await run.try_each_archive():
                break
        except StoreAway:
            pass
        if rounds >= _MIN_ROUNDS and rounds * _RETRY_S + (run.wasted_s if run else 0) >= patience_s:
            raise Incomplete((run and run.why_not) or "no archiver answers, or the store has no majority")
        await rest(_RETRY_S)
    assert run
    return run.backup


class _Run:
    def __init__(
        self, connection: StoreConnection, store_id: str, copy: Copy, states: dict[str, LiveState]
    ) -> None:
        self._connection, self._copy, self._states = connection, copy, states
        self.backup = Backup(store_id, copy.folder)
        self.why_not, self.wasted_s = "", 0.0
        self._logs: dict[str, Ranges] = {}  # What the place holds.
        self._tables: dict[str, dict[Span, Ranges]] = {}  # The same, by file.
        self._markers: dict[str, set[Span]] = {name: set() for name in states}  # Of every archive so far.
        self._has_tried_all = False
        self._flush_s = _FLUSH_S

    @classmethod
    async def begin(cls, connection: StoreConnection, place: Place) -> "_Run":
        store_id = await ask_store_id(connection)
        states = await stream_states(connection)
        run = cls(connection, store_id, copy := await open_copy(connection, place, store_id), states)
        for name, state in states.items():
            files = await asyncio.to_thread(copy.survey, name)
            if is_table(state.config):
                run._tables[name] = files
            else:
                run._logs[name] = _all_of(files)
        return run

    async def try_each_archive(self) -> bool:
        """Returns whether the backup is done."""
        ranks = await _nearest_first(self._connection)
        heard, lacking = set[int](), dict[str, Ranges]()
        for rank in ranks:
            began_s, files = time.monotonic(), self.backup.files
            try:
                async with asyncio.timeout(self._flush_s):
                    listing = await ask_to_flush(self._connection, rank)
            except (StoreAway, TimeoutError) as error:
                if isinstance(error, Unwritable):
                    self.why_not = f"the archive of node {rank} cannot be written: {error}"
                self.wasted_s += time.monotonic() - began_s
                continue
            try:
                lacking = await self._copy_from(listing)
            except StoreAway:
                self.wasted_s += (time.monotonic() - began_s) * (files == self.backup.files)
                continue
            heard.add(rank)
            if not lacking:
                break
        self._flush_s = min(2 * self._flush_s, 4 * _FLUSH_S)  # Every disk may be slow.
        await asyncio.to_thread(self._copy.save_receipts)
        had_tried_all, self._has_tried_all = self._has_tried_all, True
        if not lacking:
            return bool(heard)
        self.why_not = "the archives that answer lack some older messages, which a node that is away may have"
        if len(heard) < len(ranks) and not (had_tried_all and 2 * len(heard) > len(ranks)):
            return False
        return self._settle_for(lacking, sorted(set(ranks) - heard))

    def _settle_for(self, lacking: dict[str, Ranges], unheard: list[int]) -> bool:
        """Returns whether all of that is known to be lost or dropped, and notes which."""
        absent = []
        for name, ranges in lacking.items():
            ranges = without(ranges, self._logs[name])
            if without(ranges, merged(span.range for span in self._markers[name])):
                return False
            lost = without(ranges, merged(s.range for s in self._markers[name] if s.kind is Kind.DROPPED))
            absent += [(name, Span(*each, Kind.DROPPED)) for each in without(ranges, lost)]
            absent += [(name, Span(*each, Kind.LOST)) for each in lost]
        self.backup.lacking, self.backup.unheard = absent, unheard
        return True

    async def _copy_from(self, listing: Listing) -> dict[str, Ranges]:
        """Takes all that one archive has and the place lacks, or raises `StoreAway`. Returns what both lack."""
        if listing.store_id != self.backup.store_id:
            raise Incomplete("the store was replaced by another meanwhile")
        manifest, wanted = await self._plan(listing)
        await asyncio.to_thread(self._copy.expect, manifest)
        # A table's newest files are fetched first, since the next flush replaces them. Tables are written last, so
        # that a backup which is cut short has no table that is ahead of its log.
        early = {
            (name, span): await self._fetch(listing.rank, name, span, size_bytes)
            for name in self._tables
            for span, size_bytes in wanted[name][-2:]
        }
        for streams in (self._logs, self._tables):
            are_sound = True
            for name in streams:
                for span, size_bytes in wanted[name]:
                    content = early.get((name, span)) or await self._fetch(
                        listing.rank, name, span, size_bytes
                    )
                    are_sound &= await self._put(listing.rank, name, span, content)
            if not are_sound:
                raise StoreAway
        lacking = {
            name: without([(self._states[name].origin, each.last)], merged(self._logs[name] + each.skipped))
            for name, each in manifest.items()
            if name in self._logs
        }
        return {name: ranges for name, ranges in lacking.items() if ranges}

    async def _plan(self, listing: Listing) -> tuple[Manifest, dict[str, Sizes]]:
        """Returns what the place should come to hold, and which of that archive's files it needs."""
        manifest, wanted = Manifest(), {name: Sizes() for name in self._states}
        for name, state in self._states.items():
            # Two archives' files of one name may replace different ones, so a table with holes is copied anew.
            files = self._tables.get(name, {})
            files = files if [first for first, _ in _all_of(files)] == [1] else {}
            last = state.last
            async for span, size_bytes in self._sizes(listing, name):
                last = max(last, span.last)
                if span.kind is not Kind.MESSAGES:
                    self._markers[name].add(span)
                elif without([span.range], self._logs[name]) if name in self._logs else span not in files:
                    wanted[name].append((span, size_bytes))
            if last >= state.origin:
                skipped = merged(span.range for span in self._markers[name] if span.is_skipped)
                manifest[name] = Expected(state.config, last, skipped)
        return manifest, wanted

    async def _sizes(self, listing: Listing, stream: str) -> AsyncIterator[tuple[Span, int]]:
        page = listing.sizes.get(stream)
        while page:
            for each in page:
                yield each
            if (after := page[-1][0].last) >= listing.ends.get(stream, 0):
                return
            page = await ask_archiver(
                self._connection, "files", listing.rank, Extent(stream, after + 1), Sizes
            )

    async def _fetch(self, rank: int, stream: str, span: Span, size_bytes: int) -> bytes:
        """Returns less if the file has gone, or been cut short, since it was listed."""
        content = bytearray()
        while len(content) < size_bytes:
            question = Piece(stream, span, len(content))
            if not (piece := await ask_archiver(self._connection, "piece", rank, question, bytes)):
                break
            content += piece
        return bytes(content)

    async def _put(self, rank: int, stream: str, span: Span, content: bytes) -> bool:
        """Returns False if the file is not sound, once its archive has been told to mend it."""
        try:
            ranges = await asyncio.to_thread(self._copy.put, stream, span, content)
        except Unreadable as error:
            self.why_not = f"{stream}/{span.name} is damaged in the archive of node {rank}: {error}"
            await ask_archiver(self._connection, "check", rank, Piece(stream, span, 0), bool)
            return False
        if stream in self._logs:
            self._logs[stream] = merged(self._logs[stream] + ranges)
        else:
            self._tables[stream][span] = ranges
        self.backup.files += 1
        self.backup.size_bytes += len(content)
        return True


def _all_of(files: dict[Span, Ranges]) -> Ranges:
    return merged(each for ranges in files.values() for each in ranges)


async def _nearest_first(connection: StoreConnection) -> list[int]:
    nearest = await ask_archiver(connection, "rank", NEAREST, None, int)
    return sorted(range(await connection.ask_copies()), key=lambda rank: rank != nearest)
