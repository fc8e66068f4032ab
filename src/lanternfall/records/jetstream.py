"""The record log and the usage table in the store.

Each partition is one stream, with one subject for each kind and page. A full stream refuses writes. The store's
archivers make room in it, and answer for what has left it, so every read goes through `LogReader`. Entries are zlib
streams, which ISA-L writes four times as fast as zlib does.
"""

import asyncio
import logging
import math
import time
from contextlib import suppress
from typing import Any

import msgspec
from isal import isal_zlib

from lanternfall.config.fleet import Fleet
from lanternfall.records.log import PARTITIONS, Entry, History, Kind, Stretch, partition_of
from lanternfall.runtime import archive
from lanternfall.runtime.archive import BATCH_BYTES, GARBLED, NO_LIMIT, Batch, LiveLog, LogReader, Message
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import (
    DISK_SIZES,
    MIN_FREE_BYTES,
    StoreAway,
    StoreConnection,
    Table,
    length_header,
    open_stream,
    table_config,
)
from lanternfall.runtime.store_connection import HEARD_NS, NO_STREAM

log = logging.getLogger(__name__)

USAGE_TABLE = "usage"
LIVE_BYTES_PER_POD = 32 * 2**20
MIN_LIVE_BYTES = 128 * 2**20
# Six minutes of 22,000 requests/s. The archive has it too, and each start reads it.
_MAX_LIVE_BYTES = 8 * 2**30
SLACK_BYTES_PER_STREAM = 24 * 2**20  # Its Raft log, and a file that is partly dropped. Tables use some too.
_FULL_BATCH_MESSAGES = 256
_NEARLY = 0.9
_FIRST_PAUSE_S, _LAST_PAUSE_S = 60.0, 3600.0
_FAR_BEHIND = 200  # Raft entries. A node that is catching up loses its election, which costs 9 s.
_CLOCK_SLACK_MS = 60_000  # The store dates messages by its own clock, and requests by the fleet's.
_TRACES_PAGE = (
    2**60
)  # Traces are stored as marks of pages from here on, since release 0.4.0 knows no other kind.
BURST_S = 0.1  # Writes may run ahead of their pace by this much.


def live_bytes(fleet: Fleet) -> int:
    """Returns the most that each store node keeps in the partitions' streams together."""
    pods = sum(region.pods for region in fleet.regions)
    return min(max(LIVE_BYTES_PER_POD * pods, MIN_LIVE_BYTES), _MAX_LIVE_BYTES)


def disk_bytes(size_bytes: int) -> int:
    """Returns what a full log of that size takes on each store node."""
    return size_bytes + PARTITIONS * SLACK_BYTES_PER_STREAM


def stream_name(partition: int) -> str:
    return f"records-{partition}"


def stream_configs() -> list[dict[str, Any]]:
    """Returns them at their smallest size. Writers enlarge the partitions to suit their fleet."""
    return [*map(_partition_config, range(PARTITIONS)), _usage_config()]


def _partition_config(partition: int) -> dict[str, Any]:
    return {
        "name": stream_name(partition),
        "subjects": [f"{stream_name(partition)}.>"],
        "storage": "file",
        "discard": "new",
        "max_bytes": MIN_LIVE_BYTES // PARTITIONS,
        "allow_direct": True,
    }


def _usage_config() -> dict[str, Any]:
    return table_config(USAGE_TABLE) | {"subjects": [f"{USAGE_TABLE}.>"], "allow_msg_ttl": False}


class WritePace:
    """Spaces out writes to the store, which may cross a link. It lets them go in bursts, which share a sync."""

    def __init__(self, bytes_per_s: float = math.inf) -> None:
        self._bytes_per_s = bytes_per_s
        self._free_at_s = 0.0
        self._turns = asyncio.Lock(), asyncio.Lock()

    async def await_turn(self, size_bytes: int, *, is_table: bool = False) -> None:
        """A caller that is cancelled while it waits uses up no time. Totals do not queue behind entries."""
        async with self._turns[is_table]:
            owed_s, cost_s = self._free_at_s - time.monotonic(), size_bytes / self._bytes_per_s
            if owed_s > max(BURST_S - cost_s, 0):
                await rest(owed_s)
            self._free_at_s = max(self._free_at_s, time.monotonic()) + cost_s


class StoreLog:
    def __init__(
        self,
        connection: StoreConnection,
        size_bytes: int = MIN_LIVE_BYTES,
        bytes_per_s: float = math.inf,
        read_bytes: int = BATCH_BYTES,
        in_bulk: bool = False,
    ) -> None:
        """Appends are paced to `bytes_per_s`, as compressed."""
        self.pace = WritePace(bytes_per_s)
        self._connection = connection
        self._read_bytes = read_bytes
        self._partition_bytes = size_bytes // PARTITIONS
        self._readers = [
            LogReader(connection, stream_name(each), read_bytes, in_bulk=in_bulk)
            for each in range(PARTITIONS)
        ]
        self._sized_on = [0] * PARTITIONS  # On which connection each one's size was checked.
        self._last_refusal = ""
        self._unanswered: set[int] = set()  # Partitions.
        self._offers: dict[
            str, tuple[float, float]
        ] = {}  # By node: when it was given a lead, and the pause after.
        self._making = [asyncio.Lock() for _ in range(PARTITIONS)]

    async def append(self, kind: Kind, page: int, body: bytes) -> int:
        return await self._append_message(kind, page, isal_zlib.compress(body, 1))

    async def _append_message(self, kind: Kind, page: int, message: bytes) -> int:
        partition = partition_of(page)
        if kind is Kind.MARKS:
            await self._prepare_once(partition)
        await self.pace.await_turn(len(message))
        if partition in self._unanswered:
            # That append may still be queued. To add more before it has gone would only lengthen the queue.
            await self._connection.confirm_leader(stream_name(partition))
            self._unanswered.discard(partition)
        try:
            reply = await self._connection.ask(_subject(kind, page), message, length_header(message))
        except StoreAway:
            self._unanswered.add(partition)
            raise
        if not (error := reply.get("error")):
            self._last_refusal = ""
            return int(reply["seq"])
        if error.get("err_code") == NO_STREAM:  # So it says of one that has no leader, too.
            if not (making := self._making[partition]).locked():
                async with making:
                    await self._prepare(partition)
        elif (refusal := error.get("description", "")) != self._last_refusal:
            self._last_refusal = refusal
            log.warning("the store refuses records for now: %s", refusal)
        raise StoreAway

    async def read(self, partition: int, after: int, through: int | None = None) -> Stretch:
        await self._prepare_once(partition)
        batch = await self._readers[partition].read(after, None, through or NO_LIMIT, confirms_end=False)
        entries = _entries_in(batch, partition)
        if batch.dropped:  # No settler needs what it has released, unless its checkpoint was lost.
            last = entries[0].sequence - 1 if entries else batch.through
            entries.insert(0, Entry(last, Kind.GAP, partition, b""))
        size_bytes = sum(len(message.body) for message in batch.messages)
        has_more = len(batch.messages) >= _FULL_BATCH_MESSAGES or 2 * size_bytes >= BATCH_BYTES
        return Stretch(entries, has_more, is_full=size_bytes >= _NEARLY * self._read_bytes)

    async def read_page(self, kind: Kind, page: int, after: int = 0, through: int | None = None) -> History:
        await self._prepare_once(partition_of(page))
        reader = self._readers[partition_of(page)]
        batch = await reader.read_all(_subject(kind, page), after, NO_LIMIT if through is None else through)
        entries = [each for each in _entries_in(batch, page) if kind in (each.kind, Kind.MARKS)]
        whole_since_ms = batch.kept_since_ms + _CLOCK_SLACK_MS if batch.dropped else 0
        return History(
            entries,
            whole_since_ms,
            tuple(batch.lost),
            batch.dropped_through,
            batch.may_be_kept,
        )

    async def peek_page(self, kind: Kind, page: int, after: int = 0) -> list[Entry]:
        live = LiveLog(self._connection, stream_name(partition_of(page)))
        return list(map(_entry_of, (await live.read(after, _subject(kind, page)))[0]))

    async def release(self, partition: int, before: int) -> None:
        await archive.release(self._connection, stream_name(partition), before)

    async def wanted_through(self, partition: int) -> int:
        return await archive.release_wanted_through(self._connection, stream_name(partition))

    async def spread_leader(self, partition: int) -> None:
        """Moves its leader to a node that leads none, if that node leads an earlier partition too.

        A leader sends each entry to every peer, and a link's quota is for two busy partitions at most.
        """
        calls = (
            self._connection.ask(f"$JS.API.STREAM.INFO.{stream_name(n)}", b"") for n in range(PARTITIONS)
        )
        groups = [info.get("cluster", {}) for info in await asyncio.gather(*calls)]
        leaders = [group.get("leader") for group in groups]
        crowded = [n for n, leader in enumerate(leaders) if leader in leaders[:n]]
        replicas = [each for group in groups for each in group.get("replicas", ())]
        unfit = {x["name"] for x in replicas if x["active"] >= HEARD_NS or x.get("lag", 0) > _FAR_BEHIND}
        free = {each["name"] for each in replicas} - unfit - set(leaders)
        if all(leaders) and (name := dict(zip(crowded, sorted(free), strict=False)).get(partition)):
            if not self._may_offer_lead_to(name):
                return
            log.info(
                "asking for another leader of the record log", extra={"partition": partition, "to": name}
            )
            wish = msgspec.json.encode({"placement": {"preferred": name}})
            await self._connection.ask(f"$JS.API.STREAM.LEADER.STEPDOWN.{stream_name(partition)}", wish)

    def _may_offer_lead_to(self, name: str) -> bool:
        """A node with a slow disk, or a cut link, soon gives it up again. Each offer costs two elections."""
        now_s, (offered_s, pause_s) = time.monotonic(), self._offers.get(name, (-math.inf, 0.0))
        if now_s < offered_s + pause_s:
            return False
        has_kept_it = now_s > offered_s + pause_s + _FIRST_PAUSE_S
        self._offers[name] = now_s, _FIRST_PAUSE_S if has_kept_it else min(2 * pause_s, _LAST_PAUSE_S)
        return True

    async def _prepare_once(self, partition: int) -> None:
        """A store of one node founds no streams, and a recorder reads the log before it writes to it."""
        if self._sized_on[partition] != self._connection.count:
            await self._prepare(partition)

    async def _prepare(self, partition: int) -> None:
        """Makes the stream if it is missing, and enlarges it. It never shrinks, which would drop entries."""
        count, name = self._connection.count, stream_name(partition)
        await open_stream(self._connection, _partition_config(partition))
        if not (config := (await self._connection.ask(f"$JS.API.STREAM.INFO.{name}", b"")).get("config")):
            raise StoreAway
        if config["max_bytes"] < self._partition_bytes and await self._has_room():
            larger = msgspec.json.encode(config | {"max_bytes": self._partition_bytes})
            if error := (await self._connection.ask(f"$JS.API.STREAM.UPDATE.{name}", larger)).get("error"):
                log.warning("the record log keeps its size, since: %s", error.get("description"))
        self._sized_on[partition] = count

    async def _has_room(self) -> bool:
        """Asks the nodes, since NATS checks no follower's disk. A store of one refuses by itself."""
        copies = await self._connection.ask_copies()
        needed_bytes = disk_bytes(PARTITIONS * self._partition_bytes) + MIN_FREE_BYTES
        if copies > 1 and await self._least_disk_bytes(copies) < needed_bytes:
            log.error(
                "a store node's disk is too small for this fleet: each needs %d MiB", needed_bytes >> 20
            )
            return False
        return True

    async def _least_disk_bytes(self, nodes: int) -> float:
        """Counts only the nodes that answer."""
        sizes: list[int] = []

        async def ask(rank: int) -> None:
            with suppress(StoreAway, KeyError):  # That node may be frozen, or down.
                sizes.append((await self._connection.ask(f"{DISK_SIZES}.{rank}", b"{}"))["size_bytes"])

        await asyncio.gather(*map(ask, range(nodes)))
        return min(sizes, default=math.inf)


class UsageTable(Table):
    """Its keys are words joined by dots, so that the store can list those with one prefix."""

    def __init__(self, connection: StoreConnection, pace: WritePace | None = None) -> None:
        super().__init__(connection, USAGE_TABLE)
        self._pace = pace or WritePace()

    async def put(self, key: str, value: bytes, *, revision: int | None = None, keep_s: int = 0) -> int:
        await self._pace.await_turn(len(value), is_table=True)
        return await super().put(key, value, revision=revision, keep_s=keep_s)

    async def create(self) -> None:
        await open_stream(self.connection, _usage_config())

    async def keys_under(self, prefix: str) -> list[str]:
        return await self.keys(f"{prefix}>")

    def _subject(self, key: str) -> str:
        return f"{self.name}.{key}"


def _subject(kind: Kind, page: int) -> str:
    if kind is Kind.TRACES:
        kind, page = Kind.MARKS, _TRACES_PAGE + page
    return f"{stream_name(partition_of(page))}.{kind}.{page:x}"


def spares_subject(partition: int) -> str:
    return _subject(Kind.TRACES, partition)


def _entries_in(batch: Batch, gaps_page: int) -> list[Entry]:
    gaps = [Entry(min(last, batch.through), Kind.GAP, gaps_page, b"") for _, last in batch.lost]
    return sorted([*gaps, *map(_entry_of, batch.messages)])


def _entry_of(message: Message) -> Entry:
    _, letter, number = message.subject.split(".")
    kind, page = Kind(letter), int(number, 16)
    if kind is Kind.MARKS and page >= _TRACES_PAGE:
        kind, page = Kind.TRACES, page - _TRACES_PAGE
    try:
        return Entry(message.seq, kind, page, isal_zlib.decompress(message.body))
    except GARBLED:
        log.error("a copy of an entry of the record log is garbled", extra={"seq": message.seq})
        raise StoreAway from None
