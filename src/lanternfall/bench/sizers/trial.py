"""One sizer, with its settings, on one `day`: in the simulator, or in the fluid model that stands in for it."""

import dataclasses
import math
from collections.abc import Callable
from functools import cache
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.bench.options import Options, prepare, setting_of
from lanternfall.bench.score import HELD_IN_EACH_PART, HELD_OVERALL, Result, Tally
from lanternfall.bench.sizers import SIZERS
from lanternfall.bench.sizers.fluid import FluidFleet
from lanternfall.bench.workloads.chat import Rates
from lanternfall.bench.workloads.day import daily_rates
from lanternfall.bench.workloads.scenario import Setting
from lanternfall.controller.core import Controller
from lanternfall.controller.dpp import DriftPlusPenalty, Tuning
from lanternfall.controller.sizer import Sizer
from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet
from lanternfall.sim.cluster import Build
from lanternfall.world.cloud import Cloud
from lanternfall.world.events import MarketEvent

SAMPLE_S = 30


class Sample(Struct, array_like=True):
    """At the end of each `SAMPLE_S` of the measured time."""

    pods: list[int]  # Rented, by region.
    work_pods: float  # The mean since the last sample.


class Trial(Struct):
    variant: str
    options: Options
    fluid: bool
    held: bool
    good_share: float
    worst_minute_share: float
    usd: float
    good: float
    samples: list[Sample]
    result: Result | None = None  # The simulator's.

    @property
    def usd_per_million_good(self) -> float:
        return self.usd / max(self.good, 1) * 1e6


def parse_variant(variant: str) -> tuple[str, dict[str, float]]:
    """Such as `dpp,v=2` or `threshold,target=0.7,cool_down_s=300`."""
    name, *pairs = variant.split(",")
    if name not in SIZERS:
        raise InputError(f"a sizer must be one of {', '.join(SIZERS)}, not {name}")
    kind: Any = Tuning if name == "dpp" else SIZERS[name]
    known = {f.name for f in dataclasses.fields(kind)} - {"fleet"} if dataclasses.is_dataclass(kind) else set()
    try:
        settings = {key: float(value) for key, value in (pair.split("=") for pair in pairs)}
    except ValueError:
        raise InputError(f"{variant}: write each setting as name=number") from None
    if unknown := settings.keys() - known - ({"v"} if name == "dpp" else set()):
        raise InputError(f"{variant}: {name} has no setting {min(unknown)}")
    return name, settings


def controller_of(variant: str) -> Build:
    name, settings = parse_variant(variant)

    def sizer(fleet: Fleet) -> Sizer:
        if name != "dpp":
            kind: Callable[..., Sizer] = SIZERS[name]
            return kind(fleet, **settings)
        tuning = Tuning(**{key: value for key, value in settings.items() if key != "v"})
        sizing = replace(fleet.sizing, v=settings.get("v", fleet.sizing.v))
        return DriftPlusPenalty(replace(fleet, sizing=sizing), tuning)

    return lambda port, charter: Controller(port, charter, sizer(charter.fleet))


def fluid_trial(variant: str, options: Options) -> Trial:
    setting, scenario = setting_of(options), prepare(options)
    model = FluidFleet(scenario.fleet, _bursty(setting), controller_of(variant), options.seed)
    clock, first = model.cluster.clock, int(setting.warmup_s)
    for event in scenario.events:
        if isinstance(event, MarketEvent):
            clock.call_at(event.at_s, model.cloud.apply, event)
    clock.run_until(first)
    usd_before, samples = sum(model.cloud.bill_usd().values()), []
    for end in range(first + SAMPLE_S, int(setting.duration_s) + 1, SAMPLE_S):
        clock.run_until(end)
        work_pods = sum(second.work_pod_s for second in model.seconds[-SAMPLE_S:]) / SAMPLE_S
        samples.append(Sample(_rented(scenario.fleet, model.cloud), work_pods))
    seconds = model.seconds[first + 1 :]
    minutes = [seconds[n : n + 60] for n in range(0, len(seconds), 60)]
    worst = min(sum(s.good for s in minute) / sum(s.offered for s in minute) for minute in minutes)
    good = sum(second.good for second in seconds)
    share = good / sum(second.offered for second in seconds)
    held = share >= HELD_OVERALL and worst >= HELD_IN_EACH_PART
    usd = sum(model.cloud.bill_usd().values()) - usd_before
    return Trial(variant, options, True, held, share, worst, usd, good, samples)


def _rented(fleet: Fleet, cloud: Cloud) -> list[int]:
    regions = [instance.order.region for instance in cloud.listing().instances]
    return [regions.count(name) for name in fleet.region_named]


def _bursty(setting: Setting) -> Rates:
    """`day`'s rates, with about the bursts and the chance variation that its conversations add."""
    smooth = daily_rates(setting)

    @cache
    def factor(region: str, period: int) -> float:
        rng = setting.rng("fluid", region, period)
        chance = rng.gauss(0, 1 / math.sqrt(10 * smooth(region, 10 * period)))
        return max((1.21 if rng.random() < 1 / 8 else 0.97) + chance, 0.0)

    return lambda region, at_s: smooth(region, at_s) * factor(region, int(at_s // 10))
