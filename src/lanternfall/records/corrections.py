"""Keeps the changes to a bill that are made when the truth comes after a verdict.

A missing end may come late (see `truths`), or another try of its call may turn out to be the one to bill (see
`carriers`). A final answer never changes, and a row stays the sum of its final answers. So each change is kept
beside the totals. It says what the bill now is, and its place follows from its request alone. So one that is
written twice, or for two reasons, counts once.

Those of a tenant's hour form a tree of keys. A full key never changes, and sends further ones on by the next digit
of their time of arrival. So a few take one key, no value outgrows the store, and a save rewrites little.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from itertools import chain
from zlib import crc32

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.records.facts import pack
from lanternfall.records.log import Table
from lanternfall.records.tasks import in_batches, map_concurrently

_HOUR_MS = 3600_000
_IN_A_KEY = 2048
_KEYS_AT_ONCE = 16
# A key that ends with this and an earlier hour says that some of that hour's are listed with its own.
_OF_HOUR = "of"

Amounts = tuple[int, ...]  # What a request adds to its row, in the order of a `Correction`.
NO_BILL: Amounts = (0,) * 7


class Rebill(Struct, frozen=True, array_like=True, gc=False, tag=1):
    """It is stored, and its tag is the format's version."""

    request_id: str
    turn: int  # How many its request has had before.
    arrived_ms: int
    tenant: str
    model: str
    before: Amounts
    after: Amounts
    listed_ms: int  # Exports list it with that hour, since its request's own may have been billed and closed.


_decode = msgspec.msgpack.Decoder(list[Rebill]).decode


async def save_rebills(table: Table, rebills: list[Rebill]) -> None:
    roots, signs = defaultdict[str, list[Rebill]](list), set[str]()
    for each in rebills:
        hour = each.arrived_ms // _HOUR_MS
        listed_hour = _listed_hour(each)
        roots[_hour_prefix(hour, each.tenant) + "t"].append(each)
        signs.add(f"corrected.{listed_hour // 24}")
        if listed_hour != hour:
            signs.add(f"{_hour_prefix(listed_hour, each.tenant)}{_OF_HOUR}{hour}")
    await map_concurrently(lambda key: table.put(key, b"1", revision=0), signs)
    await map_concurrently(lambda root: _add(table, root, 0, roots[root]), roots)


async def _add(table: Table, key: str, depth: int, rebills: Iterable[Rebill]) -> None:
    while True:
        entry = await table.get(key)
        stored = _decode(entry.value) if entry.revision else []
        known = {(each.request_id, each.turn): each for each in stored}
        for each in rebills:
            known.setdefault((each.request_id, each.turn), each)
        merged = list(known.values())
        is_unchanged = len(merged[:_IN_A_KEY]) == len(stored)
        if is_unchanged or await table.put(key, pack(merged[:_IN_A_KEY]), revision=entry.revision):
            break
    further = defaultdict[str, list[Rebill]](list)
    for each in merged[_IN_A_KEY:]:
        further[_digits(each)[depth]].append(each)
    await map_concurrently(lambda digit: _add(table, key + digit, depth + 1, further[digit]), further)


def _digits(of: Rebill) -> str:
    return f"{of.arrived_ms % _HOUR_MS * 10**5 // _HOUR_MS:05}{crc32(of.request_id.encode()):08x}"


def _listed_hour(of: Rebill) -> int:
    return max(of.arrived_ms, of.listed_ms) // _HOUR_MS


def _day_prefix(day: int, tenant: str | None) -> str:
    return f"corrections.{day}." + ("" if tenant is None else f"{crc32(tenant.encode())}.")


def _hour_prefix(hour: int, tenant: str) -> str:
    return f"{_day_prefix(hour // 24, tenant)}{hour}."


async def read_rebills(
    table: Table, hours: range, tenant: str | None, enough: int
) -> tuple[list[Rebill], int | None]:
    """Returns those that are listed with those hours, in order.

    It stops between two hours once it has `enough`, and then also returns the next hour that has any.
    """
    days = (int(key.split(".")[1]) for key in await table.keys_under("corrected."))
    prefixes = (
        _day_prefix(day, tenant) for day in days if hours.start // 24 <= day <= (hours.stop - 1) // 24
    )
    trees = defaultdict[int, dict[str, list[str]]](
        dict
    )  # By listed hour and prefix, with their keys if known.
    for key in (key for listing in await map_concurrently(table.keys_under, prefixes) for key in listing):
        _, _, group, hour, last = key.split(".")
        if int(hour) in hours and last.startswith(_OF_HOUR):
            earlier = int(last.removeprefix(_OF_HOUR))
            trees[int(hour)][f"corrections.{earlier // 24}.{group}.{earlier}."] = []
        elif int(hour) in hours:
            trees[int(hour)].setdefault(key.removesuffix(last), []).append(key)

    async def read(place: tuple[int, str]) -> list[Rebill]:
        hour, prefix = place
        return [
            each
            async for each in _changes_in(table, trees[hour][prefix] or await table.keys_under(prefix))
            if _listed_hour(each) == hour and tenant in (None, each.tenant)
        ]

    listed: list[Rebill] = []
    for batch in in_batches(sorted(trees), lambda hour: sum(map(len, trees[hour].values())), _KEYS_AT_ONCE):
        if len(listed) >= enough:
            return listed, batch[0]
        places = [(hour, prefix) for hour in batch for prefix in sorted(trees[hour])]
        for some in await map_concurrently(read, places, _KEYS_AT_ONCE):
            listed += some
    return listed, None


async def _changes_in(table: Table, keys: list[str]) -> AsyncIterator[Rebill]:
    """Each starts from what the one before it left. It works in short turns, for its node serves streams."""
    keys = sorted(key for key in keys if not key.rpartition(".")[2].startswith(_OF_HOUR))
    by_turn = defaultdict[int, list[Rebill]](list)
    for entry in await map_concurrently(table.get, keys):
        for each in _decode(entry.value):
            by_turn[each.turn].append(each)
        await asyncio.sleep(0)
    bills: dict[str, Amounts] = {}
    for count, each in enumerate(chain.from_iterable(by_turn[turn] for turn in sorted(by_turn)), 1):
        before, bills[each.request_id] = bills.get(each.request_id, each.before), each.after
        if before != each.after:
            yield replace(each, before=before)
        if not count % _IN_A_KEY:
            await asyncio.sleep(0)
