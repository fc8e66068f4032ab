"""Writes a contest as one page that needs no other file, and as Markdown and JSON."""

from collections.abc import Sequence
from pathlib import Path

import msgspec
from jinja2 import Template

from lanternfall_lab.report import write_file
from lanternfall_lab.studies.compare.charts import draw
from lanternfall_lab.studies.compare.contest import Race
from lanternfall_lab.studies.compare.table import RaceTable, table_of

_NOTES = (
    "All figures are simulated. The baselines are tuned re-implementations of published rules, on the same "
    "engine; they are not the systems themselves.",
    "Goodput is the highest request rate held, to within 2%. Figures are medians over seeds.",
    "Extra p99 TTFT is time to first token less that prompt's prefill time with an ideal cache, at the best "
    "baseline's goodput. Hits, lane time and dollars are at each policy's own goodput.",
    "Avoidable prefill is what an ideal cache would have spared, plus each iteration's fixed cost.",
)


def write_report(races: Sequence[Race], folder: Path) -> str:
    """Returns the Markdown."""
    tables = [table_of(race) for race in races]
    template = Template(Path(__file__).with_name("page.html.jinja").read_text(), autoescape=True)
    page = template.render(notes=_NOTES, sections=[(table, draw(table)) for table in tables])
    markdown = "\n\n".join([*map(_markdown, tables), "\n".join(f"- {note}" for note in _NOTES)]) + "\n"
    write_file(folder / "report.html", page.encode())
    write_file(folder / "report.md", markdown.encode())
    write_file(folder / "report.json", msgspec.json.encode({"tables": tables, "races": races}))
    return markdown


def _markdown(table: RaceTable) -> str:
    headings, *rows = table.cells()
    lines = [f"| {' | '.join(cells)} |" for cells in (headings, ["---"] + ["--:"] * len(headings[1:]), *rows)]
    return "\n".join([f"## {table.title}", "", f"{table.setting} {table.bounds}", "", *lines])
