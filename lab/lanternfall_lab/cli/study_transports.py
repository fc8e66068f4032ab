"""`lanternfall transports`."""

from pathlib import Path
from typing import Annotated

import typer


def transports(
    out: Annotated[Path, typer.Option(help="Where to write the chart.")] = Path("docs/transports.png"),
) -> None:
    """Chart which transport the planner picks, against link speed, cached share and the far side's load."""
    from lanternfall_lab.studies.transport_chart import draw

    draw(out)
    print(f"Chart: {out}")
