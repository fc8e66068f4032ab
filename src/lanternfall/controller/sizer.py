"""What a sizer is shown, and what it answers.

A sizer only names pod counts. Checking its inputs, bounding its answer, choosing roles and carrying it all
out safely are the controller's work, and the same for every sizer.

Load is counted in *pods*: 1.0 keeps every lane of one pod busy.
"""

import math
from typing import Protocol, TypeVar

import msgspec
from msgspec import Struct, field

from lanternfall.model.fleet import Fleet

Memory = TypeVar("Memory", bound=Struct)


class Traffic(Struct, frozen=True):
    """One region over the last slot. Requests count where they arrived, load where it ran."""

    offered_per_s: float = 0.0
    refused_per_s: float = 0.0
    late_per_s: float = 0.0
    load_pods: float = 0.0
    decode_load_pods: float = 0.0  # The part that only decode pods can carry.
    waiting_pod_s: float = 0.0  # Prefill work in queues now.


class Size(Struct, frozen=True):
    spot: int
    on_demand: int = 0

    @property
    def pods(self) -> int:
        return self.spot + self.on_demand


class RegionView(Struct, frozen=True):
    traffic: Traffic
    rented: Size  # Ordered, booting or serving; not those on their way out.
    booting: Size  # The part of `rented` that does not serve yet.
    preempted_pods: int  # Since the last view.
    spot_usd_per_hour: float
    on_demand_usd_per_hour: float
    spot_in_stock: bool


class View(Struct, frozen=True):
    elapsed_s: float  # Since the last view: a slot, or less if pods were lost meanwhile.
    regions: dict[str, RegionView]


class Plan(Struct, frozen=True):
    sizes: dict[str, Size]
    factors: dict[str, float] = field(default_factory=dict)  # As in `Prices`; 1 where not given.
    delay_factor: float = 1.0
    gauges: dict[str, float] = field(default_factory=dict)  # The sizer's own figures, for the operator.


class Sizer(Protocol):
    def decide(self, view: View, memory: bytes) -> tuple[Plan, bytes]:
        """A pure function. `memory` is what it last returned, under any leader, or empty."""


def lane_factor(fleet: Fleet, name: str, region: RegionView, steering: float) -> float:
    """The factor that makes the planner see the region's price, to the power `steering`."""
    usd_per_hour = min(region.spot_usd_per_hour, region.on_demand_usd_per_hour)
    price = usd_per_hour / fleet.default_profile.spot_usd_per_hour
    return math.pow(price, steering) / fleet.region_named[name].spot_price_factor


def recall(memory: bytes, kind: type[Memory]) -> Memory:
    """A blank one if there is none, or if another sizer or version left it."""
    try:
        return msgspec.json.decode(memory, type=kind)
    except msgspec.DecodeError:
        return kind()
