"""`lanternfall check`."""

from pathlib import Path
from typing import Annotated

import typer

_SHOWN_BREACHES_OF_A_PROMISE = 5


def check(file: Annotated[Path, typer.Argument(help="A history from `bench --history`.")]) -> None:
    """Judge what clients sent and got against each promise. The exit status is 1 if any was broken."""
    from lanternfall_lab.loadgen import check as checker

    findings = checker.check(file)
    print(f"{findings.requests:,} requests, of which {findings.resumed:,} resumed")
    for promise, breaches in findings.breaches.items():
        unknown = promise == 5 and not findings.limits_recorded
        verdict = f"BROKEN {len(breaches):,} times" if breaches else "not recorded" if unknown else "kept"
        print(f"{promise}. {checker.PROMISES[promise]}: {verdict}")
        for breach in breaches[:_SHOWN_BREACHES_OF_A_PROMISE]:
            print(f"     {breach}")
    raise typer.Exit(1 if any(findings.breaches.values()) else 0)
