"""One sizer, with its settings, on one `day`: in the simulator, or in the fluid model."""

import logging
import math
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.controller.controller import Controller
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.cores import controller_for, parse_sizer, tuned
from lanternfall_lab.emulation.cloud import Cloud
from lanternfall_lab.emulation.events import MarketEvent
from lanternfall_lab.limits import HELD_IN_EACH_PART, HELD_OVERALL
from lanternfall_lab.options import Options, prepare, setting_of
from lanternfall_lab.score import Result, ScoreCounters
from lanternfall_lab.sim.cluster import Build
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.sizers.foresight import SETTINGS, Foresight
from lanternfall_lab.studies.sizing.fluid import FluidFleet, serving_of
from lanternfall_lab.workloads.chat import Rates
from lanternfall_lab.workloads.demand import DEMAND_SHAPES, Shape, rates_of
from lanternfall_lab.workloads.peak import chat_mix
from lanternfall_lab.workloads.scenario import Setting
from lanternfall_lab.workloads.senders import ModelShares
from lanternfall_lab.workloads.target_traffic import REQUESTS_PER_S
from lanternfall_lab.workloads.weather import skewed_rates

_log = logging.getLogger(__name__)

SAMPLE_S = 30
_BURST_S = 10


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


def settings_of(variant: str) -> dict[str, float]:
    """A trial may also name `foresight`, which takes the settings of `dpp`."""
    name, comma, settings = variant.partition(",")
    return parse_sizer(("dpp" if name == "foresight" else name) + comma + settings)[1]


def _controller(variant: str, options: Options, starts_s: float) -> Build:
    """`starts_s` is how long after the controllers the workload starts."""
    if variant.partition(",")[0] != "foresight":
        return controller_for(variant)
    scenario, settings = prepare(options), SETTINGS | settings_of(variant)
    rates = _arriving(DEMAND_SHAPES[options.workload or "day"], setting_of(options, scenario.fleet))

    def build(io: NodeIO, config: ClusterConfig) -> Controller:
        fleet, tuning = tuned(config.fleet, settings)
        zero_s = io.now_s() + starts_s  # Each node's clock has an origin of its own.
        sizer = Foresight(fleet, tuning, rates, scenario.events, lambda: max(io.now_s() - zero_s, 0.0))
        return Controller(io, config, sizer)

    return build


def simulated_trial(variant: str, options: Options) -> Trial:
    simulation = Simulation(options, controller=_controller(variant, options, READY_S))
    fleet, world = simulation.scenario.fleet, simulation.world
    samples: list[Sample] = []
    busy_s = 0.0

    def sample(at_s: float, counters: ScoreCounters) -> None:
        nonlocal busy_s
        measured_s = int(at_s - options.measure_from_s)
        if measured_s % SAMPLE_S or at_s > simulation.scenario.duration_s:
            return
        lane_s, before_s = world.lane_s(), busy_s
        busy_s = lane_s["prefill"] + lane_s["decode"]
        now = Sample(
            _rented(fleet, world.cloud), (busy_s - before_s) / SAMPLE_S / fleet.default_profile.lanes
        )
        _log.info("%s at %d s: %s, %s", variant, at_s, now, counters.verdicts)
        if measured_s > 0:
            samples.append(now)

    result = simulation.run(sample)
    share, worst = result.good / result.offered, min(result.good_by_minute.values())
    return Trial(variant, options, False, result.held, share, worst, result.usd, result.good, samples, result)


def fluid_trial(variant: str, options: Options) -> Trial:
    scenario = prepare(options)
    setting = setting_of(options, scenario.fleet)
    fleet = replace(scenario.fleet, controllers=1)
    if options.workload == "target":
        rates = skewed_rates(setting, REQUESTS_PER_S)
    else:
        rates = _arriving(DEMAND_SHAPES[options.workload or "day"], setting)
    model = FluidFleet(fleet, rates, _controller(variant, options, 0.0), options.seed, serving_of(fleet))
    if len(fleet.model_named) > 1:
        model.shares = partial(ModelShares(setting).by_name, list(fleet.model_named))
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
    seconds = model.seconds[first : int(setting.duration_s)]
    minutes = [seconds[n : n + 60] for n in range(0, len(seconds), 60)]
    worst = min(sum(s.good for s in minute) / sum(s.offered for s in minute) for minute in minutes)
    good = sum(second.good for second in seconds)
    share = good / sum(second.offered for second in seconds)
    parts = [[second.by_model[name] for second in seconds] for name in fleet.model_named]
    worst_model = min(sum(s.good for s in part) / sum(s.offered for s in part) for part in parts)
    held = share >= HELD_OVERALL and min(worst, worst_model) >= HELD_IN_EACH_PART
    usd = sum(model.cloud.bill_usd().values()) - usd_before
    return Trial(variant, options, True, held, share, worst, usd, good, samples)


def _rented(fleet: Fleet, cloud: Cloud) -> list[int]:
    regions = [instance.order.region for instance in cloud.listing().instances]
    return [regions.count(name) for name in fleet.region_named]


def _arriving(shape: Shape, setting: Setting) -> Rates:
    """The requests that a shape's conversations bring: follow-ups lag behind it, and there are bursts."""
    wanted, mix = rates_of(shape, setting), chat_mix(setting)
    odds, gain = mix.follow_up_odds, 1 - math.exp(-_BURST_S / mix.think_s.mean)
    rates: dict[str, list[float]] = {}
    for region in setting.fleet.region_named:
        rng, follow_ups = setting.rng("fluid", region), odds * wanted(region, 0)
        rates[region] = []
        for period in range(int(setting.duration_s // _BURST_S) + 1):
            rate = (1 - odds) * wanted(region, period * _BURST_S) + follow_ups
            follow_ups += gain * (odds * rate - follow_ups)
            chance = rng.gauss(0, 1 / math.sqrt(_BURST_S * rate))
            rates[region].append(rate * max((1.21 if rng.random() < 1 / 8 else 0.97) + chance, 0.0))
    return lambda region, at_s: rates[region][min(int(at_s // _BURST_S), len(rates[region]) - 1)]
