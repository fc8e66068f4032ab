"""Deletes the data that a node has set aside, once the store or its archive has every message in it.

After several faults a damaged or half-learned copy may be the last one of something. It is then kept, for
`lanternfall store restore` to read. Messages that fail their checksums do not count.
"""

import shutil
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.archive import parquet
from lanternfall.cluster.store.archive.shelf import FOLDER, Shelf
from lanternfall.cluster.store.disk import Record
from lanternfall.cluster.store.replicas import keep_s_of, read_limits
from lanternfall.runtime.node import MEMBERS_TABLE


def have_messages(root: Path) -> bool:
    return any(
        path.stat().st_size
        for data in disk.leftovers(root)
        for stream in disk.streams_in(root, data)
        for path in disk.blocks_in(stream)
    )


def sweep(root: Path) -> dict[str, dict[str, int]]:
    """Returns the folders that must stay, each with how many messages of each stream only it has."""
    kept = {}
    for data in disk.leftovers(root):
        if counts := _count_last_copies(root, data):
            kept[data] = counts
        else:
            shutil.rmtree(root / data)
    return kept


def warning(folder: Path, counts: dict[str, int]) -> str:
    what = ", ".join(f"{count:,} of {stream}" for stream, count in counts.items())
    return (
        f"{folder} is kept, since it has messages that neither the store nor this node's archive has ({what}). "
        "Give it to `lanternfall store restore`, or delete it"
    )


def _count_last_copies(root: Path, data: str) -> dict[str, int]:
    current = {folder.name: folder for folder in disk.streams_in(root)}
    olds = {folder.name: folder for folder in disk.streams_in(root, data)}
    groups = disk.groups_in(root, data)
    counts = {}
    # Nodes list themselves again, so the members are no loss.
    for name in sorted({*olds, *filter(None, groups.values())} - {MEMBERS_TABLE}):
        old, new = olds.get(name), current.get(name)
        logs = [group for group, stream in groups.items() if stream == name]
        logged = [each for group in logs for each in disk.logged_writes(group, past_damage=True)]
        if new and read_limits(new).is_table:
            is_same_store = disk.id_in(root / data) in ("", disk.store_id(root))
            count = _count_lost_keys([*_messages(old), *logged], _messages(new), is_same_store)
        else:
            lacking = _not_stored(_messages(old), logged, _messages(new))
            count = len(_not_archived(lacking, root, name))
        if count:
            counts[name] = count
    return counts


def _messages(stream: Path | None) -> Iterator[Record]:
    records = disk.records_of(stream, past_damage=True) if stream else ()
    return (record for record in records if record.is_message)


def _count_lost_keys(old: Iterable[Record], new: Iterable[Record], is_same_store: bool) -> int:
    """Counts the keys whose last value is not in the table, has not been replaced there, and has not expired."""
    latest = {each.subject: each for each in sorted(old, key=lambda each: each.at_ns)}
    for stored in new:
        if lost := latest.get(stored.subject):
            # Numbers are used again after a loss, and clocks can be wrong, so both must say that it is later.
            is_replaced = is_same_store and stored.seq > lost.seq and stored.at_ns > lost.at_ns
            if is_replaced or stored.body == lost.body:
                del latest[stored.subject]
    return sum(
        not 0 < keep_s_of(each.headers) * 10**9 < time.time_ns() - each.at_ns for each in latest.values()
    )


def _not_stored(old: Iterator[Record], logged: Iterable[Record], new: Iterator[Record]) -> dict[int, int]:
    """Returns the number of each message that the live log lacks, by its date.

    A store that has gone back uses numbers again, so a message is known by both. A Raft log has only its date.
    """
    only_logged = {each.at_ns: each.seq for each in logged}

    def passing(records: Iterator[Record]) -> Iterator[Record]:
        for record in records:
            only_logged.pop(record.at_ns, None)
            yield record

    lacking, stored = {}, passing(new)
    match = next(stored, None)
    for record in passing(old):
        while match and match.seq < record.seq:
            match = next(stored, None)
        if not (match and match[:2] == record[:2]):
            lacking[record.at_ns] = record.seq
    for _ in stored:
        pass
    return lacking | only_logged


def _not_archived(lacking: dict[int, int], root: Path, stream: str) -> dict[int, int]:
    first, last = min(lacking.values(), default=0), max(lacking.values(), default=0)
    for shelf in map(Shelf, (root / FOLDER).glob(f"*/{stream}")):
        for span in shelf.files:
            if lacking and span.first <= last and first <= span.last:
                with suppress(parquet.Unreadable):
                    for message in parquet.read_messages(shelf.path(span)):
                        lacking.pop(message.at_ns, None)
    return lacking
