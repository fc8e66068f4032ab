"""`lanternfall peers`: other people's routers against our scheduler, on the same pods."""

import sys
from collections.abc import Collection
from pathlib import Path
from typing import Annotated

from typer import Option

from lanternfall.config.fleet_errors import InputError

Names = Annotated[str | None, Option(metavar="NAME,...", help="By default, all.")]


def peers(
    contenders: Names = None,
    modes: Names = None,
    trials: Names = None,
    runs: Annotated[int, Option(min=1, help="Of each, with a new seed each time.")] = 3,
    at_once: Annotated[int, Option(min=1, help="Runs at a time. Each takes up to two cores.")] = 1,
    tools: Annotated[Path, Option(metavar="DIR", help="Where `make peers` put them.")] = Path(".peers"),
    json: Annotated[Path | None, Option(metavar="FILE", help="Write every run's figures here.")] = None,
) -> None:
    """Compare vllm-router, smg and Dynamo with our scheduler: goodput, CPU, latency and survival."""
    import msgspec

    from lanternfall_lab.report import write_file
    from lanternfall_lab.studies.peers import contest
    from lanternfall_lab.studies.peers.processes import program
    from lanternfall_lab.studies.peers.stands import CONTENDERS

    planned = contest.plan(
        _chosen("trials", trials, contest.TRIALS),
        _chosen("modes", modes, contest.MODES),
        _chosen("contenders", contenders, CONTENDERS),
        runs,
    )
    for router in filter(None, {CONTENDERS[run.contender].router for run in planned}):
        program(tools, "dynamo" if router == "dynamo" else "routers")
    done: list[contest.Run] = []

    def note(run: contest.Run) -> None:
        done.append(run)
        print(f"{len(done)}/{len(planned)} {run.trial}, {run.mode}, {run.contender}", file=sys.stderr)
        if json:
            write_file(json, msgspec.json.format(msgspec.json.encode(done)))

    contest.run_all(planned, tools, at_once, note)
    print(contest.as_markdown(done))


def _chosen(option: str, names: str | None, known: Collection[str]) -> list[str]:
    chosen = names.split(",") if names else list(known)
    if unknown := set(chosen) - set(known):
        raise InputError(f"--{option} has no {min(unknown)}; choose from {', '.join(known)}")
    return chosen
