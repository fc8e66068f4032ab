"""Keeps the last part of a pod from any one tenant, since a stream that was accepted cannot be taken back."""

from collections import Counter

from lanternfall.engine.interface import Sequence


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

    def share_of(self, tenant: str) -> float:
        """Its part of all that has been granted."""
        return self._tokens[tenant] / max(self._all_tokens, 1)
