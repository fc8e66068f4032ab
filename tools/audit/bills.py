"""Holds the totals of `GET /v1/usage` against the final outcomes of all the requests that the audit sent."""

import asyncio
import json
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from time import monotonic

from tools.audit.causes import hindered
from tools.audit.outcomes import final_outcome
from tools.audit.record import Exchange, Record
from tools.audit.traffic import Traffic

COUNTED_WITHIN_S = 120  # Of a request's becoming final.
UNREAD = "the run ended before it read the totals"
_TOTALS = ("requests", "prompt_tokens", "cached_tokens", "completion_tokens")
_ASK_EVERY_S = 2
_LOOKUPS_AT_ONCE = 8


async def read_totals(traffic: Traffic) -> dict[str, int] | None:
    url = traffic.pick(set())["url"] + "/v1/usage"
    status, text = await traffic.site.fetch(url, headers=traffic.site.key)
    if status != 200:
        return None
    rows = json.loads(text)["data"]
    return {name: sum(row[name] for row in rows) for name in _TOTALS}


async def read_opening_totals(traffic: Traffic) -> dict[str, int]:
    """Raises `TimeoutError` if the cluster never gives them."""
    async with asyncio.timeout(COUNTED_WITHIN_S):
        while not (totals := await read_totals(traffic)):
            await asyncio.sleep(_ASK_EVERY_S)
    return totals


async def read_bill(traffic: Traffic, opening: dict[str, int]) -> None:
    """Notes what the run has added to the totals, once that agrees with its outcomes or has had time to."""
    record, until_s = traffic.record, monotonic() + COUNTED_WITHIN_S
    record.billed = {}
    while monotonic() < until_s:
        totals = await read_totals(traffic)
        unsettled = [
            each for each in _sent(record) if each.attempts[0].request_id and not final_outcome(each)
        ]
        for first in range(0, len(unsettled), _LOOKUPS_AT_ONCE):
            await asyncio.gather(*map(traffic.look_up, unsettled[first : first + _LOOKUPS_AT_ONCE]))
        if totals:
            record.billed = {name: totals[name] - opening[name] for name in _TOTALS}
            if not any(totals_add_up(record)):
                return
        await asyncio.sleep(_ASK_EVERY_S)


def totals_add_up(record: Record) -> Iterator[str]:
    """The exported usage is the sum of the final outcomes, each counted once."""
    if record.billed is None:
        yield UNREAD
        return
    final, unseen, unseen_prompts = Counter[str](), Counter[str](), list[int]()
    for exchange in _sent(record):
        if outcome := final_outcome(exchange):
            usage = outcome["usage"]
            if outcome.get("waived"):
                if usage["completion_tokens"] or outcome["status"] == "completed":
                    yield f"{outcome['id']} is waived, though it repeats no call and its tokens were written"
                elif outcome["status"] == "cancelled" and _left_an_open_stream(record, exchange):
                    yield f"{outcome['id']} is waived, though its client hung up while it ran"
                continue
            cached_tokens = usage["prompt_tokens_details"]["cached_tokens"] or 0
            counts = 1, usage["prompt_tokens"], cached_tokens, usage["completion_tokens"]
            final.update(dict(zip(_TOTALS, counts, strict=True)))
        elif not exchange.attempts[0].request_id:  # It may have been served, and cannot be looked up.
            counts = 1, exchange.prompt_tokens, exchange.prompt_tokens, len(exchange.expected.tokens)
            unseen.update(dict(zip(_TOTALS, counts, strict=True)))
            unseen_prompts.append(exchange.prompt_tokens)
    for name in _TOTALS:
        if not final[name] <= (billed := record.billed.get(name, 0)) <= final[name] + unseen[name]:
            yield f"it has {billed} {name}, for {final[name]} in outcomes and up to {unseen[name]} unanswered"
            return
    requests, tokens = (record.billed.get(name, 0) - final[name] for name in ("requests", "prompt_tokens"))
    if not _is_sum_of(tokens, requests, unseen_prompts):
        yield f"it has {tokens} prompt tokens beyond the outcomes, and no {requests} unanswered requests have those"


def _is_sum_of(total: int, count: int, amounts: list[int]) -> bool:
    sums = [1] + [0] * count  # Bit N of the entry at K says whether K of the amounts add up to N.
    for amount in amounts:
        sums[1:] = [more | fewer << amount for fewer, more in pairwise(sums)]
    return bool(sums[count] >> total & 1)


def _left_an_open_stream(record: Record, exchange: Exchange) -> bool:
    return all(
        made.status == 200 and not hindered(record, made.scheduler, made.sent_s, made.closed_s)
        for made in exchange.attempts
    )


def _sent(record: Record) -> list[Exchange]:
    """Leaves out the requests that were refused, whose ids have another form."""
    return [
        each
        for each in (*record.exchanges, *record.probed)
        if each.accepted or (each.attempts[0].request_id or "req-").startswith("req-")
    ]
