"""Keeps the last part of a pod for tenants that hold little, since an accepted stream cannot be taken back.

A tenant's new stream must leave as much free as that tenant holds already, up to `_MOST_KEPT`. So however many
tenants flood a pod, and in whatever order, one that holds less than they do finds room.
"""

from collections import Counter

from lanternfall.engine.interface import Sequence

_MOST_KEPT = 0.12  # Of the pod's memory, and of its decode time.


class TenantShares:
    """Counts the replies that a pod has granted, and the tokens that it reserved for them, by tenant."""

    def __init__(self) -> None:
        self._granted: dict[Sequence, tuple[str, int]] = {}
        self._tokens = Counter[str]()
        self._all_tokens = 0

    def add(self, sequence: Sequence, tenant: str, tokens: int) -> None:
        self._granted[sequence] = tenant, tokens
        self._tokens[tenant] += tokens
        self._all_tokens += tokens

    def remove(self, sequence: Sequence) -> None:
        tenant, tokens = self._granted.pop(sequence, ("", 0))
        self._tokens[tenant] -= tokens
        self._all_tokens -= tokens
        if not self._tokens[tenant]:
            del self._tokens[tenant]

    def kept_from(self, tenant: str, fill: float, unusable: float = 0.0) -> float:
        """The share of a resource that the tenant must leave free, when `fill` of it is in use.

        The last `unusable` of it would be no room for another tenant's stream.
        """
        own = fill * self._tokens[tenant] / max(self._all_tokens, 1)
        return min(own + unusable, _MOST_KEPT) if own else 0.0
