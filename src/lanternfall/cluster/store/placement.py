"""How many nodes a store has, and whether their regions let it outlast the loss of any one cloud."""

from collections import Counter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet, Region
from lanternfall.protocol.node import store_regions
from lanternfall.runtime.process import read_if_present, write_atomically

_COUNT_FILE = "stores"
_FORMER_COUNT = 3  # Of every built-in fleet, in the releases that left no such file.


def _cloud_of(region: Region) -> str:
    return region.cloud.strip().casefold()


def spread_over_clouds(fleet: Fleet) -> list[str]:
    """Returns a region for each store node, each time from the cloud that has the fewest so far."""
    in_cloud, in_region = Counter[str](), Counter[str]()
    for _ in range(fleet.stores):
        region = min(fleet.regions, key=lambda each: (in_cloud[_cloud_of(each)], in_region[each.name]))
        in_cloud[_cloud_of(region)] += 1
        in_region[region.name] += 1
    return list(in_region.elements())


def _cloud_with_majority(fleet: Fleet) -> str | None:
    ((cloud, count),) = Counter(
        _cloud_of(fleet.region_named[name]) for name in store_regions(fleet)
    ).most_common(1)
    return cloud if 2 * count > fleet.stores else None


def placement_warning(fleet: Fleet) -> str | None:
    """Returns a warning if the loss of one cloud would stop the store while the rest of the fleet runs."""
    if len(set(map(_cloud_of, fleet.regions))) == 1 or not (cloud := _cloud_with_majority(fleet)):
        return None
    warning = f"Most of the store's nodes are on {cloud}, so an outage there stops the store."
    spread = replace(fleet, stores=max(fleet.stores, 3))
    spread = replace(spread, store_regions=tuple(spread_over_clouds(spread)))
    if _cloud_with_majority(spread):
        return f"{warning} To avoid that, the fleet needs regions in three clouds."
    regions = msgspec.json.encode(spread.store_regions).decode()
    return f"{warning} It would not with `stores = {spread.stores}` and `store_regions = {regions}`."


def note_count(state: Path, count: int) -> None:
    """Records the size of the store, for a machine of `up` that has none of its disks."""
    write_atomically(state / _COUNT_FILE, str(count).encode(), durably=True)


def noted_count(state: Path) -> int | None:
    """Returns the size of the store of the cluster that last ran in that directory, if one has."""
    if (noted := read_if_present(state / _COUNT_FILE) or b"").isdigit():
        return int(noted)
    return _FORMER_COUNT if (state / "logs").exists() else None
