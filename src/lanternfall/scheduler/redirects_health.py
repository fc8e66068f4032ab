"""Finds out whether this scheduler is much slower than its neighbours, and if so tells its clients to move.

A client leaves a scheduler that misses a heartbeat. One that stutters in shorter bursts, or is starved of CPU,
misses none and still delivers every token late. Tokens wait exactly as long as timers do, so a scheduler measures
that by how late its own timers fire, whatever the cause.

Being late is not enough. If the whole region is overloaded, or shares a busy machine, moving streams only adds
work. So a late scheduler asks its neighbours, and calls itself degraded only while at least half of the group have
long been stalling a quarter as much. No more than half can therefore be avoided at once, and a calm fleet sends no
message at all. Its new requests go elsewhere at once. Its streams are told to move no faster than its neighbours
can read their resumes, each of which costs as much as a new request.
"""

from collections import deque

from lanternfall.protocol.control_messages import AskHealth, TellHealth
from lanternfall.protocol.node import Node
from lanternfall.protocol.request import ANY_OTHER
from lanternfall.scheduler.sequencer import TokenSequencer
from lanternfall.scheduler.stream_tally import SchedulerCounters

_HEALTH_TICK_S = 0.1
_MIN_STALL_S, _MAX_STALL_S = 0.05, 0.4  # A stall counts for no more than this, so one alone is never enough.
_WINDOW_S = 1.5
_MAX_STALLED_SHARE = 0.3  # Of one window.
_LONG_WINDOW_S = 6.0  # On a busy machine, any neighbour may be lucky for one short window.
_OUTLIER_FACTOR = 4.0
_ASK_EVERY_S, _DEGRADED_HINT_EVERY_S = 0.3, 0.5
_HINTS_PER_NEIGHBOUR, _MIN_HINTS = 50, 150  # In each round.
_CLIENTS_LEAVE_AFTER_S = 0.15  # A shorter stall makes no stream miss its heartbeat.
_RECOVERY_S = 3.0
_FAILOVER_BURST, _BURST_LASTS_S = 50, 5.0


class SchedulerHealth:
    def __init__(self, node: Node, sequencer: TokenSequencer, counters: SchedulerCounters) -> None:
        self.is_degraded = False
        self._node, self._io, self._sequencer = node, node.io, sequencer
        self._stalls: deque[tuple[float, float]] = deque()  # When each ended, and how long it was.
        self._on_time_s: dict[str, float] = {}  # When each neighbour was last found to be much quicker.
        self._counters, self._failovers, self._burst_s = counters, 0, float("-inf")
        self._late_share = 0.0  # How much of the window it had stalled for, when it was last late.
        self._ticked_s = self._io.now_s()
        self._late_s = self._asked_s = self._hinted_s = self._long_stall_s = float("-inf")
        node.handlers |= {AskHealth: self._on_ask, TellHealth: self._on_tell}

    def start(self) -> None:
        self._ticked_s = self._io.now_s()
        self._io.call_at(self._ticked_s + _HEALTH_TICK_S, self._tick)

    def may_be_losing_clients(self) -> bool:
        """Whether a client that hangs up now is likely to resume elsewhere."""
        now_s = self._io.now_s()
        is_waking = now_s - self._ticked_s - _HEALTH_TICK_S > _CLIENTS_LEAVE_AFTER_S
        return is_waking or now_s - max(self._long_stall_s, self._hinted_s) < _RECOVERY_S

    def _tick(self) -> None:
        now_s = self._io.now_s()
        self._io.call_at(now_s + _HEALTH_TICK_S, self._tick)
        # Recovering a lost pod's streams is brief work, and moving them would only make another scheduler redo it.
        if self._counters.failovers - self._failovers > _FAILOVER_BURST:
            self._burst_s = now_s
        self._failovers = self._counters.failovers
        stall_s = now_s - self._ticked_s - _HEALTH_TICK_S
        if stall_s > _CLIENTS_LEAVE_AFTER_S:
            self._long_stall_s = now_s
        if stall_s > _MIN_STALL_S and now_s - self._burst_s > _BURST_LASTS_S:
            self._stalls.append((now_s, min(stall_s, _MAX_STALL_S)))
        self._ticked_s = now_s
        while self._stalls and self._stalls[0][0] < now_s - _LONG_WINDOW_S:
            self._stalls.popleft()
        if (share := self._stalled_share(now_s, _WINDOW_S)) > _MAX_STALLED_SHARE:
            self._late_s, self._late_share = now_s, share
        if self._was_late(now_s) and now_s - self._asked_s > _ASK_EVERY_S:
            self._asked_s = now_s
            self._io.broadcast(self._neighbours(), AskHealth())
        if self.is_degraded:
            self._judge(now_s)

    def _stalled_share(self, now_s: float, window_s: float) -> float:
        return sum([stall_s for ended_s, stall_s in self._stalls if ended_s > now_s - window_s]) / window_s

    def _was_late(self, now_s: float) -> bool:
        return now_s - self._late_s < _RECOVERY_S

    def _neighbours(self) -> list[str]:
        """A scheduler that is alone in its region compares itself with all the others."""
        me = self._io.me
        group = self._node.names_of("scheduler", me.region)
        return [
            name
            for name in (group if len(group) > 1 else self._node.names_of("scheduler"))
            if name != me.name
        ]

    def _on_ask(self, sender: str, _: AskHealth) -> None:
        now_s = self._io.now_s()
        share = max(self._stalled_share(now_s, _WINDOW_S), self._stalled_share(now_s, _LONG_WINDOW_S))
        share += max(now_s - self._ticked_s - _HEALTH_TICK_S, 0.0) / _WINDOW_S  # It may have only just woken.
        self._io.send(sender, TellHealth(1.0 if self.is_degraded else share))

    def _on_tell(self, sender: str, tell: TellHealth) -> None:
        now_s = self._io.now_s()
        if _OUTLIER_FACTOR * tell.stalled_share < self._late_share and sender in self._node.members:
            self._on_time_s[sender] = now_s
        else:
            self._on_time_s.pop(sender, None)
        self._judge(now_s)

    def _judge(self, now_s: float) -> None:
        self._on_time_s = {name: at_s for name, at_s in self._on_time_s.items() if now_s - at_s < _WINDOW_S}
        is_degraded = self._was_late(now_s) and 2 * len(self._on_time_s) > len(self._neighbours())
        api_server = self._sequencer.api_server
        if is_degraded != self.is_degraded:
            self.is_degraded = is_degraded
            api_server.set_degraded(is_degraded)
        if is_degraded and now_s - self._hinted_s > _DEGRADED_HINT_EVERY_S:
            self._hinted_s = now_s
            streams = [stream for stream in self._sequencer.by_request.values() if stream.accepted]
            count = max(_HINTS_PER_NEIGHBOUR * len(self._on_time_s), _MIN_HINTS)
            # At random, or the same clients that ignore hints would use up every round.
            for stream in self._io.rng.sample(streams, count) if len(streams) > count else streams:
                if self._sequencer.holds(stream):
                    api_server.hint(stream.request, ANY_OTHER)
