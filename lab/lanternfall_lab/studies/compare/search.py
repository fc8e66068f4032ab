"""Finds the highest load that is held, in few runs.

Loads are rungs of a ladder, 2% apart, so that searches which are repeated or resumed ask for the same runs.
Idle lanes say how far to climb, and missed requests how far to fall. It ends with a held rung just below a
failed one.
"""

import math
from collections.abc import Callable

from lanternfall_lab.studies.compare.probe import LoadProbe

_RUNG = 1.02
_FULLEST = 0.93  # About the most lane time that a policy can use and still hold.
_LOWEST = 0.03  # Of the first load tried. Nothing lower is worth knowing.
_MAX_ROUNDS = 14


def load_of(rung: int) -> float:
    return float(f"{_RUNG**rung:.4g}")


def rung_of(load: float) -> int:
    return round(math.log(load, _RUNG))


def search(
    run: Callable[[list[float]], list[LoadProbe]], first_load: float, width: int = 1
) -> list[LoadProbe]:
    """Every run that it took, in order. Each round asks for up to `width` loads, to be run side by side."""
    probes: dict[int, LoadProbe] = {}
    rungs = _around(rung_of(first_load), width)
    for rounds in range(_MAX_ROUNDS):
        rungs = [rung for rung in rungs if rung not in probes and load_of(rung) > _LOWEST * first_load]
        if not rungs:
            break
        probes |= zip(rungs, run([load_of(rung) for rung in rungs]), strict=True)
        held = max([rung for rung, each in probes.items() if each.held], default=None)
        failed = min([rung for rung in probes if held is None or rung > held], default=None)
        if held is not None and failed is not None:
            guess = held + rung_of(_change(probes[held]))
            if width == 1 and held in rungs and held + 1 < guess < failed:
                rungs = [guess]
            else:
                rungs = sorted({held + (failed - held) * n // (width + 1) for n in range(1, width + 1)})
        else:  # Bolder with each round that fails to bracket it.
            edge, direction = (max(probes), 1) if failed is None else (failed, -1)
            leap = max(abs(rung_of(_change(probes[edge]))), 2**rounds * width)
            rungs = _around(edge + direction * leap, width)
    return list(probes.values())


def _around(rung: int, width: int) -> list[int]:
    """Every other rung, so that one more round of one run closes any bracket among them."""
    return [rung + 2 * (n - width // 2) for n in range(width)]


def _change(last: LoadProbe) -> float:
    """A guess at goodput, as a multiple of the last load."""
    if last.result and last.held:
        busy = max(1 - last.result.lane_time.get("idle", 0.0), 0.3)
        return 1.0 if last.missed_share > 0.003 else max(_FULLEST / busy, 1.0)
    return max(1.01 - 1.5 * last.missed_share, 0.6)
