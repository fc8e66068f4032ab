"""Prints the share missed with other weights of the dealer, on other mixes of models, in the fluid model.

    python -m lanternfall_lab.studies.sizing.dealing_mixes

The fluid model has no queues inside a pool, so it shows only what dealing itself loses. See
journal/twelve-models-at-the-limit.md.
"""

from functools import partial
from statistics import fmean
from unittest.mock import patch

import numpy as np
import typer

from lanternfall.controller.sharing import Weights
from lanternfall_lab.options import Options
from lanternfall_lab.studies.sizing.trial import fluid_trial
from lanternfall_lab.workloads import senders
from lanternfall_lab.workloads.scenario import Setting

# The exponent of the models' power law, and the seconds between one model's bursts.
MIXES = {"target": (1.5, 900.0), "flat": (0.5, 900.0), "steep": (2.5, 900.0), "bursty": (1.5, 200.0)}
WEIGHTS = {
    "default": Weights(),
    "fewer pools": Weights(pool_cache_lanes=4.0),
    "more pools": Weights(pool_cache_lanes=1.0),
    "more spare lanes": Weights(spare_lanes=3.0),
    "cheaper changes": Weights(change=0.06, resize=0.11),
    "dearer changes": Weights(change=0.24, resize=0.44),
}


def _shares(exponent: float, setting: Setting) -> senders.ModelShares:
    shares = senders.ModelShares(setting)
    shares._weights = np.arange(1.0, senders.MODELS + 1) ** -exponent
    return shares


def missed_share(options: Options, weights: Weights, exponent: float, between_bursts_s: float) -> float:
    with (
        patch("lanternfall.controller.controller.Weights", lambda: weights),
        patch("lanternfall_lab.studies.sizing.trial.ModelShares", partial(_shares, exponent)),
        patch.object(senders, "_SECONDS_BETWEEN_BURSTS", between_bursts_s),
    ):
        return 1 - fluid_trial("fixed", options).good_share


def main(load: float = 0.95, seed: int = 0, seeds: int = 3, only: str = "") -> None:
    usual = partial(Options, fleet="servers-tiered", scale=0.025, workload="target", models=12, load=load)
    runs = [usual(warmup_s=180, seconds=600, seed=seed + number) for number in range(seeds)]
    for name, weights in WEIGHTS.items():
        if name in only or not only:
            means = {
                mix: fmean(missed_share(run, weights, *shape) for run in runs) for mix, shape in MIXES.items()
            }
            print(f"{name}:", ", ".join(f"{mix} {mean:.2%}" for mix, mean in means.items()), flush=True)


if __name__ == "__main__":
    typer.run(main)
