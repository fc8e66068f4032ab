"""Scores each phase of a drill, and shows the phases and the usage."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import HELD_IN_EACH_PART
from lanternfall_lab.loadgen.ledger import Column, Entry
from lanternfall_lab.report import shown
from lanternfall_lab.score import Tally
from lanternfall_lab.studies.drill.burn import MachineLoad
from lanternfall_lab.studies.drill.effects import Effect
from lanternfall_lab.studies.drill.meters import RoleLoad
from lanternfall_lab.studies.drill.spending import Spending
from lanternfall_lab.workloads.drill import STEP_S, Phase
from lanternfall_lab.workloads.herding import SLOW_GBPS

_NAMED_MACHINES = 3


class MachineInPhase(Struct):
    machine: int
    load: MachineLoad
    spending: Spending
    # The rest are of the requests that its clients sent, wherever they were served.
    good_share: float | None
    ttft_p99_ms: int | None
    gap_p99_ms: int | None


class PhaseScore(Struct, kw_only=True):
    """Of the requests that were sent in one phase."""

    name: str
    from_s: float
    seconds: float
    offered_per_s: float
    good_per_s: float
    worst_good_per_s: float  # In any step.
    # The rest leave out a flood's own requests, and those from a region that is cut off.
    good_share: float | None
    troubled_s: float  # From the start of the phase to the end of its last step that was under 95% good.
    not_good: dict[str, int]
    good_by_model: dict[str, float | None]
    good_by_step: list[float | None]
    ttft_p50_ms: int | None = None
    ttft_p99_ms: int | None = None
    gap_p50_ms: int | None = None
    gap_p99_ms: int | None = None
    # The rest are of the fleet during the phase, and not of its requests.
    cores: float = 0.0  # That all machines kept busy: the nodes, the load generators and the system.
    roles: dict[str, RoleLoad] = {}
    machines: list[MachineInPhase] = []
    usage_behind_s: float | None = None  # At the most. None if it was never known.
    usage_unknown: int = 0  # Readings that gave no time.
    effects: list[Effect] = []
    has_failed: bool = (
        False  # One of its events had no effect, so its figures do not show what it is named for.
    )


def score_phase(phase: Phase, fleet: Fleet, entries: Iterable[Entry]) -> PhaseScore:
    steps = range(int(phase.from_s), int(phase.until_s), STEP_S)
    everyone, bystanders = ({at_s: Tally() for at_s in steps} for _ in range(2))
    by_model: dict[str, Tally] = {}
    verdicts = Counter[str]()
    dark = phase.dark_region(fleet)
    for entry in entries:
        if phase.covers(entry.at_s):
            counts = entry.requests, entry.requests * (entry.verdict == "good")
            everyone[entry.at_s].add(*counts)
            if not entry.is_flood and entry.region != dark:
                bystanders[entry.at_s].add(*counts)
                by_model.setdefault(entry.model, Tally()).add(*counts)
                verdicts[entry.verdict] += entry.requests
    troubled = [at_s for at_s, step in bystanders.items() if step.good < HELD_IN_EACH_PART * step.offered]
    return PhaseScore(
        name=phase.name,
        from_s=phase.from_s,
        seconds=phase.seconds,
        offered_per_s=sum(step.offered for step in everyone.values()) / phase.seconds,
        good_per_s=sum(step.good for step in everyone.values()) / phase.seconds,
        worst_good_per_s=min(step.good for step in everyone.values()) / STEP_S,
        good_share=Tally(verdicts.total(), verdicts["good"]).share,
        troubled_s=troubled[-1] + STEP_S - phase.from_s if troubled else 0,
        not_good={verdict: count for verdict, count in verdicts.most_common() if verdict != "good"},
        good_by_model={model: tally.share for model, tally in sorted(by_model.items())},
        good_by_step=[step.share for step in bystanders.values()],
    )


def show_phase(score: PhaseScore) -> None:
    print(
        f"\n{score.name}, {score.seconds:g} s from {score.from_s:g}: {score.good_per_s:,.0f} good of "
        f"{score.offered_per_s:,.0f} a second, and {score.worst_good_per_s:,.0f} in the worst {STEP_S} s"
    )
    misses = "".join(f", {count:,} {name.replace('_', ' ')}" for name, count in score.not_good.items())
    print(f"  {shown(score.good_share, '.2%')} good{misses}; troubled for {score.troubled_s:g} s")
    unknown = f", and not known at {score.usage_unknown} readings" if score.usage_unknown else ""
    print(
        f"  p99 first token {shown(score.ttft_p99_ms)} ms, p99 gap {shown(score.gap_p99_ms)} ms; "
        f"usage at most {shown(score.usage_behind_s, '.0f')} s behind{unknown}"
    )
    if loads := [each.load for each in score.machines]:
        print(
            f"  {score.cores:,.1f} of {sum(load.cores for load in loads):,} cores used, and at most "
            f"{max(load.busy for load in loads):.0%} of a machine; "
            f"{sum(load.withheld for load in loads) / len(loads):.1%} withheld"
        )
    for each in sorted(score.machines, key=lambda each: -each.load.withheld)[:_NAMED_MACHINES]:
        print(
            f"    machine {each.machine}: {each.load.withheld:.1%} withheld, {shown(each.good_share, '.1%')} good"
        )
    for kind, load in score.roles.items():
        print(
            f"  {load.nodes:6,} {kind:10} {load.cores:7.2f} cores; at most {load.largest_rss_mb:5,.0f} MB "
            f"and {load.busiest_cores:.2f} cores ({load.busiest})"
        )
    _show_effects(score.effects)


def _show_effects(effects: Sequence[Effect]) -> None:
    alike: dict[str, list[Effect]] = {}
    for effect in effects:
        kind = " ".join(effect.event[key] for key in ("event", "role", "staging") if effect.event.get(key))
        alike.setdefault("slow link" if effect.event.get("gbps", math.inf) <= SLOW_GBPS else kind, []).append(
            effect
        )
    for kind, group in alike.items():
        last = max(group, key=lambda effect: (not effect.is_proved, effect.seen_at_s))
        nodes = sum(len(effect.nodes) for effect in group)
        count = f"{len(group)} events{f' on {nodes} nodes' * bool(nodes)}, such as: " * (len(group) > 1)
        failed = sum(not effect.is_proved for effect in group)
        verdict = f"FAILED, {failed} without effect. " if failed else ""
        print(f"  {verdict}{kind}: {count}{last.seen}, by {last.seen_at_s:.0f} s")


def show_usage(usage: Mapping[str, Column]) -> None:
    if not usage:
        return
    print(f"\n{'Usage':18}{'Received':>18}{'Exported':>18}{'Unfinished':>14}  Accounts that differ")
    for name, column in usage.items():
        totals = f"{column.received:18,}{column.exported:18,}{column.unfinished:14,}"
        print(f"{name:18}{totals}  {column.accounts_that_differ:,} of {column.accounts:,}")
        for account, (received, unfinished, exported) in column.differences.items():
            print(f"{'':18}{received:18,}{exported:18,}{unfinished:14,}  {account}")
