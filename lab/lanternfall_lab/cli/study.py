"""`lanternfall compare`."""

import os
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from lanternfall_lab.cli import options as o

if TYPE_CHECKING:
    from lanternfall_lab.studies.compare.probe import LoadProbe


def _many(name: str, text: str) -> Any:
    return typer.Option(name, help=f"{text} May be repeated.", show_default=False)


def compare(
    policies: Annotated[
        list[str] | None,
        typer.Argument(
            help="By default ours and every baseline. A baseline may have settings: smg,least_match=0.3."
        ),
    ] = None,
    workloads: Annotated[
        list[str] | None, _many("--workload", "By default peak, if there is no trace.")
    ] = None,
    fleets: Annotated[
        list[str] | None, _many("--fleet", "By default lanternfall, and laptop for traces.")
    ] = None,
    traces: Annotated[list[str] | None, _many("--trace", "Replayed whole, as fast as can be held.")] = None,
    trace_fleet: Annotated[
        str | None,
        typer.Option(help="For the traces alone, unscaled, since they are too short for a large one."),
    ] = None,
    seeds: Annotated[list[int] | None, _many("--seed", "By default 11, 12 and 13. Tune on others.")] = None,
    scale: o.Scale = 0.1,
    seconds: Annotated[float, typer.Option(help="Of each workload's run, after the warm-up.")] = 60,
    warmup_s: Annotated[float, typer.Option("--warmup", help="Caches need about 150 s.")] = 150,
    reusable: o.Reusable = 0.7,
    events: o.Events = None,
    shed: Annotated[
        float,
        typer.Option(help="The largest share of requests that may be shed. Goodput is measured with none."),
    ] = 0.0,
    out: Annotated[
        Path, typer.Option(help="For the report, and every run. Runs found here are reused.")
    ] = Path("results/compare"),
    again: Annotated[list[str] | None, _many("--again", "A policy whose kept runs are out of date.")] = None,
    jobs: Annotated[int | None, typer.Option(min=1, help="Runs at once. By default, as many as fit.")] = None,
    rungs: Annotated[int, typer.Option(min=1, help="Loads that each search tries at once.")] = 1,
    first_load: Annotated[
        float | None, typer.Option(min=0.001, help="Where searches start. By default, from the bound.")
    ] = None,
) -> None:
    """Find each policy's goodput by search in the simulator, and write a report with charts."""
    from rich.console import Console
    from rich.markdown import Markdown

    from lanternfall_lab.options import Options, prepare
    from lanternfall_lab.policies import cores_for
    from lanternfall_lab.policies.baselines import RULES
    from lanternfall_lab.studies.compare.contest import Contest
    from lanternfall_lab.studies.compare.report import write_report

    policies = list(dict.fromkeys(policies or ["lanternfall", "placement-first", *RULES]))
    cases = [
        Options(
            fleet=fleet,
            scale=scale,
            workload=name,
            seconds=seconds,
            warmup_s=warmup_s,
            reusable=reusable,
            events=events,
            shed=shed,
        )
        for fleet in fleets or ["lanternfall"]
        for name in workloads or ([] if traces else ["peak"])
    ]
    is_scaled = fleets and not trace_fleet
    cases += [
        Options(fleet=fleet, scale=scale if is_scaled else 1.0, trace=trace, events=events, shed=shed)
        for fleet in ([trace_fleet] if trace_fleet else fleets or ["laptop"])
        for trace in traces or []
    ]
    # Prepared here so that a mistake is reported once, before anything starts.
    host_memory_bytes = [prepare(case).fleet.default_profile.host_memory_bytes for case in cases]
    for policy in [*policies, *(again or [])]:
        cores_for(policy)

    largest_scale = scale if any(case.workload for case in cases) or is_scaled else 0
    contest = Contest(
        out, jobs or _jobs_that_fit(largest_scale, is_tiered=any(host_memory_bytes)), _show, rungs, first_load
    )
    for policy in again or []:
        contest.forget(policy)
    markdown = write_report(contest.run(cases, policies, seeds or [11, 12, 13]), out)
    Console().print(Markdown(markdown))
    print(f"Report: {out / 'report.html'}")


def _jobs_that_fit(scale: float, *, is_tiered: bool) -> int:
    """Most of a baseline's memory is its exact index, at every replica."""
    import psutil

    run_bytes = max((4.6e9 if is_tiered else 2.7e9) * (scale / 0.05) ** 1.5, 1e9)
    return max(min(os.cpu_count() or 1, int(psutil.virtual_memory().available / run_bytes)), 1)


def _show(run: "LoadProbe") -> None:
    options = run.options
    traffic = options.workload or Path(options.trace or "").name
    verdict = "held" if run.held else "not held" if run.result else "stopped early"
    extra = f", p99 TTFT {run.extra_ttft_p99_ms} ms above ideal prefill" if run.result else ""
    typer.echo(
        f"{traffic} on {options.fleet}, {options.policy}, seed {options.seed}, "
        f"load {options.load:g}: {verdict}, {run.missed_share:.1%} missed{extra} ({run.cpu_s:.0f} CPU-s)",
        err=True,
    )
