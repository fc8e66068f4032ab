"""How much of each limit on tokens a minute is in use, as far as one scheduler knows.

A limit is a bucket that holds a minute's tokens and refills evenly. Only the time at which it will be whole again
is kept, and nothing soon after that. `UsageExchange` carries what each scheduler spends to the others.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from heapq import nlargest

from lanternfall.protocol.tenants import TokenLimit

BUCKET_S = 60.0
_MAX_REPORTED = 400  # In one message. The rest wait for a later one.
_MAX_DEBT_S = 1e8
_KEPT_WHOLE_S = (
    5.0  # Tokens that are given back make a bucket whole early, and others hear only of kept ones.
)


class TokenBuckets:
    def __init__(self, now_s: Callable[[], float]) -> None:
        self._now_s = now_s
        self._whole_at_s: dict[TokenLimit, float] = {}
        self._unreported_s: defaultdict[TokenLimit, float] = defaultdict(float)

    def used_s(self, limit: TokenLimit) -> float:
        """Returns the time until the bucket is whole. Above `BUCKET_S`, the tenant is in debt."""
        now_s = self._now_s()
        return max(self._whole_at_s.get(limit, now_s) - now_s, 0.0)

    def spend(self, limit: TokenLimit, tokens: int) -> None:
        """A negative count gives tokens back."""
        self.add({limit: BUCKET_S * tokens / limit[2]}, is_to_report=True)

    def add(self, spent_s: Mapping[TokenLimit, float], *, is_to_report: bool) -> None:
        for limit, seconds in spent_s.items():
            used_s = min(max(self.used_s(limit) + seconds, 0.0), _MAX_DEBT_S)
            self._whole_at_s[limit] = self._now_s() + used_s
            if is_to_report:
                self._unreported_s[limit] = min(self._unreported_s[limit] + seconds, _MAX_DEBT_S)

    def take_unreported_s(self) -> dict[TokenLimit, float]:
        unreported_s = self._unreported_s
        largest = nlargest(_MAX_REPORTED, unreported_s, key=lambda limit: abs(unreported_s[limit]))
        return {limit: unreported_s.pop(limit) for limit in largest}

    def levels(self) -> dict[TokenLimit, float]:
        now_s = self._now_s()
        return {limit: at_s - now_s for limit, at_s in self._whole_at_s.items() if at_s > now_s}

    def emptiest(self) -> dict[TokenLimit, float]:
        limits = nlargest(_MAX_REPORTED, self._whole_at_s, key=self._whole_at_s.__getitem__)
        return {limit: self.used_s(limit) for limit in limits}

    def adopt(
        self, used_s: Mapping[TokenLimit, float], uncounted_s: Sequence[Mapping[TokenLimit, float]]
    ) -> None:
        """Takes the aggregator's figures, which include all of this scheduler's reports but those."""
        now_s, later = self._now_s(), [self._unreported_s, *uncounted_s]
        for limit, seconds in used_s.items():
            self._whole_at_s[limit] = now_s + seconds + sum(spent_s.get(limit, 0.0) for spent_s in later)

    def catch_up(self, used_s: Mapping[TokenLimit, float]) -> None:
        """Takes another scheduler's figures where they are higher."""
        behind_s = {limit: max(seconds - self.used_s(limit), 0.0) for limit, seconds in used_s.items()}
        self.add(behind_s, is_to_report=False)

    def forget_whole(self) -> None:
        since_s = self._now_s() - _KEPT_WHOLE_S
        self._whole_at_s = {limit: at_s for limit, at_s in self._whole_at_s.items() if at_s > since_s}
