"""Chooses whom to refuse when the whole fleet is full.

Left alone, a full fleet refuses whoever has least slack, which is short requests, and refusing those frees
almost nothing. One cold 30,000-token prompt takes the lane time of ten ordinary requests. So while the fleet
is saturated, the costliest few requests are refused instead. They are ranked only against prompts of like
length, and each refusal is paid for from a budget, so that long prompts are not starved.

If requests are refused for want of room all the same, the budget grows with them. That is the way out of a trap:
a conversation that is refused comes back cold, costs more, and so gets others refused.
"""

from bisect import bisect
from collections import deque

from lanternfall.model.cost import PROMPT_BAND_TOKENS

# Saturated means any two of three. A large fleet has queues while lanes are still idle, one full of long
# prompts has no room and yet short queues, and lanes may be idle where no request can reach them.
_SATURATED_OCCUPANCY, _SATURATED_IDLE, _SATURATED_NO_ROOM = 1.3, 0.025, 0.001
_BAND_SHARE, _OVERALL_SHARE = 0.04, 0.009  # The most that is refused in this way while nothing else is.
_MOST_SAVED = 4.0  # Refusals, in a budget that has not been spent.
_COSTLY = 5.0  # Times the mean. Refusing anything cheaper would cost about as many requests as it saved.
_OVERLOAD_GAIN, _MOST_OVERLOAD = 8.0, 0.8  # The further share, for each share that finds no room.
_MEMORY = 400  # Requests.


class Triage:
    def __init__(self) -> None:
        self._recent_s = [deque[float](maxlen=_MEMORY) for _ in range(len(PROMPT_BAND_TOKENS) + 1)]
        self._band_budgets = [0.0] * len(self._recent_s)
        self._budget = 0.0
        self._mean_s = 1.0
        self._no_room = 0.0  # The share of recent requests that found none.

    def note_no_room(self) -> None:
        self._no_room += 1 / _MEMORY

    def turns_away(self, prompt_tokens: int, prefill_s: float, occupancy: float, idle: float) -> bool:
        """Asked once for each request, about its best plan."""
        self._no_room *= 1 - 1 / _MEMORY
        self._mean_s += (prefill_s - self._mean_s) / _MEMORY
        overload = min(max(_OVERLOAD_GAIN * (self._no_room - _OVERALL_SHARE), 0.0), _MOST_OVERLOAD)
        band = bisect(PROMPT_BAND_TOKENS, prompt_tokens)
        recent_s = self._recent_s[band]
        recent_s.append(prefill_s)
        self._band_budgets[band] = min(self._band_budgets[band] + _BAND_SHARE + overload, _MOST_SAVED)
        self._budget = min(self._budget + _OVERALL_SHARE + overload, _MOST_SAVED)
        signs = occupancy > _SATURATED_OCCUPANCY, idle < _SATURATED_IDLE, self._no_room > _SATURATED_NO_ROOM
        if (
            sum(signs) < 2
            or prefill_s <= self._mean_s * (1.0 if overload else _COSTLY)
            or min(self._budget, self._band_budgets[band]) < 1
            or sum([other_s > prefill_s for other_s in recent_s]) > (_BAND_SHARE + overload) * len(recent_s)
        ):
            return False
        self._budget -= 1
        self._band_budgets[band] -= 1
        return True
