"""The `lanternfall` command. Each subcommand is a thin module that imports what it needs only when run."""

import os
import sys

import typer

from lanternfall.cli import (
    bench,
    calibrate,
    campaign,
    chat,
    check,
    compare,
    demo,
    deploy,
    drain,
    explain,
    frontier,
    herding,
    node,
    peers,
    reference,
    sim,
    status,
    transports,
    up,
)
from lanternfall.model.errors import InputError

app = typer.Typer(
    help="A scheduler for disaggregated LLM serving across regions.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,  # They print local variables, which may hold keys.
)

app.command()(up.up)
app.command()(node.node)
app.command()(deploy.publish)
app.command()(deploy.keys)
app.command()(status.status)
app.command()(explain.explain)
app.command()(drain.drain)
app.command()(chat.chat)
app.command()(calibrate.calibrate)
app.command()(sim.sim)
app.command()(bench.bench)
app.command()(bench.merge)
app.command()(check.check)
app.command()(campaign.campaign)
app.command()(compare.compare)
app.command()(demo.demo)
app.command()(frontier.frontier)
app.command()(herding.herding)
app.command()(transports.transports)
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
