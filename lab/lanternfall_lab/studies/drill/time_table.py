"""Shows where the time went in a drill, given the file of its `--json`."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path
from statistics import fmean

import msgspec
import typer
from msgspec import Struct

from lanternfall_lab.report import shown
from lanternfall_lab.studies.drill.burn import Burn
from lanternfall_lab.studies.drill.report import MachineInPhase, PhaseScore
from lanternfall_lab.studies.drill.spending import ProcessLoad

_TAIL = 0.1  # The share of machines that count as the last.
_LEAST_MS = 0.02  # For a request. Smaller kinds of process are not shown.


class DrillTimes(Struct):
    phases: list[PhaseScore]
    burns: list[Burn]
    steps_s_by_machine: dict[int, dict[str, float]]


def spread(values: Sequence[float], form: str = ".0f") -> str:
    """Returns the values that half of the machines, 90% of them and all of them stay within."""
    ordered = sorted(values)
    places = ((len(ordered) - 1) // 2, _before_tail(len(ordered)) - 1, -1)
    return " / ".join(format(ordered[place], form) for place in places) if ordered else "-"


def _before_tail(machines: int) -> int:
    return machines - int(_TAIL * machines)


def show_steps(times: DrillTimes) -> None:
    print("Seconds for half of the machines / 90% / the last")
    by_step = defaultdict[str, dict[int, float]](dict)
    for machine, steps in times.steps_s_by_machine.items():
        for step, seconds in steps.items():
            by_step[step][machine] = seconds
    for step, by_machine in by_step.items():
        last = max(by_machine, key=by_machine.__getitem__)
        print(f"  {step}: {spread(list(by_machine.values()))} (machine {last})")


def show_times(score: PhaseScore, burns: Sequence[Burn]) -> None:
    print(f"\n{score.name}: {score.offered_per_s:,.0f} a second, {shown(score.good_share, '.2%')} good")
    print(f"  first token {shown(score.ttft_p50_ms)} ms, and {shown(score.ttft_p99_ms)} for the slowest 1%")
    print(f"  gap {shown(score.gap_p50_ms)} ms, and {shown(score.gap_p99_ms)} for the slowest 1%")
    serving = sorted(
        (each for each in score.machines if each.gap_p99_ms), key=lambda each: each.gap_p99_ms or 0
    )
    print(f"  by machine, p99 gap: {spread([each.gap_p99_ms or 0 for each in serving])} ms")
    print(f"  by machine, p99 first token: {spread([each.ttft_p99_ms or 0 for each in serving])} ms")
    print(f"  by machine, not good: {spread([1 - (each.good_share or 0) for each in serving], '.1%')}")
    cut = _before_tail(len(serving))
    others = [each for each in score.machines if not each.gap_p99_ms]
    for name, group in ("the first 90%", serving[:cut]), ("the last 10%", serving[cut:]), ("no load", others):
        if group:
            _show_group(name, group, burns)
    kinds = defaultdict[str, ProcessLoad](ProcessLoad)
    for each in score.machines:
        for kind, load in each.spending.kinds.items():
            kinds[kind].computing += load.computing
            kinds[kind].kernel += load.kernel
            kinds[kind].queued += load.queued
    ms = 1000 / max(score.offered_per_s, 1)
    print(f"  ms a request, of {score.cores * ms:.2f}: computing, in the kernel, waiting for a core")
    for kind, load in sorted(kinds.items(), key=lambda item: -item[1].computing - item[1].kernel):
        if (load.computing + load.kernel) * ms >= _LEAST_MS:
            print(f"    {kind:22} {load.computing * ms:6.2f} {load.kernel * ms:6.2f} {load.queued * ms:6.2f}")


def _show_group(name: str, group: Sequence[MachineInPhase], burns: Sequence[Burn]) -> None:
    def mean(of: Callable[[MachineInPhase], float]) -> float:
        return fmean(map(of, group))

    busy, kernel = mean(lambda each: each.load.busy), mean(lambda each: each.load.kernel)
    disk, withheld = mean(lambda each: each.load.disk), mean(lambda each: each.load.withheld)
    print(
        f"  {name}, {len(group)} machines: {busy - kernel:.0%} computing, {kernel:.0%} in the kernel, "
        f"{disk:.1%} on disk, {withheld:.1%} withheld, {1 - busy - disk - withheld:.0%} idle\n"
        f"    speed {mean(lambda each: burns[each.machine].speed):.0f}; each second, "
        f"{mean(lambda each: each.spending.packets_sent):,.0f} packets and "
        f"{mean(lambda each: each.spending.bytes_sent) / 1e6:.1f} MB sent, "
        f"{mean(lambda each: each.spending.retransmissions):,.0f} retransmissions, "
        f"{mean(lambda each: each.spending.disk_bytes_written) / 1e6:.1f} MB written"
    )


def main(result: Path) -> None:
    times = msgspec.json.decode(result.read_bytes(), type=DrillTimes)
    show_steps(times)
    for score in times.phases:
        show_times(score, times.burns)


if __name__ == "__main__":
    typer.run(main)
