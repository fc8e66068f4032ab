"""Fits a pod's profile to measurements of a real engine.

Timings give the cost model's coefficients, by least squares. The error is relative, because timings span three
orders of magnitude and the short ones decide most requests' TTFT. No coefficient may be below zero, because the
planner extrapolates, and would seek out any work that seemed to take negative time.

Timings do not give memory, fabric or price. A profile's defaults are a 72-GPU rack's, so one that left these out
would promise eighteen lanes and terabytes. Each setting says whether it was reported, measured, given or
assumed.
"""

import asyncio
import csv
import json
import math
import statistics
import time
from array import array
from collections.abc import Sequence
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from itertools import chain, combinations
from pathlib import Path
from random import Random
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct
from numpy.typing import NDArray

from lanternfall.config.cost_model import Profile
from lanternfall.config.engines import without_v1
from lanternfall.config.errors import InputError
from lanternfall.config.objectives import Objectives
from lanternfall.engine.backends import client_for
from lanternfall.engine.remote.client import EngineClient, Generation
from lanternfall.engine.remote.errors import EngineError
from lanternfall.engine.remote.leases import LEASE_S, Handoff
from lanternfall.protocol.sampling import Sampling
from lanternfall.protocol.tokens import BLOCK_TOKENS

_ASSUMED_KV_BYTES_PER_TOKEN = 131_072  # Llama-3.1-8B in 16 bits.
_ASSUMED_FABRIC_BYTES_PER_S = 1.25e9
_ASSUMED_USD_PER_HOUR = 1.0
_TRANSFERS = 5
_REQUEST_ROUNDS, _REQUESTS_A_ROUND = 5, 6
_MAX_TRANSFER_S = 60.0
_SALT = b"calibrate"

AtLeastOne = Annotated[float, Meta(ge=1, le=1e12)]
Milliseconds = Annotated[float, Meta(ge=1e-6, le=1e12)]


class PrefillPoint(Struct, frozen=True, kw_only=True):
    batch: AtLeastOne = 1
    new_tokens: AtLeastOne  # For each request.
    cached_tokens: Annotated[float, Meta(ge=0, le=1e12)] = 0  # For each request.
    latency_ms: Milliseconds


class DecodePoint(Struct, frozen=True, kw_only=True):
    batch: AtLeastOne
    context_tokens: AtLeastOne  # Summed over the batch.
    step_ms: Milliseconds


@dataclass
class Points:
    prefill: list[PrefillPoint] = field(default_factory=list)
    decode: list[DecodePoint] = field(default_factory=list)

    def save(self, directory: Path) -> None:
        try:
            directory.mkdir(parents=True, exist_ok=True)
            for name, kind, points in (
                ("prefill", PrefillPoint, self.prefill),
                ("decode", DecodePoint, self.decode),
            ):
                with (directory / f"{name}_points.csv").open("w", newline="") as file:
                    csv.writer(file).writerows(
                        [kind.__struct_fields__, *map(msgspec.structs.astuple, points)]
                    )
        except OSError as error:
            raise InputError(f"--save {directory}: {error.strerror}") from None


def read_points(paths: Sequence[Path], config: str | None) -> Points:
    """A file's columns say which phase it times. A directory stands for its `*_points.csv`."""
    by_config: dict[str, Points] = {}
    for path in paths:
        for file in sorted(path.glob("*_points.csv")) if path.is_dir() else [path]:
            _read(file, by_config)
    if not by_config:
        raise InputError(f"no timings are in {', '.join(map(str, paths))}")
    if config is None and len(by_config) == 1:
        return by_config.popitem()[1]
    if config not in by_config:
        raise InputError(f"--config must be one of {', '.join(sorted(by_config)) or 'none: leave it out'}")
    return by_config[config]


def _read(path: Path, by_config: dict[str, Points]) -> None:
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            header = file.readline()
            delimiter = max(",;\t", key=header.count)
            rows = csv.DictReader(
                chain([header], file), delimiter=delimiter, skipinitialspace=True, restkey="surplus"
            )
            rows.fieldnames = ["_".join(name.lower().split()) for name in rows.fieldnames or ()]
            if not {"latency_ms", "step_ms"} & set(rows.fieldnames):
                raise InputError(f"{path} needs a column `latency_ms` (prefill) or `step_ms` (decode)")
            for row in (row for row in rows if any(row.values())):
                points = by_config.setdefault(row.get("config") or "", Points())
                if "latency_ms" in row:
                    points.prefill.append(msgspec.convert(row, PrefillPoint, strict=False))
                else:
                    points.decode.append(msgspec.convert(row, DecodePoint, strict=False))
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise InputError(f"{path} is not UTF-8") from None
    except (msgspec.ValidationError, csv.Error) as error:
        raise InputError(f"{path}, line {rows.line_num}: {error}") from None


class ProfileSetting(NamedTuple):
    key: str
    value: str | float
    source: str


async def describe(
    url: str,
    peer_url: str | None,
    key: str | None,
    max_context: int,
    kv_bytes_per_token: int | None,
    usd_per_hour: float | None,
    within_s: float = 600.0,
) -> list[ProfileSetting]:
    """The settings that timings cannot give. Empty if the engine's metrics lack the size of its KV cache."""
    async with aclosing(client_for(without_v1(url), key)) as engine:
        metrics = await engine.stats()
        if not (tokens := metrics.capacity_tokens):
            if peer_url or kv_bytes_per_token or usd_per_hour:
                raise InputError(f"--engine {url} does not report the size of its KV cache, as vLLM does")
            return []
        if kv_bytes_per_token:
            token_bytes, source = kv_bytes_per_token, "Given."
        elif metrics.capacity_bytes:
            token_bytes, source = max(metrics.capacity_bytes // tokens, 1), "Reported by the engine."
        else:
            token_bytes = _ASSUMED_KV_BYTES_PER_TOKEN
            source = "Assumed. Plans use only its ratios to `memory_bytes` and `fabric_bytes_per_s`."
        fabric = _ASSUMED_FABRIC_BYTES_PER_S, "Assumed: 10 Gb/s. Give --peer to measure it."
        if peer_url:
            async with aclosing(client_for(without_v1(peer_url), key)) as peer:
                tokens_per_s = await _time_transfers(peer, engine, max_context, within_s / 2)
            if tokens_per_s:
                fabric = (
                    float(f"{tokens_per_s * token_bytes:.3g}"),
                    "Measured, with the request's own overhead.",
                )
        request_ms = (
            await _time_request_ms(engine, max_context // 2, within_s / 2)
            if metrics.caches_prefixes
            else None
        )
    basis = "Assumed" if request_ms is None else "Measured"
    price = (
        (usd_per_hour, "Given.") if usd_per_hour else (_ASSUMED_USD_PER_HOUR, "Assumed. See --usd-per-hour.")
    )
    return [
        ProfileSetting("engine", "server", "A stock engine."),
        ProfileSetting("lanes", 1, "It runs one batch at a time."),
        ProfileSetting("kv_bytes_per_token", token_bytes, source),
        ProfileSetting(
            "memory_bytes", tokens * token_bytes, f"The engine reports room for {tokens:,} tokens."
        ),
        ProfileSetting("fabric_bytes_per_s", *fabric),
        ProfileSetting(
            "request_ms", request_ms or 0.0, f"{basis}: how long a running stream waits for one more request."
        ),
        ProfileSetting("on_demand_usd_per_hour", *price),
        ProfileSetting("spot_usd_per_hour", *price),
    ]


async def _time_request_ms(engine: EngineClient, prompt_tokens: int, within_s: float) -> float | None:
    """Times a stream alone, and then beside one-token requests on a cached prompt, like prefill chunks.

    A request's own latency would not do. With cores to spare, an engine parses one while it runs the others.
    """
    rng, tokens, costs_s = Random(), 0, []

    def fresh(length: int) -> bytes:
        return array("I", rng.choices(range(100, 1000), k=length)).tobytes()

    async def follow(generation: Generation) -> None:
        nonlocal tokens
        async with aclosing(engine.generate(generation)) as outputs:
            async for output in outputs:
                tokens += len(output.tokens)

    async def next_token(stream: asyncio.Task[None]) -> tuple[float, int]:
        seen = tokens
        while tokens == seen and not stream.done():
            await asyncio.sleep(0.001)
        return time.monotonic(), tokens

    async def time_rounds() -> None:
        await engine.check()
        # One token past a block, so that there is next to nothing to compute.
        prompt = fresh(min(prompt_tokens, engine.window_tokens // 2) // BLOCK_TOKENS * BLOCK_TOKENS + 1)
        await engine.prefill(prompt, _SALT)
        greedy = Sampling(seed=0, temperature=0)
        stream = asyncio.create_task(
            follow(Generation(fresh(8), _SALT, engine.window_tokens // 2, True, greedy))
        )
        try:
            for _ in range(_REQUEST_ROUNDS):
                start_s, start = await next_token(stream)
                for _ in range(2 * _REQUESTS_A_ROUND):
                    alone_s, alone = await next_token(stream)
                for _ in range(_REQUESTS_A_ROUND):
                    await engine.prefill(prompt, _SALT)
                end_s, end = await next_token(stream)
                if stream.done():
                    stream.result()
                    break
                step_s = (alone_s - start_s) / (alone - start)
                costs_s.append((end_s - alone_s - (end - alone) * step_s) / _REQUESTS_A_ROUND)
        finally:
            stream.cancel()
            await asyncio.gather(stream, return_exceptions=True)

    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(time_rounds(), within_s)
    except EngineError as error:
        raise InputError(f"--engine {engine.url}: {error}") from None
    return round(1000 * max(statistics.median(costs_s), 0.0), 1) if costs_s else None


async def _time_transfers(
    sender: EngineClient, receiver: EngineClient, max_context: int, within_s: float
) -> float | None:
    """In tokens a second. The first transfer also pays for the engines' handshake, so the median counts."""
    rng, rates = Random(), list[float]()

    async def time_each() -> None:
        await sender.check()
        await receiver.check()
        tokens = min(max_context, sender.window_tokens, receiver.window_tokens) - 1
        for _ in range(_TRANSFERS):
            prompt = array("I", rng.choices(range(100, 1000), k=tokens)).tobytes()
            if not (params := (await sender.prefill(prompt, _SALT, export=True)).transfer_params):
                raise InputError(f"--peer {sender.url} has no KV connector")
            started_s = time.monotonic()
            try:
                async with asyncio.timeout(_MAX_TRANSFER_S):
                    await receiver.prefill(prompt, _SALT, fetch=Handoff(params, time.monotonic(), LEASE_S))
            except TimeoutError:
                raise EngineError(f"its KV cache did not arrive in {_MAX_TRANSFER_S:.0f} s") from None
            rates.append(tokens / (time.monotonic() - started_s))

    try:
        with suppress(TimeoutError):
            await asyncio.wait_for(time_each(), within_s)
    except EngineError as error:
        raise InputError(f"--peer {sender.url}: {error}") from None
    return statistics.median_high(rates) if rates else None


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


def fit_roughly_if_need_be(points: Points) -> dict[str, Fit]:
    """As `fit_phases`, but a phase whose timings are too few for three terms gets a line through the outer two."""
    prefills = [(each.new_tokens, each.latency_ms) for each in points.prefill]
    steps = [(each.batch, each.step_ms) for each in points.decode]
    token_ms = _slope(prefills) or max(prefills)[1] / max(prefills)[0]
    rough = {
        "prefill": (
            Points(prefill=points.prefill),
            "abc",
            max(min(prefills)[1] - token_ms * min(prefills)[0], 0),
            token_ms,
        ),
        "decode": (Points(decode=points.decode), "def", min(steps)[1], _slope(steps)),
    }
    fits: dict[str, Fit] = {}
    for phase, (own, letters, *values) in rough.items():
        try:
            fits |= fit_phases(own)
        except InputError:
            named = {
                f"{phase}_{letter}_ms": round(x, 4) for letter, x in zip(letters, [*values, 0.0], strict=True)
            }
            fits[phase] = Fit(named, len(own.prefill) + len(own.decode), math.inf, math.inf)
    return fits


def _slope(timings: list[tuple[float, float]]) -> float:
    (small, small_ms), (large, large_ms) = min(timings), max(timings)
    return max((large_ms - small_ms) / (large - small), 0.0) if large > small else 0.0


def cautions(fits: dict[str, Fit]) -> list[str]:
    warnings = [f"No {phase} timings were given." for phase in ("prefill", "decode") if phase not in fits]
    poor = [phase for phase, fit in fits.items() if fit.held_out_mean_pct > _POOR_ERROR_PCT]
    warnings += [f"The model fits {phase} poorly, so plans will mispredict it." for phase in poor]
    tpot_ms = Objectives().tpot_ms
    if "decode" in fits and fits["decode"].coefficients["decode_d_ms"] >= tpot_ms:
        warnings.append(
            f"A decode step is too slow for {tpot_ms:g} ms a token, so raise `objectives.tpot_ms`."
        )
    return warnings


def as_toml(name: str, fits: dict[str, Fit], settings: Sequence[ProfileSetting] = ()) -> str:
    lines = [f"[profiles.{name}]", *(f"# Caution: {caution}" for caution in cautions(fits))]
    for phase, fit in fits.items():
        errors = f"mean {fit.held_out_mean_pct:.1f}%, worst {fit.held_out_max_pct:.1f}%"
        errors = errors if fit.held_out_mean_pct < math.inf else "not known"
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
    terms = table[:, :3] / table[:, 3:]  # A perfect fit then gives 1 for every row, so errors are relative.
    if len(rows) < FOLDS or np.linalg.matrix_rank(terms / terms.max(axis=0)) < 3:
        raise InputError(
            f"{phase} needs at least {FOLDS} timings, at sizes that vary enough to fit three terms"
        )
    # Repeats of one size share a fold, or each would be predicted from a copy of itself.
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
    """Non-negative least squares, solved exactly by trying all seven sets of terms that might be positive."""
    scale, candidates = terms.max(axis=0), []
    for used in (list(used) for size in (1, 2, 3) for used in combinations(range(3), size)):
        solution = np.zeros(3)
        solution[used] = np.linalg.lstsq((terms / scale)[:, used], np.ones(len(terms)))[0] / scale[used]
        if (solution >= 0).all():
            candidates.append(solution)
    return min(candidates, key=lambda solution: float(np.square(terms @ solution - 1).sum()))
