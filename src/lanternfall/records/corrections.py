"""What to take off a bill when a completion is withdrawn after its verdict.

A final answer never changes, and a row stays the sum of its final answers. So the difference is kept beside the
totals, under its request's id, where it can be written only once.
"""

from collections.abc import Iterable
from functools import partial

import msgspec
from msgspec import Struct

from lanternfall.records.facts import Fact, RequestRef, decode_facts, pack
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.outcome import Bill, outcome
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict, decode_verdicts

_PREFIX = "corrections."


class Overcharge(Struct, frozen=True, tag=1):
    """It is stored, and its tag is the format's version."""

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


def unproven(verdicts: Iterable[Verdict]) -> list[RequestRef]:
    """Returns the requests billed for a completion with no receipt. Its withdrawal may have passed the verdict."""
    doubted = (each for each in verdicts if each.is_in_doubt and not each.is_waived)
    legs = (leg for each in doubted for leg in decode_facts(each.legs))
    return [leg.request for leg in legs if leg.is_unsent and leg.ending == "completed"]


async def correct(log: Log, table: Table, requests: Iterable[RequestRef]) -> None:
    """Compares their verdicts with the withdrawals that the log now has."""
    by_page: dict[int, set[str]] = {}
    for request in requests:
        by_page.setdefault(request.page, set()).add(request.id)

    async def save(overcharge: Overcharge) -> None:
        key = f"{_PREFIX}{overcharge.arrived_ms // 3600_000}.{overcharge.request_id.encode().hex()}"
        await table.put(key, pack(overcharge), revision=0)

    async def correct_page(page: int) -> None:
        facts, verdicts = await map_concurrently(
            partial(log.read_page, page=page), (Kind.FACTS, Kind.VERDICTS)
        )
        late: dict[str, list[Fact]] = {}
        for fact in (fact for entry in facts.entries for fact in decode_facts(entry.body)):
            if is_withdrawal(fact) and fact.request.id in by_page[page]:
                late.setdefault(fact.request.id, []).append(fact)
        in_order = (verdict for entry in verdicts.entries for verdict in decode_verdicts(entry.body))
        found = [_overcharge(each, late.pop(each.id)) for each in in_order if each.id in late]
        await map_concurrently(save, filter(None, found))

    await map_concurrently(correct_page, by_page, 4)


def _overcharge(verdict: Verdict, withdrawals: list[Fact]) -> Overcharge | None:
    if verdict.is_waived or not unproven([verdict]):
        return None
    truth = outcome([*decode_facts(verdict.legs), *withdrawals], is_overdue=True)
    named = verdict.id, verdict.arrived_ms, verdict.tenant, verdict.model
    if truth.bill is not Bill.USAGE:
        return Overcharge(
            *named, 1, verdict.prompt_tokens, verdict.cached_tokens or 0, verdict.completion_tokens
        )
    unsent_tokens = verdict.completion_tokens - truth.completion_tokens
    return Overcharge(*named, 0, 0, 0, unsent_tokens) if unsent_tokens > 0 else None


async def read_overcharges(table: Table, hours: range) -> list[Overcharge]:
    """Returns those of the requests that arrived in those hours, in order."""
    keys = [key for key in await table.keys_under(_PREFIX) if int(key.split(".")[1]) in hours]
    entries = await map_concurrently(table.get, sorted(keys))
    return [msgspec.msgpack.decode(entry.value, type=Overcharge) for entry in entries]
