"""Shows a run to a person while it goes, and its result when it ends."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
from rich.console import Console
from rich.markup import escape
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from lanternfall.config.errors import InputError
from lanternfall_lab.score import Flex, Result
from lanternfall_lab.workloads.scenario import Scenario

ShowProgress = Callable[[float, Mapping[str, int]], None]  # Takes seconds into the run, and verdicts so far.

_PLAIN_LINES = 10


@contextmanager
def progress(scenario: Scenario, warmup_s: float) -> Iterator[ShowProgress]:
    """Shows the scenario's notices, and then a bar on a terminal, or a few plain lines in a log."""
    console, duration_s = Console(stderr=True, highlight=False), scenario.duration_s
    for notice in scenario.notices:
        console.print(f"lanternfall: {notice}", markup=False, soft_wrap=True)
    columns = (
        TextColumn("{task.description}"),
        BarColumn(),
        TimeElapsedColumn(),
        TextColumn("{task.fields[counts]}"),
    )
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as bar:
        task = bar.add_task("starting", total=duration_s, counts="")
        next_line_s = 0.0

        def show(at_s: float, verdicts: Mapping[str, int]) -> None:
            nonlocal next_line_s
            phase = "warming up" if at_s < warmup_s else "measuring" if at_s < duration_s else "finishing"
            counts = _listed({verdict: count for verdict, count in verdicts.items() if count}, ",")
            bar.update(
                task, completed=at_s, description=f"{phase} {at_s:.0f}/{duration_s:.0f} s", counts=counts
            )
            if not console.is_terminal and at_s >= next_line_s:
                next_line_s = at_s + max(duration_s / _PLAIN_LINES, 10)
                console.print(f"{phase} {at_s:.0f}/{duration_s:.0f} s: {counts}", soft_wrap=True)

        yield show


def shown(figure: float | None, form: str = ",") -> str:
    return "-" if figure is None else format(figure, form)


def show_result(result: Result, costs: Mapping[str, Any]) -> None:
    """`costs` are what the run itself took, which differ from one run to the next."""
    r, served = result, result.conversations_served_share
    dollars = "-" if r.usd_per_million_good is None else f"${r.usd_per_million_good:,.0f}"
    by_model = {name: tally.good / tally.offered for name, tally in r.by_model.items()}
    rows = {
        "offered": f"{r.offered:,} in {r.seconds:.0f} s, {r.offered_per_s:,.1f} a second ({r.runtime})",
        "good": f"{r.good:,}, {r.good / max(r.offered, 1):.2%}",
        "not good": _listed(r.not_good, ","),
        "shed": f"{r.shed:,} of those refused" if r.shed else "",
        "conversations": "" if served is None else f"{served:.2%} had every turn served",
        "good by region": _listed(r.good_by_region, ".1%"),
        "good by band": _listed(r.good_by_band, ".1%"),
        "good by minute": " ".join(f"{share:.1%}" for share in r.good_by_minute.values()),
        "good by model": escape(_listed(by_model, ".1%")) if len(by_model) > 1 else "",
        "good by tenants": _listed(r.good_by_tenant_band, ".1%"),
        "good tokens": shown(r.good_token_share, ".2%"),
        "warm turns": f"{r.warm_turns:,}, {shown(r.warm_prompt_share, '.2%')} prompt; "
        f"first token p50 {shown(r.warm_ttft_p50_ms)} ms, p99 {shown(r.warm_ttft_p99_ms)} ms"
        if r.warm_turns
        else "",
        "first token": f"p50 {shown(r.ttft_p50_ms)} ms, p99 {shown(r.ttft_p99_ms)} ms",
        "gap": f"p99 {shown(r.gap_p99_ms)} ms",
        "watched": f"{w.completed:,} of {w.offered:,} completed, {w.good / w.offered:.2%} good; "
        f"stall p50 {w.stall_p50_ms:,} ms, p99 {w.stall_p99_ms:,} ms, longest {w.stall_max_ms:,} ms"
        if (w := r.watched)
        else "",
        **(_flex_rows(r.flex) if r.flex else {}),
        "prefix hits": shown(r.prefix_hit_ratio, ".1%"),
        "gone hits": f"{r.gone_hits:,} requests started on one" if r.gone_hits else "",
        "transports": _listed(r.transports, ","),
        "disaggregated": "" if r.disaggregated_share is None else f"{r.disaggregated_share:.1%}",
        "lane time": _listed(r.lane_time, ".1%"),
        "a million good": dollars,
        "failovers": f"{r.failovers:,}, of which {r.false_alarms:,} false alarms; {r.ejections:,} ejections"
        + f"; {r.schedulers_not_counted} schedulers not counted" * bool(r.schedulers_not_counted),
        "resumes": f"{r.resumes:,}, with a p99 pause of {r.resume_pause_p99_ms:,} ms" if r.resumes else "",
        "idle events": _idle_events(r.events_without_effect),
        "truncated": f"{r.truncated:,} prompts" if r.truncated else "",
        **{name: f"{value:,.2f}" for name, value in costs.items()},
        "promises": f"{r.wrong} wrong, {r.lost} lost, {r.limit_violations} over a limit"
        + f", {r.given_up} given up" * bool(r.given_up)
        + f", {r.false_hits} false cache hits" * bool(r.false_hits),
        "load": _verdict(r),
    }
    console, width = Console(highlight=False), max(map(len, rows))
    for name, text in rows.items():
        if text:
            console.print(f"[dim]{name.replace('_', ' '):{width}}[/]  {text}", soft_wrap=True)


def _verdict(result: Result) -> str:
    if not result.held:
        return f"[bold red]not held:[/] {'; '.join(result.not_held_because[:6])}"
    if not result.held_for_all:
        return (
            f"[bold green]held[/], but not for all: {escape('; '.join(result.not_held_for_all_because[:6]))}"
        )
    return "[bold green]held for all"


def _flex_rows(flex: Flex) -> dict[str, str]:
    share, failings = flex.urgent_good_share, "; ".join(flex.urgent_not_held_because[:6])
    return {
        "flex work": f"{flex.good:,} of {flex.offered:,} good; "
        f"first token p50 {shown(flex.ttft_p50_ms)} ms, p99 {shown(flex.ttft_p99_ms)} ms",
        "urgent work": ""
        if share is None
        else f"{share:.2%} good" + f"; alone, not held: {failings}" * bool(failings),
    }


def write_result(path: Path, result: Result, more: Mapping[str, Any]) -> None:
    write_file(
        path, msgspec.json.format(msgspec.json.encode(msgspec.to_builtins(result) | dict(more))) + b"\n"
    )


def write_file(path: Path, content: bytes) -> None:
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from None


def _idle_events(events: list[dict[str, object]]) -> str:
    named = ", ".join(f"{event['event']} at {event['at_s']:g} s" for event in events[:6])
    return f"[bold yellow]{len(events)} had no effect:[/] {named}" if events else ""


def _listed(values: Mapping[str, float], style: str) -> str:
    return ", ".join(f"{name.replace('_', ' ')} {value:{style}}" for name, value in values.items())
