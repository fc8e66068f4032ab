"""One race's charts, side by side, as SVG that can stand inside a page."""

from collections.abc import Sequence
from io import StringIO

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

from lanternfall_lab.studies.compare.table import LANE_USES, RaceTable

_OURS, _BEST, _OTHER = "#d9480f", "#1971c2", "#adb5bd"
_LANE_COLOURS = ("#2f9e44", "#f08c00", "#4263eb", "#e9ecef")


def draw(table: RaceTable) -> str:
    style = {"svg.fonttype": "none", "font.size": 9, "axes.spines.top": False, "axes.spines.right": False}
    with rc_context(style):  # type: ignore[arg-type]
        figure = Figure(figsize=(13, 1.2 + 0.32 * len(table.rows)), layout="constrained")
        goodput, lanes, delay, dollars = figure.subplots(1, 4, sharey=True, width_ratios=(3.2, 2.6, 1.6, 1.6))
        goodput.invert_yaxis()
        _draw_goodput(goodput, table)
        _draw_lanes(lanes, table)
        _bars(delay, table, [row.extra_ttft_p99_ms for row in table.rows], "Extra p99 TTFT, ms")
        _bars(dollars, table, [row.usd_per_million_good for row in table.rows], "$ per million good")
        figure.legend(loc="outside lower center", ncols=7, frameon=False)
        text = StringIO()
        figure.savefig(text, format="svg", metadata={"Date": None})
    return text.getvalue()[text.getvalue().index("<svg") :]


def _draw_goodput(axes: Axes, table: RaceTable) -> None:
    _bars(
        axes,
        table,
        [row.goodput for row in table.rows],
        "Goodput, requests/s (ratio to best baseline, to bound)",
    )
    for place, row in enumerate(table.rows):
        axes.plot(row.goodputs, [place] * len(row.goodputs), "|k", label=None if place else "each seed")
        ratio = f"{row.to_best_baseline:.2f}, " if row.to_best_baseline is not None else ""
        axes.texts[place].set_text(f"{row.goodput:,.0f}  ({ratio}{row.to_bound:.0%})")
    axes.axvline(table.pooled_bound, color="black", linestyle="--", linewidth=1, label="bound, pooled")
    axes.axvline(table.infinite_bound, color="black", linestyle=":", linewidth=1, label="bound, infinite")
    axes.set_xlim(0, 1.05 * table.infinite_bound)


def _draw_lanes(axes: Axes, table: RaceTable) -> None:
    left = [0.0] * len(table.rows)
    for use, colour in zip(LANE_USES, _LANE_COLOURS, strict=True):
        shares = [row.lane_time[use] for row in table.rows]
        bars = axes.barh([row.policy for row in table.rows], shares, left=left, color=colour, label=use)
        labels = [f"{share:.0%}" if share > 0.06 else "" for share in shares]
        axes.bar_label(bars, labels, label_type="center", color="black" if use == "idle" else "white")
        left = [start + share for start, share in zip(left, shares, strict=True)]
    axes.set_title("Lane time at its goodput", loc="left")
    axes.set_xlim(0, 1)
    axes.xaxis.set_major_formatter(PercentFormatter(1))


def _bars(axes: Axes, table: RaceTable, values: Sequence[float | None], title: str) -> None:
    colours = [
        _BEST if row.policy == table.best_baseline else _OTHER if row.is_baseline else _OURS
        for row in table.rows
    ]
    axes.barh([row.policy for row in table.rows], [value or 0 for value in values], color=colours)
    for place, (value, colour) in enumerate(zip(values, colours, strict=True)):
        text, ink = f"{value:,.0f}" if value else "", "black" if colour == _OTHER or not value else "white"
        axes.annotate(text, (0, place), (4, 0), textcoords="offset points", va="center", color=ink)
    axes.set_title(title, loc="left")
