"""Every sizer that a run may name: ours, and the `baselines` that it is measured against.

The rest is `lanternfall frontier`. It runs a `trial` of each of several sizers, in the simulator or the quick
`fluid` model, and draws a `chart` of them beside the `hindsight` optimum.
"""

import dataclasses
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from lanternfall.bench.settings import read_settings
from lanternfall.bench.sizers.baselines import Forecast, Threshold
from lanternfall.controller.core import Controller
from lanternfall.controller.dpp import DriftPlusPenalty, Tuning
from lanternfall.controller.fixed import Fixed
from lanternfall.controller.provider import EmulatedProvider, Provider
from lanternfall.controller.sizer import Sizer
from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet
from lanternfall.model.node import Charter, Node, Port

_OF_THE_FLEET = ("v", "surge_share", "surge_trial_s")  # Settings of `dpp` that override the fleet file's.


def tuned(fleet: Fleet, settings: dict[str, float]) -> tuple[Fleet, Tuning]:
    """What `dpp` is built from."""
    sizing = replace(fleet.sizing, **{key: value for key, value in settings.items() if key in _OF_THE_FLEET})
    tuning = Tuning(**{key: value for key, value in settings.items() if key not in _OF_THE_FLEET})
    return replace(fleet, sizing=sizing), tuning


def _dpp(fleet: Fleet, **settings: float) -> Sizer:
    return DriftPlusPenalty(*tuned(fleet, settings))


def _settings_of(kind: Any) -> list[str]:
    return [field.name for field in dataclasses.fields(kind) if field.name != "fleet"]


# How to build each from a fleet and its settings, and what those settings are called.
SIZERS: dict[str, tuple[Callable[..., Sizer], list[str]]] = {
    "fixed": (Fixed, []),
    "dpp": (_dpp, [*_OF_THE_FLEET, *_settings_of(Tuning)]),
    "threshold": (Threshold, _settings_of(Threshold)),
    "forecast": (Forecast, _settings_of(Forecast)),
}
_MAY_BE_ZERO = (
    "steering",
    "tolerance",
    "cool_down_s",
    "floor_share",
    "step_down_gap",
    "crowding",
    "surge_odds",
    "surge_share",
    "surge_trial_s",
)


def parse_sizer(sizer: str) -> tuple[str, dict[str, float]]:
    """Reads a name with its settings, such as `dpp,v=2` or `threshold,target=0.7,cool_down_s=300`."""
    name = sizer.partition(",")[0]
    if name not in SIZERS:
        raise InputError(f"--sizer must be one of {', '.join(SIZERS)}, not {name}")
    settings = read_settings(sizer, SIZERS[name][1])
    for key, value in settings.items():
        if not (0 < value < float("inf") or (value == 0 and key in _MAY_BE_ZERO)):
            raise InputError(f"{sizer}: {key} cannot be {value:g}")
    return name, settings


def controller_for(
    sizer: str, *, change_roles: bool = True, provider: Callable[[Node], Provider] = EmulatedProvider
) -> Callable[[Port, Charter], Controller]:
    """A policy that tunes its own split of prefill and decode pods turns `change_roles` off."""
    name, settings = parse_sizer(sizer)
    build = SIZERS[name][0]
    return lambda port, charter: Controller(
        port, charter, build(charter.fleet, **settings), provider, change_roles
    )
