"""Scores each phase of a drill, and shows the phases and the usage."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import HELD_IN_EACH_PART
from lanternfall_lab.loadgen.ledger import Column, Entry
from lanternfall_lab.report import shown
from lanternfall_lab.score import Tally
from lanternfall_lab.studies.drill.meters import RoleLoad
from lanternfall_lab.workloads.drill import STEP_S, Phase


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


def show_phases(
    scores: Sequence[PhaseScore], roles: Sequence[Mapping[str, RoleLoad]], machines: Sequence[Sequence[float]]
) -> None:
    """Each argument has an item for each phase."""
    for score, loads, busy in zip(scores, roles, machines, strict=True):
        print(
            f"\n{score.name}, {score.seconds:g} s from {score.from_s:g}: {score.good_per_s:,.0f} good of "
            f"{score.offered_per_s:,.0f} a second, and {score.worst_good_per_s:,.0f} in the worst {STEP_S} s"
        )
        misses = "".join(f", {count:,} {name.replace('_', ' ')}" for name, count in score.not_good.items())
        print(f"  {shown(score.good_share, '.2%')} good{misses}; troubled for {score.troubled_s:g} s")
        print(f"  machines {sum(busy) / len(busy):.0%} busy, and at most {max(busy):.0%}")
        for kind, load in loads.items():
            print(
                f"  {load.nodes:6,} {kind:10} {load.cores:7.2f} cores; at most {load.largest_rss_mb:5,.0f} MB "
                f"and {load.busiest_cores:.2f} cores ({load.busiest})"
            )


def show_usage(usage: Mapping[str, Column]) -> None:
    print(f"\n{'Usage':18}{'Received':>18}{'Exported':>18}{'Unfinished':>14}  Accounts that differ")
    for name, column in usage.items():
        totals = f"{column.received:18,}{column.exported:18,}{column.unfinished:14,}"
        print(f"{name:18}{totals}  {column.accounts_that_differ:,} of {column.accounts:,}")
