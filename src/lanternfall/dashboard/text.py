"""A cluster's snapshot and a request's record, printed for a terminal."""

from collections import Counter
from itertools import groupby
from typing import Any

from rich import box
from rich.console import Console
from rich.table import Column, Table

from lanternfall.dashboard.picture import totals_of
from lanternfall.dashboard.rates import ModelFigures, TenantFigures
from lanternfall.dashboard.snapshot import ClusterSnapshot, LinkSnapshot, RegionSnapshot

_LISTED_DECISIONS = 5
_LISTED_ACTIONS = 3
_LISTED_TENANTS = 8
_LISTED_TROUBLES = 8
_MAX_RUNS = 24  # In one list of names.
_MAX_WHOLE_NAMES = 3  # Up to this many names with one stem are spelled out, for `grep`.


def print_status(snapshot: ClusterSnapshot) -> None:
    console, figures, regions = _console(), snapshot.figures, snapshot.regions
    pods = [pod for region in regions for pod in region.pods]
    down = sorted({*snapshot.down, *(pod.name for pod in pods if pod.state == "silent")})
    console.print(
        f"{snapshot.fleet}: {_count(len(pods), 'pod')} in {_count(len(regions), 'region')}", style="bold"
    )
    console.print(
        f"Not answering: {in_runs(down)}" if down else "Every node that was asked answers",
        style="red" if down else "green",
    )
    for state, words, style in (
        ("failing", "cannot serve", "red"),
        ("booting", "cannot serve yet", "yellow"),
    ):
        faulty = [pod for pod in pods if pod.state == state and pod.fault]
        for fault in sorted({pod.fault for pod in faulty})[:_LISTED_TROUBLES]:
            console.print(
                f"{in_runs([pod.name for pod in faulty if pod.fault == fault])} {words}: {fault}", style=style
            )
    if unproven := [pod.name for pod in pods if pod.is_unproven]:
        console.print(
            f"Unproven, since the engine's files or flags cannot be read: {in_runs(unproven)}", style="yellow"
        )
    for warning in sorted({warning for pod in pods for warning in pod.warnings}):
        console.print(
            f"{warning}: {in_runs([pod.name for pod in pods if warning in pod.warnings])}", style="yellow"
        )
    for abilities in sorted({pod.abilities for pod in pods if pod.abilities is not None}):
        kind = f"Engines with the plugin ({', '.join(abilities)})" if abilities else "Stock engines"
        console.print(f"{kind}: {in_runs([pod.name for pod in pods if pod.abilities == abilities])}")
    if slow := [pod.name for pod in pods if pod.state == "slow"]:
        worst = max(pod.slowdown or 0 for pod in pods)
        console.print(
            f"Slower than their profile, by up to {worst:.1f} times: {in_runs(slow)}", style="yellow"
        )
    for trouble in (
        *snapshot.storage_troubles,
        *snapshot.settings_troubles[:_LISTED_TROUBLES],
        *snapshot.provider_troubles,
    ):
        console.print(trouble, style="red")
    if snapshot.needs_restart:
        console.print(f"Restart for the published fleet: {in_runs(snapshot.needs_restart)}", style="yellow")
    accepted_per_s = sum(figures.transports.values())
    mix = [f"{name} {per_s / accepted_per_s:.0%}" for name, per_s in figures.transports.items() if per_s]
    objective = _or_dash(snapshot.tpot_objective_ms, "{:g} ms")
    is_tiered = any(pod.host_fraction is not None for pod in pods)
    from_host = f" ({_or_dash(figures.host_hit_ratio, '{:.0%}')} from host memory)" if is_tiered else ""
    console.print(
        f"\nGoodput      {_or_dash(figures.good_per_s, '{:,.1f}')} requests/s "
        f"({_or_dash(figures.good_fraction, '{:.1%}')} good); "
        f"{_or_dash(figures.offered_per_s, '{:,.1f}')} offered, "
        f"{_or_dash(figures.refused_per_s, '{:,.1f}')} refused\n"
        f"Streams      {_or_dash(figures.streams, '{:,}')} open, "
        f"{_or_dash(figures.output_tokens_per_s, '{:,.0f}')} tokens/s\n"
        f"TTFT         median {_or_dash(figures.ttft_p50_ms, '{:,.0f} ms')}, "
        f"p99 about {_or_dash(figures.ttft_p99_ms, '{:,.0f} ms')}\n"
        f"Inter-token  median {_or_dash(figures.itl_p50_ms, '{:,.0f} ms')}, "
        f"p99 about {_or_dash(figures.itl_p99_ms, '{:,.0f} ms')}; SLO {objective}\n"
        f"Prefix cache {_or_dash(figures.hit_ratio, '{:.0%}')} hit{from_host}; {', '.join(mix) or 'no plans'}\n"
        f"Cost         {_or_dash(snapshot.usd_per_hour, '${:,.0f}')} an hour, "
        f"{_or_dash(snapshot.usd_per_million_good, '${:,.0f}')} per million good"
        + ("" if snapshot.spent_usd is None else f", ${snapshot.spent_usd:,.2f} since `up` started")
    )
    if settlers := snapshot.settlers:
        pending = sum(each.pending_requests for some in settlers.values() for each in some)
        console.print(f"Records      {pending:,} not final yet; settled at {in_runs(sorted(settlers))}")
    _print_pools(console, regions, is_tiered)
    _print_models(console, snapshot.models)
    _print_tenants(console, snapshot.tenants)
    if snapshot.links:
        # Only the emulator counts every byte.
        used = "in use" if snapshot.is_emulated else "carrying KV cache"
        console.print(f"Links in Gb/s: {used} / estimated / reserved", style="bold")
        names, links = (
            [r.name for r in regions],
            {(link.source, link.target): link for link in snapshot.links},
        )
        matrix = _table("From \\ to", *names)
        for source in names:
            matrix.add_row(source, *(_link(links.get((source, target)), snapshot) for target in names))
        console.print(matrix)
    _print_controller(console, snapshot)


def print_request(record: dict[str, Any]) -> None:
    """`record` is the answer to `GET /v1/requests/{id}`."""
    console, usage, steps = _console(), record["usage"], _in_order(record["timeline"])
    ending = record["finish_reason"] or record["error"]
    console.print(f"{record['id']}: {record['status']}" + (f" ({ending})" if ending else ""), style="bold")
    if record.get("tenant"):
        console.print(f"{record['tenant']}, on {record['model']}; {_standing_of(record)}")
    if usage:
        cached = usage["prompt_tokens_details"]["cached_tokens"]
        hit = "cache hit unknown" if cached is None else f"{cached:,} of them cached"
        console.print(f"{usage['prompt_tokens']:,} tokens in, {hit}; {usage['completion_tokens']:,} out\n")
    else:
        console.print(f"Records may be missing from {', '.join(record['unaccounted_for']) or 'the store'}\n")
    for step in steps:
        where = [
            f"{words} {step[key]}"
            for key, words in (("scheduler", "at"), ("decode_pod", "on"))
            if step.get(key)
        ]
        console.print(
            f"{step['at'] - steps[0]['at']:9.3f} s  {step['event'].replace('_', ' '):12}{', '.join(where)}"
        )
    console.print()
    for index, won in enumerate([*record["earlier_plans"], record["plan"]] if record["plan"] else []):
        console.print(
            f"{'After a failover or migration' if index else 'Plan'}: {won['reason']}", style="bold"
        )
        fetched = f"; its prefix came from {won['source_pod']}" if won["source_pod"] else ""
        console.print(
            f"At the decode pod, {won['reused_tokens']:,} tokens were cached, {won['moved_tokens']:,} transferred "
            f"and {won['recomputed_tokens']:,} computed{fetched}"
            + (" (estimated)" if won.get("estimated") else "")
        )
        if won.get("host_tokens"):
            console.print(
                f"{won['host_tokens']:,} of {won['cached_tokens']:,} cached tokens came from host memory"
            )
        plans = _table("", "Prefill", "Decode", "Transport", "Predicted", "Cost")
        for plan in (won, *won["alternatives"]):
            route = plan["prefill_pod"], plan["decode_pod"], plan["transport"]
            price = f"{1000 * plan['predicted_s']:,.0f} ms", f"${plan['cost_usd']:.5f}"
            plans.add_row(
                "won" if plan is won else "lost", *route, *price, style=None if plan is won else "dim"
            )
        console.print(plans)


def _in_order(steps: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """A record lists one connection after another, but one may end after the next began."""
    return [*steps[:1], *sorted(steps[1:], key=lambda step: step["at"])]


def _standing_of(record: dict[str, Any]) -> str:
    remarks = {"usage_in_doubt": "its usage is in doubt", "waived": "not billed, since it repeats a call"}
    finality = "final" if record["final"] else "not final yet"
    return "; ".join([finality, *(words for name, words in remarks.items() if record.get(name))])


def _print_controller(console: Console, snapshot: ClusterSnapshot) -> None:
    if not (controller := snapshot.controller) or not controller.leader:
        console.print("Controller: none has decided anything yet, or none answers")
        return
    console.print(f"Controller: {controller.leader}", style="bold")
    for name, value in controller.gauges.items():
        console.print(f"  {name} = {value:,.2f}")
    for decision in controller.decisions[-_LISTED_DECISIONS:]:
        phrases = [*decision.actions, *(f"rejected input: {each}" for each in decision.doubts)]
        more = f"; and {len(phrases) - _LISTED_ACTIONS} more" if len(phrases) > _LISTED_ACTIONS else ""
        console.print(
            f"  slot {decision.slot}: {'; '.join(phrases[:_LISTED_ACTIONS]) or 'all inputs accepted again'}{more}"
        )


def _print_pools(console: Console, regions: list[RegionSnapshot], is_tiered: bool) -> None:
    host = ["Host"] if is_tiered else []
    pools = _table(
        "Region", "Sched.", "Decode", "Prefill", "Idle", "Others", "Busy", *host, "Req/s", "Spot $/h"
    )
    for region in regions:
        serving = [pod for pod in region.pods if pod.state in ("serving", "slow")]
        doing = Counter(pod.activity for pod in serving)
        totals = totals_of(region.pods)
        pools.add_row(
            region.name,
            *(str(many) for many in (region.schedulers, doing["decode"], doing["prefill"], doing["idle"])),
            ", ".join(f"{many} {state}" for state, many in totals.states.items() if state != "serving"),
            _or_dash(totals.busy_fraction, "{:.0%}"),
            *([_or_dash(totals.host_fraction, "{:.0%}")] if is_tiered else []),
            _or_dash(region.figures.offered_per_s, "{:,.1f}"),
            _or_dash(region.spot_usd_per_hour, "{:,.2f}"),
        )
    console.print(pools)
    listed = _table("Region", "Pool", "Market", "Profile", "Pods", "Pod $/h", "Pool $/h")
    for region in regions:
        for pool in region.pools:
            pods = f"{pool.pods} of {pool.quota_pods}"
            prices = [_or_dash(usd, "{:,.2f}") for usd in (pool.usd_per_pod_hour, pool.usd_per_hour)]
            listed.add_row(region.name, pool.name, pool.market, pool.profile, pods, *prices)
    if listed.row_count:
        console.print(listed)
    decoding = [[pod.name for pod in region.pods if pod.streams] for region in regions]
    if any(decoding):
        console.print("Decoding now", style="bold")
        console.print("".join(f"  {in_runs(names)}\n" for names in decoding if names))


def _print_models(console: Console, models: list[ModelFigures]) -> None:
    if len(models) < 2:  # A lone model's figures are the fleet's.
        return
    table = _table("Model", "Pods", "Streams", "Req/s", "Refused", "Good", "Cache hits")
    for model in models:
        table.add_row(
            model.name,
            *(f"{many:,}" for many in (model.pods, model.streams)),
            *(f"{per_s:,.1f}" for per_s in (model.offered_per_s, model.refused_per_s)),
            _or_dash(model.good_fraction, "{:.1%}"),
            _or_dash(model.hit_ratio, "{:.0%}"),
        )
    console.print(table)


def _print_tenants(console: Console, tenants: list[TenantFigures]) -> None:
    if len(tenants) < 2:  # A lone tenant's figures are the fleet's.
        return
    table = _table("Tenant", "Weight", "Streams", "Req/s", "Rate-limited", "Refused", "Tokens/s", "Mean TTFT")
    for tenant in tenants[:_LISTED_TENANTS]:
        rates = tenant.offered_per_s, tenant.rate_limited_per_s, tenant.refused_per_s
        table.add_row(
            tenant.name,
            f"{tenant.weight:g}",
            f"{tenant.streams:,}",
            *(f"{per_s:,.1f}" for per_s in rates),
            f"{tenant.output_tokens_per_s:,.0f}",
            _or_dash(tenant.mean_ttft_ms, "{:,.0f} ms"),
        )
    if len(tenants) > _LISTED_TENANTS:
        table.caption = f"and {len(tenants) - _LISTED_TENANTS} quieter ones, which --json lists"
    console.print(table)


def in_runs(names: list[str]) -> str:
    """Writes pod-0, pod-1, pod-2 and pod-7 as pod-[0-2,7], so that dozens of names fit on a line.

    Beyond `_MAX_RUNS` runs, it only says how many more names there are.
    """
    numbers: dict[str, list[int]] = {}
    stems = Counter(name.rpartition("-")[0] for name in names)
    for name in names:
        stem, _, last = name.rpartition("-")
        if stems[stem] > _MAX_WHOLE_NAMES and last.isdecimal() and last == str(int(last)):
            numbers.setdefault(f"{stem}-", []).append(int(last))
        else:
            numbers[name] = []
    phrases = []
    room = _MAX_RUNS
    left_out = 0
    for stem, found in numbers.items():
        # Within a run, a number and its place in the list differ by the same amount.
        runs = [[n for _, n in run] for _, run in groupby(enumerate(sorted(found)), lambda at: at[1] - at[0])]
        left_out += sum(map(len, runs[room:])) if runs else not room
        if room:
            listed = ",".join(f"{run[0]}-{run[-1]}" if len(run) > 1 else str(run[0]) for run in runs[:room])
            phrases.append(f"{stem}[{listed}]" if len(found) > 1 else stem + listed)
        room = max(room - max(len(runs), 1), 0)
    return ", ".join(phrases) + (f" and {left_out:,} more" if left_out else "")


def _link(link: LinkSnapshot | None, snapshot: ClusterSnapshot) -> str:
    if link is None:
        return ""
    if link.health in ("cut", "unanswered"):
        return link.health
    rates = (
        link.used_gbps if snapshot.is_emulated else link.cache_gbps,
        link.estimated_gbps,
        link.reserved_gbps,
    )
    return "/".join(_or_dash(gbps and round(gbps, 1), "{:g}") for gbps in rates)


def _console() -> Console:
    console = Console(markup=False, highlight=False)
    if not console.is_terminal:  # A pipe has no width, and wrapped lines defeat `grep`.
        console.width = 200
    return console


def _table(first: str, *others: str) -> Table:
    columns = (Column(name, justify="right", overflow="fold") for name in others)
    return Table(first, *columns, box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True)


def _count(many: int, thing: str) -> str:
    return f"{many:,} {thing}{'s' * (many != 1)}"


def _or_dash(value: float | None, form: str) -> str:
    return "-" if value is None else form.format(value)
