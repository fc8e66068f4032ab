"""What describes a run, live or simulated. Equal options give equal traffic."""

import math
from dataclasses import replace
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import DERIVED, load_fleet, with_models, with_shed
from lanternfall.config.tenants import Tenant
from lanternfall_lab.emulation.market import MEDIAN_PREEMPTIONS_PER_POD_HOUR
from lanternfall_lab.workloads import WORKLOADS
from lanternfall_lab.workloads.drill import Phase, drill, in_turn
from lanternfall_lab.workloads.peak import REUSABLE_RANGE
from lanternfall_lab.workloads.scenario import Scenario, Setting
from lanternfall_lab.workloads.traces import read_events, replay

_FULL_SIZE_PODS = 480
_SERVERS_A_RACK = 18
# The rates of these fleets follow the scale, however their pods are rounded.
_FULL_SIZE_FLEETS = ("lanternfall", "small-kv", *DERIVED)
_DEFAULT_WARMUP_S = 20.0
_DEFAULT_SECONDS = 60.0
CACHE_DOMAIN = "bench"


class Options(Struct, frozen=True, kw_only=True):
    fleet: str = "laptop"
    scale: float = 1.0
    workload: str | None = None  # `peak`, if there is no trace either.
    seconds: float | None = None  # After the warm-up. By default a minute, or the whole trace.
    warmup_s: float | None = None  # By default 20, or none for a trace.
    load: float = 1.0
    reusable: float = 0.7
    preemptions_per_pod_hour: float = MEDIAN_PREEMPTIONS_PER_POD_HOUR  # Where there is a spot market.
    trace: str | None = None
    speedup: float = 1.0
    # This and autoscaling (`sizer`) are off by default. `cli/options.py` says what each gains, and when to use it.
    smear_s: float = 0.0
    spread: bool = True
    events: str | None = None
    policy: str = "lanternfall"
    sizer: str = "fixed"
    seed: int = 0
    shed: float | None = None  # By default, as the fleet file says.
    models: int | None = None
    phases: tuple[tuple[str, float], ...] = ()  # Of a drill, after the scored time: names and seconds.

    @property
    def measure_from_s(self) -> float:
        if self.warmup_s is not None:
            return self.warmup_s
        return 0.0 if self.trace else _DEFAULT_WARMUP_S


def prepare(options: Options, fleet: Fleet | None = None) -> Scenario:
    """The scenario, with its events in order and its tenants in its fleet.

    `fleet` stands in for the one that the options name.
    """
    _validate(options)
    fleet = fleet or with_models(load_fleet(options.fleet, options.scale), options.models)
    scenario = _replay(options, options.trace, fleet) if options.trace else _built_in(options, fleet)
    events = list(scenario.events)
    if options.events:
        events += read_events(Path(options.events), scenario.fleet)
    tenants = {tenant.name: tenant for tenant in scenario.fleet.tenants}
    for name in scenario.tenants:
        tenants[name] = msgspec.structs.replace(
            tenants.get(name, Tenant(name=name)), cache_domain=CACHE_DOMAIN
        )
    fleet = msgspec.structs.replace(scenario.fleet, tenants=tuple(tenants.values()))
    fleet = with_shed(fleet, options.shed)
    return replace(scenario, fleet=fleet, events=sorted(events, key=lambda event: event.at_s))


def setting_of(options: Options, fleet: Fleet) -> Setting:
    pods: float = sum(region.pods for region in fleet.regions)
    if fleet.default_profile.engine == "server":
        pods /= _SERVERS_A_RACK
    return Setting(
        fleet=fleet,
        size=fleet.scale if fleet.name in _FULL_SIZE_FLEETS else pods / _FULL_SIZE_PODS,
        load=options.load,
        warmup_s=options.measure_from_s,
        seconds=options.seconds or _DEFAULT_SECONDS,
        seed=options.seed,
        reusable=options.reusable,
        preemptions_per_pod_hour=options.preemptions_per_pod_hour,
    )


def phases_of(options: Options) -> list[Phase]:
    """All of a drill's, from its start."""
    return in_turn([("warm-up", options.measure_from_s), ("scored", options.seconds or 0), *options.phases])


def _built_in(options: Options, fleet: Fleet) -> Scenario:
    if options.phases:
        return drill(setting_of(options, fleet), options.phases, options.workload or "target")
    return WORKLOADS[options.workload or "peak"](setting_of(options, fleet))


def _replay(options: Options, trace: str, fleet: Fleet) -> Scenario:
    scenario = replay(
        Path(trace),
        fleet,
        options.seed,
        speedup=options.speedup * options.load,
        smear_s=options.smear_s,
        spread=options.spread,
        until_s=options.measure_from_s + (options.seconds or math.inf),
    )
    if scenario.duration_s < options.measure_from_s:
        raise InputError(f"--warmup is longer than the trace, which lasts {scenario.duration_s:.0f} s")
    return scenario


def _validate(options: Options) -> None:
    if options.trace and options.workload:
        raise InputError("give --workload or --trace, not both")
    if options.workload and options.workload not in WORKLOADS:
        raise InputError(f"--workload must be one of {', '.join(WORKLOADS)}, not {options.workload}")
    for name, value in {"seconds": options.seconds, "load": options.load, "speedup": options.speedup}.items():
        if value is not None and not 0 < value < math.inf:
            raise InputError(f"--{name} must be above 0, not {value}")
    for name, value in {"warmup": options.warmup_s, "smear": options.smear_s, "seed": options.seed}.items():
        if value is not None and not 0 <= value < math.inf:
            raise InputError(f"--{name} must be 0 or more, not {value}")
    if not 0 <= options.preemptions_per_pod_hour <= 100:
        raise InputError(f"--preemptions must be from 0 to 100, not {options.preemptions_per_pod_hour}")
    least, most = REUSABLE_RANGE
    if not least <= options.reusable <= most:
        raise InputError(f"--reusable must be from {least} to {most}, not {options.reusable}")
