"""Which core runs each role. A core is a node's logic, with no I/O, so the simulator runs the same one.

Baselines and planted bugs are other sets of cores, never switches in these.
"""

import dataclasses
from collections.abc import Callable, Collection
from typing import Any

from msgspec import structs

from lanternfall.config import plugins
from lanternfall.config.errors import InputError
from lanternfall.config.fleet import Fleet
from lanternfall.controller.controller import Controller
from lanternfall.controller.dpp import DriftPlusPenalty, Tuning
from lanternfall.controller.policy import Fixed, Sizer
from lanternfall.controller.provider import EmulatedProvider, Provider
from lanternfall.link.gate import Gate
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import POD_ROLES, ClusterConfig, Node, NodeIO, Role
from lanternfall.scheduler.scheduler import Scheduler

Build = Callable[[NodeIO, ClusterConfig], Node]


def _fixed_controller(io: NodeIO, config: ClusterConfig) -> Node:
    return Controller(io, config, Fixed(config.fleet))


@dataclasses.dataclass(frozen=True)
class Cores:
    scheduler: Callable[[NodeIO, ClusterConfig], Scheduler] = Scheduler
    pod: Build = Pod
    gate: Build = Gate
    controller: Build = _fixed_controller
    # For a policy that sets its own split of prefill and decode pods, which the controller then keeps.
    split: Callable[[Fleet], Fleet] | None = None
    # For a policy that adds admin operations to a live scheduler. It is given the API server's `offer`.
    offer_operations: Callable[[Scheduler, Callable[..., None]], None] | None = None

    def arranged(self, fleet: Fleet) -> Fleet:
        return self.split(fleet) if self.split else fleet

    def for_role(self, role: Role) -> Build:
        if role in POD_ROLES:
            return self.pod
        builders: dict[Role, Build] = {
            "scheduler": self.scheduler,
            "link": self.gate,
            "controller": self.controller,
        }
        return builders[role]


_OF_THE_FLEET = ("v", "surge_share", "surge_trial_s")  # Settings of `dpp` that override the fleet file's.
_MAY_BE_ZERO = (
    "steering",
    "spare_pods",
    "tolerance",
    "cool_down_s",
    "floor_share",
    "step_down_gap",
    "crowding",
    "surge_odds",
    "surge_share",
    "surge_trial_s",
)


def tuned(fleet: Fleet, settings: dict[str, float]) -> tuple[Fleet, Tuning]:
    """Splits the settings of `dpp` into overrides of the fleet file, and its own tuning."""
    sizing = structs.replace(
        fleet.sizing, **{key: value for key, value in settings.items() if key in _OF_THE_FLEET}
    )
    tuning = Tuning(**{key: value for key, value in settings.items() if key not in _OF_THE_FLEET})
    return structs.replace(fleet, sizing=sizing), tuning


def _dpp(fleet: Fleet, **settings: float) -> Sizer:
    return DriftPlusPenalty(*tuned(fleet, settings))


def _settings_of(kind: Any) -> list[str]:
    return [field.name for field in dataclasses.fields(kind) if field.name != "fleet"]


def _sizer_named(name: str) -> tuple[Callable[..., Sizer], list[str]]:
    """How to build it from a fleet and its settings, and what those settings are called."""
    if name == "fixed":
        return Fixed, []
    if name == "dpp":
        return _dpp, [*_OF_THE_FLEET, *_settings_of(Tuning)]
    others = plugins.installed(plugins.SIZERS)
    if not others:
        raise plugins.needs_lab(f"--sizer {name}, like any but fixed and dpp,")
    if name not in others:
        raise InputError(f"--sizer must be one of fixed, dpp, {', '.join(others)}, not {name}")
    kind = others[name].load()
    return kind, _settings_of(kind)


def read_settings(variant: str, known: Collection[str]) -> dict[str, float]:
    """The settings that follow the name in an option such as `dpp,v=2`. Each must be `known`."""
    name, *pairs = variant.split(",")
    try:
        settings = {key: float(value) for key, value in (pair.split("=") for pair in pairs)}
    except ValueError:
        raise InputError(f"{variant}: write each setting as name=number") from None
    if unknown := settings.keys() - known:
        choices = f"its settings are {', '.join(known)}" if known else "it has none"
        raise InputError(f"{variant}: {name} has no setting {min(unknown)}; {choices}")
    return settings


def parse_sizer(sizer: str) -> tuple[str, dict[str, float]]:
    """Reads a name with its settings, such as `dpp,v=2` or `threshold,target=0.7,cool_down_s=300`."""
    name = sizer.partition(",")[0]
    settings = read_settings(sizer, _sizer_named(name)[1])
    for key, value in settings.items():
        if not (0 < value < float("inf") or (value == 0 and key in _MAY_BE_ZERO)):
            raise InputError(f"{sizer}: {key} cannot be {value:g}")
    return name, settings


def controller_for(
    sizer: str, *, change_roles: bool = True, provider: Callable[[Controller], Provider] = EmulatedProvider
) -> Callable[[NodeIO, ClusterConfig], Controller]:
    """A policy that tunes its own split of prefill and decode pods turns `change_roles` off."""
    name, settings = parse_sizer(sizer)
    build = _sizer_named(name)[0]
    return lambda io, config: Controller(io, config, build(config.fleet, **settings), provider, change_roles)


def chosen_cores(policy: str, sizer: str) -> Cores:
    """By the values of `--policy` and `--sizer`. The product has one policy, and all the others are the lab's."""
    if policy == "lanternfall":
        cores = Cores()
    elif lab := plugins.installed(plugins.POLICIES).get("lab"):
        cores = lab.load()(policy)
    else:
        raise plugins.needs_lab(f"--policy {policy}, like any but lanternfall,")
    return dataclasses.replace(cores, controller=controller_for(sizer, change_roles=not cores.split))
