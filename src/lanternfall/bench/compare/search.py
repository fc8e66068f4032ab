"""Finds the highest load that is held, in few runs.

Loads are rungs of a ladder, 2% apart, so that searches which are repeated or resumed ask for the same runs.
Idle lanes say how far to climb, and missed requests how far to fall. It ends with a held rung just below a
failed one.
"""

import math
from collections.abc import Callable

from lanternfall.bench.compare.probe import Probe

_RUNG = 1.02
_FULLEST = 0.93  # About the most lane time that a policy can use and still hold.
_LOWEST = 0.03  # Of the first load tried. Nothing lower is worth knowing.
_MOST_RUNS = 14


def load_of(rung: int) -> float:
    return float(f"{_RUNG**rung:.4g}")


def rung_of(load: float) -> int:
    return round(math.log(load, _RUNG))


def search(run: Callable[[float], Probe], first_load: float) -> list[Probe]:
    """Every run that it took, in order."""
    probes: list[Probe] = []
    held: int | None = None
    failed: int | None = None
    rung = rung_of(first_load)
    while len(probes) < _MOST_RUNS and load_of(rung) > _LOWEST * first_load:
        probes.append(last := run(load_of(rung)))
        held, failed = (rung, failed) if last.held else (held, rung)
        if held is not None and failed is not None:
            if failed - held == 1:
                break
            guess = rung + rung_of(_change(last))
            rung = guess if last.held and held + 1 < guess < failed else (held + failed) // 2
        else:  # Bolder with each run that fails to bracket it.
            rungs = max(abs(rung_of(_change(last))), 2 ** (len(probes) - 1))
            rung += rungs if last.held else -rungs
    return probes


def _change(last: Probe) -> float:
    """A guess at goodput, as a multiple of the last load."""
    if last.result and last.held:
        busy = max(1 - last.result.lane_time.get("idle", 0.0), 0.3)
        return 1.0 if last.missed_share > 0.003 else max(_FULLEST / busy, 1.0)
    return max(1.01 - 1.5 * last.missed_share, 0.6)
