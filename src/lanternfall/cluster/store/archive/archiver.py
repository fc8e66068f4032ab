"""Copies every stream of the store to this node's archive, and makes room in the live logs and in the archive.

A log's numbers are copied from the live log while it has them, and otherwise from a peer's archive. A range is
marked as lost or dropped only when every peer has said that it has no copy either. The node is healthy only while
its archive accounts for all that has left the live logs. A table is copied again from its first missing revision.

A log that refuses writes when it is full (`discard: new`) is purged from its start, but only of what two archives
have. An archive drops only what the log's reader has released. It never takes the room into which the live logs may
grow, since a server whose disk is full stops, and nothing is then released.
"""

import asyncio
import errno
import logging
import math
import os
import shutil
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import takewhile
from typing import TypeVar

import msgspec
from isal import isal_zlib

from lanternfall.cluster.store.archive.holdings import MANIFEST, Expected, Manifest, is_of_this_history, pack
from lanternfall.cluster.store.archive.index import Archive
from lanternfall.cluster.store.archive.local import read_own_replica
from lanternfall.cluster.store.archive.mirror import Mirror
from lanternfall.cluster.store.archive.parquet import Unreadable, live_bytes_of
from lanternfall.cluster.store.archive.ranges import merged, missing_from, reach
from lanternfall.cluster.store.archive.scrub import scrub
from lanternfall.cluster.store.archive.service import Extent, Flushed
from lanternfall.cluster.store.archive.shelf import Kind, Span
from lanternfall.cluster.store.archive.tables import TABLE_BATCH_BYTES, read_keys
from lanternfall.cluster.store.monitor import UPLOADED_MARK, WHOLE_MARK
from lanternfall.cluster.tenants.table import TENANTS_TABLE
from lanternfall.runtime.archive import (
    GARBLED,
    ArchiveAnswer,
    ArchiveQuery,
    LiveLog,
    LiveState,
    Message,
    ask_archiver,
    ask_for_release,
    consecutive,
    is_skipped,
    is_table,
    released_before,
    stream_states,
)
from lanternfall.runtime.node import CONTROL_TABLE
from lanternfall.runtime.process import rest, write_if_room
from lanternfall.runtime.store import MIN_FREE_BYTES, StoreAway, StoreConnection

log = logging.getLogger(__name__)
T = TypeVar("T")

MAX_FILE_BYTES = 32 * 2**20
# Shares of a live log's `max_bytes`. It is never trimmed to below a half, where a replica that lacks its start
# would count as damaged.
_FILE_SHARE, _TRIM_ABOVE, _TRIM_TO = 1 / 16, 3 / 4, 9 / 16
_MARGIN = 1 / 8  # For its Raft log, and for the tables that change with it.
_ZLIB_STARTS = (b"\x78\x01", b"\x78\x5e", b"\x78\x9c", b"\x78\xda")
_SPARE_BYTES = 2**30  # With less than this free, released files make room whatever the archive's size.
_FILLING_S = 3.0  # A log's holes then wait for the next look, so that they hold up no newer message.
_AUDIT_SHARE = 0.02  # Of the time, at most, in which the mirror's files are being checked.


@dataclass(frozen=True)
class Timings:
    copy_every_s: float = 60.0
    look_every_s: float = 2.0  # For a live log that is filling up, and for holes in the archive.


def is_intact(message: Message) -> bool:
    """Checks a compressed body against its own checksum. Other bodies have only NATS's."""
    try:
        return not message.body.startswith(_ZLIB_STARTS) or isal_zlib.decompress(message.body) is not None
    except GARBLED:
        return False


class Archiver:
    def __init__(
        self,
        connection: StoreConnection,
        archive: Archive,
        peers: Sequence[int],
        max_bytes: int,
        timings: Timings,
        mirror: Mirror | None = None,
    ) -> None:
        """`peers` are the other nodes' ranks."""
        self._connection, self._archive, self._peers = connection, archive, list(peers)
        self._max_bytes, self._timings, self._mirror = max_bytes, timings, mirror
        self._working = asyncio.Lock()
        self._logs: list[str] = []
        self._tables: list[str] = []
        self._droppable: dict[str, int] = {}  # By log: the last number that is released and no longer live.
        self._live_from: dict[str, int] = {}
        self._released_before: dict[str, int] = {}
        self._states: dict[str, LiveState] = {}  # The last that is known of each log.
        self._manifest: Manifest = {}  # As of the last flush.
        self._flushed_at_s = 0.0  # When the last flush that succeeded began.
        self._compared: set[str] = set()  # The tables whose files are known to be of the store's history.
        self._has_more_to_fetch = False  # A peer was still filling a hole when the time for that ran out.
        self._disk = archive.folder.parents[1]

    async def keep_archiving(self) -> None:
        copy_at_s = time.monotonic() + self._timings.copy_every_s
        while True:
            self._has_more_to_fetch = False
            try:
                if time.monotonic() >= copy_at_s:
                    with suppress(StoreAway, Unreadable):  # Each flush may fail, while a live log fills.
                        await self.flush()
                        copy_at_s = time.monotonic() + self._timings.copy_every_s
                await self.look()
            except (StoreAway, Unreadable):
                pass
            except OSError as error:
                log.error("the archive cannot be written: %s", error)
            await rest(0 if self._has_more_to_fetch else self._timings.look_every_s)

    async def keep_making_room(self) -> None:
        """A bucket that is slow, or refuses, must hold up neither the copying nor the dropping."""
        async with asyncio.TaskGroup() as group:
            for step in (self._upload, self._drop_released):
                group.create_task(self._repeat(step))

    async def _repeat(self, step: Callable[[], Awaitable[None]]) -> None:
        while True:
            await rest(self._timings.look_every_s)
            try:
                await step()
            except (StoreAway, Unreadable):
                pass
            except OSError as error:
                log.error("the archive cannot be copied to its bucket, or drop a file: %s", error)
                await rest(self._timings.copy_every_s)

    async def keep_scrubbing(self) -> None:
        while True:
            await rest(self._timings.copy_every_s)
            try:
                await asyncio.to_thread(scrub, self._archive)
            except OSError as error:
                log.error("the archive cannot be read: %s", error)

    async def keep_auditing(self) -> None:
        took_s = 0.0
        while self._mirror:
            await rest(max(self._timings.copy_every_s / 2, took_s / _AUDIT_SHARE))
            began_s, took_s = time.monotonic(), 0.0
            try:
                await self.audit_mirror()
                took_s = time.monotonic() - began_s
            except OSError as error:
                log.error("the archive's bucket cannot be checked: %s", error)

    async def audit_mirror(self) -> None:
        if self._mirror:
            await asyncio.to_thread(self._mirror.audit)

    async def flush(self) -> Flushed:
        """Copies all that the live store has.

        A table may say how far a log has been read. So tables are read before the logs and written after them, and
        no archive has a table that is ahead of its log.
        """
        began_s = time.time()
        async with self._working:
            await asyncio.to_thread(self._archive.forget_vanished)
            states = await self._list_streams()
            if any(self._holes(name, states[name]) for name in self._logs):
                self._say_if_whole(False)
            for name in self._logs:
                released = self._released_before[name] = await released_before(self._connection, name)
                self._live_from[name] = states[name].first
                self._droppable[name] = min(released, states[name].first) - 1
                await self._leave_other_history(name, states[name])
            tables = {name: await self._read_table(name, states[name]) for name in self._tables}
            # The files are now known to be of this history. A full disk gets room only once they are uploaded.
            self._manifest = self._manifest or await asyncio.to_thread(self._describe, states)
            try:
                are_whole = await _each(self._copy_log(name, is_due=True) for name in self._logs)
            except OSError:  # A revocation must reach the bucket even while a log has no room.
                for name in tables.keys() & {CONTROL_TABLE, TENANTS_TABLE}:
                    await asyncio.to_thread(self._write_table, name, tables[name], states[name])
                raise
            if None in are_whole:
                raise StoreAway
            for name, files in tables.items():
                await asyncio.to_thread(self._write_table, name, files, states[name])
            await asyncio.to_thread(self._write_manifest, states)
            self._say_if_whole(all(are_whole))
            self._flushed_at_s = began_s
            return Flushed(all(are_whole), self._tables, {name: states[name].last for name in tables})

    async def look(self) -> None:
        """Copies what cannot wait for the next flush."""
        async with self._working:
            await asyncio.to_thread(self._archive.forget_vanished)
            if not self._logs:
                await self._list_streams()
            await self._copy_what_presses()

    async def _copy_what_presses(self) -> None:
        found = await _each(self._live(name).unconfirmed_state() for name in self._logs)
        states = {name: state for name, state in zip(self._logs, found, strict=True) if state}
        self._states |= states
        has_holes = any(self._holes(name, state) for name, state in states.items())
        if has_holes or None not in found:
            self._say_if_whole(not has_holes)
        pressing = [name for name, state in states.items() if self._is_pressing(name, state)]
        await _each(self._copy_log(name, is_due=False) for name in pressing)

    async def _upload(self) -> None:
        if self._mirror and self._manifest:
            as_of_s = self._flushed_at_s
            await self._mirror.update(self._connection, self._manifest)
            if as_of_s:
                with (self._disk / UPLOADED_MARK).open("a") as mark:
                    os.utime(mark.fileno(), (as_of_s, as_of_s))

    async def _drop_released(self) -> None:
        while found := await asyncio.to_thread(self._next_to_drop):
            async with self._working:
                await asyncio.to_thread(self._drop_through, *found)
        await self._ask_for_releases()

    async def _ask_for_releases(self) -> None:
        """Tells each log's reader if all that keeps a full archive's oldest file is that it is not released."""
        for name in list(self._droppable) if await asyncio.to_thread(self._is_full) else ():
            found = await asyncio.to_thread(self._archive.oldest, name)
            if found and self._droppable[name] < (last := found[1].last) < self._live_from[name]:
                with suppress(StoreAway):
                    await ask_for_release(self._connection, name, last)

    def _next_to_drop(self) -> tuple[str, int] | None:
        candidates = []
        for name, last in list(self._droppable.items()) if self._is_full() else ():
            if found := self._archive.oldest(name):
                at_ns, span = found
                if span.last <= last and (not self._mirror or self._mirror.has(name, span)):
                    candidates.append((at_ns, name, span.last))
        return min(candidates)[1:] if candidates else None

    def _holes(self, name: str, state: LiveState) -> list[tuple[int, int]]:
        """Returns what has left the live log, and the archive does not account for."""
        return list(missing_from(self._archive.shelf(name).accounted_for, state.origin, state.whole_from - 1))

    def _say_if_whole(self, is_whole: bool) -> None:
        """Tells the node's `/healthz`."""
        mark = self._disk / WHOLE_MARK
        if is_whole and not mark.exists():
            mark.touch()
            log.info("the archive is whole")
        elif mark.exists() and not is_whole:
            mark.unlink()
            log.warning("the archive lacks messages, and the node is not healthy until it has fetched them")

    def _describe(self, states: dict[str, LiveState]) -> Manifest:
        manifest = {}
        for name, state in states.items():
            if (shelf := self._archive.shelf(name)).last >= state.origin:
                skipped = [span.range for span in shelf.spans if span.is_skipped]
                manifest[name] = Expected(state.config, shelf.last, skipped)
                if name in self._tables and not state.config.get("allow_msg_ttl"):
                    manifest[name].key_count = sum(
                        len(file.keys) for file in self._archive.table(name).values()
                    )
        return manifest

    def _write_manifest(self, states: dict[str, LiveState]) -> None:
        self._manifest = self._describe(states)
        write_if_room(self._archive.folder / MANIFEST, pack(self._manifest), durably=True)

    async def _list_streams(self) -> dict[str, LiveState]:
        states = await stream_states(self._connection)
        self._tables = [name for name, state in states.items() if is_table(state.config)]
        self._logs = [name for name in states if name not in self._tables]
        self._states = {name: states[name] for name in self._logs}
        return states

    def _live(self, stream: str) -> LiveLog:
        return LiveLog(self._connection, stream)

    def _is_pressing(self, name: str, state: LiveState) -> bool:
        missing = missing_from(self._archive.shelf(name).accounted_for, state.origin, state.last)
        return _needs_trimming(state) or any(_cannot_wait(first, last, state) for first, last in missing)

    async def _read_table(self, name: str, state: LiveState) -> list[tuple[Span, list[Message]]]:
        """Nothing shows that a key has expired, so a table in which they can is copied whole each time."""
        present = await asyncio.to_thread(self._archive.table, name)
        if present and (name not in self._compared or self._archive.shelf(name).last > state.last):
            messages = await asyncio.to_thread(self._archive.read, name, newest := list(present)[-1])
            if not await is_of_this_history(self._connection, name, newest, messages):
                await asyncio.to_thread(self._leave_tables, [name])
                present = {}
        self._compared.add(name)
        whole_through = reach(merged(each for file in present.values() for each in file.ranges), 1)
        if whole_through >= state.last:
            return []
        after = 0 if state.config.get("allow_msg_ttl") else whole_through
        live = LiveLog(self._connection, name, TABLE_BATCH_BYTES)
        keys, through = await read_keys(live, self._disk, after, state, self._copy_what_presses)
        files = in_files(keys, MAX_FILE_BYTES)
        lasts = [*(messages[-1].seq for messages in files[:-1]), through]
        firsts = [seq + 1 for seq in (after, *lasts[:-1])]
        return list(zip(map(Span, firsts, lasts), files or [[]], strict=True))

    def _write_table(self, name: str, files: list[tuple[Span, list[Message]]], state: LiveState) -> None:
        for span, messages in files:
            self._require_room(messages)
            self._archive.add_to_table(name, span, messages, state.config)

    async def _copy_log(self, name: str, *, is_due: bool) -> bool:
        """Returns whether the archive accounts for all that has left the live log."""
        state = await self._live(name).state()
        shelf = self._archive.shelf(name)
        if not is_due:  # A flush has just done so.
            await self._leave_other_history(name, state)
        # The live log comes first, since a peer that is away may keep an older hole open.
        try:
            for first, last in list(missing_from(shelf.accounted_for, state.whole_from, state.last)):
                if is_due or _cannot_wait(first, last, state):
                    await self._copy_live(name, first, last, state)
        except OSError:  # Only files that have left the live log can be dropped for room.
            await self._trim(name, state)
            raise
        await self._trim(name, state)
        until_s = time.monotonic() + _FILLING_S
        holes = self._holes(name, state)
        await _each(self._fill_hole(name, first, last, state, until_s) for first, last in holes)
        return not self._holes(name, state)

    async def _copy_live(self, name: str, first: int, last: int, state: LiveState) -> None:
        async def read(after: int) -> list[Message]:
            own = await asyncio.to_thread(read_own_replica, self._disk, name, after)
            messages = own or consecutive((await self._live(name).read(after))[0], after)
            intact = await asyncio.to_thread(lambda: consecutive(list(filter(is_intact, messages)), after))
            if not intact and (found := await self._live(name).from_leader(after + 1)) and is_intact(found):
                return [found]
            return intact

        while (first := await self._copy(name, first, last, state, read)) <= last:
            # That message is garbled, or the other two archives were ahead and it has just been purged.
            state = await self._live(name).state()
            through = min(max(first, state.whole_from - 1), last)
            await self._fill_hole(name, first, through, state)
            first = through + 1

    async def _fill_hole(
        self, name: str, first: int, last: int, state: LiveState, until_s: float = math.inf
    ) -> None:
        """Copies that range from the peers' archives, or from what a damaged live log still has of it."""

        async def ask(rank: int, after: int) -> ArchiveAnswer | None:
            with suppress(StoreAway):
                return await ask_archiver(
                    self._connection, "read", rank, ArchiveQuery(name, after), ArchiveAnswer
                )
            return None

        async def read(after: int) -> list[Message]:
            answers.clear()
            for rank in self._peers:
                answers.append(answer := await ask(rank, after))
                if answer and answer.batch and answer.batch.messages:
                    self._peers.sort(key=rank.__ne__)  # A frozen peer would cost seconds for each batch.
                    return consecutive(answer.batch.messages, after)
            return []

        answers: list[ArchiveAnswer | None] = []
        while (first := await self._copy(name, first, last, state, read, until_s)) <= last:
            live = (await self._live(name).read(first - 1))[0] if last >= state.first else []
            if rest_of_live := consecutive([each for each in live if is_intact(each)], first - 1):
                span = Span(first, min(rest_of_live[-1].seq, last))
                await asyncio.to_thread(self._write, name, span, rest_of_live[: span.last - first + 1], state)
            else:
                span = _unrecoverable(
                    first, min([last, *(m.seq - 1 for m in live if m.seq > first)]), answers
                )
                if span.kind is Kind.LOST:
                    facts = {"stream": name, "first": span.first, "last": span.last}
                    log.warning("no copy is left of these messages", extra=facts)
                await asyncio.to_thread(self._archive.shelf(name).add, span)
            first = span.last + 1

    async def _copy(
        self,
        name: str,
        first: int,
        last: int,
        state: LiveState,
        read: Callable[[int], Awaitable[list[Message]]],
        until_s: float = math.inf,
    ) -> int:
        """Writes files for as long as `read` gives the next messages. Returns the first number that it did not.

        Past `until_s`, it raises `StoreAway` once it has finished a file.
        """
        messages: list[Message] = []
        size_bytes = 0
        while True:
            after = first + len(messages) - 1
            more = (await read(after))[: last - after] if after < last else []
            messages += more
            size_bytes += sum(map(live_bytes_of, more))
            if size_bytes >= _file_bytes(state) or not more:
                files = in_files(messages, _file_bytes(state))
                messages = files.pop() if more else []
                size_bytes = sum(map(live_bytes_of, messages))
                for file in files:
                    await asyncio.to_thread(self._write, name, Span(first, file[-1].seq), file, state)
                    first += len(file)
                if files and more and time.monotonic() > until_s:
                    self._has_more_to_fetch = True
                    raise StoreAway
            if not more:
                return first

    def _write(self, name: str, span: Span, messages: list[Message], state: LiveState) -> None:
        """The last of the archive's room is for files that let a live log be trimmed."""
        kept_bytes = self._kept_bytes(1 if _is_to_be_purged(span.first, state) else 2)
        try:
            self._require_room(messages, kept_bytes)
        except OSError:  # Released files give their room back once a live log has grown enough to be trimmed.
            sizes = [(each.config["max_bytes"], each.size_bytes) for each in self._states.values()]
            until_trimmed = int(sum(max((_TRIM_ABOVE + _MARGIN) * most - used, 0) for most, used in sizes))
            self._require_room(messages, max(kept_bytes - self._released_bytes(), until_trimmed))
        self._archive.add(name, span, messages, state.config)

    def _released_bytes(self) -> int:
        """Returns the size of the files that only their live logs keep from being dropped."""
        return sum(
            self._archive.shelf(name).path(span).stat().st_size
            for name, before in self._released_before.items()
            for span in self._archive.shelf(name).files
            if self._droppable[name] < span.last < before
            and (not self._mirror or self._mirror.has(name, span))
        )

    def _kept_bytes(self, margins: int) -> int:
        """Returns how much the live logs may still grow, with that many margins."""
        sizes = [(each.config["max_bytes"], each.size_bytes) for each in self._states.values()]
        return int(sum(max((1 + margins * _MARGIN) * most - used, 0) for most, used in sizes))

    def _require_room(self, messages: list[Message], more_bytes: int = 0) -> None:
        needed_bytes = 2 * MIN_FREE_BYTES + more_bytes + sum(map(live_bytes_of, messages))
        if shutil.disk_usage(self._archive.folder).free < needed_bytes:
            raise OSError(errno.ENOSPC, "the little room that is left on its disk is kept for the server")

    async def _trim(self, name: str, state: LiveState) -> None:
        if not _needs_trimming(state):
            return
        through = reach(self._archive.shelf(name).accounted_for, state.first)
        if self._peers:
            question = Extent(name, state.first)
            extents = await _each(
                ask_archiver(self._connection, "extent", n, question, int) for n in self._peers
            )
            through = min(through, max(each or 0 for each in extents))
        spare_bytes, purge_through = state.size_bytes - _TRIM_TO * state.config["max_bytes"], 0
        for span, size_bytes in (
            await asyncio.to_thread(self._archive.live_bytes, name, state.first)
        ).items():
            if span.last > through or (spare_bytes := spare_bytes - size_bytes) < 0:
                break
            purge_through = span.last
        if purge_through:
            query = msgspec.json.encode({"seq": purge_through + 1})
            await self._connection.ask(f"$JS.API.STREAM.PURGE.{name}", query)

    async def _leave_other_history(self, name: str, state: LiveState) -> None:
        """If every disk was rolled back without `store restore`, the archive's last numbers are used again."""
        shelf = self._archive.shelf(name)
        while shelf.spans and (span := shelf.spans[-1]).last >= state.first:
            if span.last <= state.last:
                live = await self._live(name).from_leader(span.last)
                if not live or span.kind is not Kind.MESSAGES:
                    return
                try:
                    ours = await asyncio.to_thread(self._archive.read, name, span, {live.subject})
                except Unreadable:
                    continue
                if ours and (ours[-1].seq, ours[-1].at_ns) == (live.seq, live.at_ns):
                    return
            await asyncio.to_thread(self._leave_tables, self._tables)
            await asyncio.to_thread(self._leave, name, span)

    def _leave_tables(self, names: list[str]) -> None:
        for name in names:
            for span in self._archive.shelf(name).spans:
                self._leave(name, span)

    def _leave(self, name: str, span: Span) -> None:
        facts = {"file": str(self._archive.shelf(name).path(span))}
        log.error("the store has gone back, so this file of the archive is set aside", extra=facts)
        self._archive.set_aside(name, span, f"left-{time.time_ns()}")

    def _is_full(self) -> bool:
        is_short = shutil.disk_usage(self._archive.folder).free < _SPARE_BYTES + self._kept_bytes(2)
        return is_short or self._archive.size_bytes > self._max_bytes

    def _drop_through(self, name: str, last: int) -> None:
        shelf = self._archive.shelf(name)
        older, marker = (
            list(takewhile(lambda span: span.last <= last, shelf.spans)),
            Span(1, last, Kind.DROPPED),
        )
        shelf.add(marker)
        for span in reversed(older):
            if span != marker:
                self._archive.remove(name, span)


def in_files(messages: Sequence[Message], file_bytes: float) -> list[list[Message]]:
    """Divides them, in order, into lists of about that size."""
    files: list[list[Message]] = []
    size_bytes = math.inf
    for message in messages:
        if size_bytes >= file_bytes:
            files.append([])
            size_bytes = 0
        files[-1].append(message)
        size_bytes += live_bytes_of(message)
    return files


def _file_bytes(state: LiveState) -> float:
    """A live log is trimmed a file at a time, so a small log has small files."""
    max_bytes = state.config["max_bytes"]
    return min(MAX_FILE_BYTES, max_bytes * _FILE_SHARE if max_bytes > 0 else math.inf)


def _cannot_wait(first: int, last: int, state: LiveState) -> bool:
    """Whether a range that the archive lacks is a hole, or is the log's end and would fill a file."""
    if last < state.last or first < state.whole_from:
        return True
    return (last - first + 1) / (state.last - state.first + 1) * state.size_bytes >= _file_bytes(state)


def _needs_trimming(state: LiveState) -> bool:
    return state.config["discard"] == "new" and bool(
        0 < _TRIM_ABOVE * state.config["max_bytes"] < state.size_bytes
    )


def _is_to_be_purged(sequence: int, state: LiveState) -> bool:
    later_bytes = (state.last - sequence) / max(state.last - state.first, 1) * state.size_bytes
    return _needs_trimming(state) and later_bytes > _TRIM_TO * state.config["max_bytes"]


def _unrecoverable(first: int, last: int, answers: list[ArchiveAnswer | None]) -> Span:
    """Returns the marker for the start of a hole, given that no peer sent its first message."""
    batches = [answer.batch for answer in answers if answer and answer.batch]
    if None in answers and not any(is_skipped(*each) for batch in batches for each in batch.lost):
        raise StoreAway  # The peer that is away may have it.
    ends = [answer.batch.through if answer.batch else answer.next_held - 1 for answer in answers if answer]
    if (last := min([last, *ends])) < first:
        raise StoreAway  # A peer's archive has just changed.
    return Span(first, last, Kind.DROPPED if any(batch.dropped for batch in batches) else Kind.LOST)


async def _each(calls: Iterable[Awaitable[T]]) -> list[T | None]:
    """Awaits one after another. A result is `None` if the store was away. A full disk stops no other."""
    results: list[T | None] = []
    failure: OSError | None = None
    for call in calls:
        try:
            results.append(await call)
        except StoreAway:
            results.append(None)
        except OSError as error:
            failure = error
    if failure:
        raise failure
    return results
