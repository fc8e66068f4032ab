"""The request log in the store: pages of records in JetStream, and the choice of each request's page.

A request's id names its page, so a look-up reads one subject and needs no index. A full store drops its oldest
records, and the choice of pages keeps a busy tenant from pushing out a quiet one's.

Nothing is deleted for its age. Each store node would judge that by its own clock, and one wrong clock would erase
the log. So the streams stay full, and readers stop answering for a request after `RETENTION_S`.
"""

import asyncio
import base64
import logging
import os
import re
import time
import zlib
from bisect import bisect
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import datetime
from math import inf
from typing import Any, NamedTuple

import msgspec
from nats.errors import Error as NatsError

from lanternfall.api.request_log.records import Record, find
from lanternfall.config.fleet import STORE_COUNTS, Fleet
from lanternfall.runtime.process import rest
from lanternfall.runtime.store import DISK_SIZES, MIN_FREE_BYTES, StoreAway, StoreConnection

log = logging.getLogger(__name__)

RETENTION_S = 48 * 3600
RETAINED_BYTES_PER_POD = 32 * 1024 * 1024
RESERVED_BYTES_PER_POD = 8 * 1024 * 1024
RESERVED_PAGES = range(2**16, 2**40)
_MIN_PODS = 8
MIN_RETAINED_BYTES = RETAINED_BYTES_PER_POD * _MIN_PODS
SLACK_BYTES_PER_SHARD = (
    24 * 1024 * 1024
)  # Its Raft log, and a file that is partly dropped. Tables use some too.
_CACHED_PAGES, _CACHED_BYTES = 1024, 32 * 1024 * 1024
CACHED_S = 60.0  # Since a page was last read. By size alone, a quiet fleet's memory would grow for hours.
_READ_MESSAGES = 256
_NO_MESSAGE, _STREAM_EXISTS, _NO_STREAM = 10037, 10058, 10059
_NO_ROOM = "insufficient storage"
_CLOCK_SLACK_S = 60
_SENT_AT = "Lanternfall-At-Ms"  # A message's header. The store dates messages too, but by its leader's clock.
_UNWATCHED_S = 1.0  # A store that loses disks is away for longer, so a busier writer sees a call fail.


def retained_bytes(fleet: Fleet) -> int:
    """The most that the store keeps of the request log. Each node has all of it."""
    return RETAINED_BYTES_PER_POD * _pods(fleet) + (reserved_bytes(fleet) if len(fleet.tenants) > 1 else 0)


def disk_bytes(fleet: Fleet) -> int:
    """What a full log takes on each node."""
    return retained_bytes(fleet) + SLACK_BYTES_PER_SHARD * fleet.stores * (2 if len(fleet.tenants) > 1 else 1)


def reserved_bytes(fleet: Fleet) -> int:
    return RESERVED_BYTES_PER_POD * _pods(fleet)


def _pods(fleet: Fleet) -> int:
    return max(sum(region.pods for region in fleet.regions), _MIN_PODS)


@dataclass
class Page:
    through: int = 0  # The sequence number of the last message read.
    connection: int = 0  # Which one those numbers are from. A store that was restored since uses them again.
    read_s: float = 0.0
    packed: bytearray = field(default_factory=bytearray)
    reading: asyncio.Lock = field(default_factory=asyncio.Lock)
    given_back: list[tuple[int, int]] = field(default_factory=list)  # First numbers, and offsets in `packed`.

    def clear(self) -> None:
        self.through, self.packed, self.given_back = 0, bytearray(), []

    def add(self, records: bytes, first_sequence: int) -> None:
        """Several disks may each give back a part, so such messages go by the numbers that they first had."""
        if not first_sequence:
            self.packed += records
            return
        place = bisect(self.given_back, (first_sequence, inf))
        later = self.given_back[place:]
        at = later[0][1] if later else len(self.packed)
        self.packed[at:at] = records
        self.given_back[place:] = [(first_sequence, at), *((n, start + len(records)) for n, start in later)]


class Confirmed(NamedTuple):
    """A message that the store said it had. A stream loses only its end, so this stands for all before it."""

    sequence: int
    crc: int
    at_s: float  # Wall time.


class Archive:
    """The request log's pages in JetStream: one subject for each page, spread over one stream for each store node.

    Any replica may be read, since what it has is always a prefix of the page. The stream's leader is asked
    only how far that page goes. A fleet with several tenants has a second set of streams, for the reserve
    (see `Pages`).
    """

    def __init__(
        self, connection: StoreConnection, fleet: Fleet, now_s: Callable[[], float] = time.time
    ) -> None:
        """`now_s` is the clock that dates requests' arrivals."""
        self._now_s = now_s
        self.connection, self._shards = connection, fleet.stores
        self._shard_bytes = RETAINED_BYTES_PER_POD * _pods(fleet) // fleet.stores
        self._reserved_shard_bytes = reserved_bytes(fleet) // fleet.stores
        self.has_reserve = False  # Its streams exist.
        self._last_refusal = ""
        self._pages: dict[int, Page] = {}
        self._garbled: set[tuple[int, int]] = (
            set()
        )  # The page and number of each message that was passed over.
        self._holes: dict[
            int, tuple[int, int, int]
        ] = {}  # By shard: the connection, how many, and their end.
        self.on_lost_writes: Callable[[], None] = lambda: None
        self._confirmed: dict[int, Confirmed] = {}  # Our last message in each shard.
        self._seen_s: dict[int, float] = {}  # By shard: when that message was last known to be there.
        self._verified_on = 0  # The number of the store connection that was verified, or 0 after any failure.
        self._verifying = asyncio.Lock()

    @property
    def is_connected(self) -> bool:
        return self.connection.is_up

    @property
    def last_confirmed(self) -> dict[int, Confirmed]:
        """By shard."""
        return dict(self._confirmed)

    def shard_of(self, page: int) -> int:
        """The reserve's shards follow the others."""
        return page % self._shards + self._shards * (page in RESERVED_PAGES)

    async def prepare(self) -> None:
        for shard in range(self._shards):
            await self._create(shard)

    async def prepare_reserve(self) -> None:
        for shard in range(self._shards, 2 * self._shards):
            if not await self._create(shard):
                raise StoreAway  # Tenants' parts would add up to more than it holds.
        self.has_reserve = True

    async def append(self, page: int, packed: bytes) -> int:
        """The message's sequence number, once a majority has it on disk."""
        shard = self.shard_of(page)
        await self.verify()
        await self._verify_if_unwatched(shard)
        with self._errors_as_away():
            message = zlib.compress(packed, 1)
            headers = {_SENT_AT: str(int(1000 * self._now_s()))}
            reply = await self.connection.ask(self._subject(page), message, headers)
            if error := reply.get("error"):
                if error.get("err_code") == _NO_STREAM:
                    await self._create(shard)
                raise StoreAway
        confirmed = Confirmed(int(reply["seq"]), zlib.crc32(message), time.time())
        self._note(shard, confirmed)
        self._seen_s[shard] = time.monotonic()
        return confirmed.sequence

    async def verify(self) -> None:
        """After an outage, checks that the store still has what it confirmed, which several lost disks can undo."""
        async with self._verifying:
            if self._verified_on == (connection := self.connection.count):
                return
            for shard in list(self._confirmed):
                await self._verify_shard(shard)
            self._verified_on = connection

    async def inherit(self, last_confirmed: dict[int, Confirmed]) -> None:
        """Takes over checking the messages that this scheduler's previous process wrote."""
        for shard, confirmed in last_confirmed.items():
            if await self.has_lost(shard, confirmed):
                self._report_loss(shard)
            else:
                self._note(shard, confirmed)

    def known(self, page: int, request_id: str, max_records: float = inf) -> list[Record]:
        """What has been read already."""
        return find(self._pages[page].packed, request_id, max_records) if page in self._pages else []

    async def read(
        self, number: int, request_id: str, through: int | None = None, max_records: float = inf
    ) -> list[Record]:
        """One request's records, in the store's order, up to `through` or else to the end of the page."""
        page = self._pages[number] = self._pages.pop(number, Page())
        page.read_s = time.monotonic()
        self._forget_pages(unread_since_s=page.read_s - CACHED_S)
        with self._errors_as_away():
            through = through or await self._last_sequence(number)
            async with page.reading:
                if page.connection != self.connection.count:
                    page.connection = self.connection.count
                    page.clear()
                while page.through < through:
                    before = page.through
                    await self._read_on(number, page)
                    if page.through == before:
                        await rest(0.02)  # That replica is behind.
        return find(page.packed, request_id, max_records)

    async def may_have_discarded(self, page: int, since_s: float) -> bool:
        """Whether records written after that time might have been dropped to make room, or passed over."""
        if any(number == page for number, _ in self._garbled):
            return True
        shard = self.shard_of(page)
        with self._errors_as_away():
            discarded, holes = await self._discarded(shard)
            if not (discarded or holes):
                return False
            whole_from = max(discarded.stop, await self._end_of_holes(shard, holes))
            query = {"seq": whole_from, "next_by_subj": f"{self._stream(shard)}.*"}
            reply = await self._api("MSG.GET", shard, query)
            if oldest := reply.get("message"):
                return _sent_at_s(oldest) > since_s - _CLOCK_SLACK_S
            if reply["error"].get("err_code") != _NO_MESSAGE:
                raise StoreAway
        return bool(holes)  # Making room leaves the newest. Otherwise these expired, under 0.2.0.

    async def _end_of_holes(self, shard: int, holes: int) -> int:
        """Nothing is deleted in mid-stream, but NATS takes the rest of a damaged file for deleted."""
        if not holes:
            return 0
        if self._holes.get(shard, (0, 0, 0))[:2] != (asked := (self.connection.count, holes)):
            if "error" in (reply := await self._api("INFO", shard, {"deleted_details": True})):
                raise StoreAway
            self._holes[shard] = *asked, max(reply["state"].get("deleted") or [0]) + 1
        return self._holes[shard][2]

    async def _discarded(self, shard: int) -> tuple[range, int]:
        """The sequence numbers that have gone from the start of the stream, and how many have from the rest."""
        with self._errors_as_away():
            reply = await self._api("INFO", shard, {})
            if "error" in reply:
                raise StoreAway
        state = reply["state"]
        return range(reply["config"].get("first_seq", 1), state["first_seq"]), state.get("num_deleted", 0)

    async def has_lost(self, shard: int, confirmed: Confirmed) -> bool:
        reply = await self._api("MSG.GET", shard, {"seq": confirmed.sequence})
        if message := reply.get("message"):
            return zlib.crc32(base64.b64decode(message["data"])) != confirmed.crc
        if reply["error"].get("err_code") == _NO_STREAM:
            return True
        if reply["error"].get("err_code") != _NO_MESSAGE:
            raise StoreAway
        return confirmed.sequence not in (await self._discarded(shard))[0]

    async def _verify_if_unwatched(self, shard: int) -> None:
        """A new message replaces our last as the one to check, which would hide a loss in an unseen outage."""
        async with self._verifying:
            if shard in self._confirmed and time.monotonic() > self._seen_s.get(shard, -inf) + _UNWATCHED_S:
                await self._verify_shard(shard)

    async def _verify_shard(self, shard: int) -> None:
        if await self.has_lost(shard, self._confirmed[shard]):
            del self._confirmed[shard]
            self._report_loss(shard)
        self._seen_s[shard] = time.monotonic()

    def _note(self, shard: int, confirmed: Confirmed) -> None:
        self._confirmed[shard] = max(confirmed, self._confirmed.get(shard, confirmed))

    def _report_loss(self, shard: int) -> None:
        log.error("the store no longer has records that it confirmed", extra={"shard": shard})
        self._pages.clear()  # Their sequence numbers may be used again.
        self.on_lost_writes()

    def _forget_pages(self, unread_since_s: float) -> None:
        cached_bytes = sum(len(page.packed) for page in self._pages.values())
        for number, page in list(self._pages.items()):  # The least recently read comes first.
            has_room = len(self._pages) <= _CACHED_PAGES and cached_bytes <= _CACHED_BYTES
            if has_room and page.read_s >= unread_since_s:
                return
            cached_bytes -= len(self._pages.pop(number).packed)
            if not page.reading.locked():  # A cancelled read's traceback keeps the page, in a cycle.
                page.clear()

    async def _last_sequence(self, page: int, may_create: bool = True) -> int:
        reply = await self.connection.ask_for_last(self._stream(self.shard_of(page)), self._subject(page))
        if message := reply.get("message"):
            return int(message["seq"])
        if reply["error"].get("err_code") == _NO_MESSAGE:
            return 0
        if reply["error"].get("err_code") == _NO_STREAM and may_create:
            await self._create(self.shard_of(page))
            return await self._last_sequence(page, may_create=False)
        raise StoreAway

    async def _read_on(self, number: int, page: Page) -> None:
        """A replica skips a message that it cannot read, but still counts it among those to come."""
        firsts: dict[int, int] = {}
        through, bodies, to_come = await self._read_batch(number, page.through, firsts)
        while bodies:
            following = await self._read_batch(number, through, firsts) if to_come else (through, [], 0)
            if len(following[1]) + following[2] < to_come:
                return  # Another replica may answer next time.
            for sequence, records in [(each[0], await self._records_in(number, *each)) for each in bodies]:
                page.add(records, firsts.get(sequence, 0))
            page.through = through
            through, bodies, to_come = following

    async def _records_in(self, number: int, sequence: int, body: bytes) -> bytes:
        """Empty if the leader's copy is garbled too. Nothing then follows from a record's absence."""
        if (packed := _decompressed(body)) is None:
            reply = await self._api("MSG.GET", self.shard_of(number), {"seq": sequence})
            if "message" not in reply:
                raise StoreAway
            packed = _decompressed(base64.b64decode(reply["message"].get("data", "")))
        if packed is None:
            log.error("a message of the request log is garbled, and passed over", extra={"seq": sequence})
            self._garbled.add((number, sequence))
            return b""
        self._garbled.discard((number, sequence))
        return packed

    async def _read_batch(
        self, number: int, through: int, firsts: dict[int, int]
    ) -> tuple[int, list[tuple[int, bytes]], int]:
        """The last sequence number read, each message with its own, and how many more are said to follow.

        `firsts` gets the earlier number of each that was given back.
        """
        query = {"seq": through + 1, "next_by_subj": self._subject(number), "batch": _READ_MESSAGES}
        subject = f"$JS.API.DIRECT.GET.{self._stream(self.shard_of(number))}"
        bodies: list[tuple[int, bytes]] = []
        async with self.connection.ask_for_batch(subject, query, within_s=1) as next_reply:
            while "Status" not in (headers := (message := await next_reply()).headers or {}):
                if int(headers.get("Nats-Last-Sequence", 0)) > through:
                    return through, bodies, 0  # The client library dropped a message.
                through = int(headers["Nats-Sequence"])
                bodies.append((through, message.data))
                if (first := headers.get("Nats-Msg-Id", "").partition("-")[0]).isdecimal():
                    firsts[through] = int(first)
        return through, bodies, int(headers.get("Nats-Num-Pending", 0))

    async def _create(self, shard: int) -> bool:
        """Makes the stream, or brings it up to date. False if it remains smaller than this fleet needs."""
        size_bytes = self._shard_bytes if shard < self._shards else self._reserved_shard_bytes
        copies = self._shards
        if copies < max(STORE_COUNTS):  # A fleet of 0.2.0 may count fewer stores than there are.
            copies = await self.connection.ask_copies()
        config: dict[str, Any] = {
            "name": self._stream(shard),
            "description": _description(self._shards),
            "subjects": [f"{self._stream(shard)}.*"],
            "num_replicas": copies,
            "storage": "file",
            "max_bytes": size_bytes,
            "allow_direct": True,
        }
        # Numbering from the clock keeps sequence numbers rising even if every disk is lost.
        reply = await self._api("INFO", shard, {})
        if reply.get("error", {}).get("err_code") == _NO_STREAM:
            if not await self._has_room(shard, copies):
                raise StoreAway
            reply = await self._api("CREATE", shard, config | {"first_seq": time.time_ns() // 1000})
            if "error" not in reply:
                return True
        # Another scheduler may have been quicker, with a first sequence number of its own.
        if reply.get("error", {}).get("err_code") == _STREAM_EXISTS:
            reply = await self._api("INFO", shard, {})
        config = self._config_in(reply)
        if config["num_replicas"] < copies:  # First, or the next update could undo a keeper's doing this.
            config = self._config_in(await self._api("UPDATE", shard, config | {"num_replicas": copies}))
        if config["max_age"]:  # As 0.2.0 made it.
            config = self._config_in(await self._api("UPDATE", shard, config | {"max_age": 0}))
        if config["max_bytes"] < size_bytes:  # It never shrinks, which would drop records.
            if not await self._has_room(shard, copies):
                return False
            reply = await self._api("UPDATE", shard, config | {"max_bytes": size_bytes})
            if _NO_ROOM in (refusal := reply.get("error", {}).get("description", "")):
                self._explain(refusal)
                return False
            self._config_in(reply)
        return True

    async def _has_room(self, shard: int, copies: int) -> bool:
        """On every node, for that stream's set and the one before it. A store of one refuses by itself."""
        needed_bytes = self._needed_bytes(with_reserve=shard >= self._shards)
        if copies > 1 and (await self._ask_least_disk_bytes(copies) or inf) < needed_bytes:
            self._explain(_NO_ROOM)
            return False
        return True

    async def _ask_least_disk_bytes(self, nodes: int) -> int | None:
        """Of the nodes whose keepers answer."""
        replies = list[dict[str, Any]]()

        async def ask(rank: int) -> None:
            with suppress(StoreAway):  # That node may be frozen.
                replies.append(await self.connection.ask(f"{DISK_SIZES}.{rank}", b"{}"))

        await asyncio.gather(*map(ask, range(nodes)))
        if not replies:
            raise StoreAway
        return min((reply["size_bytes"] for reply in replies if "size_bytes" in reply), default=None)

    def _needed_bytes(self, *, with_reserve: bool) -> int:
        sizes = [self._shard_bytes, *[self._reserved_shard_bytes] * with_reserve]
        return sum(size_bytes + SLACK_BYTES_PER_SHARD for size_bytes in sizes) * self._shards + MIN_FREE_BYTES

    def _config_in(self, reply: dict[str, Any]) -> dict[str, Any]:
        if error := reply.get("error"):
            self._explain(error.get("description", "no answer"))
            raise StoreAway
        return dict(reply["config"])

    def _explain(self, refusal: str) -> None:
        if refusal == self._last_refusal:
            return
        self._last_refusal = refusal
        if _NO_ROOM in refusal:
            needed_mib = self._needed_bytes(with_reserve=True) >> 20
            log.error("a store node's disk is too small for this fleet: each needs up to %d MiB", needed_mib)
        else:
            log.info("the request log's stream is not ready: %s", refusal)

    async def _api(self, call: str, shard: int, body: dict[str, Any]) -> dict[str, Any]:
        if call == "MSG.GET":
            await self.connection.confirm_leader(self._stream(shard))
        subject = f"$JS.API.STREAM.{call}.{self._stream(shard)}"
        return await self.connection.ask(subject, msgspec.json.encode(body))

    @contextmanager
    def _errors_as_away(self) -> Iterator[None]:
        try:
            yield
        except (StoreAway, NatsError, OSError):
            self._verified_on = 0
            raise StoreAway from None

    def _stream(self, shard: int) -> str:
        return f"outcomes-{shard}"

    def _subject(self, page: int) -> str:
        return f"{self._stream(self.shard_of(page))}.{page:x}"


async def count_shards(connection: StoreConnection) -> int:
    """How many the schedulers that used this store divided the log into. 0 if no stream says.

    Not all of them need have been made yet.
    """
    if "error" in (answer := await connection.ask("$JS.API.STREAM.LIST", b"")):
        raise StoreAway
    descriptions = {stream["config"].get("description") for stream in answer.get("streams") or ()}
    return next((count for count in STORE_COUNTS if _description(count) in descriptions), 0)


def _description(shards: int) -> str:
    return f"A request log of {shards} shards"


def _decompressed(body: bytes) -> bytes | None:
    try:
        return zlib.decompress(body)
    except zlib.error:
        return None


def _sent_at_s(message: dict[str, Any]) -> float:
    if stamp := re.search(rf"{_SENT_AT}: (\d+)\r".encode(), base64.b64decode(message.get("hdrs", ""))):
        return int(stamp[1]) / 1000
    return datetime.fromisoformat(message["time"]).timestamp()  # 0.2.0 wrote it.


PAGE_REQUESTS, PAGE_S = 4096, 20.0  # Larger pages make fuller messages, and slower look-ups.
# What each takes in the store, with room to spare: records in the reserve are seldom batched.
_REQUEST_BYTES, _RESUME_BYTES = 1000, 400


@dataclass(slots=True)
class _Series:
    """The page that is being filled. Page numbers are random, so a restart needs no memory of them."""

    numbers: range
    page: int = 0
    room: int = 0
    until_s: float = 0.0

    def next(self, now_s: float) -> int:
        if self.room <= 0 or now_s > self.until_s:
            first, stop = self.numbers.start, self.numbers.stop
            self.page = first + int.from_bytes(os.urandom(8)) % (stop - first)
            self.room, self.until_s = PAGE_REQUESTS, now_s + PAGE_S
        self.room -= 1
        return self.page


@dataclass(slots=True)
class _TenantShare:
    """One tenant's part of the reserve at this scheduler. What it has used drains away as its records expire."""

    size_bytes: float = 0.0
    used_bytes: float = 0.0
    drained_s: float = 0.0

    def take(self, size_bytes: int, up_to_fraction: float, now_s: float) -> bool:
        if now_s > self.drained_s:
            drained_bytes = (now_s - self.drained_s) / RETENTION_S * self.size_bytes / 2
            self.used_bytes, self.drained_s = max(self.used_bytes - drained_bytes, 0.0), now_s
        if self.used_bytes >= up_to_fraction * self.size_bytes:
            return False
        self.used_bytes += size_bytes
        return True


class Pages:
    """Chooses each request's page, and with it whether its records go to the reserve or to the common space.

    A full store drops its oldest records, so in one common space a busy tenant would erase a quiet one's. Where
    there are several tenants, more space is therefore reserved, and divided by weight and among the schedulers. A
    tenant's requests go there only at the rate at which its part lasts for the whole retention time, so no
    tenant can fill the reserve. Its other requests go to the common space. No request is refused for this.

    A resume must write to its request's page, so part of each share is kept for resumes: enough for five
    resumes here of every stream that the tenant can have begun in one burst at all the schedulers. Beyond that,
    `ResumeLog` merges their records.
    """

    def __init__(self, fleet: Fleet, archive: Archive | None = None) -> None:
        self._archive = archive
        self._common, self._reserved = _Series(range(RESERVED_PAGES.stop, 2**64)), _Series(RESERVED_PAGES)
        self._shares: dict[str, _TenantShare] = {}
        self.reconfigure(fleet)

    @property
    def needs_reserve(self) -> bool:
        return len(self._shares) > 1

    def reconfigure(self, fleet: Fleet) -> None:
        schedulers = max(sum(region.schedulers for region in fleet.regions), 1)
        bytes_per_weight = reserved_bytes(fleet) / schedulers / sum(each.weight for each in fleet.tenants)
        self._burst_fraction = 1 / (8 * schedulers)
        self._shares = {each.name: self._shares.get(each.name, _TenantShare()) for each in fleet.tenants}
        for tenant in fleet.tenants:
            self._shares[tenant.name].size_bytes = tenant.weight * bytes_per_weight

    def next(self, tenant: str, now_s: float) -> int:
        share = self._shares.get(tenant) if self._archive and self._archive.has_reserve else None
        is_reserved = share and share.take(_REQUEST_BYTES, self._burst_fraction, now_s)
        return (self._reserved if is_reserved else self._common).next(now_s)

    def admit_resume(self, tenant: str, page: int, up_to_fraction: float, now_s: float) -> bool:
        share = self._shares.get(tenant) if page in RESERVED_PAGES and self.needs_reserve else None
        return not share or share.take(_RESUME_BYTES, up_to_fraction, now_s)
