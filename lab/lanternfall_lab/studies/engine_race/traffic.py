"""Conversations at a rate that rises in steps, and what the simulator makes of them.

`peak` has that workload's prompts, with pauses a tenth as long, so that conversations come back within the run.
`agents` are tool loops, each opened with a long text of its own. `calls` are short and single, so that the rate
is high enough to time a request's CPU. None has bursts or very long replies, which
would blur one step into the next. A conversation ends when it outgrows the engines' window.
"""

import dataclasses
from collections.abc import Iterator
from itertools import pairwise
from typing import Any, Literal, NamedTuple

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import HELD_GAP_P99_MS, HELD_OVERALL
from lanternfall_lab.options import Options, setting_of
from lanternfall_lab.score import Books, Result, ScoreCounters, Verdict, score
from lanternfall_lab.sim.run import Simulation
from lanternfall_lab.workloads.chat import Mix, conversations
from lanternfall_lab.workloads.peak import MEAN_REPLY_TOKENS, chat_mix
from lanternfall_lab.workloads.scenario import (
    Arrival,
    Conversation,
    Past,
    Scenario,
    Setting,
    Shard,
    Thread,
    length_of,
)
from lanternfall_lab.workloads.shapes import LogNormal, Zipf

Traffic = Literal["peak", "agents", "calls"]

WINDOW_TOKENS = 16_384
TENANT = "default"
_MAX_PROMPT_TOKENS = 15_000  # The rest is for the reply and the template.
_TOP_STEP_GOOD = 0.7
_CATALOGUE_SIZE = 0.01  # For `peak`, 50 system prompts and 10,000 documents.
_AGENTS = Mix(
    name="agents",
    systems=Zipf(1000, 1.0, LogNormal(2000, 0.5, 500, 5000)),
    documents=Zipf(0, 1.0, LogNormal(1, 0, 1, 1)),
    document_share=0,
    first_message_tokens=LogNormal(4000, 0.6, 500, 10_000),
    message_tokens=LogNormal(500, 1.0, 8, 5000),
    reply_tokens=LogNormal(100, 0.6, 4, 400),
    think_s=LogNormal(4, 1.0, 0.05, 60),
    follow_up_odds=0.85,
    burst_factor=1.0,
)


class Stairs(NamedTuple):
    """The first step is the warm-up. Follow-ups trail a rise, and some are cut, so less than this is offered."""

    traffic: Traffic
    rates_per_s: list[float]
    step_s: float
    seed: int
    gives_up: bool = True  # After a step that is clearly lost, no later one is tried.

    def step_at(self, at_s: float) -> int:
        return min(int(at_s / self.step_s), len(self.rates_per_s) - 1)

    @property
    def seconds(self) -> float:
        return self.step_s * len(self.rates_per_s)

    def scored(self, tallies: list[ScoreCounters]) -> list[Result]:
        return [
            score(counters, Books(), "live", self.step_s, 0) for counters in tallies[1:] if counters.cells
        ]


def arrivals(stairs: Stairs, fleet: Fleet) -> Iterator[Arrival]:
    """Earlier replies are made up. A real engine cannot reuse their KV cache, so a simulated one must not."""
    setting = setting_of(Options(warmup_s=0, seconds=stairs.seconds, seed=stairs.seed), fleet)
    setting = dataclasses.replace(setting, size=_CATALOGUE_SIZE)
    rng, pasts = setting.rng("replies"), dict[Conversation, Past]()
    for each in conversations(
        _mix(stairs.traffic, setting),
        lambda _, at_s: stairs.rates_per_s[stairs.step_at(at_s)],
        setting,
        Shard(),
    ):
        past = pasts.get(each.conversation, each.thread.history if each.thread else ())
        pasts[each.conversation] = (*past, (each.message, (rng.getrandbits(64), 0, each.reply_tokens)))
        past_tokens = sum(length_of(message) + reply[2] for message, reply in past)
        if length_of(each.context) + past_tokens + length_of(each.message) <= _MAX_PROMPT_TOKENS:
            yield dataclasses.replace(each, tenant=TENANT, thread=Thread(past) if past else None)


def contexts_in_use_tokens(stairs: Stairs, fleet: Fleet) -> list[int]:
    """Halfway through each step after the warm-up, in conversations that have begun and will have another turn.

    A system prompt that several share counts once.
    """
    longer = stairs._replace(rates_per_s=stairs.rates_per_s + stairs.rates_per_s[-1:] * 3)
    turns, totals = list(arrivals(longer, fleet)), []
    for step in range(1, len(stairs.rates_per_s)):
        at_s = (step + 0.5) * stairs.step_s
        returning = {turn.conversation for turn in turns if turn.at_s > at_s}
        latest = {t.conversation: t for t in turns if t.at_s <= at_s and t.conversation in returning}.values()
        pasts = [exchange for turn in latest if turn.thread for exchange in turn.thread.history]
        totals.append(
            sum(tokens for _, tokens in {passage for turn in latest for passage in turn.context})
            + sum(length_of(turn.message) for turn in latest)
            + sum(length_of(message) + reply[2] for message, reply in pasts)
        )
    return totals


def _mix(traffic: Traffic, setting: Setting) -> Mix:
    if traffic == "agents":
        return _AGENTS
    if traffic == "calls":
        systems = Zipf(20, 1.0, LogNormal(600, 0.5, 200, 1500))
        message_tokens = LogNormal(200, 0.6, 20, 1000)
        return dataclasses.replace(
            _AGENTS, name="calls", systems=systems, first_message_tokens=message_tokens, follow_up_odds=0
        )
    return dataclasses.replace(
        chat_mix(setting),
        think_s=LogNormal(16, 1.0, 1, 180),
        reply_tokens=LogNormal(MEAN_REPLY_TOKENS, 0.4, 4, 500),
        burst_factor=1.0,
    )


def _strain(step: Result) -> float:
    """Over 1 if it is not held. A step is too short to judge its few longest prompts apart."""
    return max((1 - step.good / step.offered) / (1 - HELD_OVERALL), (step.gap_p99_ms or 0) / HELD_GAP_P99_MS)


def goodput_per_s(steps: list[Result]) -> float:
    """Interpolated between the last step that is held and the next."""
    if steps and _strain(steps[-1]) <= 1:
        return steps[-1].offered_per_s
    for held, missed in reversed(list(pairwise(steps))):
        if _strain(held) <= 1:
            share = (1 - _strain(held)) / (_strain(missed) - _strain(held))
            return held.offered_per_s + share * (missed.offered_per_s - held.offered_per_s)
    return 0.0


def predict(stairs: Stairs, fleet: Fleet, policy: str = "lanternfall+noise", replay: int = 0) -> list[Result]:
    """With simulated servers of the same profile in place of the engines.

    Each `replay` has the same requests, but other noise and other random choices in the cluster.
    """
    tallies = [ScoreCounters(0.0) for _ in stairs.rates_per_s]

    class ByStep(ScoreCounters):
        def count(
            self,
            verdict: Verdict,
            at_s: float,
            region: str,
            prompt_tokens: int,
            ttft_s: float | None,
            flex: bool = False,
        ) -> None:
            super().count(verdict, at_s, region, prompt_tokens, ttft_s, flex)
            tallies[stairs.step_at(at_s)].count(verdict, at_s, region, prompt_tokens, ttft_s, flex)

        def count_plan(self, at_s: float, *plan: Any) -> None:
            tallies[stairs.step_at(at_s)].count_plan(at_s, *plan)

    objectives = replace(fleet.objectives, admission_wait_ms=60_000)
    region = replace(fleet.regions[0], engines=(), max_pods=fleet.regions[0].pods)
    simulated = replace(fleet, regions=(region,), objectives=objectives)
    scenario = Scenario(simulated, stairs.seconds, lambda _: arrivals(stairs, fleet), tenants=(TENANT,))
    options = Options(warmup_s=0, seed=stairs.seed + replay, policy=policy, shed=0)
    Simulation(options, scenario=scenario, counters=ByStep(0.0)).run()
    return stairs.scored(tallies)


def scaled_to_overload(stairs: Stairs, fleet: Fleet) -> Stairs:
    """With its rates multiplied until, in the simulator, the last step is well past goodput."""
    low, high = 0.5 * fleet.regions[0].pods, 8.0 * fleet.regions[0].pods
    for _ in range(6):
        factor = (low * high) ** 0.5
        scaled = stairs._replace(rates_per_s=[factor * rate_per_s for rate_per_s in stairs.rates_per_s])
        top = predict(scaled, fleet)[-1]
        low, high = (factor, high) if top.good > _TOP_STEP_GOOD * top.offered else (low, factor)
    return scaled
