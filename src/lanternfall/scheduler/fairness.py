"""Shares a full fleet between tenants by weight, without knowing how much it can hold.

While tenants within their share are being refused, those beyond it are marked: pods take their requests only
where they are in nobody's way. That leaves room for the others, and wastes none. When nobody is short, nobody
is marked.
"""

from collections import defaultdict

from lanternfall.model.fleet import Fleet

_DECAY = 0.7  # Each second.
_SHORT = 0.02  # The share of requests refused at which the fleet counts as full.


class Fairness:
    def __init__(self, fleet: Fleet) -> None:
        self.over_share: set[str] = set()
        self._weights = {tenant.name: tenant.weight for tenant in fleet.tenants}
        self._asked: defaultdict[str, float] = defaultdict(float)  # In tokens, recently.
        self._asked_count = self._refused_count = self._refused_tokens = 0.0

    def note_asked(self, tenant: str, tokens: int) -> None:
        self._asked[tenant] += tokens
        self._asked_count += 1

    def note_refused(self, tokens: int) -> None:
        self._refused_count += 1
        self._refused_tokens += tokens

    def review(self) -> None:
        """Called each second."""
        is_full = self._refused_count > max(_SHORT * self._asked_count, 1.0)
        self.over_share = self._beyond_fair_share() if is_full else set()
        self._asked = defaultdict(float, {name: t * _DECAY for name, t in self._asked.items() if t > 1})
        self._asked_count *= _DECAY
        self._refused_count *= _DECAY
        self._refused_tokens *= _DECAY

    def _beyond_fair_share(self) -> set[str]:
        """Fills what was served, by weight, from the smallest tenant up. Whoever is cut short is beyond it."""
        weights = {name: self._weights.get(name, 1.0) for name in self._asked}
        left_tokens, left_weight = sum(self._asked.values()) - self._refused_tokens, sum(weights.values())
        names = sorted(self._asked, key=lambda name: self._asked[name] / weights[name])
        for index, name in enumerate(names):
            if self._asked[name] > left_tokens * weights[name] / left_weight:
                # If even the smallest is cut short, marking all would favour nobody.
                return set(
                    names[index:] if index else [n for n in names if self._dwarfs(n, names[0], weights)]
                )
            left_tokens -= self._asked[name]
            left_weight -= weights[name]
        return set()

    def _dwarfs(self, name: str, smallest: str, weights: dict[str, float]) -> bool:
        return self._asked[name] / weights[name] > 1.5 * self._asked[smallest] / weights[smallest]
