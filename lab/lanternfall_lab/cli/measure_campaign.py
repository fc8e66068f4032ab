"""`lanternfall campaign`."""

import logging
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated

import typer

from lanternfall_lab.cli import options as o

_SHOWN_FAILURES = 20
_SHOWN_BREACHES_OF_A_SEED = 3


def campaign(
    seeds: Annotated[int, typer.Option(min=1, help="How many seeds to run.")] = 100,
    seed: Annotated[int, typer.Option(min=0, help="The first. Alone, its faults are listed too.")] = 0,
    policy: o.Policy = "lanternfall",
    hostile: Annotated[bool, typer.Option(help="Forge messages too, and look only for crashes.")] = False,
    processes: Annotated[int | None, typer.Option(min=1, help="By default, one for each core.")] = None,
) -> None:
    """Run small simulated fleets through random faults, heal them, and check every promise."""
    from rich.console import Console
    from rich.progress import track

    from lanternfall_lab.fuzz.run import run_seed
    from lanternfall_lab.policies import cores_for

    cores_for(policy)
    logging.disable(logging.WARNING)  # Nodes rightly complain all through a storm.
    failures, seen = 0, Counter[str]()
    options = f" --policy {policy}" * (policy != "lanternfall") + " --hostile" * hostile
    with ProcessPoolExecutor(1 if seeds == 1 else processes) as pool:
        reports = pool.map(partial(run_seed, policy=policy, hostile=hostile), range(seed, seed + seeds))
        console = Console(stderr=True)
        for report in track(reports, "seeds", seeds, console=console, disable=not console.is_terminal):
            seen += report.seen
            failures += bool(report.breaches)
            if seeds == 1:
                print(*report.faults, sep="\n")
            if report.breaches and failures <= _SHOWN_FAILURES:
                print(f"FAILED: lanternfall campaign --seeds 1 --seed {report.seed}{options}")
                print(*report.breaches[:_SHOWN_BREACHES_OF_A_SEED], sep="\n", flush=True)
    print(", ".join(f"{what} {count:,}" for what, count in sorted(seen.items(), reverse=True)))
    if hostile:
        print("Forgeries can spoil replies, so only a crash or a hang fails a seed.")
    print(f"{seeds - failures:,} of {seeds:,} seeds passed")
    raise typer.Exit(1 if failures else 0)
