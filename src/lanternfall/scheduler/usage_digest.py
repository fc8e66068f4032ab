"""Sums up the `Usage` reports of a scheduler's pods, so that the controller need hear from none of them."""

import zlib
from collections import defaultdict
from dataclasses import dataclass
from heapq import nsmallest
from typing import NamedTuple

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.sizing import FRESH_S, CellUsage, ModelUsage, Roster, Standing, Usage

_MAX_WAITING_S = 600.0  # Of work for each lane: no request waits longer.
_LUMP_S = 30.0  # A lane may report an iteration's time all at once.
_EMPTIEST = 3


class _Report(NamedTuple):
    heard_s: float
    region: str
    lanes: int
    sizes: tuple[float, float]  # Its pool's, for prefill and for decode. See `Fleet.size_of`.
    usage: Usage


@dataclass(slots=True)
class _Work:
    prefill_pod_s: float = 0.0
    decode_pod_s: float = 0.0


class UsageDigest:
    """A report that cannot be true is dropped, which makes its pod look silent."""

    def __init__(self, fleet: Fleet) -> None:
        self.term = 0  # The highest that any pod obeys.
        self.rosters: dict[tuple[str, int], Roster] = {}  # By region and cell, as of the last `summarise`.
        self._fleet = fleet
        self._reports: dict[str, _Report] = {}
        self._work: dict[tuple[str, int, str], _Work] = defaultdict(_Work)  # By region, cell and model.

    def on_usage(self, now_s: float, pod: str, region: str, usage: Usage) -> None:
        fleet, last = self._fleet, self._reports.get(pod)
        lanes = fleet.profile_of(region, usage.role, pod=pod).lanes
        sizes = last.sizes if last else _sizes_of(fleet, region, pod)
        if (
            usage.prefill_lane_s + usage.decode_lane_s > 2 * lanes * (usage.uptime_s + _LUMP_S)
            or usage.queued_s > lanes * _MAX_WAITING_S
            or usage.held_fraction > 1.01
        ):
            return
        if last and last.usage.incarnation == usage.incarnation:
            gap_s = usage.uptime_s - last.usage.uptime_s
            if gap_s <= 0:  # Repeated, or overtaken by a later one.
                return
            prefill_s = usage.prefill_lane_s - last.usage.prefill_lane_s
            decode_s = usage.decode_lane_s - last.usage.decode_lane_s
            if gap_s < FRESH_S and min(prefill_s, decode_s) >= 0 and prefill_s + decode_s < lanes * _LUMP_S:
                work = self._work[region, usage.cell, usage.model]
                work.prefill_pod_s += prefill_s / lanes * sizes[0]
                work.decode_pod_s += decode_s / lanes * sizes[1]
        self.term = max(self.term, usage.term)
        self._reports[pod] = _Report(now_s, region, lanes, sizes, usage)

    def summarise(self, now_s: float) -> tuple[CellUsage, ...]:
        self._reports = {pod: last for pod, last in self._reports.items() if now_s - last.heard_s < FRESH_S}
        cells: dict[tuple[str, int], dict[str, dict[str, _Report]]] = defaultdict(lambda: defaultdict(dict))
        for pod, report in sorted(self._reports.items()):
            cells[report.region, report.usage.cell][report.usage.model][pod] = report
        self.rosters = {cell: _roster(*cell, models) for cell, models in cells.items()}
        in_use = [(*cell, model) for cell, models in cells.items() for model in models]
        self._work = defaultdict(_Work, {key: self._work[key] for key in in_use})
        return tuple(
            CellUsage(
                *cell,
                pods=sum(map(len, models.values())),
                roster=self.rosters[cell].checksum,
                models={model: _sum(self._work[*cell, model], pods) for model, pods in models.items()},
                noticed=tuple([n for pods in models.values() for n, r in pods.items() if r.usage.has_notice]),
            )
            for cell, models in cells.items()
        )


def _sizes_of(fleet: Fleet, region: str, pod: str) -> tuple[float, float]:
    pool = fleet.region_named[region].pool_of(pod)
    return fleet.size_of(region, pool, 0.0), fleet.size_of(region, pool, 1.0)


def _roster(region: str, cell: int, models: dict[str, dict[str, _Report]]) -> Roster:
    names = defaultdict(list)
    for pods in models.values():
        for pod, (_, _, _, _, usage) in pods.items():
            names[
                Standing(usage.role, usage.model, usage.draining, usage.draining and not usage.jobs)
            ].append(pod)
    groups = sorted(names.items())
    return Roster(region, cell, zlib.crc32(msgspec.msgpack.encode(groups)), groups)


def _sum(work: _Work, pods: dict[str, _Report]) -> ModelUsage:
    reports = pods.values()
    # Memory that is held counts twice, since its streams would have to migrate.
    used = [
        (2 * r.usage.held_fraction + r.usage.cached_fraction, pod)
        for pod, r in pods.items()
        if not r.usage.draining
    ]
    return ModelUsage(
        work.prefill_pod_s,
        work.decode_pod_s,
        queued_pod_s=sum([each.usage.queued_s / each.lanes * each.sizes[0] for each in reports]),
        held_pods=sum([r.usage.held_fraction * r.sizes[1] for r in reports if r.usage.role == "decode"]),
        emptiest=tuple([pod for _, pod in nsmallest(_EMPTIEST, used)]),
    )
