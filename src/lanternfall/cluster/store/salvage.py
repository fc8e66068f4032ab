"""Gives the store whatever it lacks of the data that this node has set aside, and only then deletes that.

A copy that is damaged or half-learned cannot take part in Raft, but after several faults it may be the last one of
something. Records of the request log are appended again, which their readers allow for. A table's key is written
again unless the store has a later value. A write that was sent but never confirmed may take effect here,
but not a compare-and-swap whose key has changed since.
Whatever fails its checksum is left out, or one bad disk would spoil the good ones.
"""

import asyncio
import heapq
import logging
import re
import shutil
import time
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from datetime import datetime
from itertools import islice
from pathlib import Path
from typing import Any

import msgspec

from lanternfall.cluster.store import disk
from lanternfall.cluster.store.disk import Record
from lanternfall.cluster.store.replicas import MAX_MESSAGE_BYTES, Replica, Replicas, keep_s_of, read_limits
from lanternfall.runtime.node import MEMBERS_TABLE
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import NO_MESSAGE, StoreAway, StoreConnection, length_header

log = logging.getLogger(__name__)

_RETRY_S = 0.2
_AT_ONCE = 16
_ID_BYTES = 80  # At most, what the header below adds to a message.
# Several nodes may give back one message. NATS knows its id for two minutes, and `_missing` after that.
_ID, _GIVEN_BACK = "Nats-Msg-Id", re.compile(rb"\r\nNats-Msg-Id: (\d+-\d+)\r")


async def give_back(connection: StoreConnection, root: Path, replicas: Replicas) -> None:
    """`replicas` are this node's, which has caught up."""
    current = {folder.name: folder for folder in disk.streams_in(root)}
    for data in disk.leftovers(root):
        kept = False
        for folder in disk.streams_in(root, data):
            name = folder.name
            # Nodes list themselves again, and one that has left must not come back.
            if name == MEMBERS_TABLE:
                continue
            is_table = read_limits(current.get(name, folder)).is_table
            # A log may be in parts, if room was made for a copy that was then set aside too.
            places = [data] if is_table else disk.leftovers(root)
            parts = [each for at in places for each in disk.streams_in(root, at) if each.name == name]
            logs = [group for at in places for group, of in disk.groups_in(root, at).items() if of == name]
            logged = {
                each.at_ns: each for group in logs for each in disk.logged_writes(group, past_damage=True)
            }
            if name not in current and not await _create(connection, folder):
                if logged or any(_messages(folder)):
                    log.error(
                        "the store lacks this stream, so it is kept for the next start",
                        extra={"stream": name},
                    )
                    kept = True
                continue
            if is_table:
                applied = list(_messages(folder))
                records = _addressed_to(name, [*applied, *logged.values()])
                in_doubt = logged.keys() - {each.at_ns for each in applied}
                count = await _restore_keys(connection, name, records, in_doubt)
            else:
                missing = _owed(parts, logged, current.get(name), replicas.get(name, Replica()))
                count = await _append_all(connection, _addressed_to(name, missing))
            if count:
                log.warning("gave back what the store had lost", extra={"stream": name, "messages": count})
            for part in parts:
                shutil.rmtree(part)
        if not kept:
            shutil.rmtree(root / data)


def _messages(folder: Path | None) -> Iterator[Record]:
    records = disk.records_of(folder, past_damage=True) if folder else ()
    return (record for record in records if record.is_message)


def _addressed_to(stream: str, records: Iterable[Record]) -> Iterator[Record]:
    """Leaves out any whose subject is spoiled, which the store would refuse for ever."""
    subject = re.compile(re.escape(stream.encode()) + rb"\.[\w%~-]+")
    return (record for record in records if subject.fullmatch(record.subject))


def _owed(old: list[Path], logged: dict[int, Record], new: Path | None, replica: Replica) -> Iterator[Record]:
    """The newest of what is missing, as far as there is room."""
    since_ns = 0
    if new and (max_bytes := replica.limits.max_bytes) > 0:
        missing = [(_origin_ns(each), each.size_bytes) for each in _missing(old, logged, new, replica)]
        if not missing:
            return
        since_ns = _fitting_since_ns(missing, _messages(new), max_bytes - replica.size_bytes, max_bytes)
    yield from (each for each in _missing(old, logged, new, replica) if _origin_ns(each) >= since_ns)


def _fitting_since_ns(
    missing: list[tuple[int, int]], stored: Iterator[Record], free_bytes: int, max_bytes: int
) -> int:
    """A stream drops by position, not by age, so what is given back must push out nothing later than itself.

    Nor may it leave a later message that a client wrote to be dropped next. That one keeps as much room ahead of
    it as was taken, up to a quarter of the stream.
    """
    front, given_bytes = next(stored, None), 0
    for at_ns, size_bytes in sorted(missing, reverse=True):
        given_bytes += size_bytes + _ID_BYTES
        needed_bytes = given_bytes + min(given_bytes, max_bytes // 4)
        while front and free_bytes < needed_bytes and _origin_ns(front) < at_ns:
            free_bytes, front = free_bytes + front.size_bytes, next(stored, None)
        if front and free_bytes < (given_bytes if _GIVEN_BACK.search(front.headers) else needed_bytes):
            return at_ns + 1
    return 0


def _origin_ns(record: Record) -> int:
    return int(_id_of(record).partition("-")[2])


def _missing(
    old: list[Path], logged: dict[int, Record], new: Path | None, replica: Replica
) -> Iterator[Record]:
    """A store that has gone back uses sequence numbers again, so a message is known by its date too."""
    limits = replica.limits
    is_full = 0 < limits.max_bytes < replica.size_bytes + min(MAX_MESSAGE_BYTES, limits.max_bytes // 10)

    given = {found[1].decode() for each in _messages(new) if (found := _GIVEN_BACK.search(each.headers))}

    def is_owed(record: Record) -> bool:
        if _id_of(record) in given:
            return False
        if len(old) > 1:  # Their ends may overlap.
            given.add(_id_of(record))
        has_expired = 0 < limits.max_age < time.time_ns() - record.at_ns
        return not has_expired and not (is_full and limits.first_seq <= record.seq < replica.first_seq)

    def passing(records: Iterator[Record]) -> Iterator[Record]:
        for record in records:
            logged.pop(record.at_ns, None)
            yield record

    stored = passing(_messages(new))
    match = next(stored, None)
    for record in passing(heapq.merge(*map(_messages, old), key=lambda each: each.seq)):
        while match and match.seq < record.seq:
            match = next(stored, None)
        if not (match and match[:2] == record[:2]) and is_owed(record):
            yield record
    for _ in stored:
        pass
    yield from filter(is_owed, logged.values())


def _id_of(record: Record) -> str:
    found = _GIVEN_BACK.search(record.headers)
    return found[1].decode() if found else f"{record.seq}-{record.at_ns}"


async def _append_all(connection: StoreConnection, records: Iterator[Record]) -> int:
    async def append(record: Record) -> None:
        body, headers = bytes(record.body), {_ID: _id_of(record)}
        while "error" in await _ask(connection, record.subject.decode(), body, headers):
            await rest(_RETRY_S)

    count = 0
    while batch := await asyncio.to_thread(lambda: list(islice(records, _AT_ONCE))):
        await asyncio.gather(*map(append, batch))
        count += len(batch)
    return count


async def _restore_keys(
    connection: StoreConnection, table: str, records: Iterable[Record], in_doubt: Container[int]
) -> int:
    """`in_doubt` has the dates of those that only a Raft log has, which may never have been confirmed."""

    async def restore(record: Record) -> bool:
        subject, keep_s = record.subject.decode(), keep_s_of(record.headers)
        query = msgspec.json.encode({"last_by_subj": subject})
        while not 0 < keep_s * 10**9 < time.time_ns() - record.at_ns:
            reply = await _ask(connection, f"$JS.API.STREAM.MSG.GET.{table}", query)
            if (stored := reply.get("message")) and not _is_later(record, stored):
                break
            if stored and record.at_ns in in_doubt and _expects_earlier(record, stored):
                break
            if stored or reply["error"].get("err_code") == NO_MESSAGE:
                headers = {"Nats-Expected-Last-Subject-Sequence": str(stored["seq"] if stored else 0)}
                headers |= {"Nats-TTL": f"{keep_s}s"} if keep_s else {}
                body = bytes(record.body)
                if "error" not in await _ask(connection, subject, body, length_header(body) | headers):
                    return True
            await rest(_RETRY_S)
        return False

    latest = iter({record.subject: record for record in sorted(records, key=lambda each: each.seq)}.values())
    count = 0
    while batch := list(islice(latest, _AT_ONCE)):
        count += sum(await asyncio.gather(*map(restore, batch)))
    return count


def _is_later(record: Record, stored: dict[str, Any]) -> bool:
    """Numbers are used again after a loss, and clocks can be wrong, so both must say so."""
    stored_at_s = datetime.fromisoformat(stored["time"]).timestamp()  # To the microsecond.
    return bool(stored["seq"] < record.seq) and stored_at_s + 2e-6 < record.at_ns / 1e9


def _expects_earlier(record: Record, stored: dict[str, Any]) -> bool:
    """Whether it is a compare-and-swap that has lost to the stored value, as a deposed leader's can."""
    expected = re.search(rb"\r\nNats-Expected-Last-Subject-Sequence: *(\d+)", record.headers)
    return expected is not None and int(expected[1]) < stored["seq"]


async def _create(connection: StoreConnection, folder: Path) -> bool:
    """False if the stream's configuration is damaged, or was never copied."""
    try:
        config = msgspec.json.decode(disk.read_config(folder) or b"", type=dict[str, Any])
    except (OSError, ValueError, msgspec.DecodeError):
        return False
    config = {key: value for key, value in config.items() if key not in ("Created", "metadata")}
    body = msgspec.json.encode(config | {"first_seq": time.time_ns() // 1000})
    while "error" in await _ask(connection, f"$JS.API.STREAM.INFO.{folder.name}", b""):
        if "error" in await _ask(connection, f"$JS.API.STREAM.CREATE.{folder.name}", body):
            await rest(_RETRY_S)
    return True


async def _ask(
    connection: StoreConnection, subject: str, body: bytes, headers: dict[str, str] | None = None
) -> dict[str, Any]:
    with suppress(StoreAway):
        return await connection.ask(subject, body, headers)
    return {"error": {}}
