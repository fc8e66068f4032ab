"""Compares `dpp` with one that keeps room only for the largest surge of the days before, in the fluid model.

    python -m lanternfall_lab.studies.sizing.learned_reserve day day day spikes leap leap

Each argument is the shape of one day. In `leap`, new conversations rise by `--leap` at once, from noon until three.
See journal/twelve-models-at-the-limit.md for why it is not the default.
"""

from functools import partial
from unittest.mock import patch

import typer

from lanternfall.config.fleet import Sizing
from lanternfall.controller.forecast import RiskHistory
from lanternfall_lab.options import Options
from lanternfall_lab.studies.sizing.trial import Trial, fluid_trial
from lanternfall_lab.workloads.demand import DEMAND_SHAPES, Levels
from lanternfall_lab.workloads.scenario import Setting


def _leaping(by_share: float, _: Setting) -> Levels:
    return lambda _region, hour: 0.5 * (1 + by_share * (12 <= hour < 15))


def learning_trial(options: Options, learned: float | None) -> tuple[Trial, float]:
    """Also returns the largest surge so far. With nothing learned yet, the whole reserve is kept."""
    largest = learned or 0.0

    def surge_share(risks: RiskHistory, sizing: Sizing, watched_s: float) -> float:
        nonlocal largest
        largest = max(largest, risks.largest_surge)
        return sizing.surge_share if learned is None else min(largest, sizing.surge_share)

    with patch.object(RiskHistory, "surge_share", surge_share):
        return fluid_trial("dpp", options), largest


def _figures(trial: Trial) -> str:
    verdict = "held" if trial.held else "not held"
    return f"${trial.usd_per_million_good:.0f}, worst minute {trial.worst_minute_share:.1%}, {verdict}"


def main(
    days: list[str], seed: int = 0, seconds: float = 3600, scale: float = 0.025, leap: float = 0.4
) -> None:
    learned = None
    shapes = DEMAND_SHAPES | {"leap": partial(_leaping, leap)}
    for number, shape in enumerate(days, seed):
        options = Options(
            fleet="servers-tiered", scale=scale, workload="day", seconds=seconds, warmup_s=300, seed=number
        )
        with patch.dict(DEMAND_SHAPES, day=shapes[shape]):
            usual = fluid_trial("dpp", options)
            learning, learned = learning_trial(options, learned)
        both = f"default {_figures(usual)}; learning {_figures(learning)}"
        print(f"{shape} {number}: {both}; largest surge {learned:.0%}", flush=True)


if __name__ == "__main__":
    typer.run(main)
