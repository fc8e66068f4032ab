"""Chooses whom to refuse when the whole fleet is full.

Left alone, a full fleet refuses whoever has least slack, which is short requests, and refusing those frees
almost nothing. One cold 30,000-token prompt takes the lane time of ten ordinary requests. So while the fleet
as a whole is saturated, the costliest few requests are refused instead. They are ranked only
against prompts of like length, and each refusal is paid for from a budget, so that long prompts are not starved.
"""

import math
from bisect import bisect

from lanternfall.model.cost import PROMPT_BAND_TOKENS, Profile

_SATURATED_OCCUPANCY = 1.2
_BAND_SHARE, _OVERALL_SHARE = 0.035, 0.008  # The most that is ever refused in this way.
_MOST_SAVED = 4.0  # Refusals, in a budget that has not been spent.
_COSTLY = 5.0  # Times the mean. Refusing anything cheaper would cost about as many requests as it saved.
_LEARNING_RATE = 0.02


class Triage:
    def __init__(self, profile: Profile) -> None:
        self._mean_s = 1.0
        # For each band, a running estimate of the prefill time that only `_BAND_SHARE` of its requests exceed.
        self._top_s = [profile.prefill_s(n) for n in (*PROMPT_BAND_TOKENS, 3 * PROMPT_BAND_TOKENS[-1])]
        self._band_budgets = [0.0] * len(self._top_s)
        self._budget = 0.0

    def turns_away(self, prompt_tokens: int, prefill_s: float, occupancy: float) -> bool:
        """Asked once for each request, about its best plan."""
        band = bisect(PROMPT_BAND_TOKENS, prompt_tokens)
        is_top = prefill_s > self._top_s[band]
        self._top_s[band] *= math.exp(_LEARNING_RATE * (is_top - _BAND_SHARE))
        self._mean_s += 0.005 * (prefill_s - self._mean_s)
        self._band_budgets[band] = min(self._band_budgets[band] + _BAND_SHARE, _MOST_SAVED)
        self._budget = min(self._budget + _OVERALL_SHARE, _MOST_SAVED)
        is_worth_it = is_top and occupancy > _SATURATED_OCCUPANCY and prefill_s > _COSTLY * self._mean_s
        if not is_worth_it or min(self._budget, self._band_budgets[band]) < 1:
            return False
        self._budget -= 1
        self._band_budgets[band] -= 1
        return True
