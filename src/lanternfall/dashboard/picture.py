"""Cuts a snapshot down to what the page draws, so that its size does not grow with the number of pods."""

from collections import Counter
from heapq import nsmallest
from statistics import fmean
from typing import Any

from msgspec import Struct
from msgspec.structs import asdict

from lanternfall.dashboard.snapshot import ClusterSnapshot, PodSnapshot, PodState, RegionSnapshot

MAX_DRAWN_PODS = 150  # In each region.
_WORST_FIRST: tuple[PodState, ...] = ("failing", "silent", "unknown", "slow", "leaving", "booting", "serving")


class PodTotals(Struct, frozen=True):
    """Covers all of a region's pods, whether or not they are drawn."""

    states: dict[PodState, int]
    decoding: int
    busy_fraction: float | None  # This and the next are means over the pods that serve.
    host_fraction: float | None


def totals_of(pods: list[PodSnapshot]) -> PodTotals:
    serving = [pod for pod in pods if pod.state in ("serving", "slow")]
    hosts = [pod.host_fraction for pod in serving if pod.host_fraction is not None]
    return PodTotals(
        dict(Counter(pod.state for pod in pods)),
        sum(bool(pod.streams) for pod in pods),
        fmean(min(pod.busy_fraction, 1) for pod in serving) if serving else None,
        fmean(hosts) if hosts else None,
    )


def picture_of(snapshot: ClusterSnapshot) -> dict[str, Any]:
    """Returns the snapshot's fields, with each region's totals and at most `MAX_DRAWN_PODS` of its pods."""
    regions = []
    left_out: set[str] = set()
    for region in snapshot.regions:
        drawn = _drawn(region)
        left_out |= {pod.name for pod in region.pods} - {pod.name for pod in drawn}
        regions.append(asdict(region) | {"pods": drawn, "totals": totals_of(region.pods)})
    nodes = {name: url for name, url in snapshot.nodes.items() if name not in left_out}
    silent = {pod.name for region in snapshot.regions for pod in region.pods if pod.state == "silent"}
    down = [name for name in snapshot.down if name not in left_out]
    cut = {
        "regions": regions,
        "nodes": nodes,
        "down": down,
        "not_answering": len(silent.union(snapshot.down)),
    }
    return asdict(snapshot) | cut


def _drawn(region: RegionSnapshot) -> list[PodSnapshot]:
    """Returns the least healthy pods, in the order of their names."""
    pods = region.pods
    worst = nsmallest(MAX_DRAWN_PODS, range(len(pods)), lambda n: _WORST_FIRST.index(pods[n].state))
    return [pods[n] for n in sorted(worst)]
