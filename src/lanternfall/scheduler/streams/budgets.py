"""Bounds the load that hedges and timeouts add."""

from dataclasses import dataclass
from math import inf

_MAX_DEBT_S = 180.0  # Of refilling. One large pod's streams must not put a budget out of use for an hour.


@dataclass(slots=True)
class RetryBudget:
    """Bounds on how much a scheduler does about trouble that it only suspects.

    A hedge or a failover is load, and it comes when there is least room for it. If the cause was load, it makes
    more pods look silent, and so feeds itself. As with Envoy's and gRPC's retry budgets, each is therefore paid
    for from a token bucket that useful work refills. What is over budget is not dropped. It waits, either for
    the budget or for better evidence, and the stream's deadline is watched meanwhile. A pod that is known to be
    gone needs no budget.
    """

    per_request: float
    per_s: float  # So that a scheduler with few requests can react too.
    burst_share: float  # The bucket holds this share of the open streams.
    min_burst: int  # It holds this many even when few are open.
    balance: float = inf
    _capacity: float = inf
    _refill_per_s: float = 0.0

    def refill(self, requests: int, open_streams: int) -> None:
        """Call each second, with the requests that came in it."""
        self._refill_per_s = self.per_s + self.per_request * requests
        capacity = max(self.burst_share * open_streams, self.min_burst)
        was_full, self._capacity = self.balance >= self._capacity, capacity
        self.balance = capacity if was_full else min(self.balance + self._refill_per_s, capacity)

    def try_spend(self, count: int = 1) -> bool:
        """The last spender may overdraw it, since a pod's streams are hedged together or not at all."""
        if is_allowed := self.balance > 0:
            self.balance -= count
        return is_allowed

    def refund(self, count: int) -> None:
        self.balance = min(self.balance + count, self._capacity)

    def note_wasted(self) -> None:
        """One false alarm shows that the fleet is noisy, so it forfeits all that a quiet fleet had saved up."""
        self.balance = max(min(self.balance, self.min_burst), -_MAX_DEBT_S * self._refill_per_s)


def hedge_budget() -> RetryBudget:
    """For pods that have been silent for under a second. Only false alarms are paid for in the end."""
    return RetryBudget(per_request=0.0005, per_s=0.05, burst_share=1 / 3, min_burst=10)


def timeout_budget() -> RetryBudget:
    """For streams that are overdue although their pod seems well, as when a link is losing packets."""
    return RetryBudget(per_request=0.05, per_s=10.0, burst_share=0.05, min_burst=50)


def move_budget() -> RetryBudget:
    """For streams that leave a slow scheduler. All may go once, but one that keeps being slow is overloaded."""
    return RetryBudget(per_request=0.01, per_s=0.5, burst_share=1.0, min_burst=200)
