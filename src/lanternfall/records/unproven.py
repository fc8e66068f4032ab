"""Finds what was truly sent of a completion that was withdrawn after its verdict.

A verdict on a completion with no receipt is copied to the table, since the log may drop it before the withdrawal.
"""

from collections.abc import Iterable

import msgspec
from msgspec import Struct

from lanternfall.records.facts import Fact, decode_facts, pack
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.outcome import Bill, outcome
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict


class Withdrawal(Struct, frozen=True, array_like=True):
    """A verdict, and what it would have said. It is stored, so add fields at the end, with defaults."""

    verdict: Verdict
    sent_tokens: int
    is_completed: bool  # By another leg.
    is_free: bool


def is_withdrawal(fact: Fact) -> bool:
    return fact.is_unsent and fact.ending != "completed"


async def find_withdrawals(
    log: Log, table: Table, verdicts: Iterable[Verdict], late: list[Fact]
) -> list[Withdrawal]:
    """Takes new verdicts that are in doubt, and the withdrawals of requests that were not pending."""
    unproven: dict[int, dict[str, Verdict]] = {}  # By page and request.
    for verdict in (each for each in verdicts if not each.is_free):
        for leg in decode_facts(verdict.legs):
            if leg.is_unsent and leg.ending == "completed":
                unproven.setdefault(leg.request.page, {})[verdict.id] = verdict

    async def keep(verdict: Verdict) -> None:
        await table.put(_key(verdict.id), pack(verdict), revision=0)

    async def passed_withdrawals(page: int) -> list[Fact]:
        """One may have reached the log while its verdict was on its way."""
        await map_concurrently(keep, unproven[page].values())
        entries = (await log.read_page(Kind.FACTS, page)).entries
        facts = (fact for each in entries for fact in decode_facts(each.body))
        return [fact for fact in facts if fact.request.id in unproven[page] and is_withdrawal(fact)]

    by_request: dict[str, list[Fact]] = {}
    for facts in late, *await map_concurrently(passed_withdrawals, unproven, 4):
        for fact in facts:
            by_request.setdefault(fact.request.id, []).append(fact)
    entries = await map_concurrently(table.get, map(_key, by_request))
    kept = (msgspec.msgpack.decode(each.value, type=Verdict) for each in entries if each.revision)
    return [_withdrawal(verdict, by_request[verdict.id]) for verdict in kept]


def _key(request_id: str) -> str:
    return f"unproven.{request_id.encode().hex()}"


def _withdrawal(verdict: Verdict, facts: list[Fact]) -> Withdrawal:
    truth = outcome([*decode_facts(verdict.legs), *facts], is_overdue=True)
    sent_tokens = min(truth.completion_tokens, verdict.completion_tokens)
    return Withdrawal(verdict, sent_tokens, truth.status == "completed", truth.bill is not Bill.USAGE)
