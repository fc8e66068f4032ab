"""Runs several sizers through the same `day`, and sets them beside the hindsight bound.

A simulated day takes most of an hour of CPU, so each trial is kept as a file, and one that is there is not
run again.
"""

import logging
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.bench.options import Options, prepare
from lanternfall.bench.sizers import parse_sizer
from lanternfall.bench.sizers.hindsight import hindsight_usd
from lanternfall.bench.sizers.trial import SAMPLE_S, Trial, fluid_trial, simulated_trial
from lanternfall.controller.dpp import Tuning
from lanternfall.model.errors import InputError
from lanternfall.runtime.files import write_atomically

_REVERSAL_SAMPLES = 10


class Bounds(Struct):
    """Dollars per million good requests, for the work that the cheapest trial to hold the load really did."""

    clairvoyant: float
    with_reserve: float  # Knows prices and demand, but must be ready to lose any region's spot pods.


def run_trials(
    variants: Sequence[str], options: Options, folder: Path, fluid: bool, jobs: int
) -> list[Trial]:
    for variant in variants:
        parse_sizer(variant)
    prepare(options)  # So that a bad option is reported once, before anything starts.
    if (options.seconds or 0) % SAMPLE_S:  # Hindsight would pay for a shorter day than the trials did.
        raise InputError(f"--seconds must be a multiple of {SAMPLE_S}, the time between samples")
    folder.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(jobs) as pool:
        return list(pool.map(partial(_run_or_load, options, folder, fluid), variants))


def bounds_for(trials: Sequence[Trial]) -> Bounds:
    best = min(trials, key=lambda trial: (not trial.held, trial.usd_per_million_good))
    scenario = prepare(best.options)
    needed_pods = [sample.work_pods / Tuning.usable for sample in best.samples]
    solve = partial(hindsight_usd, scenario.fleet, scenario.events, best.options.measure_from_s, SAMPLE_S)
    return Bounds(*(solve(needed_pods, reserve=reserve) / best.good * 1e6 for reserve in (False, True)))


def reversals(trial: Trial) -> int:
    """How often a region grew within five minutes of shrinking, or the reverse. Preemptions count too."""
    count = 0
    for pods in zip(*(sample.pods for sample in trial.samples), strict=True):
        changes = [(n, after > before) for n, (before, after) in enumerate(pairwise(pods)) if after != before]
        count += sum(a[1] != b[1] and b[0] - a[0] <= _REVERSAL_SAMPLES for a, b in pairwise(changes))
    return count


def _run_or_load(options: Options, folder: Path, fluid: bool, variant: str) -> Trial:
    path = folder / f"{variant}.json"
    if path.exists():
        trial = msgspec.json.decode(path.read_bytes(), type=Trial)
        if (trial.options, trial.fluid) != (options, fluid):
            raise InputError(f"{path} was run with other options; choose another --out")
        return trial
    logging.basicConfig(filename=folder / f"{variant}.log", filemode="w", level=logging.INFO, force=True)
    trial = (fluid_trial if fluid else simulated_trial)(variant, options)
    write_atomically(path, msgspec.json.encode(trial))
    return trial
