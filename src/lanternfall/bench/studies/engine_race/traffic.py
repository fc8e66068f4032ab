"""`peak`'s conversations at a rate that rises in steps, and what the simulator makes of them.

Pauses are a tenth as long, so that conversations come back within the run. There are no bursts and no very long
replies, which would blur one step into the next. A conversation ends when it outgrows the engines' window.
"""

import dataclasses
from collections.abc import Iterator
from typing import Any, NamedTuple

from msgspec.structs import replace

from lanternfall.bench.limits import HELD_OVERALL
from lanternfall.bench.options import Options, setting_of
from lanternfall.bench.score import Books, Result, Tally, Verdict, score
from lanternfall.bench.simulated.run import Simulation
from lanternfall.bench.workloads.chat import conversations
from lanternfall.bench.workloads.peak import MEAN_REPLY_TOKENS, chat_mix
from lanternfall.bench.workloads.scenario import Arrival, Scenario, Shard, Thread, length_of
from lanternfall.bench.workloads.shapes import LogNormal
from lanternfall.model.fleet import Fleet

WINDOW_TOKENS = 16_384
TENANT = "default"
_MAX_PROMPT_TOKENS = 15_000  # The rest is for the reply and the template.
_CATALOGUE_SIZE = 0.01  # 50 system prompts and 10,000 documents.


class Stairs(NamedTuple):
    """The first step is the warm-up."""

    rates_per_s: list[float]
    step_s: float
    seed: int

    def step_at(self, at_s: float) -> int:
        return min(int(at_s / self.step_s), len(self.rates_per_s) - 1)

    @property
    def seconds(self) -> float:
        return self.step_s * len(self.rates_per_s)

    def scored(self, tallies: list[Tally]) -> list[Result]:
        return [score(tally, Books(), "live", self.step_s, 0) for tally in tallies[1:] if tally.cells]


def arrivals(stairs: Stairs, fleet: Fleet) -> Iterator[Arrival]:
    setting = setting_of(Options(warmup_s=0, seconds=stairs.seconds, seed=stairs.seed), fleet)
    setting = dataclasses.replace(setting, size=_CATALOGUE_SIZE)
    mix = dataclasses.replace(
        chat_mix(setting),
        think_s=LogNormal(16, 1.0, 1, 180),
        reply_tokens=LogNormal(MEAN_REPLY_TOKENS, 0.4, 4, 500),
        burst_factor=1.0,
    )
    lengths: dict[Thread, int] = {}
    for each in conversations(
        mix, lambda _, at_s: stairs.rates_per_s[stairs.step_at(at_s)], setting, Shard()
    ):
        tokens = length_of(each.context) + length_of(each.message)
        if thread := each.thread:
            if thread not in lengths:
                lengths[thread] = sum(length_of(message) + reply[2] for message, reply in thread.history)
            tokens += lengths[thread]
            lengths[thread] += length_of(each.message) + each.reply_tokens
        if tokens <= _MAX_PROMPT_TOKENS:
            each.tenant = TENANT
            yield each


def is_held(step: Result) -> bool:
    """A step is too short to judge its few longest prompts apart, so only the overall share counts."""
    return step.good >= HELD_OVERALL * step.offered


def goodput_per_s(steps: list[Result]) -> float:
    return max((step.offered_per_s for step in steps if is_held(step)), default=0.0)


def predict(stairs: Stairs, fleet: Fleet) -> list[Result]:
    """Our policy, with simulated servers of the same profile in place of the engines."""
    tallies = [Tally(0.0) for _ in stairs.rates_per_s]

    class ByStep(Tally):
        def count(
            self, verdict: Verdict, at_s: float, region: str, prompt_tokens: int, ttft_s: float | None
        ) -> None:
            super().count(verdict, at_s, region, prompt_tokens, ttft_s)
            tallies[stairs.step_at(at_s)].count(verdict, at_s, region, prompt_tokens, ttft_s)

        def count_plan(self, at_s: float, *plan: Any) -> None:
            tallies[stairs.step_at(at_s)].count_plan(at_s, *plan)

    simulated = replace(fleet, regions=(replace(fleet.regions[0], engines=()),))
    scenario = Scenario(simulated, stairs.seconds, lambda _: arrivals(stairs, fleet), tenants=(TENANT,))
    Simulation(Options(warmup_s=0, seed=stairs.seed), scenario=scenario, tally=ByStep(0.0)).run()
    return stairs.scored(tallies)
