"""Says which pods can serve a request. Whoever rents, keeps, deals or drains a pod asks `can_serve`."""

from typing import NamedTuple

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.tokens import memory_blocks

WANTED_S = 300.0  # A need keeps a pod for this long after its last request, unless it must take turns.
PROMISE_S = 18.0  # Long enough for another controller to take over, which leaves 13 s between two `Prices`.
_COLD_LOAD_S = 120.0


class Need(NamedTuple):
    """What some requests ask of a decode pod."""

    model: str
    regions: tuple[str, ...] = ()  # With none, any in which the model may run.
    memory_blocks: int = 0  # The least. It is 0 for real engines, which report a window instead.


def can_serve(fleet: Fleet, need: Need, model: str, region: str, pod: str = "") -> bool:
    """For a decode pod of that model, which need not exist yet. Its name matters only for its pool."""
    spec = fleet.spec_of(model)
    if (
        model != need.model
        or region not in (need.regions or (region,))
        or (spec and not spec.may_run_in(region))
    ):
        return False
    return not need.memory_blocks or need.memory_blocks <= memory_blocks(
        fleet.profile_of(region, "decode", spec, pod)
    )


def least_blocks(fleet: Fleet) -> int:
    """The memory of the smallest pod that any pool could rent."""
    pools = [pool for region in fleet.regions for pool in region.pool_named.values()]
    return min([memory_blocks(fleet.profiles[pool.profile]) for pool in pools], default=0)


def chooses_models(fleet: Fleet) -> bool:
    """Engines that the fleet file lists by URL are started by the operator, with the operator's models."""
    return fleet.rents_engines or not fleet.has_real_engines


def has_dealer(fleet: Fleet) -> bool:
    """With one model, no pod means that the whole fleet is down, and clients should hear that at once."""
    return fleet.controllers > 0 and chooses_models(fleet) and len(fleet.model_named) > 1


def loading_s(fleet: Fleet) -> float:
    """How long a pod takes to serve a model that its region lacks."""
    return max(fleet.boot_s, _COLD_LOAD_S)


def may_run(fleet: Fleet, model: str, region: str) -> bool:
    """Whether a pod of any role may have that model there. An empty name is the default model's."""
    name = model or fleet.default_model.name
    return can_serve(fleet, Need(name), name, region)
