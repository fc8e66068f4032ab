"""The commands that compare policies, sizers and other people's routers, or that study one behaviour."""

import os
import sys
from collections.abc import Collection
from pathlib import Path
from statistics import fmean
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Option

from lanternfall.config.errors import InputError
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
    # Gain: simulated on `peak`, a share of 0.008 was worth 2 to 3% of goodput on racks, and under 2% on servers.
    # Why off: goodput is measured with none. Turn on: to compare policies in an overload.
    # See journal/servers-as-one-machine.md and journal/past-the-limit.md.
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


_USUAL = ["fixed", "threshold", "forecast", "dpp,v=0.3", "dpp,v=1", "dpp,v=3"]


def frontier(
    sizers: Annotated[
        list[str] | None,
        typer.Argument(help="Each with its settings, such as dpp,v=2 or threshold,target=0.7."),
    ] = None,
    out: Annotated[
        Path, typer.Option(help="Keeps each run, and the chart. Runs found here are reused.")
    ] = Path("frontier"),
    fleet: o.Fleet = "lanternfall",
    scale: o.Scale = 0.1,
    workload: Annotated[str, typer.Option(help="day, office-hours, launch, spikes or drift.")] = "day",
    seconds: o.Seconds = 3600,
    warmup_s: o.Warmup = 300,
    preemptions_per_pod_hour: Annotated[
        float, typer.Option("--preemptions", help="Losses for each spot pod and hour.")
    ] = 0.44,
    seed: o.Seed = 0,
    seeds: Annotated[int, typer.Option(min=1, help="Days for each sizer, from --seed on.")] = 1,
    hindsight: Annotated[bool, typer.Option(help="Solve each day with hindsight: up to two minutes.")] = True,
    # Gain: a day takes seconds, where a simulated one takes about 40 minutes of a core on servers and 80 on
    # racks. Why off: it only estimates, and has been wrong where it mattered. Turn on: for tuning, before a
    # simulated run. See journal/a-cheaper-reserve.md.
    fluid: Annotated[
        bool, typer.Option(help="Use the fluid model: seconds, not an hour. For tuning.")
    ] = False,
    jobs: Annotated[int, typer.Option(min=1, help="Runs at once.")] = 2,
) -> None:
    """Run sizers through the same days, and chart cost against service beside the hindsight optimum."""
    from rich.console import Console
    from rich.table import Table

    from lanternfall.config.loader import load_fleet
    from lanternfall_lab.options import Options
    from lanternfall_lab.studies.sizing.chart import draw
    from lanternfall_lab.studies.sizing.frontier import mean_bounds, reversals, run_trials

    options = Options(
        fleet=fleet,
        scale=scale,
        workload=workload,
        seconds=seconds,
        warmup_s=warmup_s,
        preemptions_per_pod_hour=preemptions_per_pod_hour,
        seed=seed,
        shed=0,  # A day is held, or not, without it.
    )
    if load_fleet(fleet, scale).has_pools and (
        hindsight or any("foresight" in each for each in sizers or ())
    ):
        raise InputError("a fleet with `pools` needs --no-hindsight, and sizers other than `foresight`")
    points = run_trials(sizers or _USUAL, options, seeds, out, fluid, jobs)
    table = Table(
        "sizer", "$ / M good", "days held", "good", "worst minute", "p99 TTFT", "hits", "reversals", box=None
    )
    for point in points:
        results = [trial.result for trial in point.trials if trial.result]
        ttfts_ms = [each.ttft_p99_ms for each in results if each.ttft_p99_ms is not None]
        hit_ratios = [each.prefix_hit_ratio for each in results if each.prefix_hit_ratio is not None]
        table.add_row(
            point.variant,
            f"{point.usd_per_million_good:,.0f}",
            f"{point.days_held} of {seeds}",
            f"{point.good_share:.2%}",
            f"{min(trial.worst_minute_share for trial in point.trials):.1%}",
            f"{max(ttfts_ms):,.0f} ms" if ttfts_ms else "",
            f"{fmean(hit_ratios):.1%}" if hit_ratios else "",
            f"{fmean(reversals(trial) for trial in point.trials):.0f}",
        )
    bounds = mean_bounds(points, jobs) if hindsight else None
    if bounds:
        table.add_row("hindsight", f"{bounds.clairvoyant:,.0f}")
        table.add_row("hindsight, with a reserve", f"{bounds.with_reserve:,.0f}")
    Console(width=140).print(table)
    draw(points, bounds, out / "frontier.png")
    print(f"{'Fluid model' if fluid else 'Simulated'}. Chart: {out / 'frontier.png'}")


def herding(
    # Gain: it checks the simulator. Undefended, the longest wait was 128 s live, and 107 and 110 s simulated.
    # Why off: it takes about 50 processes for two minutes. Turn on: to confirm a simulated result.
    # See journal/herding.md.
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


def transports(
    out: Annotated[Path, typer.Option(help="Where to write the chart.")] = Path("docs/transports.png"),
) -> None:
    """Chart which transport the planner picks, against link speed, cached share and the far side's load."""
    from lanternfall_lab.studies.transport_chart import draw

    draw(out)
    print(f"Chart: {out}")
