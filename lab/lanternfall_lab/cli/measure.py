"""The commands that measure and check one system, live or in the simulator."""

import logging
import re
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from lanternfall.config.errors import InputError
from lanternfall_lab.cli import options as o

if TYPE_CHECKING:
    from lanternfall_lab.loadgen.result import Part
    from lanternfall_lab.options import Options


def demo() -> None:
    """Watch a small cluster serve chats while a link degrades and processes are killed. Takes a minute."""
    from lanternfall_lab.loadgen import demo as show

    raise typer.Exit(0 if show.demo() else 1)


@o.takes_run_options
def sim(options: "Options", json: o.Json = None) -> None:
    """Run a workload against the same code in virtual time, and score it. A seed repeats a run exactly."""
    from lanternfall_lab.report import progress, show_result, write_result
    from lanternfall_lab.sim.run import Simulation

    simulation = Simulation(options)
    with progress(simulation.scenario, options.measure_from_s) as show:
        started_s = time.process_time()
        result = simulation.run(lambda at_s, counters: show(at_s, counters.verdicts))
    speed = sum(simulation.counters.verdicts.values()) / (time.process_time() - started_s)
    show_result(result, {"requests a CPU-second": speed})
    if json:
        write_result(json, result, {"options": options})
    raise typer.Exit(0 if result.kept_promises else 1)


def _live(text: str) -> Any:
    return typer.Option(help=text, rich_help_panel="Live runs")


@o.takes_run_options
def bench(
    options: "Options",
    json: o.Json = None,
    cluster: Annotated[Path | None, _live("The cluster.json of a running cluster, to use instead.")] = None,
    state: Annotated[Path | None, _live("Keep the cluster's cluster.json, disks and logs here.")] = None,
    # Gain: `check` can judge each promise afterwards; not measured. Why off: the file holds every token. Turn on:
    # for a run with faults. See journal/switches-that-are-off.md.
    history: Annotated[Path | None, _live("Record what clients sent and got, for `check`.")] = None,
    processes: Annotated[int | None, _live("Load generators. By default, enough for the rate.")] = None,
    shard: Annotated[str, _live("I/N: send the I-th of N shares, counting from 0. See `merge`.")] = "0/1",
    start_at: Annotated[float | None, _live("The Unix time at which all shards start.")] = None,
    # Gain: clients' traffic stays on its machine. Live at full size it was over 1 GB/s, where two machines could
    # exchange about 110 MB/s; no run without it is on record there. Why off: it needs a shard for each machine,
    # with one region's schedulers on each. Turn on: if the network cannot carry the clients.
    # See journal/full-size-live.md.
    beside_schedulers: Annotated[
        bool, _live("Shard I runs on the cluster's machine I, and loads that machine's schedulers.")
    ] = False,
    # Gain: it avoids the overload of cold caches; not measured alone. Why off: it spares the fleet a cold start
    # at full load. Turn on: for a load near the limit. See journal/full-size-live.md.
    ramp: Annotated[bool, _live("Start at half the rate, and reach all of it late in the warm-up.")] = False,
) -> None:
    """Run a workload against real processes over HTTP, check every token, and score it."""
    import asyncio

    from msgspec.structs import replace

    from lanternfall_lab.loadgen.run import LiveRun, VoidRun
    from lanternfall_lab.loadgen.target import own_cluster, running_cluster
    from lanternfall_lab.report import progress
    from lanternfall_lab.workloads.scenario import Shard

    numbers = re.fullmatch(r"([0-9]{1,6})/([0-9]{1,6})", shard)
    if not numbers or int(numbers[1]) >= int(numbers[2]):
        raise InputError(f"--shard must be I/N with I from 0 to N-1, not {shard}")
    share = Shard(int(numbers[1]), int(numbers[2]))
    if share.of > 1 and not (cluster and start_at and json):
        raise InputError("--shard needs --cluster, --start-at and --json")
    if processes is not None and processes < 1:
        raise InputError(f"--processes must be at least 1, not {processes}")
    with (
        running_cluster(options, cluster) if cluster else own_cluster(options, state) as target,
        progress(target.scenario, options.measure_from_s) as show,
    ):
        if cluster:  # The result must not credit the defaults with this run.
            options = replace(options, fleet=target.fleet.name, policy="unknown", sizer="unknown")
        run = LiveRun(options, target, share, start_at, processes, history, beside_schedulers, ramp)
        void: BaseException | None = None
        try:
            part = asyncio.run(run.run(show))
        except* VoidRun as voids:
            void = voids.exceptions[0]
        if void:  # Python 3.11.2 would wrap it in a group if it were raised in the clause above.
            raise SystemExit(f"lanternfall: the run is void, because {void}.")
    _conclude([part], json, {"part": part} if share.of > 1 else {})


def merge(
    files: Annotated[list[Path], typer.Argument(help="The --json file of each shard.")], json: o.Json = None
) -> None:
    """Score a run of `bench --shard` as a whole."""
    from lanternfall_lab.loadgen.result import read_parts

    _conclude(read_parts(files), json, {})


def _conclude(parts: list["Part"], json: Path | None, more: dict[str, Any]) -> None:
    from lanternfall_lab.loadgen.result import summarise
    from lanternfall_lab.report import show_result, write_result

    result, figures = summarise(parts)
    show_result(result, figures)
    if json:
        cpu_s = min(parts, key=lambda part: part.shard).footprint.cpu_s
        write_result(json, result, figures | {"cpu_s_by_role": cpu_s, "options": parts[0].options} | more)
    raise typer.Exit(0 if result.kept_promises else 1)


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


_SHOWN_FAILURES = 20
_SHOWN_BREACHES_OF_A_SEED = 3


def campaign(
    seeds: Annotated[int, typer.Option(min=1, help="How many seeds to run.")] = 100,
    seed: Annotated[
        int,
        typer.Option(
            min=0,
            help="The first. Alone, its faults are listed too. Lower ones than the default draw less, and "
            "those from 5000000 draw regions of several cells, from 9000000 long conversations, "
            "from 15000000 strike the schedulers that hear pods for others, "
            "and from 17000000 add surges, cold starts and reclaimed regions. "
            "With --api, those from 6000000 add overload, and from 8000000 call Messages and Responses.",
        ),
    ] = 300_000_000,
    policy: o.Policy = "lanternfall",
    # Gain: it finds what a forged message can break: five bugs in its first simulated runs. Why off: forgeries
    # spoil replies, so the promises go unchecked. Turn on: as a second run, after changing a message or its
    # handler. See journal/the-fault-campaign.md.
    hostile: Annotated[bool, typer.Option(help="Forge messages too, and look only for crashes.")] = False,
    # Gain: it also checks resumes, look-ups and bills. Why off: a seed takes about five times the CPU. Turn on:
    # as a second run, after changing those. See journal/the-campaign-through-the-api.md.
    api: Annotated[
        bool, typer.Option(help="Go through the real API servers, and check the records.")
    ] = False,
    # Gain: it checks that the controller gets each request a pod. Why off: its faults are only the cloud's. Turn
    # on: as a second run, after changing the controller. See journal/needs-as-constraints.md.
    needs: Annotated[bool, typer.Option(help="Check that each kind of request gets a pod.")] = False,
    # Gain: it has backlogs of minutes, and an archive that drops records. Why off: only its settlers are real. Turn
    # on: as a second run, after changing those. See journal/telling-a-late-fact-from-a-repeat.md.
    backlog: Annotated[bool, typer.Option(help="Check that settlers with a backlog bill exactly.")] = False,
    processes: Annotated[int | None, typer.Option(min=1, help="By default, one for each core.")] = None,
) -> None:
    """Run small simulated fleets through random faults, heal them, and check every promise."""
    from rich.console import Console
    from rich.progress import track

    from lanternfall_lab.fuzz.api.run import run_api_seed
    from lanternfall_lab.fuzz.backlog import run_backlog_seed
    from lanternfall_lab.fuzz.needs.run import run_needs_seed
    from lanternfall_lab.fuzz.run import run_seed
    from lanternfall_lab.policies import cores_for

    cores_for(policy)
    if api and (hostile or policy != "lanternfall"):
        raise typer.BadParameter("--api goes with neither --hostile nor --policy")
    if needs and (api or hostile or policy != "lanternfall"):
        raise typer.BadParameter("--needs goes with none of --api, --hostile and --policy")
    if backlog and (needs or api or hostile or policy != "lanternfall"):
        raise typer.BadParameter("--backlog goes with none of --needs, --api, --hostile and --policy")
    logging.disable(logging.WARNING)  # Nodes rightly complain while faults are injected.
    failures, seen = 0, Counter[str]()
    options = f" --policy {policy}" * (policy != "lanternfall") + " --hostile" * hostile + " --api" * api
    options += " --needs" * needs + " --backlog" * backlog
    others: dict[Callable[[int], Any], bool] = {
        run_needs_seed: needs,
        run_api_seed: api,
        run_backlog_seed: backlog,
    }
    usual = partial(run_seed, policy=policy, hostile=hostile)
    run = next((each for each, is_chosen in others.items() if is_chosen), usual)
    with ProcessPoolExecutor(1 if seeds == 1 else processes) as pool:
        reports = pool.map(run, range(seed, seed + seeds))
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
