"""Least squares on relative error, with no coefficient below zero.

Relative, because timings span three orders of magnitude and the short ones decide most first tokens. Not below
zero, because the planner extrapolates, and would seek out any work that seemed to take negative time.
"""

import json
from collections.abc import Sequence
from itertools import combinations

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lanternfall.calibration.fit_hardware import ProfileSetting
from lanternfall.calibration.fit_points import Points
from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet_errors import InputError
from lanternfall.config.fleet_objectives import Objectives

FOLDS = 5
_POOR_ERROR_PCT = 15.0
_MIN_POSITIVE_MS = 1e-9  # For the coefficients that a profile divides by.
_POSITIVE = ("prefill_b_ms", "decode_d_ms")

Array = NDArray[np.float64]


class Fit(Struct, frozen=True):
    coefficients: dict[str, float]  # By their names in a profile.
    points: int
    held_out_mean_pct: float
    held_out_max_pct: float


def fit_phases(points: Points) -> dict[str, Fit]:
    fits = {}
    if points.prefill:
        work = [
            (p.batch * p.new_tokens, p.cached_tokens + p.new_tokens / 2, p.latency_ms) for p in points.prefill
        ]
        fits["prefill"] = _fit("prefill", "abc", [(1, new, new * seen, ms) for new, seen, ms in work])
    if points.decode:
        fits["decode"] = _fit(
            "decode", "def", [(1, p.batch, p.context_tokens, p.step_ms) for p in points.decode]
        )
    return fits


def cautions(fits: dict[str, Fit]) -> list[str]:
    said = [f"No {phase} timings were given." for phase in ("prefill", "decode") if phase not in fits]
    poor = [phase for phase, fit in fits.items() if fit.held_out_mean_pct > _POOR_ERROR_PCT]
    said += [f"The model fits {phase} poorly, so plans will mispredict it." for phase in poor]
    tpot_ms = Objectives().tpot_ms
    if "decode" in fits and fits["decode"].coefficients["decode_d_ms"] >= tpot_ms:
        said.append(f"A decode step is too slow for {tpot_ms:g} ms a token, so raise `objectives.tpot_ms`.")
    return said


def as_toml(name: str, fits: dict[str, Fit], settings: Sequence[ProfileSetting] = ()) -> str:
    lines = [f"[profiles.{name}]", *(f"# Caution: {caution}" for caution in cautions(fits))]
    for phase, fit in fits.items():
        errors = f"mean {fit.held_out_mean_pct:.1f}%, worst {fit.held_out_max_pct:.1f}%"
        lines.append(
            f"# {phase.capitalize()}: {fit.points} points. Held-out error ({FOLDS} folds): {errors}."
        )
        lines += [f"{key} = {value!r}" for key, value in fit.coefficients.items()]
    fitted = {key for fit in fits.values() for key in fit.coefficients}
    if settings:
        return "\n".join(
            [*lines, *(f"{key} = {json.dumps(value)}  # {source}" for key, value, source in settings)]
        )
    lines.append("# Timings say nothing of the rest. Set each that differs from its default:")
    lines += [
        f"# {key} = {getattr(Profile(), key)!r}" for key in Profile.__struct_fields__ if key not in fitted
    ]
    return "\n".join(lines)


def _fit(phase: str, letters: str, rows: list[tuple[int, float, float, float]]) -> Fit:
    """Each row is the three terms of the model, and then the time that they took."""
    table = np.array(rows, np.float64)
    terms = table[:, :3] / table[:, 3:]  # So that every row should come to 1.
    if len(rows) < FOLDS or np.linalg.matrix_rank(terms / terms.max(axis=0)) < 3:
        raise InputError(
            f"{phase} needs at least {FOLDS} timings, at sizes that vary enough to fit three terms"
        )
    # Repeats of one size share a fold, or each would be predicted from its own twin.
    sizes, size_of = np.unique(table[:, :3], axis=0, return_inverse=True)
    fold_of = np.random.default_rng(0).permutation(len(sizes))[size_of.ravel()] % FOLDS
    errors_pct = np.empty(len(rows))
    for fold in range(FOLDS):
        held = fold_of == fold
        errors_pct[held] = 100 * np.abs(terms[held] @ _solve(terms[~held]) - 1)
    values = {
        f"{phase}_{letter}_ms": float(f"{x:.4g}") for letter, x in zip(letters, _solve(terms), strict=True)
    }
    values |= {key: max(values[key], _MIN_POSITIVE_MS) for key in _POSITIVE if key in values}
    return Fit(values, len(rows), round(float(errors_pct.mean()), 2), round(float(errors_pct.max()), 2))


def _solve(terms: Array) -> Array:
    """Exact, by trying each of the seven sets of terms that might be the ones above zero."""
    scale, candidates = terms.max(axis=0), []
    for used in (list(used) for size in (1, 2, 3) for used in combinations(range(3), size)):
        solution = np.zeros(3)
        solution[used] = np.linalg.lstsq((terms / scale)[:, used], np.ones(len(terms)))[0] / scale[used]
        if (solution >= 0).all():
            candidates.append(solution)
    return min(candidates, key=lambda solution: float(np.square(terms @ solution - 1).sum()))
