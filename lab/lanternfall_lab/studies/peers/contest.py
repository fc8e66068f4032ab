"""Runs every trial for every contender, in turns, and sets the figures side by side."""

import gc
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import uvloop
from msgspec import Struct

from lanternfall.config.cost_model import Profile
from lanternfall.runtime.process import allow_many_files
from lanternfall_lab.studies.peers.probes import INSTANT_PODS, STEADY_PODS, Prober
from lanternfall_lab.studies.peers.stairs import climb
from lanternfall_lab.studies.peers.stands import CONTENDERS, one_region, set_up

MODES = ("regular", "prefill-decode")
TRIALS = ("stairs", "latency", "busy", "probe", "cost", "turns")
PODS = 4

# By trial: the figures to show, with their headings and formats. The JSON has a few more.
_COLUMNS = {
    "stairs": {
        "goodput": ("Goodput, requests/s", ".0f"),
        "most_good_per_s": ("Most good/s at any step", ".0f"),
        "hit_ratio": ("Prefix hits", ".0%"),
        "peak_cpu_ms": ("CPU ms/request", ".1f"),
        "peak_tokens_per_event": ("Tokens/event", ".1f"),
        "rss_mb": ("RSS MB", ".0f"),
        "wrong_or_lost": ("Wrong or lost", ".0f"),
    },
    "latency": {
        "overhead_p50_ms": ("First token p50 ms", ".1f"),
        "overhead_p99_ms": ("p99 ms", ".0f"),
        "direct_overhead_p50_ms": ("Straight to a pod, p50 ms", ".1f"),
    },
    "busy": {
        "busy_share": ("Scheduler's CPU", ".0%"),
        "busy_per_s": ("Requests/s", ".0f"),
        "busy_cpu_ms": ("CPU ms/request", ".1f"),
        "overhead_p50_ms": ("First token p50 ms", ".1f"),
        "overhead_p99_ms": ("p99 ms", ".1f"),
        "probe_failures": ("Failed", ".0f"),
        "streams": ("Open streams", ".0f"),
        "kb_per_stream": ("KB/stream", ".0f"),
    },
    "cost": {
        "cpu_ms": ("CPU ms/request", ".2f"),
        "events": ("Events/request", ".0f"),
        "probe_failures": ("Failed", ".0f"),
    },
    "turns": {"cpu_ms": ("CPU ms/turn", ".1f"), "probe_failures": ("Failed", ".0f")},
    "probe": {
        "cpu_ms": ("CPU ms/request", ".1f"),
        "tokens_per_event": ("Tokens/event", ".1f"),
        "probe_rss_mb": ("RSS MB", ".0f"),
        "probe_failures": ("Failed", ".0f"),
        "survived_pod": ("Survive a killed pod", ".0%"),
        "survived_router": ("Survive a killed router", ".0%"),
    },
}


class Run(Struct):
    trial: str
    mode: str
    contender: str
    seed: int
    figures: dict[str, float] = {}


def plan(trials: Sequence[str], modes: Sequence[str], contenders: Sequence[str], runs: int) -> list[Run]:
    """Contenders alternate, so that a busy spell on the machine falls on all of them."""

    def applies(trial: str, name: str) -> bool:
        if trial == "stairs":
            return CONTENDERS[name].router != "dynamo"  # Its mocker does not follow our cost model.
        if trial == "busy":
            return name == "lanternfall"  # Behind a router, the pods' vLLM frontends would be the limit.
        return CONTENDERS[name].policy == "lanternfall"

    return [
        Run(trial, mode, name, seed)
        for seed in range(runs)
        for trial in trials
        for mode in modes
        for name in contenders
        if applies(trial, name)
    ]


def run_all(runs: list[Run], tools: Path, at_once: int, on_done: Callable[[Run], None]) -> None:
    with ProcessPoolExecutor(at_once, get_context("spawn"), max_tasks_per_child=1) as pool:
        for run, figures in zip(runs, pool.map(measure, runs, [tools] * len(runs)), strict=True):
            run.figures = figures
            on_done(run)


def measure(run: Run, tools: Path) -> dict[str, float]:
    allow_many_files()
    gc.disable()  # Its pauses would be blamed on the contender.
    # `peak` needs about three prefill lanes for each that decodes. A kill needs a second decode pod.
    prefill_pods = 0 if run.mode == "regular" else PODS * 3 // 4 if run.trial == "stairs" else PODS // 2
    profile = {"stairs": Profile(), "probe": STEADY_PODS, "cost": STEADY_PODS}.get(run.trial, INSTANT_PODS)
    fleet = one_region(
        prefill_pods, PODS - prefill_pods, profile, schedulers=2 if run.trial in ("probe", "cost") else 1
    )
    with set_up(CONTENDERS[run.contender], fleet, tools) as stand:
        if run.trial == "stairs":
            figures = uvloop.run(climb(stand, fleet, run.seed))
        else:
            prober = Prober(stand, fleet.model, run.seed)
            trials = {
                "latency": prober.latency,
                "busy": prober.latency_when_busy,
                "cost": prober.steady_cost,
                "turns": prober.long_turns,
            }
            figures = uvloop.run(trials.get(run.trial, prober.cost_and_survival)())
        return figures | {"machine_load": os.getloadavg()[0]}


def as_markdown(runs: Sequence[Run]) -> str:
    """A table for each trial. A cell gives every run's figure, or just one if they all agree."""
    lines = []
    for trial in dict.fromkeys(run.trial for run in runs):
        columns, own = _COLUMNS[trial], [run for run in runs if run.trial == trial]
        loads = [run.figures["machine_load"] for run in own]
        lines += [
            f"{trial} (live; load average {min(loads):.0f} to {max(loads):.0f}, {os.cpu_count()} cores)\n"
        ]
        rows = [["Mode", "Contender", *(heading for heading, _ in columns.values())]]
        rows += [["---"] * len(rows[0])]
        for row in dict.fromkeys((run.mode, run.contender) for run in own):
            figures = [run.figures for run in own if (run.mode, run.contender) == row]
            cells = [
                [format(f[key], form) for f in figures if key in f] for key, (_, form) in columns.items()
            ]
            rows.append([*row, *(" / ".join(cell if len(set(cell)) > 1 else cell[:1]) for cell in cells)])
        lines += [f"| {' | '.join(cells)} |" for cells in rows] + [""]
    return "\n".join(lines)
