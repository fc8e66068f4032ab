"""Turns the totals that schedulers report into rates: for the fleet, for each tenant and for each model."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import starmap
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import asdict

from lanternfall.api.observe.stats import PodStats, StatsSnapshot, TenantStats
from lanternfall.api.tenants.accounts import TenantTotals

WINDOW_S = 10.0

Key = TypeVar("Key", bound=str)


class Figures(Struct, frozen=True):
    """`None` where there was no request to measure, or no scheduler answered."""

    offered_per_s: float | None
    good_per_s: float | None  # Completed, less those whose first token was late.
    refused_per_s: float | None
    failovers_per_s: float | None
    output_tokens_per_s: float | None
    good_fraction: float | None  # Of the requests that were settled, one way or the other.
    forwarded_fraction: float | None
    hit_ratio: float | None
    host_hit_ratio: float | None  # The share of prompt tokens that came from host memory.
    ttft_p50_ms: float | None
    ttft_p99_ms: float | None
    # Inter-token latency: each completed reply's mean time per token, after its first.
    itl_p50_ms: float | None
    itl_p99_ms: float | None
    transports: dict[str, float]  # Requests a second.
    streams: int | None


class TenantFigures(Struct, frozen=True):
    name: str
    weight: float
    max_requests_per_s: float | None  # At each scheduler.
    max_streams: int | None  # At each scheduler.
    streams: int
    offered_per_s: float
    completed_per_s: float
    rate_limited_per_s: float  # Refused by its own limits.
    refused_per_s: float  # Within its limits, but not accepted.
    prompt_tokens_per_s: float
    output_tokens_per_s: float
    mean_ttft_ms: float | None
    max_tokens_per_min: int | None  # This and the next are over the whole fleet.
    model_tokens_per_min: dict[str, int]
    geos: tuple[str, ...] = ()


class ModelFigures(Struct, frozen=True):
    name: str
    pods: int  # That serve it.
    streams: int
    offered_per_s: float
    refused_per_s: float
    good_fraction: float | None
    hit_ratio: float | None


@dataclass
class RateWindow:
    """One scheduler's stats snapshots, from just before the window to now, which turn its totals into rates.

    Each scheduler is differenced against itself, on its own clock. So one that restarts, or misses a poll, makes
    neither a spike nor a negative rate.
    """

    snapshots: deque[StatsSnapshot] = field(default_factory=deque)

    def add(self, stats: StatsSnapshot) -> None:
        if self.snapshots and self.snapshots[-1].incarnation != stats.incarnation:
            self.snapshots.clear()
        self.snapshots.append(stats)
        while len(self.snapshots) > 2 and stats.uptime_s - self.snapshots[1].uptime_s >= WINDOW_S:
            self.snapshots.popleft()


@dataclass
class Slope:
    """How fast one total rises."""

    totals: deque[tuple[float, float]] = field(default_factory=deque)
    risen: float = 0.0  # Since the first total that was added.

    def add(self, at_s: float, total: float) -> None:
        # A process that was killed comes back with the total that it last saved.
        self.risen += max(total - self.totals[-1][1], 0) if self.totals else 0
        self.totals.append((at_s, total))
        while len(self.totals) > 2 and at_s - self.totals[1][0] >= WINDOW_S:
            self.totals.popleft()

    def per_s(self) -> float | None:
        (then_s, then), (at_s, total) = self.totals[0], self.totals[-1]
        return max(total - then, 0) / (at_s - then_s) if at_s > then_s else None


def figures(windows: Iterable[RateWindow]) -> Figures:
    rate: Counter[str] = Counter()
    transports: Counter[str] = Counter()
    first_tokens: Counter[str] = Counter()
    token_times: Counter[str] = Counter()
    streams = None
    for window in windows:
        old, new = window.snapshots[0], window.snapshots[-1]
        streams = (streams or 0) + new.streams
        if (span_s := new.uptime_s - old.uptime_s) > 0:
            rate.update(_per_s(old.counts, new.counts, span_s))
            transports.update(_per_s(old.transports, new.transports, span_s))
            first_tokens.update(_per_s(old.first_tokens, new.first_tokens, span_s))
            token_times.update(_per_s(old.token_times, new.token_times, span_s))
    good_per_s = max(rate["completed"] - rate["late"], 0)
    is_known = streams is not None
    return Figures(
        offered_per_s=rate["offered"] if is_known else None,
        good_per_s=good_per_s if is_known else None,
        refused_per_s=rate["refused"] if is_known else None,
        failovers_per_s=rate["failovers"] if is_known else None,
        output_tokens_per_s=rate["output_tokens"] if is_known else None,
        good_fraction=_good_fraction(rate),
        forwarded_fraction=_share(rate["forwarded"], sum(transports.values())),
        hit_ratio=_share(rate["cached_tokens"], rate["prompt_tokens"]),
        host_hit_ratio=_share(rate["host_tokens"], rate["host_queries"]),
        ttft_p50_ms=quantile_ms(first_tokens, 0.5),
        ttft_p99_ms=quantile_ms(first_tokens, 0.99),
        itl_p50_ms=quantile_ms(token_times, 0.5),
        itl_p99_ms=quantile_ms(token_times, 0.99),
        transports=dict(transports),
        streams=streams,
    )


def tenant_figures(windows: Sequence[RateWindow]) -> list[TenantFigures]:
    """The busiest first. A tenant counts at a scheduler that lists it at both ends of the window."""
    rates: defaultdict[str, Counter[str]] = defaultdict(Counter)
    in_force: dict[str, TenantStats] = {}
    for window in windows:
        old, new = window.snapshots[0], window.snapshots[-1]
        in_force |= new.tenants
        span_s = new.uptime_s - old.uptime_s
        for name, tenant in new.tenants.items():
            rates[name]["streams"] += tenant.streams
            before = (
                TenantTotals() if tenant.opened_s > old.uptime_s else old.tenants.get(name, tenant).totals
            )
            if span_s > 0 and before != tenant.totals:
                rates[name].update(_per_s(asdict(before), asdict(tenant.totals), span_s))

    def figures_of(name: str, tenant: TenantStats) -> TenantFigures:
        rate = rates[name]
        counted = ("offered", "completed", "rate_limited", "refused", "prompt_tokens", "output_tokens")
        return TenantFigures(
            name,
            tenant.weight,
            tenant.max_requests_per_s,
            tenant.max_streams,
            rate["streams"],
            **{f"{what}_per_s": rate[what] for what in counted},
            mean_ttft_ms=1000 * rate["ttft_s"] / rate["first_tokens"] if rate["first_tokens"] else None,
            max_tokens_per_min=tenant.max_tokens_per_min,
            model_tokens_per_min=tenant.model_tokens_per_min,
            geos=tenant.geos,
        )

    return sorted(
        starmap(figures_of, in_force.items()), key=lambda each: (-each.offered_per_s, -each.streams)
    )


def model_figures(windows: Iterable[RateWindow], pods: Iterable[PodStats]) -> list[ModelFigures]:
    """Returns each model's figures, the busiest first."""
    rates: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for window in windows:
        old, new = window.snapshots[0], window.snapshots[-1]
        span_s = new.uptime_s - old.uptime_s
        for name, counts in new.models.items():
            rates[name].update(_per_s(old.models.get(name, {}), counts, span_s) if span_s > 0 else {})
    for pod in pods:
        if pod.answering and pod.model in rates:
            rates[pod.model]["pods"] += pod.open
            rates[pod.model]["streams"] += pod.streams
    found = (
        ModelFigures(
            name,
            rate["pods"],
            rate["streams"],
            rate["offered"],
            rate["refused"],
            _good_fraction(rate),
            _share(rate["cached_tokens"], rate["prompt_tokens"]),
        )
        for name, rate in rates.items()
    )
    return sorted(found, key=lambda each: -each.offered_per_s)


def _good_fraction(rate: Counter[str]) -> float | None:
    return _share(
        max(rate["completed"] - rate["late"], 0), rate["completed"] + rate["unfinished"] + rate["refused"]
    )


def quantile_ms(within: Mapping[str, float], quantile: float) -> float | None:
    """From cumulative buckets, by a straight line across the one that it falls in, as Prometheus does."""
    wanted = quantile * max(within.values(), default=0)
    low_s = below = 0.0
    for high_s, count in sorted((float(bound), count) for bound, count in within.items()):
        if count >= wanted > 0:
            width_s = 0.0 if math.isinf(high_s) else high_s - low_s
            return 1000 * (low_s + width_s * (wanted - below) / (count - below))
        low_s, below = high_s, count
    return None


def _per_s(old: Mapping[Key, float], new: Mapping[Key, float], span_s: float) -> dict[str, float]:
    return {key: (count - old.get(key, 0)) / span_s for key, count in new.items()}


def _share(part: float, whole: float) -> float | None:
    return min(part / whole, 1.0) if whole else None
