"""How many times longer a real engine takes than its profile says, judged from outside."""

from math import exp

_MAX_SLOWDOWN = 10.0
_MIN_JUDGED_S = 0.1  # A few milliseconds of HTTP would make a tiny slice look several times too slow.
_MEMORY_S = 2.0
_PRIOR_S = 0.5  # With little evidence, it is taken to run as its profile says.


def slowdown_of(took_s: float, modelled_s: float) -> float:
    return min(max(1 + (took_s - modelled_s) / max(modelled_s, _MIN_JUDGED_S), 1.0), _MAX_SLOWDOWN)


class DecodePace:
    """Takes the time between a stream's tokens, whenever no prefill was in their way."""

    def __init__(self) -> None:
        self._took_s = self._modelled_s = self._at_s = 0.0

    def note(self, took_s: float, modelled_s: float, now_s: float) -> None:
        weight, self._at_s = self._weight(now_s), now_s
        self._took_s = weight * self._took_s + took_s
        self._modelled_s = weight * self._modelled_s + modelled_s

    def slowdown(self, now_s: float) -> float:
        weight = self._weight(now_s)
        return slowdown_of(weight * self._took_s + _PRIOR_S, weight * self._modelled_s + _PRIOR_S)

    def _weight(self, now_s: float) -> float:
        return exp(min(self._at_s - now_s, 0.0) / _MEMORY_S)
