"""The `lanternfall` command. Each subcommand is a thin module that imports what it needs only when run."""

import os
import sys

import typer

from lanternfall.cli import (
    bench,
    calibrate,
    campaign,
    check,
    compare,
    demo,
    deploy,
    frontier,
    links,
    operate,
    peers,
    reference,
    sim,
    up,
)
from lanternfall.model.errors import InputError

app = typer.Typer(
    help="A scheduler for disaggregated LLM serving across regions.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,  # They print local variables, which may hold keys.
)


@app.callback()
def _group() -> None:
    """Keeps each command a subcommand, however few there are."""


app.command()(up.up)
app.command()(up.node)
app.command()(deploy.publish)
app.command()(deploy.keys)
app.command()(operate.status)
app.command()(operate.explain)
app.command()(operate.drain)
app.command()(operate.chat)
app.command()(calibrate.calibrate)
app.command()(sim.sim)
app.command()(bench.bench)
app.command()(bench.merge)
app.command()(check.check)
app.command()(campaign.campaign)
app.command()(compare.compare)
app.command()(demo.demo)
app.command()(frontier.frontier)
app.command()(links.herding)
app.command()(links.transports)
app.command()(peers.peers)
app.command()(reference.reference)


def main() -> None:
    for pool in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "RAYON_NUM_THREADS"):
        os.environ.setdefault(pool, "1")  # Each process is one core's worth of work. Pools would only spin.
    try:
        app(prog_name="lanternfall")
    except InputError as error:
        print(f"lanternfall: {error}", file=sys.stderr)
        sys.exit(2)
