"""Coding agents: sessions of dozens of calls, each of which adds a reply and a tool's output to a long context.

A session opens with one of a few long system prompts and a text of its own. Most replies are short, but a few
reason at length, and only their conclusion stays in the context. Most pauses are a tool running, and a few wait for
a person. The load is open, as in `chat`. All figures are assumed.

Sessions follow plans from a pool, whose means are known, so the rate is right and steady from the start. The
sessions that are already under way then have cold contexts, so they join gradually, during the warm-up.
"""

import math
from bisect import bisect
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import accumulate, count
from random import Random
from typing import NamedTuple

from lanternfall.config.cost_model import DEFAULT_CONTEXT_TOKENS
from lanternfall_lab.workloads.chat import Rates, reply_time_s
from lanternfall_lab.workloads.scenario import (
    KEY_BITS,
    Arrival,
    Conversation,
    Setting,
    Shard,
    Text,
    Thread,
    default_deadline_s,
)

TENANT = "developers"
CONCLUSION_TOKENS = 500  # What stays in the context of a reply that reasoned.

_PLANS = 2048
_SYSTEM_PROMPTS, _SYSTEM_TOKENS = 4, 12_288
_LONGEST_TOKENS = DEFAULT_CONTEXT_TOKENS - 1500  # Of a prompt and its reply, with room for the chat template.
_ORDINARY_REPLY_TOKENS = 2000  # At most.
_REASONS_ODDS, _WAITS_FOR_A_PERSON_ODDS = 0.03, 0.04
_JOINING_SHARE = 0.75  # Of the warm-up.


class _Step(NamedTuple):
    at_s: float  # From the start of its session.
    message_tokens: int
    reply_tokens: int
    kept_tokens: int


def agent_sessions(rates: Rates, setting: Setting, shard: Shard) -> Iterator[Arrival]:
    """Yields calls in order of time. Only the rates at the start of the run count."""
    shared, rng = setting.rng("agents"), setting.rng("agents", *shard)
    systems: list[Text] = [((shared.getrandbits(KEY_BITS), _SYSTEM_TOKENS),) for _ in range(_SYSTEM_PROMPTS)]
    plans = [_plan(shared) for _ in range(_PLANS)]
    regions = list(setting.fleet.region_named)
    rates_cdf = list(accumulate(rates(region, 0) for region in regions))
    sessions_per_s = rates_cdf[-1] / shard.of * _PLANS / sum(map(len, plans))
    waiting: list[tuple[float, int, Arrival, Iterator[Arrival]]] = []
    order = count()

    def await_next(calls: Iterator[Arrival]) -> None:
        if (call := next(calls, None)) and call.at_s < setting.duration_s:
            heappush(waiting, (call.at_s, next(order), call, calls))

    opens_s = -max(plan[-1].at_s for plan in plans)
    while opens_s < setting.duration_s:
        opens_s += rng.expovariate(sessions_per_s)
        while waiting and waiting[0][0] < opens_s:
            _, _, call, calls = heappop(waiting)
            await_next(calls)
            yield call
        plan = rng.choice(plans)
        joins_s = opens_s if opens_s >= 0 else rng.uniform(0, _JOINING_SHARE * setting.warmup_s)
        if opens_s + plan[-1].at_s >= joins_s:
            region = regions[bisect(rates_cdf, rng.random() * rates_cdf[-1])]
            await_next(_session(plan, opens_s, joins_s, region, rng.choice(systems), rng))


def _session(
    plan: list[_Step], opens_s: float, joins_s: float, region: str, system: Text, rng: Random
) -> Iterator[Arrival]:
    """Yields the calls from `joins_s` on. No pod saw the earlier ones, so any words will do for their replies."""
    thread, conversation = Thread(), Conversation()
    for step in plan:
        message = ((rng.getrandbits(KEY_BITS), step.message_tokens),)
        if opens_s + step.at_s < joins_s:
            thread.history += ((message, (rng.getrandbits(64), 0, step.kept_tokens)),)
            continue
        yield Arrival(
            at_s=opens_s + step.at_s,
            region=region,
            tenant=TENANT,
            context=system,
            message=message,
            reply_tokens=step.reply_tokens,
            thread=thread,
            deadline_s=default_deadline_s(step.reply_tokens),
            conversation=conversation,
            dropped_tokens=step.reply_tokens - step.kept_tokens,
        )


def _plan(rng: Random) -> list[_Step]:
    def around(median: float, sigma: float, most: float) -> float:
        return min(median * math.exp(rng.gauss(0, sigma)), most)

    def of_any_magnitude(least: float, most: float) -> float:
        return least * math.pow(most / least, rng.random())

    steps = []
    at_s = 0.0
    room = _LONGEST_TOKENS - _SYSTEM_TOKENS
    message_tokens = math.ceil(around(14_000, 0.5, 60_000))
    for _ in range(rng.randint(20, 80)):
        room -= message_tokens
        if room < _ORDINARY_REPLY_TOKENS:
            break
        if rng.random() < _REASONS_ODDS:
            reply_tokens = min(round(of_any_magnitude(_ORDINARY_REPLY_TOKENS, 30_000)), room)
            kept_tokens = CONCLUSION_TOKENS
        else:
            reply_tokens = 8 + round(around(180, 0.9, _ORDINARY_REPLY_TOKENS - 8))
            kept_tokens = reply_tokens
        steps.append(_Step(at_s, message_tokens, reply_tokens, kept_tokens))
        waits_for_a_person = rng.random() < _WAITS_FOR_A_PERSON_ODDS
        at_s += reply_time_s(reply_tokens)
        at_s += of_any_magnitude(30, 300) if waits_for_a_person else 0.5 + around(2, 1.2, 300)
        room -= kept_tokens
        message_tokens = 50 + round(around(850, 0.9, 12_000))
    return steps
