"""Cost against service for each sizer as its knob turns, and the pods that each rented through one day."""

from collections.abc import Callable, Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from lanternfall.runtime.cores import parse_sizer
from lanternfall_lab.studies.sizing.frontier import Bounds, Point
from lanternfall_lab.studies.sizing.trial import SAMPLE_S

_COLOURS = {"dpp": "#d9480f", "threshold": "#1971c2", "forecast": "#2f9e44", "fixed": "#495057"}


def draw(points: Sequence[Point], bounds: Bounds | None, path: Path) -> None:
    figure = Figure(figsize=(15, 4.6), layout="constrained")
    first, seeds = points[0].trials[0], len(points[0].trials)
    missed, worst, pods = figure.subplots(1, 3)
    _curves(missed, points, lambda point: max(100 * (1 - point.good_share), 0.001), bounds)
    missed.set(xscale="log", xlabel="requests late or refused, %")
    missed.legend(fontsize=8)
    if first.fluid:
        _curves(worst, points, lambda point: 100 * (1 - point.days_held / seeds), bounds)
        worst.set(xlabel="days not held, %")
    else:  # Too few days to count.
        _curves(worst, points, lambda p: 100 * (1 - min(t.worst_minute_share for t in p.trials)), bounds)
        worst.set(xlabel="requests late or refused in the worst minute, %")

    for name, colour in _COLOURS.items():
        if own := _of_sizer(points, name):
            best = min(own, key=lambda point: (-point.days_held, point.usd_per_million_good)).trials[0]
            hours = [24 * (n + 1) / len(best.samples) for n in range(len(best.samples))]
            pods.plot(hours, [sum(sample.pods) for sample in best.samples], color=colour, label=best.variant)
    pods.fill_between(hours, [s.work_pods for s in best.samples], color="#dee2e6", label="work")
    options = first.options
    pods.set(
        xlabel=f"hour of seed {options.seed}'s day, UTC (a point every {SAMPLE_S} s)",
        ylabel="pods rented",
        ylim=(0, None),
    )
    pods.legend(fontsize=8, loc="lower left")
    figure.suptitle(
        f"{options.workload}, {options.fleet} at scale {options.scale:g}, {seeds} seeds from {options.seed}, "
        f"{options.preemptions_per_pod_hour:g} preemptions a pod-hour: "
        f"{'fluid model' if first.fluid else 'simulated'}. Hollow: some day not held."
    )
    figure.savefig(path, dpi=90)


def _of_sizer(points: Sequence[Point], name: str) -> list[Point]:
    return [point for point in points if parse_sizer(point.variant)[0] == name]


def _curves(
    axes: Axes, points: Sequence[Point], harm: Callable[[Point], float], bounds: Bounds | None
) -> None:
    for name, colour in _COLOURS.items():
        if own := _of_sizer(points, name):
            axes.plot([harm(p) for p in own], [p.usd_per_million_good for p in own], color=colour, label=name)
        for point in own:
            x, y, held = harm(point), point.usd_per_million_good, point.days_held == len(point.trials)
            axes.scatter([x], [y], edgecolors=colour, facecolors=colour if held else "white", zorder=3)
            knob = next((f"{value:g}" for value in parse_sizer(point.variant)[1].values()), "default")
            axes.annotate(knob, (x, y), (4, 4), textcoords="offset points", fontsize=7, color=colour)
    if bounds:
        axes.axhline(bounds.clairvoyant, color="black", linestyle=":", label="hindsight")
    axes.set(ylabel="dollars per million good requests")
    axes.grid(alpha=0.3)
