"""Shares a full fleet between tenants by weight, without knowing how much it can hold.

While ordinary requests are being refused, a growing part of the traffic is *held back*: pods take it only
where it is in nobody's way. That part comes off the top of the tenants who ask most for their weight, so the
others find room, and no capacity is wasted. It shrinks again as soon as ordinary requests get in.

While `LoadShedder` is coping with an overload, it takes this job over, since it knows more of costs. It needs many
seconds to catch up with a flood, so a tenant that asks for most of the fleet is let go only at the usual pace.
"""

from collections import defaultdict
from random import Random

from lanternfall.config.fleet import Fleet

_FAIRNESS_DECAY = 0.7  # Of what each tenant asked, and of the share served, from one second to the next.
_SHORT = 0.05  # The share of ordinary requests refused at which the fleet counts as full.
# These two scale the ordinary part each second, which in a flood is small: a step of the whole would swamp it.
_EASING = 1.03
_HARDEST_CUT = 0.3
_MAX_THROTTLED = 0.97
# Ordinary traffic is never less than this share of what is served, and a smaller share in a deeper overload.
# Holding back knows less of costs than shedding does, and left to overshoot it kept an overload going.
_MIN_ORDINARY = 0.9
_MEAN_WEIGHT = 0.02
_FLOOD_SHARE = 0.7  # Of all tokens asked for. Ordinary traffic is uneven, and one tenant may well have half.


class Fairness:
    def __init__(self, fleet: Fleet, rng: Random) -> None:
        self._rng = rng
        self.reconfigure(fleet)
        self._asked_tokens: defaultdict[str, float] = defaultdict(float)
        self._mean_cold_tokens: dict[str, float] = {}
        self._asked = self._refused = self._stranded = 0  # In this second.
        self._served = 1.0  # As a share of requests.
        self._throttled = 0.0  # As a share of all tokens asked for.
        self._odds: dict[str, float] = {}

    def reconfigure(self, fleet: Fleet) -> None:
        self._weights = {tenant.name: tenant.weight for tenant in fleet.tenants}

    def note_asked(self, tenant: str, tokens: int) -> bool:
        """Told of each new request. True if its tenant is over its share, so that it may be held back."""
        self._asked_tokens[tenant] += tokens
        self._asked += 1
        return self.is_rationed(tenant)

    def is_rationed(self, tenant: str) -> bool:
        return tenant in self._odds

    def is_flooding(self, tenant: str) -> bool:
        return self._asked_tokens[tenant] > _FLOOD_SHARE * sum(self._asked_tokens.values())

    def holds_back(self, tenant: str, cold_tokens: int) -> bool:
        """A tenant's costliest go first. To refuse a cached follow-up frees little, and it comes back cold."""
        mean = self._mean_cold_tokens.get(tenant, cold_tokens)
        mean = self._mean_cold_tokens[tenant] = mean + (cold_tokens - mean) * _MEAN_WEIGHT
        return bool(self._rng.random() < self._odds[tenant] ** (mean / cold_tokens))

    def note_refused(self, *, is_stranded: bool) -> None:
        """A stranded request is an ordinary one that found no room."""
        self._refused += 1
        self._stranded += is_stranded

    def review(self) -> None:
        """Called each second."""
        ordinary, asked = 1 - self._throttled, max(self._asked, self._refused, 1)
        self._served = _FAIRNESS_DECAY * self._served + (1 - _FAIRNESS_DECAY) * (
            served := 1 - self._refused / asked
        )
        if self._stranded > max(_SHORT * asked * ordinary, 0 if self._throttled else 1):
            ordinary = max(ordinary - self._stranded / asked, ordinary * _HARDEST_CUT)
        else:
            ordinary = min(ordinary * _EASING, 1.0)
        self._throttled = min(1 - max(ordinary, _MIN_ORDINARY * served**2), _MAX_THROTTLED)
        self._odds = {}
        if self._throttled and len(self._asked_tokens) > 1:
            self._odds = shortfalls(self._asked_tokens, self._weights, 1 - self._throttled, self._served)
        self._asked_tokens = defaultdict(
            float, {t: n * _FAIRNESS_DECAY for t, n in self._asked_tokens.items() if n > 1}
        )
        self._asked = self._refused = self._stranded = 0


def shortfalls(
    asked: dict[str, float], weights: dict[str, float], allowed_share: float, served_share: float
) -> dict[str, float]:
    """Deals out a share of all that is asked, by weight, from the smallest tenant up. Gives what each is short by.

    One that asks for less than its share of what is being served is never short.
    """
    weights = {tenant: weights.get(tenant, 1.0) for tenant in asked}
    left, left_weight = sum(asked.values()) * allowed_share, sum(weights.values())
    served_for_each_weight = sum(asked.values()) * served_share / left_weight
    short = {}
    for tenant in sorted(asked, key=lambda tenant: asked[tenant] / weights[tenant]):
        share = max(left, 0.0) * weights[tenant] / left_weight
        if asked[tenant] > max(share, served_for_each_weight * weights[tenant]):
            short[tenant] = 1 - share / asked[tenant]
        else:
            share = asked[tenant]
        left -= share
        left_weight -= weights[tenant]
    return short
