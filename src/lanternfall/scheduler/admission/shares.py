"""Shares a full fleet between tenants.

`Fairness` throttles the tenants who ask most for their weight, once requests are being refused. `RetryDebt`
takes retries away from a tenant whose requests keep finding no room. Both act on what one scheduler sees, and keep
nothing of a tenant that has stopped asking. `fair_share.py` has the view of the whole fleet.
"""

from collections import defaultdict
from random import Random

from lanternfall.config.directory import TenantDirectory

SHORT_PROMPT_TOKENS = 2048
_FAIRNESS_DECAY = 0.7  # Of what each tenant asked, and of the share served, from one second to the next.
_FULL_REFUSED_SHARE = (
    0.05  # The fleet counts as full once this share of ordinary (unthrottled) requests is refused.
)
# These two multiply the unthrottled share each second. In a flood that share is small, so fixed steps would swamp
# it.
_EASING = 1.03
_HARDEST_CUT = 0.3
_MAX_THROTTLED = 0.97
# Unthrottled traffic is never less than this share of what is served, and a smaller share in a deeper overload.
# Throttling knows less of costs than shedding does, and left to overshoot it kept an overload going.
_MIN_ORDINARY = 0.9
# A tenant that asks for less than this share of the mean is never throttled. While long replies fill a fleet, it
# admits next to nothing, and every tenant would be over its share of that.
_LIGHT_SHARE = 0.2
_MEAN_WEIGHT = 0.02
_FLOOD_SHARE = 0.7  # Of all tokens asked for. Ordinary traffic is uneven, and one tenant may well have half.


class Fairness:
    """Shares a full fleet between tenants by weight, without knowing how much it can hold.

    While ordinary requests are being refused, a growing part of the traffic is *throttled*: it becomes best
    effort, which pods take only where it delays nobody. That part comes off the top of the tenants who ask most
    for their weight, so the others find room, and no capacity is wasted. It shrinks again as soon as ordinary
    requests get in.

    While `LoadShedder` is coping with an overload, it takes this job over, since it knows more of costs. It needs
    many seconds to catch up with a flood, so a tenant that asks for most of the fleet stays throttled until that
    eases in the usual way.
    """

    def __init__(self, tenants: TenantDirectory, rng: Random) -> None:
        self._rng = rng
        self._tenants = tenants
        self._all_asked_tokens = 0.0
        self._heaviest = ""  # The tenant that has asked for the most tokens.
        self._asked_tokens: defaultdict[str, float] = defaultdict(float)
        self._mean_cold_tokens: dict[str, float] = {}
        self._asked = self._refused = self._stranded = 0  # Counts for the current second.
        self._served = 1.0  # As a share of requests.
        self._throttled = 0.0  # As a share of all tokens asked for.
        self._odds: dict[str, float] = {}
        self._is_flooded = False  # By those tenants together.

    def note_asked(self, tenant: str, tokens: int) -> bool:
        """Counts a new request. True if its tenant is over its share, so that it may be throttled."""
        self._asked_tokens[tenant] += tokens
        self._all_asked_tokens += tokens
        if self._asked_tokens[tenant] > self._asked_tokens.get(self._heaviest, 0.0):
            self._heaviest = tenant
        self._asked += 1
        return self.is_over_share(tenant)

    def is_over_share(self, tenant: str) -> bool:
        return tenant in self._odds

    def is_flooding(self, tenant: str) -> bool:
        return self._asked_tokens.get(tenant, 0.0) > _FLOOD_SHARE * self._all_asked_tokens

    def is_outweighed(self, tenant: str) -> bool:
        """Whether another asks for most of the fleet, though nobody may have been refused yet."""
        return tenant != self._heaviest and self.is_flooding(self._heaviest)

    def is_beside_a_flood(self, tenant: str) -> bool:
        """Whether it asks for little, while others are being throttled for asking for most of the fleet."""
        return tenant not in self._odds and self._is_flooded

    def throttles(self, tenant: str, cold_tokens: int) -> bool:
        """Picks a tenant's costliest first. Refusing a cached follow-up frees little, and it comes back cold."""
        mean = self._mean_cold_tokens.get(tenant, cold_tokens)
        mean = self._mean_cold_tokens[tenant] = mean + (cold_tokens - mean) * _MEAN_WEIGHT
        return bool(self._rng.random() < self._odds[tenant] ** (mean / cold_tokens))

    def note_refused(self, *, is_stranded: bool) -> None:
        """Counts a refusal. `is_stranded` means that the request was not throttled, and still found no room."""
        self._refused += 1
        self._stranded += is_stranded

    def review(self) -> None:
        """Called each second."""
        ordinary, asked = 1 - self._throttled, max(self._asked, self._refused, 1)
        self._served = _FAIRNESS_DECAY * self._served + (1 - _FAIRNESS_DECAY) * (
            served := 1 - self._refused / asked
        )
        if self._stranded > max(_FULL_REFUSED_SHARE * asked * ordinary, 0 if self._throttled else 1):
            ordinary = max(ordinary - self._stranded / asked, ordinary * _HARDEST_CUT)
        else:
            ordinary = min(ordinary * _EASING, 1.0)
        self._throttled = min(1 - max(ordinary, _MIN_ORDINARY * served**2), _MAX_THROTTLED)
        self._odds = {}
        if self._throttled and len(self._asked_tokens) > 1:
            weights = {tenant: self._tenants.weight_of(tenant) for tenant in self._asked_tokens}
            served = max(self._served, _LIGHT_SHARE)
            self._odds = shortfalls(self._asked_tokens, weights, 1 - self._throttled, served)
        over_share_tokens = sum([self._asked_tokens[tenant] for tenant in self._odds])
        self._is_flooded = over_share_tokens > _FLOOD_SHARE * self._all_asked_tokens
        self._asked_tokens = defaultdict(
            float, {t: n * _FAIRNESS_DECAY for t, n in self._asked_tokens.items() if n > 1}
        )
        self._all_asked_tokens = sum(self._asked_tokens.values())
        if self._heaviest not in self._asked_tokens:
            self._heaviest = ""
        self._mean_cold_tokens = {t: n for t, n in self._mean_cold_tokens.items() if t in self._asked_tokens}
        self._asked = self._refused = self._stranded = 0


def shortfalls(
    asked: dict[str, float], weights: dict[str, float], allowed_share: float, served_share: float
) -> dict[str, float]:
    """Divides a share of all that is asked by weight (max-min fairness), and gives what each tenant is short by.

    A tenant that asks for less than its share of what is being served is never short.
    """
    weights = {tenant: weights.get(tenant, 1.0) for tenant in asked}
    left, left_weight = sum(asked.values()) * allowed_share, sum(weights.values())
    served_for_each_weight = sum(asked.values()) * served_share / left_weight
    short = {}
    for tenant in sorted(asked, key=lambda tenant: asked[tenant] / weights[tenant]):
        share = max(left, 0.0) * weights[tenant] / max(left_weight, weights[tenant])  # Against rounding.
        if asked[tenant] > max(share, served_for_each_weight * weights[tenant]):
            short[tenant] = 1 - share / asked[tenant]
        else:
            share = asked[tenant]
        left -= share
        left_weight -= weights[tenant]
    return short


_MAX_RETRY_DEBT = 40.0
_FORGIVEN_BY_A_GRANT = 0.1
_DEBT_KEPT_EACH_SECOND = 0.95


class RetryDebt:
    """Counts each tenant's recent refusals for want of room, as gRPC's retry throttle does.

    In an overload a retry costs a plan and a copy of the prompt, and only takes the room of another request. So
    each such refusal adds one to its tenant's debt, and each grant forgives a little. While the debt is over half
    of its limit, a new request gets few offers, waits only once, and is not tried late.
    """

    def __init__(self) -> None:
        self._debts: defaultdict[str, float] = defaultdict(float)

    def note_no_room(self, tenant: str) -> None:
        self._debts[tenant] = min(self._debts[tenant] + 1, _MAX_RETRY_DEBT)

    def note_accepted(self, tenant: str) -> None:
        if tenant in self._debts:
            self._debts[tenant] = max(self._debts[tenant] - _FORGIVEN_BY_A_GRANT, 0.0)

    def is_high(self, tenant: str) -> bool:
        return self._debts.get(tenant, 0.0) > _MAX_RETRY_DEBT / 2

    def review(self) -> None:
        """Called each second."""
        kept = {tenant: debt * _DEBT_KEPT_EACH_SECOND for tenant, debt in self._debts.items() if debt > 1}
        self._debts = defaultdict(float, kept)
