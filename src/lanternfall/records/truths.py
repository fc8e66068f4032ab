"""Finds what was truly sent of a request that was billed in doubt, once a missing end reaches the log.

That may be a withdrawal, or a resume that only a retired trio had. A verdict on a completion with no receipt is
copied to the table, since its scheduler may stay away until the log has dropped it.
"""

from collections import defaultdict
from collections.abc import Iterable

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from lanternfall.records.facts import Fact, decode_facts, pack
from lanternfall.records.log import Kind, Log, Table
from lanternfall.records.marks import FOREVER_MS
from lanternfall.records.outcome import Bill, outcome
from lanternfall.records.tasks import map_concurrently
from lanternfall.records.verdicts import Verdict, decode_verdicts

_PAGES_AT_ONCE = 4


class Truth(Struct, frozen=True, array_like=True):
    """A verdict, and what it would now say. It is stored, so add fields at the end, with defaults."""

    verdict: Verdict
    sent_tokens: int
    completed_ms: int  # `FOREVER_MS` if it is unfinished.
    is_free: bool
    steps: int  # It rises with each further fact.


def is_withdrawal(fact: Fact) -> bool:
    return fact.is_unsent and fact.ending != "completed"


async def find_truths(log: Log, table: Table, verdicts: Iterable[Verdict], late: list[Fact]) -> list[Truth]:
    """Takes new verdicts that are in doubt, and ends that came after their requests' verdicts."""
    unproven = defaultdict[int, dict[str, Verdict]](dict)  # By page and request.
    for verdict in (each for each in verdicts if not each.is_free):
        for leg in decode_facts(verdict.legs):
            if leg.is_unsent and leg.ending == "completed":
                unproven[leg.request.page][verdict.id] = verdict
    ends = defaultdict[int, list[Fact]](list)
    for fact in late:
        ends[fact.request.page].append(fact)

    async def keep(verdict: Verdict) -> None:
        await table.put(_key(verdict.id), pack(verdict), revision=0)

    async def truths_in(page: int) -> list[Truth]:
        """A withdrawal may also have reached the log while its verdict was on its way."""
        await map_concurrently(keep, unproven[page].values())
        settled = unproven[page] | await _doubted_verdicts(log, table, page, ends[page])
        entries = (await log.read_page(Kind.FACTS, page)).entries if settled else []
        facts = {name: decode_facts(verdict.legs) for name, verdict in settled.items()}
        for fact in *ends[page], *(fact for each in entries for fact in decode_facts(each.body)):
            facts.get(fact.request.id, []).append(fact)
        truths = (_truth(verdict, facts[name]) for name, verdict in settled.items())
        return [each for each in truths if each.steps > _steps(decode_facts(each.verdict.legs))]

    found = await map_concurrently(truths_in, sorted({*unproven, *ends}), _PAGES_AT_ONCE)
    return [each for truths in found for each in truths]


async def _doubted_verdicts(log: Log, table: Table, page: int, ends: list[Fact]) -> dict[str, Verdict]:
    names = {fact.request.id for fact in ends}
    firsts: dict[str, Verdict] = {}
    for entry in (await log.read_page(Kind.VERDICTS, page)).entries if names else ():
        for verdict in (each for each in decode_verdicts(entry.body) if each.id in names):
            firsts.setdefault(verdict.id, verdict)
    withdrawn = {fact.request.id for fact in ends if is_withdrawal(fact)}
    for copy in await map_concurrently(table.get, map(_key, withdrawn - firsts.keys())):
        if copy.revision:
            verdict = msgspec.msgpack.decode(copy.value, type=Verdict)
            firsts[verdict.id] = verdict
    return {
        name: each for name, each in firsts.items() if each.is_in_doubt and not (each.is_free or each.answer)
    }


def _key(request_id: str) -> str:
    return f"unproven.{request_id.encode().hex()}"


def _steps(legs: Iterable[Fact]) -> int:
    return sum(leg.step + 1 for leg in legs)


def _truth(verdict: Verdict, facts: list[Fact]) -> Truth:
    found = outcome(facts, is_overdue=True)
    # A checkpoint may have to hold many, and plans are most of a verdict.
    verdict = replace(verdict, legs=Raw(pack([replace(leg, plans=()) for leg in decode_facts(verdict.legs)])))
    completed_ms = found.deciding.at_ms if found.status == "completed" else FOREVER_MS
    return Truth(
        verdict, found.completion_tokens, completed_ms, found.bill is not Bill.USAGE, _steps(found.legs)
    )
