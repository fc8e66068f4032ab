"""`lanternfall herding`."""

from typing import Annotated

import typer

from lanternfall_lab.cli import options as o


def herding(
    live: Annotated[bool, typer.Option(help="On real processes: about 50, for two minutes.")] = False,
    policy: o.Policy = "lanternfall",
    load: o.Load = 1.0,
    seed: o.Seed = 0,
    json: o.Json = None,
) -> None:
    """Time the response to the `herding` workload's failing link. Undefended: --policy blind-gate."""
    from msgspec.structs import asdict

    from lanternfall_lab.options import Options
    from lanternfall_lab.report import show_result, write_result
    from lanternfall_lab.studies.herding.live import watch_live
    from lanternfall_lab.studies.herding.simulated import watch_simulated

    options = Options(workload="herding", policy=policy, load=load, seed=seed)
    result, findings = watch_live(options) if live else watch_simulated(options)
    show_result(result, {})
    for name, value in asdict(findings).items():
        print(f"{name:32}{'never' if value is None else round(value, 2)}")
    for failing in findings.failings():
        print(f"NOT MET: {failing}")
    if json:
        write_result(json, result, {"herding": findings, "options": options})
    raise typer.Exit(0 if result.kept_promises and not findings.failings() else 1)
