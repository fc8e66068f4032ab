"""Usage: totals of verdicts by hour of arrival, tenant and model, which the store keeps for good.

One key of the table has one hour of one partition, for a sixteenth of the tenants. Its value names the last entry
of the log that it includes, and changes only by compare-and-set. So adding verdicts twice, after a crash or
from a second settler, changes nothing.
"""

import asyncio
import re
import zlib
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache, partial
from operator import attrgetter, sub
from typing import NamedTuple

import msgspec
from isal import isal_zlib
from msgspec import Raw, Struct, field

from lanternfall.config.errors import InputError
from lanternfall.records.corrections import Rebill, read_rebills
from lanternfall.records.facts import pack
from lanternfall.records.holes import read_holes
from lanternfall.records.horizons import NOTHING_COUNTED, Horizon
from lanternfall.records.log import PARTITIONS, Table
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict

_HOUR_MS = 3600_000
_GROUPS = 16  # Of tenants. It is part of the stored format.
# A page of an export ends with the hour in which it passes either of these.
_PAGE_ROWS = 20_000
_PAGE_KEYS = 4096
_KEYS_AT_ONCE = 96
ROWS_IN_A_TURN = 500  # Of the event loop.
_OPEN_DAYS = 9  # Hardly any request stays unsettled for longer.
_LAST_S = 253_402_214_400  # The last day that a date can be written for.
# A shorter number is more likely a year or a date, and a longer one is in milliseconds.
_UNIX_SECONDS = re.compile(r"(0|[0-9]{10})(\.[0-9]+)?")
# Python takes any character between the two, so it would read a date's offset as a time of day.
_DATE_AND_TIME = re.compile(r"[0-9]{4}-?[0-9]{2}-?[0-9]{2}([T ].+)?")


class Row(Struct, frozen=True, gc=False):
    hour: str  # Its start, in ISO 8601 and UTC.
    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int
    requests_in_doubt: int  # Among `requests`. They count only the tokens that are proven.
    requests_with_unknown_hit: int  # Among `requests`. They add nothing to `cached_tokens`.
    waived_requests: int  # Not among `requests`, and in no other total.
    # Among `prompt_tokens`, and neither hits nor misses. `None` if an earlier release counted any such request.
    prompt_tokens_with_unknown_hit: int | None = None


class Hole(Struct, frozen=True):
    """Requests that arrived in this time may be missing from the rows."""

    since: str = field(name="from")
    until: str | None = field(name="to")  # `None` while it lasts.


class Correction(Struct, frozen=True):
    """What to add to a row, since a reply was not sent after all, or its call's bill has moved to another try."""

    request_id: str
    hour: str
    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int
    requests_in_doubt: int = 0
    requests_with_unknown_hit: int = 0
    prompt_tokens_with_unknown_hit: int = 0


class Export(Struct, frozen=True, kw_only=True):
    object: str = "list"
    data: list[Row]
    has_more: bool = False
    next_from: str | None = None  # With `has_more`, the `from` of the next page.
    counted_through: str | None = None  # The rows count every request that had completed by then.
    holes: list[Hole] = []
    corrections: list[Correction] = []  # Those that are listed with this page's hours.


class Settled(Struct, frozen=True, tag=1):
    """What readers need of a settler's checkpoint, which is far larger. Its tag is the format's version."""

    marks_ms: int = 0  # The time of the newest mark that it has read.
    horizons: list[Horizon] = []


class Query(NamedTuple):
    """It selects the hours that overlap the span of time."""

    tenant: str | None = None
    from_s: float = 0
    to_s: float = _LAST_S


Counts = list[int]  # The numbers of a `Row` up to `waived_requests`, in its order.
_NUMBERS = 7
_NO_UNKNOWN_HITS = [0, 0]


class _Totals(Struct, array_like=True, tag=1):
    """One key's value. Its tag is the format's version."""

    through: int = 0
    by_tenant: dict[str, Raw] = {}  # Each is its `Counts` by model. A query decodes only its own tenant's.
    begun_ms: int = FOREVER_MS  # With `through`, it makes a `Horizon`.
    # Like `by_tenant`, with the requests whose hit is unknown and their prompt tokens. The release before drops
    # this field as it adds to a total, and the number of requests then shows that it is incomplete.
    unknown_hits: dict[str, Raw] = {}


_decode_totals = msgspec.msgpack.Decoder(_Totals).decode
_decode_models = msgspec.msgpack.Decoder(dict[str, Counts]).decode


def read_time_s(text: str, name: str) -> float:
    """Reads Unix seconds, or an ISO 8601 date or time, which is in UTC unless it has an offset."""
    at_s = -1.0
    if _UNIX_SECONDS.fullmatch(text):
        at_s = float(text)
    elif _DATE_AND_TIME.fullmatch(text):
        with suppress(ValueError):
            moment = datetime.fromisoformat(text)
            at_s = moment.replace(tzinfo=moment.tzinfo or UTC).timestamp()
    if not 0 <= at_s <= _LAST_S:
        raise InputError(f"{name} must be Unix seconds, or a date or time such as 2027-01-08T12:00Z")
    return at_s


async def add_usage(
    table: Table,
    partition: int,
    verdicts: Iterable[tuple[int, Verdict]],
    through: int,
    note_added: Callable[[list[Verdict]], None] = lambda _: None,
    begun_ms: int = FOREVER_MS,
) -> None:
    """Adds first verdicts, each with its sequence number. They are all from the last checkpoint to `through`.

    `note_added` is given those that no other call had added. No request up to `through` began after `begun_ms`.
    """
    by_key: defaultdict[tuple[int, int], list[tuple[int, Verdict]]] = defaultdict(list)
    for sequence, verdict in verdicts:
        if not verdict.is_refused:
            by_key[verdict.arrived_ms // _HOUR_MS, _group_of(verdict.tenant)].append((sequence, verdict))

    async def list_day(day: int) -> None:
        if not (await table.get(f"days.{day}")).revision:
            await table.put(f"days.{day}", b"1")

    async def add(place: tuple[int, int]) -> None:
        day, hour = divmod(place[0], 24)
        key = f"totals.{day}.{place[1]}.{hour}.{partition}"
        while True:
            entry = await table.get(key)
            totals = _decode_totals(zlib.decompress(entry.value)) if entry.revision else _Totals()
            if totals.through >= through:
                return
            new = [verdict for sequence, verdict in by_key[place] if sequence > totals.through]
            _add(totals, new)
            totals.through, totals.begun_ms = through, begun_ms
            if await table.put(key, isal_zlib.compress(pack(totals), 1), revision=entry.revision):
                note_added(new)
                return

    await map_concurrently(list_day, {hour // 24 for hour, _ in by_key})
    await map_concurrently(add, by_key)


class _Sums:
    """Stored counts by tenant and model. Only the tenants that change are decoded."""

    def __init__(self, stored: dict[str, Raw], numbers: int) -> None:
        self._stored = stored
        self._numbers = numbers
        self._changed: dict[str, dict[str, Counts]] = {}

    def of(self, verdict: Verdict) -> Counts:
        if (by_model := self._changed.get(verdict.tenant)) is None:
            by_model = self._changed[verdict.tenant] = _models_of(self._stored, verdict.tenant)
        if (counts := by_model.get(verdict.model)) is None:
            counts = by_model[verdict.model] = [0] * self._numbers
        return counts

    def write_back(self) -> None:
        self._stored |= {tenant: Raw(pack(by_model)) for tenant, by_model in self._changed.items()}


def _models_of(by_tenant: dict[str, Raw], tenant: str) -> dict[str, Counts]:
    return _decode_models(stored) if (stored := by_tenant.get(tenant)) else {}


def _add(totals: _Totals, verdicts: Iterable[Verdict]) -> None:
    sums, unknown_hits = _Sums(totals.by_tenant, _NUMBERS), _Sums(totals.unknown_hits, len(_NO_UNKNOWN_HITS))
    for verdict in verdicts:
        counts = sums.of(verdict)
        if verdict.is_waived:
            counts[6] += 1
            continue
        counts[0] += 1
        counts[1] += verdict.prompt_tokens
        counts[2] += verdict.cached_tokens or 0
        counts[3] += verdict.completion_tokens
        counts[4] += verdict.is_in_doubt
        if verdict.cached_tokens is None:
            counts[5] += 1
            unknown = unknown_hits.of(verdict)
            unknown[0] += 1
            unknown[1] += verdict.prompt_tokens
    sums.write_back()
    unknown_hits.write_back()


async def save_settled(table: Table, partition: int, settled: Settled) -> None:
    await table.put(f"settled.{partition}", pack(settled))


async def read_settled(table: Table, partition: int) -> Settled:
    entry = await table.get(f"settled.{partition}")
    return msgspec.msgpack.decode(entry.value, type=Settled) if entry.revision else Settled()


async def last_counted(table: Table, partition: int) -> Horizon:
    """Returns the last entry of the partition that any recent total includes."""
    listings = [await table.keys_under(f"totals.{day}.") for day in (await _days(table))[-_OPEN_DAYS:]]
    keys = [key for keys in listings for key in keys if key.endswith(f".{partition}")]
    totals = (_decode_totals(zlib.decompress(each.value)) for each in await map_concurrently(table.get, keys))
    return max((Horizon(each.through, each.begun_ms) for each in totals), default=NOTHING_COUNTED)


def key_of(verdict: Verdict, partition: int) -> str:
    """Returns the key of the total that counts it."""
    day, hour = divmod(verdict.arrived_ms // _HOUR_MS, 24)
    return f"totals.{day}.{_group_of(verdict.tenant)}.{hour}.{partition}"


def through_in(total: bytes) -> int:
    """Returns the last entry of the log that a stored total includes."""
    return _decode_totals(zlib.decompress(total)).through


def missing_days(keys: Collection[str]) -> set[str]:
    """Returns the keys that a table of those also needs, or an export would pass over some of them."""
    lists = {"totals": "days", "corrections": "corrected"}
    words = (key.split(".") for key in keys)
    return {f"{lists[each[0]]}.{each[1]}" for each in words if each[0] in lists}.difference(keys)


async def _days(table: Table) -> list[int]:
    return sorted(int(key.split(".")[1]) for key in await table.keys_under("days."))


async def export_usage(table: Table, query: Query) -> Export:
    """Returns a page of rows, by hour, tenant and model."""
    marks_ms = min(
        each.marks_ms for each in await map_concurrently(partial(read_settled, table), range(PARTITIONS))
    )
    counted_through = _written(marks_ms // 1000) if marks_ms else None
    hours = range(int(query.from_s // 3600), -int(-query.to_s // 3600))
    holes = [
        Hole(
            _written(after_ms // 1000), _written(through_ms // 1000 + 1) if through_ms < FOREVER_MS else None
        )
        for after_ms, through_ms in await read_holes(table)
        if after_ms // _HOUR_MS < hours.stop and hours.start <= through_ms // _HOUR_MS
    ]
    rows, next_hour = await _read_page(table, hours, query.tenant)
    hours = range(hours.start, next_hour or hours.stop)
    rebills, cut_hour = await read_rebills(table, hours, query.tenant, _PAGE_ROWS)
    if cut_hour:
        rows, next_hour = (
            rows[: bisect_left(rows, _written(3600 * cut_hour), key=attrgetter("hour"))],
            cut_hour,
        )
    corrections: list[Correction] = []
    for first in range(0, len(rebills), ROWS_IN_A_TURN):
        corrections += map(_correction, rebills[first : first + ROWS_IN_A_TURN])
        await asyncio.sleep(0)
    return Export(
        data=rows,
        has_more=bool(next_hour),
        next_from=_written(3600 * next_hour) if next_hour else None,
        counted_through=counted_through,
        holes=holes,
        corrections=corrections,
    )


async def _read_page(table: Table, hours: range, tenant: str | None) -> tuple[list[Row], int | None]:
    """Also returns the first hour of the next page, if there is one."""
    group = "" if tenant is None else f"{_group_of(tenant)}."
    rows: list[Row] = []
    keys_read = 0
    for day in await _days(table):
        if not hours.start // 24 <= day <= (hours.stop - 1) // 24:
            continue
        keys = [key for key in await table.keys_under(f"totals.{day}.{group}") if _hour_in(key) in hours]
        for batch in _whole_hours(keys):
            if len(rows) >= _PAGE_ROWS or keys_read >= _PAGE_KEYS:
                return rows, _hour_in(batch[0])
            rows += await _read_rows(table, batch, tenant)
            keys_read += len(batch)
    return rows, None


def _correction(each: Rebill) -> Correction:
    named = each.request_id, _written(each.arrived_ms // _HOUR_MS * 3600), each.tenant, each.model
    return Correction(*named, *map(sub, each.after, each.before))


def _whole_hours(keys: list[str]) -> list[list[str]]:
    """Divides the keys into batches, in the order of their hours, and keeps each hour's together."""
    batches: list[list[str]] = []
    for key in sorted(keys, key=_hour_in):
        is_new_hour = not batches or _hour_in(batches[-1][-1]) != _hour_in(key)
        if is_new_hour and (not batches or 2 * len(batches[-1]) >= _KEYS_AT_ONCE):
            batches.append([])
        batches[-1].append(key)
    return batches


async def _read_rows(table: Table, keys: list[str], only_tenant: str | None) -> list[Row]:
    """It works in short turns, since the caller may be serving streams."""
    found: defaultdict[tuple[int, str], list[_Totals]] = defaultdict(list)  # By hour and tenant.
    for key, entry in zip(keys, await map_concurrently(table.get, keys, _KEYS_AT_ONCE), strict=True):
        hour, totals = _hour_in(key), _decode_totals(zlib.decompress(entry.value))
        for tenant in totals.by_tenant if only_tenant is None else [only_tenant]:
            found[hour, tenant].append(totals)
        await asyncio.sleep(0)
    written = {hour: _written(3600 * hour) for hour in map(_hour_in, keys)}
    rows: list[Row] = []
    turn_ends = ROWS_IN_A_TURN
    for hour, tenant in sorted(found):
        sums: dict[str, Counts] = {}
        for totals in found[hour, tenant]:
            unknown_hits = _models_of(totals.unknown_hits, tenant)
            for model, counts in _models_of(totals.by_tenant, tenant).items():
                counts += unknown_hits.get(model, _NO_UNKNOWN_HITS)
                before = sums.get(model)
                sums[model] = list(map(sum, zip(before, counts, strict=True))) if before else counts
        rows += [_row(written[hour], tenant, model, sums[model]) for model in sorted(sums)]
        if len(rows) >= turn_ends:
            turn_ends = len(rows) + ROWS_IN_A_TURN
            await asyncio.sleep(0)
    return rows


def _row(hour: str, tenant: str, model: str, numbers: list[int]) -> Row:
    requests, prompt, cached, completion, in_doubt, unknown, waived, measured, unknown_prompt = numbers
    known_counts = requests, prompt, cached, completion, in_doubt, unknown, waived
    return Row(hour, tenant, model, *known_counts, unknown_prompt if measured == unknown else None)


def _group_of(tenant: str) -> int:
    return zlib.crc32(tenant.encode()) % _GROUPS


def _hour_in(key: str) -> int:
    _, day, _, hour, _ = key.split(".")
    return 24 * int(day) + int(hour)


@lru_cache(maxsize=64)
def _written(at_s: int) -> str:
    return datetime.fromtimestamp(at_s, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
