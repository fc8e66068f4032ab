"""Says where a request's content may go: its text, its token ids and its KV cache.

`residency_of` is the only place that decides it. The answer travels with the request, and with each message that
carries its content, so a pod needs no list of tenants. Whoever chooses a recipient asks `Residency.allows`, and the
runtime asks again as the message leaves the node. An unbound request has `None`, and costs neither check.

Cached blocks outlive their request and carry no label. But a bound request's block hashes depend on its regions, so
only a request that is bound alike can name them, and a pod copies blocks of its own accord only inside its region.
"""

from collections.abc import Collection

from msgspec import Struct

from lanternfall.config.fleet import Fleet


class Residency(Struct, frozen=True, array_like=True, gc=False):
    regions: tuple[str, ...]  # In order. Their pods may work on it, and their schedulers may keep copies.
    callers: tuple[str, ...] | None = None  # Where its client may choose a scheduler. By default, anywhere.

    def allows(self, region: str, *, is_caller: bool = False) -> bool:
        """`is_caller` is for the scheduler that holds the client's connection."""
        if is_caller:
            return self.callers is None or region in self.callers
        return region in self.regions


def residency_of(
    fleet: Fleet, geos: Collection[str] | None, inference_geo: str = "", model_regions: Collection[str] = ()
) -> Residency | None:
    """Takes a tenant's `geos`, a request's geo and a model's `regions`. Each narrows the others."""
    if not (geos or inference_geo or model_regions):
        return None
    callers = [region for region in fleet.regions if not geos or region.geo in geos]
    regions = [region.name for region in callers if not inference_geo or region.geo == inference_geo]
    return Residency(
        tuple(sorted([name for name in regions if not model_regions or name in model_regions])),
        tuple(sorted([region.name for region in callers])) if geos else None,
    )
