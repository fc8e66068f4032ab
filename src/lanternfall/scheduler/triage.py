"""Chooses whom to refuse when the whole fleet is full.

Left alone, a full fleet refuses whoever has least slack, which is short requests, and refusing those frees
almost nothing. One cold 30,000-token prompt takes the lane time of ten ordinary requests. So while even the
cheapest plan is in a saturated region, the costliest few requests are refused instead. They are ranked only
against prompts of like length, so that long prompts are not starved: no length loses more than `_SHARE`.
"""

import math
from bisect import bisect

from lanternfall.model.cost import PROMPT_BAND_TOKENS, Profile

_SATURATED_OCCUPANCY = 1.2
_SHARE = 0.035
_COSTLY = 5.0  # Times the mean. Refusing anything cheaper would cost about as many requests as it saved.
_LEARNING_RATE = 0.02


class Triage:
    def __init__(self, profile: Profile) -> None:
        self._mean_s = 1.0
        # For each band, a running estimate of the prefill time that only `_SHARE` of its requests exceed.
        self._top_s = [
            profile.prefill_s(tokens) for tokens in (*PROMPT_BAND_TOKENS, 3 * PROMPT_BAND_TOKENS[-1])
        ]

    def turns_away(self, prompt_tokens: int, prefill_s: float, occupancy: float) -> bool:
        """Asked once for each request, about its best plan."""
        band = bisect(PROMPT_BAND_TOKENS, prompt_tokens)
        is_top = prefill_s > self._top_s[band]
        self._top_s[band] *= math.exp(_LEARNING_RATE * (is_top - _SHARE))
        self._mean_s += 0.005 * (prefill_s - self._mean_s)
        return is_top and occupancy > _SATURATED_OCCUPANCY and prefill_s > _COSTLY * self._mean_s
