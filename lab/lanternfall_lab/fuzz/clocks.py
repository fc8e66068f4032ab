"""A host whose clock is as untidy as a real one, so that code which counts on a tidy one fails here first."""

from collections.abc import Callable
from random import Random
from typing import Any

from lanternfall.protocol.node import Member
from lanternfall_lab.native.clock import Clock
from lanternfall_lab.sim.host import Carry, Host

_RATES = (0.98, 1.0, 1.02)
_READS_S = (1e-9, 1e-7, 2e-6)
_TURNS_S = (0.0001, 0.001, 0.001, 0.02)


class DriftingHost(Host):
    """Its clock drifts, and never reads the same twice. Its timers wait for its event loop's next turn."""

    def __init__(self, me: Member, clock: Clock, carry: Carry, rng: Random) -> None:
        super().__init__(me, clock, carry, rng)
        self._rate, self._read_s, self.turn_s = (rng.choice(each) for each in (_RATES, _READS_S, _TURNS_S))

    def now_s(self) -> float:
        self.skew_s += self._read_s
        return self._clock.now_s * self._rate + self.skew_s

    def reading_at(self, true_s: float) -> float:
        return true_s * self._rate + self.skew_s

    def call_at(self, at_s: float, callback: Callable[..., None], *args: Any) -> None:
        true_s = (at_s - self.skew_s) / self._rate
        late_s = 0.99 * (-true_s % self.turn_s)  # Not all the way, so that timers keep their order.
        self._clock.call_at(true_s + late_s, self.run, callback, args)


class SlackHost(DriftingHost):
    def call_near(self, at_s: float, slack_s: float, callback: Callable[..., None], *args: Any) -> None:
        """It uses none, half or all of the slack, as the time's last digits fall."""
        self.call_at(at_s + slack_s * (int(at_s * 1e6) % 3) / 2, callback, *args)
