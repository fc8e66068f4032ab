"""What both load generators need to know about the schedulers as a whole."""

import math
from collections.abc import Sequence

from lanternfall.client.endpoints import Endpoint
from lanternfall.config.fleet import Fleet
from lanternfall_lab.emulation.events import Event, Kill, Pause, Wipe

# A client needs two round trips across the world to hear an ending from a scheduler that has just come back.
REACH_S = 0.6
_RESTART_S = 30.0  # The longest that a killed scheduler is allowed to take to serve again.


def tiers_from(home: str, endpoints: Sequence[Endpoint], fleet: Fleet) -> list[list[Endpoint]]:
    """A tier for each region, nearest first."""
    regions = sorted(fleet.region_named, key=lambda region: (region != home, fleet.rtt_s(home, region)))
    return [[endpoint for endpoint in endpoints if endpoint.region == region] for region in regions]


def may_all_be_down(events: Sequence[Event], fleet: Fleet, deadline_s: float) -> bool:
    """Whether the run's own events could have left no scheduler running just before that time."""
    victims = 0
    for event in events:
        if not isinstance(event, Kill | Pause | Wipe) or event.role not in (None, "scheduler"):
            continue
        back_s = event.at_s + event.for_s + (0.0 if isinstance(event, Pause) else _RESTART_S)
        if event.at_s <= deadline_s <= back_s + REACH_S:
            there = sum(region.schedulers for region in fleet.regions if event.region in (None, region.name))
            victims += min(event.count or math.ceil((event.fraction or 0) * there) or 1, there)
    return victims >= sum(region.schedulers for region in fleet.regions)
