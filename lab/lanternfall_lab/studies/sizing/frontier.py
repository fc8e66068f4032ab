"""Runs several sizers through the same days, and sets them beside the hindsight bound.

A few large reclaims decide whether a day is held, so one seed says little, and a setting is judged on many. A
simulated day takes most of an hour of CPU, so each trial is kept as a file, and one that is there is not run
again.
"""

import logging
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.errors import InputError
from lanternfall.runtime.process import write_atomically
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sizers.hindsight import hindsight_usd
from lanternfall_lab.studies.sizing.trial import SAMPLE_S, Trial, fluid_trial, settings_of, simulated_trial
from lanternfall_lab.workloads.demand import DEMAND_SHAPES

_REVERSAL_SAMPLES = 10
_HINDSIGHT_UTILISATION = 0.96


@dataclass(frozen=True)
class Point:
    """One sizer with its settings, on every seed."""

    trials: list[Trial]

    @property
    def variant(self) -> str:
        return self.trials[0].variant

    @property
    def usd_per_million_good(self) -> float:
        return fmean(trial.usd_per_million_good for trial in self.trials)

    @property
    def good_share(self) -> float:
        return fmean(trial.good_share for trial in self.trials)

    @property
    def days_held(self) -> int:
        return sum(trial.held for trial in self.trials)


class Bounds(Struct):
    """Dollars per million good requests, for the work that the cheapest trial to hold the load really did."""

    clairvoyant: float
    with_reserve: float  # Knows prices and demand, but must be ready to lose any region's spot pods.


def run_trials(
    variants: Sequence[str], options: Options, seeds: int, folder: Path, fluid: bool, jobs: int
) -> list[Point]:
    """On that many seeds, from the one in `options`."""
    for variant in variants:
        settings_of(variant)
    prepare(options)  # So that a bad option is reported once, before anything starts.
    if options.workload not in DEMAND_SHAPES:
        raise InputError(f"--workload must be one of {', '.join(DEMAND_SHAPES)}, not {options.workload}")
    if (options.seconds or 0) % SAMPLE_S:  # Hindsight would pay for a shorter day than the trials did.
        raise InputError(f"--seconds must be a multiple of {SAMPLE_S}, the time between samples")
    folder.mkdir(parents=True, exist_ok=True)
    runs = [replace(options, sizer=v, seed=options.seed + n) for v in variants for n in range(seeds)]
    with ProcessPoolExecutor(jobs) as pool:
        trials = list(pool.map(partial(_run_or_load, folder, fluid), runs))
    return [Point(trials[n : n + seeds]) for n in range(0, len(trials), seeds)]


def mean_bounds(points: Sequence[Point], jobs: int) -> Bounds:
    with ProcessPoolExecutor(jobs) as pool:
        each = list(pool.map(bounds_for, zip(*(point.trials for point in points), strict=True)))
    return Bounds(fmean(b.clairvoyant for b in each), fmean(b.with_reserve for b in each))


def bounds_for(trials: Sequence[Trial]) -> Bounds:
    """For trials of one seed."""
    best = min(trials, key=lambda trial: (not trial.held, trial.usd_per_million_good))
    scenario = prepare(best.options)
    needed_pods = [sample.work_pods / _HINDSIGHT_UTILISATION for sample in best.samples]
    solve = partial(hindsight_usd, scenario.fleet, scenario.events, best.options.measure_from_s, SAMPLE_S)
    return Bounds(*(solve(needed_pods, reserve=reserve) / best.good * 1e6 for reserve in (False, True)))


def reversals(trial: Trial) -> int:
    """How often a region grew within five minutes of shrinking, or the reverse. Preemptions count too."""
    count = 0
    for pods in zip(*(sample.pods for sample in trial.samples), strict=True):
        changes = [(n, after > before) for n, (before, after) in enumerate(pairwise(pods)) if after != before]
        count += sum(a[1] != b[1] and b[0] - a[0] <= _REVERSAL_SAMPLES for a, b in pairwise(changes))
    return count


def _run_or_load(folder: Path, fluid: bool, options: Options) -> Trial:
    name = f"{options.sizer}.{options.seed}"
    path = folder / f"{name}.json"
    if path.exists():
        trial = msgspec.json.decode(path.read_bytes(), type=Trial)
        if (trial.options, trial.fluid) != (options, fluid):
            raise InputError(f"{path} was run with other options; choose another --out")
        return trial
    logging.basicConfig(filename=folder / f"{name}.log", filemode="w", level=logging.INFO, force=True)
    trial = (fluid_trial if fluid else simulated_trial)(options.sizer, options)
    write_atomically(path, msgspec.json.encode(trial))
    return trial
