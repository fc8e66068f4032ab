"""Cost against delay for each sizer, and the pods that each rented through the day."""

from collections.abc import Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from lanternfall.bench.sizers import parse_sizer
from lanternfall.bench.sizers.frontier import Bounds
from lanternfall.bench.sizers.trial import SAMPLE_S, Trial

_COLOURS = {"dpp": "#d9480f", "threshold": "#1971c2", "forecast": "#2f9e44", "fixed": "#495057"}


def draw(trials: Sequence[Trial], bounds: Bounds, path: Path) -> None:
    figure = Figure(figsize=(15, 4.6), layout="constrained")
    fluid, options = trials[0].fluid, trials[0].options
    missed, *delay, pods = figure.subplots(1, 2 if fluid else 3)
    _scatter(missed, trials, [max(100 * (1 - t.good_share), 0.001) for t in trials], bounds)
    missed.set(xscale="log", xlabel="requests late or refused, %")
    missed.legend(fontsize=8)
    for axes in delay:
        _scatter(axes, trials, [t.result.ttft_p99_ms for t in trials if t.result], bounds)
        axes.set(xlabel="p99 time to first token, ms")
    for name, colour in _COLOURS.items():
        if own := [trial for trial in trials if parse_sizer(trial.variant)[0] == name]:
            best = min(own, key=lambda trial: (not trial.held, trial.usd_per_million_good))
            hours = [24 * (n + 1) / len(best.samples) for n in range(len(best.samples))]
            pods.plot(hours, [sum(sample.pods) for sample in best.samples], color=colour, label=best.variant)
    pods.fill_between(hours, [s.work_pods for s in best.samples], color="#dee2e6", label="work")
    pods.set(
        xlabel=f"hour of the day, UTC (a point every {SAMPLE_S} s)", ylabel="pods rented", ylim=(0, None)
    )
    pods.legend(fontsize=8, loc="lower left")
    figure.suptitle(
        f"day, {options.fleet} at scale {options.scale:g}, seed {options.seed}, "
        f"{options.preemptions_per_pod_hour:g} preemptions a pod-hour: "
        f"{'fluid model' if fluid else 'simulated'}. Hollow: load not held."
    )
    figure.savefig(path, dpi=90)


def _scatter(axes: Axes, trials: Sequence[Trial], delays: list[float], bounds: Bounds) -> None:
    for name, colour in _COLOURS.items():
        points = [(t, x) for t, x in zip(trials, delays, strict=True) if parse_sizer(t.variant)[0] == name]
        if points:
            axes.plot(
                [x for _, x in points], [t.usd_per_million_good for t, _ in points], color=colour, label=name
            )
        for trial, x in points:
            y = trial.usd_per_million_good
            axes.scatter([x], [y], edgecolors=colour, facecolors=colour if trial.held else "white", zorder=3)
            axes.annotate(
                trial.variant.partition(",")[2], (x, y), (4, 4), textcoords="offset points", fontsize=7
            )
    axes.axhline(bounds.clairvoyant, color="black", linestyle=":", label="hindsight")
    axes.set(ylabel="dollars per million good requests")
    axes.grid(alpha=0.3)
