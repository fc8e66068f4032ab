"""The fleet clock: the time that deadlines, stamps and marks are written in."""

import asyncio
import logging
import time
from collections.abc import Callable
from hashlib import blake2s
from heapq import nsmallest
from math import copysign
from statistics import median_high, median_low

from lanternfall.protocol.node import Node
from lanternfall.protocol.records import AskClock, TellClock
from lanternfall.records.trios import nearest_first, planned_trios

log = logging.getLogger(__name__)

ASK_EVERY_S = 5.0
_ASK_AT_FIRST_EVERY_S = 0.25
_LONGEST_TRIP_S = 1.0  # An answer that took longer is too imprecise to use.
_STEP_S = 0.01  # A larger jump means that our own wall clock has been set.
# Departed schedulers' wall clocks still count, so that losing some does not move the median.
_REMEMBERED = 64
_MAX_WITNESSES = 12
_SETTLE_S = 10.0  # How long a new fleet waits for the last of its clocks.
_SLEW = 0.001  # Seconds a second: twice the most that NTP corrects a clock's rate by.
_FAR_OFF_S = 5.0
_UPTIME = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)  # It runs on while the machine is suspended.


def _wall_s() -> float:
    return time.time()


def _uptime_s() -> float:
    return time.clock_gettime(_UPTIME)


class FleetClock:
    """Starts at the median of the schedulers' wall clocks, and runs on. Recorders keep it too.

    A deadline travels in a request's id, and is read by whichever scheduler resumes the stream or writes its
    final record. So they must agree, and the time must not jump: forwards would fail streams with time to spare,
    and backwards would reopen requests that are final. No vote of wall clocks can ensure that, since of two
    nobody knows which is wrong. So once the time is settled, nodes take it from each other, a newcomer too,
    and the wall clocks only draw it very slowly towards where most of them are.

    A node asks its own trio and at most a dozen schedulers, its *witnesses*. Each node has different ones, from all
    regions, so the time spreads as gossip does and costs a node the same in any fleet.
    """

    def __init__(
        self, node: Node, wall_s: Callable[[], float] = _wall_s, uptime_s: Callable[[], float] = _uptime_s
    ) -> None:
        self._node = node
        self._wall_s = wall_s
        self._uptime_s = uptime_s
        self._floor_s = 0.0
        me = node.io.me
        fleet = node.config.fleet
        trios = nearest_first(planned_trios(fleet), fleet, me)
        own = [*trios[:1], *(trio for trio in trios if me.name in trio.recorders)]
        self._recorders = {name for trio in own for name in trio.recorders} - {me.name}
        self._answered: set[str] = set()
        # An epoch is what another clock read when our uptime was 0.
        self._wall_epochs_s: dict[str, float] = {}
        # How far each other's settled time is ahead of ours, and when that was heard.
        self._leads_s: dict[str, tuple[float, float]] = {}
        self._slew = 0.0
        self._started_s = self._chosen_s = self._uptime_s()
        self._epoch_s = self._own_epoch_s = self._read_own_epoch_s()
        self.is_settled = self._is_far_off = False
        node.handlers |= {AskClock: self._on_ask, TellClock: self._on_tell}

    def now_s(self) -> float:
        if not self.is_settled and abs(self._read_own_epoch_s() - self._own_epoch_s) > _STEP_S:
            self._choose()
        uptime_s = self._uptime_s()
        return self._epoch_s + uptime_s + self._slew * (uptime_s - self._chosen_s)

    def now_ms(self) -> int:
        return int(self.now_s() * 1000)

    def keep_after(self, floor_s: float) -> None:
        """Never goes back to a time that marks have passed, even if the whole fleet restarts with slow clocks."""
        self._floor_s = max(self._floor_s, floor_s)
        if self.now_s() < floor_s:
            self._choose()

    @property
    def has_heard_most(self) -> bool:
        others = min(len(self._others()), _MAX_WITNESSES)
        if not others:  # This node may just not have read the membership yet, and any fleet can gain one.
            has_read = len(self._node.members) > 1 or self._uptime_s() > self._started_s + _SETTLE_S
            return has_read and self._in_fleet() <= 1
        return 2 * len(self._wall_epochs_s) > others

    def ask(self) -> None:
        self._choose()
        me = self._node.io.me.name
        # They stay the same while they run, so asking opens no new connections.
        witnesses = nsmallest(
            _MAX_WITNESSES, self._others(), lambda name: blake2s(f"{me} {name}".encode()).digest()
        )
        self._node.io.broadcast(sorted({*witnesses, *self._recorders}), AskClock(self._uptime_s()))

    async def keep_asking(self) -> None:
        while True:
            self.ask()
            is_young = self._uptime_s() < self._started_s + _SETTLE_S
            await asyncio.sleep(_ASK_AT_FIRST_EVERY_S if is_young and not self.is_settled else ASK_EVERY_S)

    def _read_own_epoch_s(self) -> float:
        return self._wall_s() - self._uptime_s()

    def _others(self) -> list[str]:
        return [name for name in self._node.names_of("scheduler") if name != self._node.io.me.name]

    def _in_fleet(self) -> int:
        return sum(region.schedulers for region in self._node.config.fleet.regions)

    def _on_ask(self, sender: str, ask: AskClock) -> None:
        self._node.io.send(
            sender, TellClock(ask.asked_s, self._wall_s(), self.now_s() * self.is_settled, self._floor_s)
        )

    def _on_tell(self, sender: str, tell: TellClock) -> None:
        trip_s = self._uptime_s() - tell.asked_s
        if not 0 <= trip_s <= _LONGEST_TRIP_S:
            return

        def lead_s(read_s: float, ours_s: float) -> float:
            """A clock that is within the measurement's error of ours is taken to agree with it."""
            ahead_s = read_s + trip_s / 2 - ours_s
            return ahead_s if abs(ahead_s) > trip_s / 2 else 0.0

        own_s = self._read_own_epoch_s()
        member = self._node.members.get(sender)
        if sender in self._recorders:
            self._answered.add(sender)
        if not member or member.role == "scheduler":
            self._wall_epochs_s.pop(sender, None)
            self._wall_epochs_s[sender] = own_s + lead_s(tell.wall_s, own_s + self._uptime_s())
        if len(self._wall_epochs_s) > _REMEMBERED:
            del self._wall_epochs_s[next(iter(self._wall_epochs_s))]
        self._floor_s = max(self._floor_s, tell.floor_s)
        if tell.fleet_s:
            ours_s = self.now_s()
            self._leads_s[sender] = lead_s(tell.fleet_s, ours_s), self._uptime_s()
        self._choose()

    def _choose(self) -> None:
        now_s, self._own_epoch_s = self._uptime_s(), self._read_own_epoch_s()
        self._epoch_s, self._chosen_s = self._epoch_s + self._slew * (now_s - self._chosen_s), now_s
        walls_s = [self._own_epoch_s, *self._wall_epochs_s.values()]
        fresh = {name: each for name, each in self._leads_s.items() if now_s < each[1] + 3 * ASK_EVERY_S}
        leads_s = [lead_s for lead_s, _ in fresh.values()] + [0.0] * self.is_settled
        # The higher of two, since a machine that was stopped has lost time, and none gains it.
        step_s = median_high(leads_s) if leads_s else median_low(walls_s) - self._epoch_s
        step_s = max(step_s, self._floor_s - now_s - self._epoch_s)
        self._epoch_s += step_s
        self._leads_s = {name: (lead_s - step_s, heard_s) for name, (lead_s, heard_s) in fresh.items()}
        off_s = min(max(self._epoch_s, median_low(walls_s)), median_high(walls_s)) - self._epoch_s
        self._slew = copysign(_SLEW, off_s) if abs(off_s) > _STEP_S else 0.0
        if abs(off_s) > _FAR_OFF_S and not self._is_far_off:
            log.warning("most wall clocks are %+.0f s from the fleet's time, which keeps its pace", off_s)
        self._is_far_off = abs(off_s) > _FAR_OFF_S
        has_all = len(self._wall_epochs_s) + (self._node.io.me.role == "scheduler") >= min(
            self._in_fleet(), _MAX_WITNESSES
        )
        has_all &= self._answered == self._recorders or now_s > self._started_s + _LONGEST_TRIP_S
        if not self.is_settled and (leads_s or has_all or now_s > self._started_s + _SETTLE_S):
            # A settled time needs no second vote, which the dead could hold up for good.
            has_taken_time = bool(leads_s) and now_s > self._started_s + _LONGEST_TRIP_S
            self.is_settled = has_taken_time or self.has_heard_most
