"""What to take off a bill, or add to it, when the truth comes after a verdict.

A completion may be withdrawn, or another try of its call may turn out to be the one to bill (see `carriers`).
A final answer never changes, and a row stays the sum of its final answers. So the difference is kept beside the
totals, under its request's id, where it can be written only once.
"""

from collections.abc import Iterable
from zlib import crc32

import msgspec
from msgspec import Struct

from lanternfall.records.facts import Fact, decode_facts, pack
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.outcome import Bill, outcome
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict

_HOUR_MS = 3600_000


class Overcharge(Struct, frozen=True, tag=1):
    """It is stored, and its tag is the format's version. Its numbers are negative if a waived try is billed."""

    request_id: str
    arrived_ms: int
    tenant: str
    model: str
    requests: int
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int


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
                await save_overcharge(table, overcharge)

    await map_concurrently(correct, withdrawals)


def _unproven_key(request_id: str) -> str:
    return f"unproven.{request_id.encode().hex()}"


def _overcharge(verdict: Verdict, withdrawals: list[Fact]) -> Overcharge | None:
    truth = outcome([*decode_facts(verdict.legs), *withdrawals], is_overdue=True)
    named = verdict.id, verdict.arrived_ms, verdict.tenant, verdict.model
    if truth.bill is not Bill.USAGE:
        return Overcharge(
            *named, 1, verdict.prompt_tokens, verdict.cached_tokens or 0, verdict.completion_tokens
        )
    unsent_tokens = verdict.completion_tokens - truth.completion_tokens
    return Overcharge(*named, 0, 0, 0, unsent_tokens) if unsent_tokens > 0 else None


async def save_overcharge(table: Table, each: Overcharge) -> None:
    """One that takes the whole request off its bill replaces one that took a part."""
    hour = each.arrived_ms // _HOUR_MS
    key = (
        f"{_prefix(hour // 24, each.tenant)}{hour}.{each.request_id.encode().hex()}.{int(each.requests < 0)}"
    )
    await table.put(f"corrected.{hour // 24}", b"1", revision=0)
    await table.put(key, pack(each), revision=None if each.requests else 0)


def _prefix(day: int, tenant: str | None) -> str:
    return f"corrections.{day}." + ("" if tenant is None else f"{crc32(tenant.encode())}.")


async def read_overcharges(table: Table, hours: range, tenant: str | None) -> list[Overcharge]:
    """Returns those of the requests that arrived in those hours, in order."""
    days = (int(key.split(".")[1]) for key in await table.keys_under("corrected."))
    prefixes = (_prefix(day, tenant) for day in days if hours.start // 24 <= day <= (hours.stop - 1) // 24)
    listings = await map_concurrently(table.keys_under, prefixes)
    keys = sorted((int(key.split(".")[3]), key) for listing in listings for key in listing)
    entries = await map_concurrently(table.get, (key for hour, key in keys if hour in hours))
    found = (msgspec.msgpack.decode(entry.value, type=Overcharge) for entry in entries)
    return [each for each in found if tenant in (None, each.tenant)]
