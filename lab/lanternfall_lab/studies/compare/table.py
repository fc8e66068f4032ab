"""A race boiled down to one row for each policy. Figures are medians over seeds."""

from collections.abc import Callable, Iterable
from pathlib import Path
from statistics import median

from msgspec import Struct

from lanternfall_lab.policies import is_baseline
from lanternfall_lab.studies.compare.contest import Entry, Race

LANE_USES = ("needed prefill", "avoidable prefill", "decode", "idle")


class Row(Struct, kw_only=True):
    policy: str
    is_baseline: bool
    goodputs: list[float]  # Requests a second, for each seed.
    goodput: float
    to_best_baseline: float | None
    to_bound: float  # With the pooled cache.
    hit_ratio: float | None  # This, the cost and the lane time are at its own goodput.
    usd_per_million_good: float | None
    lane_time: dict[str, float]
    extra_ttft_p99_ms: float | None  # At the best baseline's goodput.
    runs: int
    cpu_s: float


_COLUMNS: list[tuple[str, Callable[[Row], float | None], str]] = [
    ("goodput", lambda row: row.goodput, "{:,.0f}"),
    ("worst seed", lambda row: min(row.goodputs), "{:,.0f}"),
    ("/ best baseline", lambda row: row.to_best_baseline, "{:.2f}"),
    ("/ bound", lambda row: row.to_bound, "{:.0%}"),
    ("hits", lambda row: row.hit_ratio, "{:.1%}"),
    ("extra p99 TTFT", lambda row: row.extra_ttft_p99_ms, "{:,.0f} ms"),
    ("$ / M good", lambda row: row.usd_per_million_good, "${:,.0f}"),
]


class RaceTable(Struct, kw_only=True):
    title: str
    setting: str
    infinite_bound: float
    pooled_bound: float
    best_baseline: str | None
    rows: list[Row]

    @property
    def bounds(self) -> str:
        return (
            f"Bound: {self.pooled_bound:,.0f} requests/s with the fleet's memory pooled, "
            f"{self.infinite_bound:,.0f} with an infinite cache."
        )

    def cells(self) -> list[list[str]]:
        """With the headings first."""

        def shown(figure: float | None, form: str) -> str:
            return "" if figure is None else form.format(figure)

        headings = ["policy", *(heading for heading, _, _ in _COLUMNS)]
        return [
            headings,
            *([row.policy, *(shown(of(row), form) for _, of, form in _COLUMNS)] for row in self.rows),
        ]


def table_of(race: Race) -> RaceTable:
    case, best = race.case, race.best_baseline
    pooled = median(bound.pooled.requests_per_s for bound in race.bounds)
    rows = [_row(entry, best, pooled) for entry in race.entries]
    span = f"{case.seconds:g} s" if case.seconds else "the whole trace, sped up,"
    events = f"With the events of {Path(case.events).name}, which the bound ignores. " if case.events else ""
    shedding = f"Every policy may shed up to {100 * case.shed:g}% of requests. " if case.shed else ""
    return RaceTable(
        title=f"{Path(case.trace).name if case.trace else case.workload} on {case.fleet}",
        setting=f"Simulated at scale {case.scale:g}, for {span} after {case.measure_from_s:g} s of warm-up. "
        f"{events}{shedding}Seeds {', '.join(map(str, race.seeds))}.",
        infinite_bound=median(bound.infinite.requests_per_s for bound in race.bounds),
        pooled_bound=pooled,
        best_baseline=best.policy if best else None,
        rows=sorted(rows, key=lambda row: -row.goodput),
    )


def _row(entry: Entry, best: Entry | None, bound: float) -> Row:
    held = [(run, run.result) for run in entry.best_runs if run and run.result]
    shares = []
    for run, result in held:
        prefill, decode, idle = (result.lane_time[use] for use in ("prefill", "decode", "idle"))
        needed = min(run.needed_prefill, prefill)
        shares.append((needed, prefill - needed, decode, idle))
    runs = [run for probes in entry.searches for run in probes]
    return Row(
        policy=entry.policy,
        is_baseline=is_baseline(entry.policy),
        goodputs=entry.goodputs,
        goodput=entry.goodput,
        to_best_baseline=entry.goodput / best.goodput if best else None,
        to_bound=entry.goodput / bound,
        hit_ratio=_median(result.prefix_hit_ratio for _, result in held),
        usd_per_million_good=_median(result.usd_per_million_good or 0.0 for _, result in held),
        lane_time={
            use: sum(each[n] for each in shares) / max(len(shares), 1) for n, use in enumerate(LANE_USES)
        },
        extra_ttft_p99_ms=_median(run.extra_ttft_p99_ms for run in entry.at_best_baseline if run.result),
        runs=len(runs),
        cpu_s=sum(run.cpu_s for run in runs),
    )


def _median(values: Iterable[float | None]) -> float | None:
    listed = [value for value in values if value is not None]
    return median(listed) if listed else None
