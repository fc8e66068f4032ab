"""Tells every scheduler what the heavy tenants use of the whole fleet, through one aggregator in each region.

Each second a scheduler sends its aggregator one message and gets one back, and aggregators send each other their
regions' sums. A message names only a few tenants for each model, so its size does not depend on how many there are.

Nobody is elected. A scheduler aggregates unless it has lately heard an older one of its region do so. So when an
aggregator is lost, all the others take its place for a second, and then the oldest of them remains. Lost messages
only make the figures low.

A scheduler lowers a token bucket's level only for an aggregator that has had all of its reports. Until then it
sends its own levels too, and both keep the higher. So no scheduler forgets what it has admitted.
"""

from collections.abc import Callable, Iterable, Sequence
from heapq import nlargest
from typing import Any, NamedTuple

from msgspec.structs import replace

from lanternfall.protocol.node import Node
from lanternfall.protocol.tenants import (
    EVERYONE,
    FleetUsage,
    RegionUsage,
    SchedulerUsage,
    TokenLimit,
    Usage,
    Work,
)
from lanternfall.scheduler.admission.token_buckets import TokenBuckets

REPORT_LASTS_S = 2.5
_NEW_FOR_S = 30.0  # Later, another region's figures could bring back tokens that were given back here.
_KEPT_REPORTS = 4
_NAMED_TENANTS = 8  # For each model.

ByModel = dict[str, Usage]


class _Report(NamedTuple):
    at_s: float
    sender: str
    usage: ByModel
    wants_levels: bool = False


def summed(reports: Sequence[ByModel]) -> ByModel:
    models = dict.fromkeys(model for report in reports for model in report)
    return {model: sum_of([report[model] for report in reports if model in report]) for model in models}


def sum_of(usages: Iterable[Usage]) -> Usage:
    """Returns their sum, in which only the heaviest tenants are named."""
    total = Usage()
    for usage in usages:
        for tenant, work in usage.work.items():
            total.work[tenant] = plus(total.work[tenant], work) if tenant in total.work else work
        total.rivals |= usage.rivals
        total.held_back += usage.held_back
        total.waiting_near += usage.waiting_near
        total.lanes += usage.lanes
    return trimmed(total)


def trimmed(usage: Usage) -> Usage:
    rivals = {
        tenant: usage.rivals[tenant] for tenant in nlargest(2, usage.rivals, key=usage.rivals.__getitem__)
    }
    held_back = sorted(set(usage.held_back))[:_NAMED_TENANTS]
    waiting_near = sorted(set(usage.waiting_near))[:_NAMED_TENANTS]
    return Usage(_heaviest(usage.work), rivals, held_back, waiting_near, usage.lanes)


def _heaviest(work_of: dict[str, Work]) -> dict[str, Work]:
    def size(tenant: str) -> tuple[bool, float]:
        work = work_of[tenant]
        return tenant == EVERYONE, max(work.prefill + work.decode, work.asked)

    return {tenant: work_of[tenant] for tenant in nlargest(_NAMED_TENANTS + 1, work_of, key=size)}


def plus(one: Work, other: Work, sign: int = 1) -> Work:
    return Work(
        max(one.prefill + sign * other.prefill, 0.0),
        max(one.short_prefill + sign * other.short_prefill, 0.0),
        max(one.resumed_prefill + sign * other.resumed_prefill, 0.0),
        max(one.decode + sign * other.decode, 0.0),
        max(one.asked + sign * other.asked, 0.0),
    )


def _without(total: ByModel, part: ByModel) -> ByModel:
    rest = dict(total)
    for model, own in part.items():
        work = {
            t: plus(each, own.work[t], -1) if t in own.work else each for t, each in total[model].work.items()
        }
        rest[model] = replace(total[model], work=work)
    return rest


class UsageExchange:
    def __init__(self, node: Node, buckets: TokenBuckets) -> None:
        self._node = node
        self._io = node.io
        self._buckets = buckets
        self._from_aggregators: dict[str, _Report] = {}  # Of this region, by name.
        self._from_schedulers: dict[str, _Report] = {}
        self._from_regions: dict[str, _Report] = {}
        self._started_s = node.io.now_s()
        self._gave_levels: set[str] = set()  # The regions that have told this scheduler the buckets' levels.
        self._number = 0  # Of its latest report.
        self._reports_to = ""
        self._reports: dict[int, dict[TokenLimit, float]] = {}  # The latest that it sent there, by number.
        self._is_counted = False  # Whether that aggregator has had all its spending.
        self._counted: dict[str, int] = {}  # By scheduler, as in `FleetUsage`.
        self.handlers: dict[type, Callable[[str, Any], None]] = {
            SchedulerUsage: self._on_scheduler_usage,
            RegionUsage: self._on_region_usage,
            FleetUsage: self._on_fleet_usage,
        }

    def aggregator(self) -> str:
        self._from_aggregators = self._fresh(self._from_aggregators)
        members = [self._io.me, *filter(None, map(self._node.members.get, self._from_aggregators))]
        return min(members, key=lambda member: (member.incarnation, member.name)).name

    def exchange(self, own: ByModel) -> ByModel:
        """Reports this scheduler's usage, and returns the sum of all the others'. Call it each second."""
        self._buckets.forget_whole()
        self._number += 1
        if (aggregator := self.aggregator()) != self._reports_to:
            self._reports_to, self._reports, self._is_counted = aggregator, {}, False
        if aggregator == self._io.me.name:
            return self._aggregate(own)
        spent_s = self._reports[self._number] = self._buckets.take_unreported_s()
        self._reports.pop(self._number - _KEPT_REPORTS, None)
        levels = None if self._is_counted else self._buckets.emptiest()
        self._io.send(aggregator, SchedulerUsage(own, spent_s, self._number, levels))
        return self._from_aggregators[aggregator].usage

    def _aggregate(self, own: ByModel) -> ByModel:
        io, me = self._io, self._io.me
        self._from_schedulers = self._fresh(self._from_schedulers)
        self._counted = {name: self._counted[name] for name in self._from_schedulers}
        self._from_regions = self._fresh(self._from_regions)
        here = summed([own, *(report.usage for report in self._from_schedulers.values())])
        for model, usage in here.items():  # Each of those reports has the whole region's lanes.
            usage.lanes = own[model].lanes if model in own else 0.0
        everywhere = summed([here, *(report.usage for report in self._from_regions.values())])
        to_regions = RegionUsage(me.region, me.name, here, self._buckets.take_unreported_s())
        used_s = self._buckets.emptiest()
        for region in self._node.config.fleet.region_named:
            message = replace(to_regions, wants_levels=self._wants_levels_of(region))
            if report := self._from_regions.get(region):
                if report.wants_levels:
                    message = replace(message, used_s=used_s, has_levels=True)
                io.send(report.sender, message)
            elif region != me.region and (names := self._node.names_of("scheduler", region)):
                io.send(names[int(io.now_s()) % len(names)], message)  # Each in turn, since some may be dead.
        for name in self._node.names_of("scheduler", me.region):
            if name != me.name:
                report = self._from_schedulers.get(name)
                others = _without(everywhere, report.usage) if report else everywhere
                io.send(name, FleetUsage(others, used_s, self._counted.get(name, 0)))
        return _without(everywhere, own)

    def _wants_levels_of(self, region: str) -> bool:
        """A region whose schedulers all restarted would otherwise give every tenant a whole bucket."""
        return region not in self._gave_levels and self._io.now_s() < self._started_s + _NEW_FOR_S

    def _fresh(self, reports: dict[str, _Report]) -> dict[str, _Report]:
        since_s = self._io.now_s() - REPORT_LASTS_S
        return {key: report for key, report in reports.items() if report.at_s > since_s}

    def _on_scheduler_usage(self, sender: str, message: SchedulerUsage) -> None:
        self._from_schedulers[sender] = _Report(self._io.now_s(), sender, message.by_model)
        self._buckets.add(message.spent_s, is_to_report=True)
        self._buckets.catch_up(message.used_s or {})
        has_all = message.used_s is not None or 0 < self._counted.get(sender, 0) == message.number - 1
        self._counted[sender] = message.number if has_all else 0

    def _on_region_usage(self, sender: str, message: RegionUsage) -> None:
        if sender == message.aggregator and (aggregator := self.aggregator()) != self._io.me.name:
            self._io.send(aggregator, message)
            return
        now_s, region = self._io.now_s(), message.region
        self._from_regions[region] = _Report(
            now_s, message.aggregator, message.by_model, message.wants_levels
        )
        self._buckets.add(message.spent_s, is_to_report=False)
        if message.has_levels and self._wants_levels_of(region):
            self._gave_levels.add(region)
            # They include what a third region has spent. If its own report came after them, that would count twice.
            later_s = {limit: seconds - REPORT_LASTS_S for limit, seconds in message.used_s.items()}
            self._io.call_at(now_s + REPORT_LASTS_S, self._buckets.catch_up, later_s)

    def _on_fleet_usage(self, sender: str, message: FleetUsage) -> None:
        self._from_aggregators[sender] = _Report(self._io.now_s(), sender, message.by_model)
        if sender != self.aggregator():
            return
        counted = message.counted or 0
        self._is_counted = sender == self._reports_to and counted in self._reports
        if self._is_counted:
            self._buckets.adopt(message.used_s, [each for n, each in self._reports.items() if n > counted])
        else:
            self._buckets.catch_up(message.used_s)
