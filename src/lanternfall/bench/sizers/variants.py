"""A sizer with its settings, written as one word."""

import dataclasses
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from lanternfall.bench.settings import read_settings
from lanternfall.bench.sizers import SIZERS
from lanternfall.controller.core import Controller
from lanternfall.controller.dpp import DriftPlusPenalty, Tuning
from lanternfall.controller.sizer import Sizer
from lanternfall.model.errors import InputError
from lanternfall.model.fleet import Fleet
from lanternfall.sim.cluster import Build


def parse_variant(variant: str) -> tuple[str, dict[str, float]]:
    """Such as `dpp,v=2` or `threshold,target=0.7,cool_down_s=300`."""
    name = variant.partition(",")[0]
    if name not in SIZERS:
        raise InputError(f"a sizer must be one of {', '.join(SIZERS)}, not {name}")
    kind: Any = Tuning if name == "dpp" else SIZERS[name]
    fields = dataclasses.fields(kind) if dataclasses.is_dataclass(kind) else ()
    known = [field.name for field in fields if field.name != "fleet"]
    return name, read_settings(variant, ["v", *known] if name == "dpp" else known)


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
