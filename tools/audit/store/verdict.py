"""Once all has healed: is every node in, does every stream take writes, and is every confirmed write there?"""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import get_args

from nats.errors import Error as NatsError

from lanternfall.cluster.store.archive.parquet import read_messages
from lanternfall.cluster.store.archive.shelf import FOLDER, Shelf
from lanternfall.cluster.store.disk import store_id, streams_in
from lanternfall.cluster.store.replicas import read_limits
from lanternfall.records.jetstream import USAGE_TABLE, stream_name
from lanternfall.records.log import PARTITIONS
from lanternfall.runtime.archive import LiveLog, LogReader
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import StoreAway, StoreConnection
from tools.audit.store.clients import TABLE
from tools.audit.store.history import History, WriteKind, marks_in

_BATCH, _IN_FLIGHT = 500, 30


_LOGS = list(map(stream_name, range(PARTITIONS)))
_STREAMS = [TABLE, USAGE_TABLE, *_LOGS]


def stale_reads(history: History) -> list[str]:
    """Reads that denied a confirmed write. Writes whose last copy the audit destroyed are excused."""
    ancestors = cache(lambda number: history.implied_by([number]))
    stale = [
        read
        for read in history.reads
        if read.number not in history.destroyed
        and (read.saw is None or read.number not in ancestors(read.saw))
    ]
    kinds = dict(Counter(history.writes[read.number].kind for read in stale))
    return [f"stale: {kinds} were denied, first in {stale[0]}"] if stale else []


async def until_well(
    connections: Sequence[StoreConnection], disks: Sequence[Path], history: History, within_s: float
) -> list[str]:
    """What was still wrong when time ran out. A replica may lag, so nothing is held against it sooner."""
    healed_s, give_up_at_s = time.time(), time.monotonic() + within_s
    while True:
        complaints, is_late = await _stuck(connections, history, healed_s), time.monotonic() > give_up_at_s
        if is_late or not complaints:
            complaints += await _lost(connections, disks, history)
        if is_late or not complaints:
            return complaints
        await rest(1)


async def _stuck(connections: Sequence[StoreConnection], history: History, healed_s: float) -> list[str]:
    if absent := [node for node, connection in enumerate(connections) if not connection.is_up]:
        return [f"stuck: nodes {absent} are not admitted"]
    kinds = {write.kind for write in history.writes if write.confirmed_s and write.sent_s > healed_s}
    if kinds != set(get_args(WriteKind)):
        return [f"stuck: only {sorted(kinds)} are confirmed"]
    for stream in (*_STREAMS, "control", "members"):
        info = {}
        with suppress(StoreAway):
            info = await connections[0].ask(f"$JS.API.STREAM.INFO.{stream}", b"")
        replicas = info.get("cluster", {}).get("replicas", [])
        if sum(replica.get("lag", 0) < _IN_FLIGHT for replica in replicas) < len(connections) - 1:
            return [f"stuck: {stream} has no leader with its replicas in step: {info.get('error', replicas)}"]
    return []


async def _lost(connections: Sequence[StoreConnection], disks: Sequence[Path], history: History) -> list[str]:
    owed, complaints = history.owed(), []
    await rest(1)
    for node, (connection, disk) in enumerate(zip(connections, disks, strict=True)):
        try:
            served = await asyncio.gather(*(_read(connection, stream) for stream in _STREAMS))
            restored = await asyncio.gather(*(_read_restored(connection, stream) for stream in _LOGS))
        except (StoreAway, NatsError, OSError):
            return [f"stuck: node {node} cannot be read"]
        # Any replica may answer a read, so its own files are searched too.
        stored = (marks_in(path.read_bytes()) for path in (disk / "jetstream/$G").rglob("*.blk"))
        try:
            found = {
                "served by": set().union(*served, *restored),
                "stored at": set().union(*stored, *_restored_at(disk)),
            }
        except FileNotFoundError:
            return [f"stuck: node {node}'s files keep changing"]
        for place, numbers in found.items():
            if missing := owed - history.implied_by(numbers):
                kinds = dict(Counter(history.writes[number].kind for number in missing))
                complaints.append(f"lost: {kinds} not {place} node {node}, from write {min(missing)}")
    return complaints


async def _read_restored(connection: StoreConnection, stream: str) -> set[int]:
    """A store that has restored itself serves the messages from before that out of its archive."""
    state = await LiveLog(connection, stream).state()
    if state.origin >= (first := state.config["first_seq"]):
        return set()
    batch = await LogReader(connection, stream).read_all(through=first - 1)
    return set().union(*(marks_in(each.subject.encode() + each.body) for each in batch.messages))


def _restored_at(disk: Path) -> Iterator[set[int]]:
    for stream in streams_in(disk):
        shelf, first = Shelf(disk / FOLDER / store_id(disk) / stream.name), read_limits(stream).first_seq
        for span in shelf.files if stream.name in _LOGS else ():
            for each in read_messages(shelf.path(span)) if span.last < first else ():
                yield marks_in(each.subject.encode() + each.body)


async def _read(connection: StoreConnection, stream: str) -> set[int]:
    found: set[int] = set()
    through, count = 0, _BATCH
    while count == _BATCH:
        query, count = {"seq": through + 1, "next_by_subj": f"{stream}.>", "batch": _BATCH}, 0
        async with connection.ask_for_batch(f"$JS.API.DIRECT.GET.{stream}", query, within_s=3) as next_reply:
            while "Status" not in (headers := (message := await next_reply()).headers or {}):
                found |= marks_in(headers["Nats-Subject"].encode() + message.data)
                through, count = int(headers["Nats-Sequence"]), count + 1
    return found
