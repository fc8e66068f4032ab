"""Shares a full fleet between tenants by weight, without knowing how much it can hold.

While ordinary requests are being refused, a growing part of the traffic is *held back*: pods take it only
where it is in nobody's way. That part comes off the top of the tenants who ask most for their weight, so the
others find room, and no capacity is wasted. It shrinks again as soon as ordinary requests get in.
"""

from collections import defaultdict
from random import Random

from lanternfall.model.fleet import Fleet

_MEMORY = 0.7  # Of what each tenant asked, from one second to the next.
_SHORT = 0.02  # The share of ordinary requests refused at which the fleet counts as full.
# These two scale the ordinary part each second, which in a flood is small: a step of the whole would swamp it.
_EASING = 1.03
_HARDEST_CUT = 0.3  # Refusals lag, and a deeper cut would reach the small tenants.
_MOST_HELD_BACK = 0.95


class Fairness:
    def __init__(self, fleet: Fleet, rng: Random) -> None:
        self._weights, self._rng = {tenant.name: tenant.weight for tenant in fleet.tenants}, rng
        self._asked_tokens: defaultdict[str, float] = defaultdict(float)
        self._asked = self._refused = 0  # In this second.
        self._held_back = 0.0  # As a share of all tokens asked for.
        self._odds: dict[str, float] = {}

    def holds_back(self, tenant: str, tokens: int) -> bool:
        """Asked once for each new request."""
        self._asked_tokens[tenant] += tokens
        self._asked += 1
        return tenant in self._odds and self._rng.random() < self._odds[tenant]

    def note_refused(self) -> None:
        """Of a request that was not held back."""
        self._refused += 1

    def review(self) -> None:
        """Called each second."""
        ordinary = 1 - self._held_back
        if self._refused > max(_SHORT * self._asked, 1):
            ordinary = max(
                ordinary - self._refused / max(self._asked, self._refused), ordinary * _HARDEST_CUT
            )
        elif self._refused <= _SHORT * self._asked * ordinary:
            ordinary = min(ordinary * _EASING, 1.0)
        self._held_back = min(1 - ordinary, _MOST_HELD_BACK)
        is_contested = self._held_back > _SHORT / 2 and len(self._asked_tokens) > 1
        self._odds = self._off_the_top() if is_contested else {}
        self._asked_tokens = defaultdict(
            float, {t: n * _MEMORY for t, n in self._asked_tokens.items() if n > 1}
        )
        self._asked = self._refused = 0

    def _off_the_top(self) -> dict[str, float]:
        """Deals out what is not held back, by weight, from the smallest tenant up. Gives what each is short by."""
        asked = self._asked_tokens
        weights = {tenant: self._weights.get(tenant, 1.0) for tenant in asked}
        left_tokens, left_weight = sum(asked.values()) * (1 - self._held_back), sum(weights.values())
        odds = {}
        for tenant in sorted(asked, key=lambda tenant: asked[tenant] / weights[tenant]):
            share_tokens = min(asked[tenant], left_tokens * weights[tenant] / left_weight)
            odds[tenant] = 1 - share_tokens / asked[tenant]
            left_tokens -= share_tokens
            left_weight -= weights[tenant]
        return odds
