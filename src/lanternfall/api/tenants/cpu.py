"""Divides the event loop's time between callers."""

import asyncio
import time
from collections.abc import Callable
from math import exp, log

from lanternfall.api.turns import Line

_BURST_S = 0.05  # Of CPU time, which a caller that has been quiet may use at once.
_MAX_DELIVERY_DEBT_S, _MAX_DELIVERY_CHARGE_S = 0.25, 0.005
_NEARLY_DUE_S = 8.0  # A resume with more time left can wait out its turn here, and then go elsewhere.
_MAX_CHARGE_S = (
    0.1  # Work that only seems to take longer was interrupted: the process was paused or preempted.
)
# Of waiting. Some work cannot be made to wait, and a flood of it must not be paid for long after it has ended.
_MAX_DEBT_S = 10.0
_MAX_SLOWDOWN = 10  # Of work on a core that is shared. Any more is a pause.
_MAX_HELD_UP_DEBT_S = 1.0  # Of waiting, for time in which a caller's work itself waited for a core.
_RECENT_S = 1.0


class CpuPeers:
    """The budgets that divide one share between them. Only those with work waiting count."""

    def __init__(self) -> None:
        self.waiting_weight = 0.0
        self._waiting = 0

    def join(self, weight: float) -> None:
        self._waiting += 1
        self.waiting_weight += weight

    def leave(self, weight: float) -> None:
        self._waiting -= 1
        self.waiting_weight = self.waiting_weight - weight if self._waiting else 0.0


class CpuBudget:
    """A token bucket of CPU time. Work is charged when it is done, and the next waits until that is paid off."""

    def __init__(self, share: float, weight: float = 1.0, peers: CpuPeers | None = None) -> None:
        """Budgets with the same `peers` divide `share` by weight, among those that have work waiting."""
        self.waiting: Line[Callable[[], None]] = Line()
        self.at_gate = 0  # How many of its requests are queued at the `CpuGate`.
        self.waiting_since_s = 0.0  # When `waiting` was last empty.
        self._share, self._weight = share, weight
        self._peers = peers or CpuPeers()
        self._waiting_weight = 0.0  # What it has added to its peers' sum. Zero unless a turn is due.
        self._credit_s = self._delivery_credit_s = _BURST_S
        self._updated_s = time.monotonic()
        self._recent_s = 0.0  # What has been charged, fading with age.

    @property
    def share(self) -> float:
        others = max(self._peers.waiting_weight - self._waiting_weight, 0.0)
        return self._share * self._weight / (self._weight + others)

    def set_share(self, share: float, weight: float) -> None:
        self._share, self._weight = share, weight

    def is_free(self, now_s: float) -> bool:
        """Whether new work may run at once."""
        return not self.waiting and (
            min(self._credit_s, self._delivery_credit_s) > 0 or self._refill(now_s) > 0
        )

    def recent_use(self, now_s: float) -> float:
        """The share of a core that it has had in about the last second."""
        self._refill(now_s)
        return self._recent_s / _RECENT_S

    def heaviness(self, now_s: float, more_s: float) -> float:
        """Ranks it by its recent use and that much more, for its weight.

        All use fades alike, so with the time added to its logarithm, ranks from different times can be compared.
        """
        self._refill(now_s)
        return log((self._recent_s + more_s) / self._weight) + now_s / _RECENT_S

    def note_use(self, now_s: float, cpu_s: float) -> None:
        """Counts work towards its recent use, without charging for it."""
        self._refill(now_s)
        self._recent_s += cpu_s

    def charge(self, started_s: float, unmeasured_s: float = 0.0, *, cpu_s: float = 0.0) -> None:
        """For work from then until now, and for what it costs the kernel or a later turn of the loop.

        Work that its caller can make long must also give `cpu_s`, the thread's own time for it. Only that then
        ranks it: on a shared core, reading the thread's clock is just when the kernel lets another process run.
        But it pays for all the time that it held the loop, or on half a core a share of a half would be no limit.
        """
        self._refill(started_s)
        held_s = min(time.monotonic() - started_s, _MAX_CHARGE_S + _MAX_SLOWDOWN * cpu_s)
        used_s = (cpu_s or held_s) + unmeasured_s
        self._spend(used_s, max(self._share * _MAX_DEBT_S, used_s))
        if 0 < cpu_s < held_s:
            self._spend(held_s - cpu_s, self._share * _MAX_HELD_UP_DEBT_S)
        self._recent_s += used_s

    def _spend(self, used_s: float, max_owed_s: float) -> None:
        self._credit_s = max(self._credit_s - used_s, min(-max_owed_s, self._credit_s))

    def charge_delivery(self, started_s: float) -> float:
        """Running streams cannot wait, so their CPU time delays new work instead, by a bounded debt.

        Returns the time now.
        """
        self._refill(started_s)
        used_s = min((now_s := time.monotonic()) - started_s, _MAX_DELIVERY_CHARGE_S)
        self._recent_s += used_s
        if self._delivery_credit_s > -_MAX_DELIVERY_DEBT_S:
            self._delivery_credit_s -= used_s
        return now_s

    def wait(self, take_turn: Callable[[], None], resume_deadline_s: float | None = None) -> None:
        """Calls `take_turn` once there is credit, unless it has been taken out of `waiting` by then."""
        if not self.waiting:
            self.waiting_since_s = time.monotonic()
        self.waiting.join(take_turn, resume_deadline_s)
        if not self._waiting_weight:
            self._waiting_weight = self._weight
            self._peers.join(self._weight)
            self._sleep()

    def _refill(self, now_s: float) -> float:
        """Returns the lesser of its two credits."""
        if (elapsed_s := now_s - self._updated_s) > 0:
            share = self.share if self._peers.waiting_weight else self._share
            self._credit_s = min(self._credit_s + elapsed_s * share, _BURST_S)
            self._delivery_credit_s = min(self._delivery_credit_s + elapsed_s * self._share, _BURST_S)
            self._recent_s *= exp(-elapsed_s / _RECENT_S)
            self._updated_s = now_s
        return min(self._credit_s, self._delivery_credit_s)

    def _sleep(self) -> None:
        # The share may grow meanwhile, so no sleep is long.
        wait_s = min(max(-self._refill(time.monotonic()) / self.share, 0.001), 0.1)
        asyncio.get_running_loop().call_later(wait_s, self._give_turns)

    def _give_turns(self) -> None:
        """The debt for running streams may never be paid off, so it holds up no resume that is nearly due."""
        self._refill(now_s := time.monotonic())
        try:
            while self.waiting and self._credit_s > 0:
                if self._delivery_credit_s <= 0 and self.waiting.nearest_deadline_s() > now_s + _NEARLY_DUE_S:
                    break
                self.waiting.take_next()()
        finally:
            if self.waiting:
                self._sleep()
            else:
                self.waiting.clear()
                self._peers.leave(self._waiting_weight)
                self._waiting_weight = 0.0
