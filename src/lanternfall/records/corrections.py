"""What to take off a bill, or add to it, when the truth comes after a verdict.

A completion may be withdrawn, or another try of its call may turn out to be the one to bill (see `carriers`).
A final answer never changes, and a row stays the sum of its final answers. So the difference is kept beside the
totals, under its request's id, where it can be written only once.
"""

from collections.abc import Iterable
from typing import Protocol
from zlib import crc32

import msgspec
from msgspec import Struct

from lanternfall.records.facts import Fact, decode_facts, pack
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.outcome import Bill, outcome
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict

_HOUR_MS = 3600_000
_SHARDS = 32  # Keys for each tenant and hour.


class Overcharge(Struct, frozen=True, tag=1):
    """It is stored, and its tag is the format's version."""

    request_id: str
    arrived_ms: int
    tenant: str
    model: str
    numbers: tuple[int, ...]  # Those of a `Correction`, with the other sign.
    listed_ms: int  # Exports list it with that hour, since its request's own may have been billed and closed.


_decode_shard = msgspec.msgpack.Decoder(dict[str, Overcharge]).decode


class _Usage(Protocol):
    @property
    def prompt_tokens(self) -> int: ...
    @property
    def cached_tokens(self) -> int | None: ...
    @property
    def completion_tokens(self) -> int: ...
    @property
    def is_in_doubt(self) -> bool: ...


def whole_bill(of: _Usage) -> tuple[int, ...]:
    """Returns what that request adds to its row."""
    is_unknown = int(of.cached_tokens is None)
    tokens = of.prompt_tokens, of.cached_tokens or 0, of.completion_tokens
    return 1, *tokens, int(of.is_in_doubt), is_unknown, is_unknown * of.prompt_tokens


def is_withdrawal(fact: Fact) -> bool:
    return fact.is_unsent and fact.ending != "completed"


async def correct_withdrawals(log: Log, table: Table, verdicts: Iterable[Verdict], late: list[Fact]) -> None:
    """Takes new verdicts, and the withdrawals of requests that were not pending.

    A verdict that bills a completion with no receipt is copied to the table, since the log may drop it first.
    """
    unproven: dict[int, dict[str, Verdict]] = {}  # By page and request.
    for verdict in (each for each in verdicts if each.is_in_doubt and not each.is_waived):
        for leg in decode_facts(verdict.legs):
            if leg.is_unsent and leg.ending == "completed":
                unproven.setdefault(leg.request.page, {})[verdict.id] = verdict

    async def keep(verdict: Verdict) -> None:
        await table.put(_unproven_key(verdict.id), pack(verdict), revision=0)

    async def passed_withdrawals(page: int) -> list[Fact]:
        """One may have reached the log while its verdict was on its way."""
        await map_concurrently(keep, unproven[page].values())
        facts = (
            fact
            for each in (await log.read_page(Kind.FACTS, page)).entries
            for fact in decode_facts(each.body)
        )
        return [fact for fact in facts if fact.request.id in unproven[page] and is_withdrawal(fact)]

    withdrawals: dict[str, list[Fact]] = {}
    for facts in late, *await map_concurrently(passed_withdrawals, unproven, 4):
        for fact in facts:
            withdrawals.setdefault(fact.request.id, []).append(fact)

    async def correct(request_id: str) -> None:
        if (entry := await table.get(_unproven_key(request_id))).revision:
            verdict = msgspec.msgpack.decode(entry.value, type=Verdict)
            if overcharge := _overcharge(verdict, withdrawals[request_id]):
                await save_overcharges(table, [overcharge])

    await map_concurrently(correct, withdrawals)


def _unproven_key(request_id: str) -> str:
    return f"unproven.{request_id.encode().hex()}"


def _overcharge(verdict: Verdict, withdrawals: list[Fact]) -> Overcharge | None:
    truth = outcome([*decode_facts(verdict.legs), *withdrawals], is_overdue=True)
    named = verdict.id, verdict.arrived_ms, verdict.tenant, verdict.model
    if truth.bill is not Bill.USAGE:
        return Overcharge(*named, whole_bill(verdict), verdict.arrived_ms)
    unsent_tokens = verdict.completion_tokens - truth.completion_tokens
    return (
        Overcharge(*named, (0, 0, 0, unsent_tokens, 0, 0, 0), verdict.arrived_ms)
        if unsent_tokens > 0
        else None
    )


async def save_overcharges(table: Table, overcharges: list[Overcharge]) -> None:
    """One that takes a whole request off its bill replaces one that took a part."""
    by_key: dict[str, dict[str, Overcharge]] = {}
    for each in overcharges:
        hour, shard = each.listed_ms // _HOUR_MS, crc32(each.request_id.encode()) % _SHARDS
        named = by_key.setdefault(f"{_prefix(hour // 24, each.tenant)}{hour}.{shard}", {})
        named[f"{each.request_id} {each.numbers[0] < 0}"] = each

    async def save(key: str) -> None:
        while True:
            entry = await table.get(key)
            stored = _decode_shard(entry.value) if entry.revision else {}
            new = {name: each for name, each in by_key[key].items() if each.numbers[0] or name not in stored}
            if stored | new == stored or await table.put(key, pack(stored | new), revision=entry.revision):
                return

    for day in {each.listed_ms // _HOUR_MS // 24 for each in overcharges}:
        await table.put(f"corrected.{day}", b"1", revision=0)
    await map_concurrently(save, by_key)


def _prefix(day: int, tenant: str | None) -> str:
    return f"corrections.{day}." + ("" if tenant is None else f"{crc32(tenant.encode())}.")


async def read_overcharges(table: Table, hours: range, tenant: str | None) -> list[Overcharge]:
    """Returns those that are listed with those hours, in order."""
    days = (int(key.split(".")[1]) for key in await table.keys_under("corrected."))
    prefixes = (_prefix(day, tenant) for day in days if hours.start // 24 <= day <= (hours.stop - 1) // 24)
    listings = await map_concurrently(table.keys_under, prefixes)
    keys = sorted((int(key.split(".")[3]), key) for listing in listings for key in listing)
    entries = await map_concurrently(table.get, (key for hour, key in keys if hour in hours))
    found = (each for entry in entries for each in _decode_shard(entry.value).values())
    return [each for each in found if tenant in (None, each.tenant)]
