"""The `lanternfall` command. Each subcommand is a thin module that imports what it needs only when run."""

import os
import sys
from collections.abc import Callable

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

_COMMANDS: dict[str, list[Callable[..., None]]] = {
    "Run a cluster": [demo.demo, up.up, node.node, deploy.keys, deploy.store, deploy.publish],
    "Operate one": [
        status.status,
        deploy.dashboard,
        chat.chat,
        explain.explain,
        drain.drain,
        calibrate.calibrate,
    ],
    "Measure and check": [
        sim.sim,
        bench.bench,
        bench.merge,
        check.check,
        campaign.campaign,
        reference.reference,
    ],
    "Compare and study": [
        compare.compare,
        peers.peers,
        frontier.frontier,
        herding.herding,
        transports.transports,
    ],
}
for _heading, _commands in _COMMANDS.items():
    for _command in _commands:
        app.command(rich_help_panel=_heading)(_command)


def main() -> None:
    for pool in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "RAYON_NUM_THREADS"):
        os.environ.setdefault(pool, "1")  # Each process is one core's worth of work. Pools would only spin.
    try:
        app(prog_name="lanternfall")
    except InputError as error:
        print(f"lanternfall: {error}", file=sys.stderr)
        sys.exit(2)
