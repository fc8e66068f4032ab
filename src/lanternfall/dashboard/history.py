"""What the page draws over time: each poll of the last few minutes, and means over the last hour."""

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import product

from msgspec import Struct

from lanternfall.dashboard.snapshot import ClusterSnapshot

RECENT_S, HOUR_S = 180, 3600
_STEP_S = 20  # Of the hour's points.
_LONGEST_POLL_S = 60.0  # Nothing is known of a longer gap between two polls.
_FIGURES = (
    *("offered_per_s", "good_per_s", "hit_ratio", "host_hit_ratio"),
    *("ttft_p50_ms", "ttft_p99_ms", "itl_p50_ms", "itl_p99_ms"),
)
_OF_LINKS = ("used_gbps", "cache_gbps", "estimated_gbps")

Series = tuple[str, str]  # A link's name, or an empty one for the whole fleet, and a figure's.


@dataclass
class _Point:
    """Each series' mean over some polls, weighted by the time that each stands for."""

    at_s: float
    areas: defaultdict[Series, float] = field(default_factory=lambda: defaultdict(float))
    crossed_bytes: defaultdict[Series, float] = field(default_factory=lambda: defaultdict(float))
    spans_s: defaultdict[Series, float] = field(default_factory=lambda: defaultdict(float))

    def add(self, at_s: float, span_s: float, values: dict[Series, float | None]) -> None:
        self.at_s = at_s
        for series, value in values.items():
            if value is not None:
                self.areas[series] += value * span_s
                self.spans_s[series] += span_s

    def mean(self, series: Series) -> float | None:
        return float(f"{self.areas[series] / self.spans_s[series]:.4g}") if series in self.areas else None


class Charts(Struct, frozen=True):
    at_s: list[float]
    series: dict[str, list[float | None]]  # The fleet's figures, and one link's.
    carried_gb: float | None  # This and the next crossed that link in this time.
    cache_gb: float | None


class History:
    def __init__(self) -> None:
        self._recent: deque[_Point] = deque()
        self._hour: deque[_Point] = deque()
        self._totals: dict[Series, float] = {}

    def note(self, snapshot: ClusterSnapshot) -> None:
        at_s, recent, hour = snapshot.at_s, self._recent, self._hour
        values: dict[Series, float | None] = {
            ("", name): getattr(snapshot.figures, name) for name in _FIGURES
        }
        values["", "usd_per_hour"] = snapshot.usd_per_hour
        values |= {(link.name, name): getattr(link, name) for link in snapshot.links for name in _OF_LINKS}
        for points in recent, hour:
            while points and points[-1].at_s >= at_s:  # The clock was set back.
                points.pop()
        span_s = at_s - recent[-1].at_s if recent else 1.0
        if span_s > _LONGEST_POLL_S:
            for points in recent, hour:
                points.append(_Point(at_s - span_s / 2))  # It breaks the lines.
            span_s = 1.0
        recent.append(_Point(at_s))
        if not hour or hour[-1].at_s // _STEP_S != at_s // _STEP_S:
            hour.append(_Point(at_s))
        for link, name in product(snapshot.links, ("carried_bytes", "cache_bytes")):
            if (total := getattr(link, name)) is not None:
                series = link.name, name
                for point in recent[-1], hour[-1]:
                    point.crossed_bytes[series] += max(total - self._totals.get(series, total), 0)
                self._totals[series] = total
        for points, kept_s in (recent, RECENT_S), (hour, HOUR_S):
            points[-1].add(at_s, span_s, values)
            while points[0].at_s < at_s - kept_s:
                points.popleft()

    def charts(self, link: str, whole_hour: bool) -> Charts:
        is_young = self._hour[0].at_s >= self._recent[0].at_s
        points = self._hour if whole_hour and not is_young else self._recent
        drawn = [*(("", name) for name in (*_FIGURES, "usd_per_hour")), *((link, name) for name in _OF_LINKS)]
        return Charts(
            [round(point.at_s, 1) for point in points],
            {series[1]: [point.mean(series) for point in points] for series in drawn},
            _gigabytes(points, (link, "carried_bytes")),
            _gigabytes(points, (link, "cache_bytes")),
        )


def _gigabytes(points: Iterable[_Point], series: Series) -> float | None:
    counted = [point.crossed_bytes[series] for point in points if series in point.crossed_bytes]
    return sum(counted) / 1e9 if counted else None
