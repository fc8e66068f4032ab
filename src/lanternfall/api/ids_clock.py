"""The time that deadlines are written in: the median of the schedulers' wall clocks.

A deadline travels in a request's id, and is read by whichever scheduler resumes the stream or gives the verdict.
By its own clock, one that ran fast would fail a stream with time to spare, and one that ran slow would end it
late. They need only agree, so each asks the others, and all take the middle answer.
"""

import asyncio
import time
from statistics import median_low

from lanternfall.protocol.messages_outcomes import AskTime, TellTime
from lanternfall.protocol.node import Node

ASK_EVERY_S = 5.0
_LONGEST_TRIP_S = 1.0  # An answer that took longer says too little.
_STEP_S = 0.01  # A change that shows that our own clock has been set.
_REMEMBERED = 256  # Departed schedulers still count, so that losing some does not move the median.


class FleetClock:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._epochs_s: dict[str, float] = {}  # What each other clock read when our monotonic one read 0.
        self._choose()
        node.handlers |= {AskTime: self._on_ask, TellTime: self._on_tell}

    def now_s(self) -> float:
        if abs(_own_epoch_s() - self._own_epoch_s) > _STEP_S:
            self._choose()
        return self._epoch_s + time.monotonic()

    @property
    def has_heard_most(self) -> bool:
        others = len(self._others())
        if not others:  # It may just not have read the membership yet.
            return sum(region.schedulers for region in self._node.config.fleet.regions) <= 1
        return 2 * len(self._epochs_s) > others

    def ask(self) -> None:
        self._node.io.broadcast(self._others(), AskTime(time.monotonic()))

    async def keep_asking(self) -> None:
        while True:
            self.ask()
            await asyncio.sleep(ASK_EVERY_S)

    def _others(self) -> list[str]:
        return [name for name in self._node.names_of("scheduler") if name != self._node.io.me.name]

    def _on_ask(self, sender: str, ask: AskTime) -> None:
        self._node.io.send(sender, TellTime(ask.asked_s, time.time()))

    def _on_tell(self, sender: str, tell: TellTime) -> None:
        trip_s, own_s = time.monotonic() - tell.asked_s, _own_epoch_s()
        if not 0 <= trip_s <= _LONGEST_TRIP_S:
            return
        epoch_s = tell.wall_s - (tell.asked_s + trip_s / 2)
        self._epochs_s.pop(sender, None)
        self._epochs_s[sender] = own_s if abs(epoch_s - own_s) <= trip_s / 2 else epoch_s  # If it may agree.
        if len(self._epochs_s) > _REMEMBERED:
            del self._epochs_s[next(iter(self._epochs_s))]
        self._choose()

    def _choose(self) -> None:
        self._own_epoch_s = _own_epoch_s()
        self._epoch_s = median_low([self._own_epoch_s, *self._epochs_s.values()])


def _own_epoch_s() -> float:
    return time.time() - time.monotonic()
