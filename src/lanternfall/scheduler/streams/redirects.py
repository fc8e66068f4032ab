"""Tells clients to go to another scheduler, when this one is degraded or cut off from their pods.

Any scheduler can resume any stream, so the quickest cure for a bad scheduler is for its clients to leave. A
redirect is only a hint. A client that ignores it is still served, and failed over as usual. Only a scheduler that
can serve nobody breaks its clients' connections.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import ceil, inf
from typing import NamedTuple

from lanternfall.protocol.cells import schedulers_by_cell
from lanternfall.protocol.control import AskHealth, Ping, Pong, TellHealth
from lanternfall.protocol.interfaces import ANY_OTHER
from lanternfall.protocol.node import Node
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.admission.policy import Verdict
from lanternfall.scheduler.cells.witnesses import Witnesses
from lanternfall.scheduler.counters import SchedulerCounters
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Pool, Shared
from lanternfall.scheduler.state.fleet_state import FleetState, RegionOverview
from lanternfall.scheduler.state.pods import PodState
from lanternfall.scheduler.streams.budgets import move_budget
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import Stream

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
_ROOM_LASTS_S = 1.0
_FAILOVER_BURST, _BURST_LASTS_S = 50, 5.0
_AVOIDED_FOR_S = 30.0  # The longest that a client keeps its requests from a scheduler that was slow.
_SCATTER_S_PER_STREAM, _MAX_SCATTER_S = 0.0005, 0.4
_MIN_PATIENCE_S, _MAX_STALLS_BORNE_S = 0.05, 2.0
_GOLDEN_RATIO = (1 + 5**0.5) / 2


class SchedulerHealth:
    """Finds out whether this scheduler is much slower than its neighbours, and if so tells its clients to move.

    A client leaves a scheduler that misses a heartbeat. One that stutters in shorter bursts, or is starved of CPU,
    misses none and still delivers every token late. Tokens wait exactly as long as timers do, so a scheduler
    measures that by how late its own timers fire, whatever the cause.

    Being late is not enough. If the whole region is overloaded, or shares a busy machine, moving streams only adds
    work. So a late scheduler asks its neighbours, and calls itself degraded only while at least half of the
    group have long been stalling a quarter as much. No more than half can therefore be avoided at once, and a
    calm fleet sends no message at all. Its new requests go elsewhere at once. Its streams are told to move no
    faster than its neighbours can read their resumes, each of which costs as much as a new request. Busy neighbours
    would then be late in turn, and send the streams on for ever. So the streams that leave are paid for from a
    budget, and while that is spent, only new requests are sent away.

    Its clients' own timers would move streams too, so it tells them how much more silence to bear.

    A scheduler that refuses requests for want of room asks its neighbours too. It sends those clients elsewhere
    only while most of the neighbours say that they have room. Otherwise each refusal would cause more.
    """

    def __init__(
        self, node: Node, sequencer: TokenSequencer, counters: SchedulerCounters, has_pods: Callable[[], bool]
    ) -> None:
        self.is_degraded = False
        self.move_budget = move_budget()
        self._witnesses = Witnesses(node)
        self.region_with_room = ""
        self._has_pods = has_pods
        self._no_room_s = -inf
        self._had_room_s: dict[str, float] = {}  # When each neighbour last said that it had room.
        self._node, self._io, self._sequencer = node, node.io, sequencer
        self._stalls: deque[tuple[float, float]] = deque()  # When each ended, and how long it was.
        self._on_time_s: dict[str, float] = {}  # When each neighbour was last found to be much quicker.
        self._counters, self._failovers, self._burst_s = counters, 0, float("-inf")
        self._late_share = 0.0  # How much of the window it had stalled for, when it was last late.
        self._ticked_s = self._io.now_s()
        self._late_s = self._asked_s = self._hinted_s = self._long_stall_s = float("-inf")

    def start(self) -> None:
        self._ticked_s = self._io.now_s()
        self._io.call_at(self._ticked_s + _HEALTH_TICK_S, self._tick)

    def may_be_losing_clients(self) -> bool:
        """Whether a client that disconnects now is likely to resume elsewhere."""
        now_s = self._io.now_s()
        is_waking = now_s - self._ticked_s - _HEALTH_TICK_S > _CLIENTS_LEAVE_AFTER_S
        return is_waking or now_s - max(self._long_stall_s, self._hinted_s) < _RECOVERY_S

    def note_no_room(self) -> None:
        self._no_room_s = self._ticked_s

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
        if (self._was_late(now_s) or self._was_full(now_s)) and now_s - self._asked_s > _ASK_EVERY_S:
            self._asked_s = now_s
            self._io.broadcast(self._neighbours(), AskHealth())
        if self.is_degraded:
            self._judge(now_s)
        if self._had_room_s:
            self._look_for_room(now_s)
        self._sequencer.api_server.set_patience(self._patience_s(now_s))

    def _patience_s(self, now_s: float) -> float:
        """How much longer than its heartbeat the client of a stream that begins now should wait before it leaves.

        Neighbours can read a crowd's resumes only so fast. So a few streams leave at once, which keeps the
        neighbours busy, and most a little later, by when a short freeze is over. And if it often stalls but is not
        degraded, so do its neighbours, and there is nowhere better to go.
        """
        draw = now_s / _HEALTH_TICK_S * _GOLDEN_RATIO % 1
        patience_s = min(_SCATTER_S_PER_STREAM * len(self._sequencer.by_request), _MAX_SCATTER_S) * draw**0.5
        if self._stalls and not self.is_degraded:
            stalled_s = sum([stall_s for _, stall_s in self._stalls if stall_s > _CLIENTS_LEAVE_AFTER_S])
            patience_s += min(stalled_s, _MAX_STALLS_BORNE_S)
        return patience_s if patience_s > _MIN_PATIENCE_S else 0.0

    def _was_full(self, now_s: float) -> bool:
        return now_s - self._no_room_s < _RECOVERY_S

    def _look_for_room(self, now_s: float) -> None:
        """Names a region, since a client takes that hint to be about one request, and `ANY_OTHER` about all."""
        members = self._node.members
        self._had_room_s = {
            name: at_s
            for name, at_s in self._had_room_s.items()
            if now_s - at_s < _ROOM_LASTS_S and name in members
        }
        is_most = 2 * len(self._had_room_s) > len(self._neighbours())
        regions = [members[name].region for name in self._had_room_s] if is_most else []
        self.region_with_room = min(
            regions, key=partial(self._node.config.fleet.rtt_s, self._io.me.region), default=""
        )

    def _stalled_share(self, now_s: float, window_s: float) -> float:
        return sum([stall_s for ended_s, stall_s in self._stalls if ended_s > now_s - window_s]) / window_s

    def _was_late(self, now_s: float) -> bool:
        return now_s - self._late_s < _RECOVERY_S

    def _neighbours(self) -> list[str]:
        """Those of its cell. A scheduler that is alone there compares itself with other regions'."""
        others = self._witnesses.names()
        return [name for name in others if self._node.members[name].region == self._io.me.region] or others

    def on_ask(self, sender: str, _: AskHealth) -> None:
        now_s = self._io.now_s()
        share = max(self._stalled_share(now_s, _WINDOW_S), self._stalled_share(now_s, _LONG_WINDOW_S))
        share += max(now_s - self._ticked_s - _HEALTH_TICK_S, 0.0) / _WINDOW_S  # It may have only just woken.
        if self.is_degraded or self._was_full(now_s):  # No stream should be moved here.
            share = 1.0
        has_room = share < _MAX_STALLED_SHARE / _OUTLIER_FACTOR and self._has_pods()
        # One that was late may be quick now only because its clients have left, and would be late again with more.
        self._io.send(sender, TellHealth(1.0 if now_s - self._late_s < _AVOIDED_FOR_S else share, has_room))

    def on_tell(self, sender: str, tell: TellHealth) -> None:
        now_s = self._io.now_s()
        self._had_room_s[sender] = now_s if tell.has_room else -inf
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
        # A move pauses a stream too, so it is not worth making for a few seconds of moderate stalls.
        is_severe = self._late_share > 0.5 or self._stalled_share(now_s, _LONG_WINDOW_S) > _MAX_STALLED_SHARE
        may_move = is_degraded and is_severe and self.move_budget.balance > 0
        if may_move and now_s - self._hinted_s > _DEGRADED_HINT_EVERY_S:
            self._hinted_s = now_s
            streams = [stream for stream in self._sequencer.by_request.values() if stream.accepted]
            count = max(_HINTS_PER_NEIGHBOUR * len(self._on_time_s), _MIN_HINTS)
            count = ceil(min(count, self.move_budget.balance))
            # At random, or the same clients that ignore hints would use up every round.
            for stream in self._io.rng.sample(streams, count) if len(streams) > count else streams:
                if self._sequencer.holds(stream):
                    api_server.hint(stream.request, ANY_OTHER)


_ISOLATION_TICK_S = 0.25
_MIN_HOLD_S, _MAX_HOLD_S = (
    0.75,
    8.0,
)  # The first is long enough to have heard from a scheduler across the world.
_SLOW_TPOTS = 2  # A pod whose steps are quicker than this many is not worth leaving a region for.
_PACE_MARGIN, _MOVING_S = 1.25, 2.0
_GUESSED_TOKENS = 300  # What is taken to be left of a reply whose length is not known.
_AVOIDED_S = 10.0  # For a load balancer to notice, and for a client to try the region's other schedulers.
_LOOKING_SHARE = 0.2  # Of a resume's time. In the last living region, that much is lost.


class _Hold(NamedTuple):
    until_s: float
    sound_position: float  # A stream that is beyond this by then has a sound pod, whatever is known of that.
    is_hinted: bool = False


class Isolation:
    """Lets go of a model's streams if this scheduler has no pod for it, unless no other scheduler has one either.

    Its clients can still reach it, so its keep-alives would hold them until their deadlines. A hint would not do:
    a client behind a load balancer has no other URL to take it to. But only a scheduler that answers can say that
    it has no pod, so clients may find nothing better, and come back. The longer that this goes on, the longer they
    are held before they are sent to look again. A pod that crawls still makes progress. So its streams stay if no
    pod is out of sight, and unless a better one is known, their attempts run on for the resumes to claim.

    Pods that are only slow keep the streams that they can finish. The others are let go if this scheduler is cut
    off from half of the other regions. It then fails `/health` for a while, or their clients would come back.
    """

    def __init__(self, node: Node, sequencer: TokenSequencer, fleet_state: FleetState, pool: Pool) -> None:
        self._fleet_state = fleet_state
        self._node = node
        self._sequencer = sequencer
        self._pool = pool
        self._witnesses = Witnesses(node)
        self._no_better_s: dict[str, float] = {}  # When each other scheduler last said that it had no pod.
        self._better_s = -inf  # When any last said that it had one.
        self._holds: dict[Stream, _Hold] = {}
        self._looks_until_s: dict[str, float] = {}  # By request, for resumes that are catching up.
        self._stranded_since_s = self._avoided_until_s = -inf

    @property
    def is_avoided(self) -> bool:
        return self._node.io.now_s() < self._avoided_until_s

    def on_pong(self, sender: str, pong: Pong) -> None:
        if has_pods := self._pool.model.name in pong.models:
            self._better_s = self._node.io.now_s()
        if has_pods or sender not in self._node.members:
            self._no_better_s.pop(sender, None)
        else:
            self._no_better_s[sender] = self._node.io.now_s()

    def tick(self, unserved: list[Stream]) -> None:
        """`unserved` are its model's streams if no pod can serve them. The other schedulers have been pinged."""
        io = self._node.io
        if self._pool.availability.can_serve() and (pods := self._slow_pods_if_cut_off()):
            self._let_go_of_the_stranded(pods)
            return
        self._avoided_until_s, self._looks_until_s = -inf, {}
        if not unserved:
            self._holds, self._no_better_s = {}, {}
            return
        now_s, others = io.now_s(), self._witnesses.names()
        streams = [stream for stream in unserved if stream.accepted]
        self._hold(streams, self._pool.availability.had_pods_s)
        # A scheduler that is cut off may not even know the others by name.
        expected = max(len(others), self._witnesses.planned)
        if sum(now_s - at_s < 2 * _MIN_HOLD_S for at_s in self._no_better_s.values()) < expected:
            is_guess = self._pool.availability.has_pods() and now_s - self._better_s > 2 * _MIN_HOLD_S
            if is_guess and self._sees_every_pod():
                return
            self._name_a_region_to_try()
            self._let_go_of_the_held(is_guess=is_guess)

    def _name_a_region_to_try(self) -> None:
        """A resume may have come back because other models keep `/health` passing. So it gets a hint first."""
        io = self._node.io
        unseen = [
            name
            for name, region in self._fleet_state.regions.items()
            if region.spec.quota_pods and not region.pods and name != io.me.region
        ]
        for stream, hold in self._holds.items() if unseen else ():
            is_due = stream.request.resume and not hold.is_hinted and hold.until_s - io.now_s() <= _MIN_HOLD_S
            residency = stream.request.residency
            allowed = [name for name in unseen if residency.allows(name)] if residency else unseen
            if is_due and allowed and self._sequencer.holds(stream):
                self._holds[stream] = hold._replace(is_hinted=True)
                self._sequencer.api_server.hint(stream.request, io.rng.choice(allowed))

    def _streams(self) -> list[Stream]:
        return [stream for stream in self._sequencer.by_request.values() if stream.pool is self._pool]

    def _hold(self, streams: list[Stream], since_s: float) -> None:
        now_s = self._node.io.now_s()
        for_s = min(max((now_s - since_s) / 4, _MIN_HOLD_S), _MAX_HOLD_S)
        tokens = for_s // (_SLOW_TPOTS * self._pool.cluster_state.fleet.objectives.tpot_s)
        holds, self._holds = self._holds, {}
        for stream in streams:
            position, hold = self._sequencer.position(stream), holds.get(stream)
            if hold is None or position > hold.sound_position:
                hold = _Hold(now_s + for_s, position + tokens)
            self._holds[stream] = hold

    def _let_go_of_the_held(self, *, is_guess: bool) -> None:
        for stream, hold in self._holds.items():
            if hold.until_s <= self._node.io.now_s() and self._sequencer.holds(stream):
                stream.running.may_come_back = is_guess
                self._sequencer.api_server.let_go(stream.request)
                stream.running.may_come_back = False  # It may be one that cannot be let go.

    def _slow_pods_if_cut_off(self) -> list[PodState]:
        """All the decode pods in sight, if all are slow and half of the other regions are out of sight."""
        cluster_state = self._pool.cluster_state
        remote = [each for each in self._fleet_state.regions.values() if each is not self._fleet_state.local]
        is_seen = [bool(each.pods) for each in remote if each.spec.pods]
        if all(is_seen) or 2 * sum(is_seen) > len(is_seen):
            return []
        pods = [pod for region in cluster_state.regions.values() for pod in region.decoders if pod.up]
        slow_s = _SLOW_TPOTS * cluster_state.fleet.objectives.tpot_s
        return pods if all(pod.is_too_slow and _step_s(pod) > slow_s for pod in pods) else []

    def _let_go_of_the_stranded(self, pods: list[PodState]) -> None:
        now_s, pod = self._node.io.now_s(), min(pods, key=_step_s)
        streams = [each for each in self._streams() if self._is_stranded(each, pod)]
        if not self.is_avoided:
            self._stranded_since_s, self._looks_until_s = now_s, {}
        if streams:
            self._avoided_until_s = now_s + _AVOIDED_S
        streams = [
            each
            for each in streams
            if not self._is_catching_up(each) or self._may_look_further(each) or self._is_hopeless(each, pod)
        ]
        self._hold(streams, self._stranded_since_s)
        self._let_go_of_the_held(is_guess=True)

    def _is_catching_up(self, stream: Stream) -> bool:
        """No event id names a resume's new attempt until it makes a new token, so each resume would start again."""
        if not (stream.offers and (resume := stream.request.resume)):
            return False
        return bool(stream.silent_until) or self._sequencer.position(stream) <= resume.position

    def _may_look_further(self, stream: Stream) -> bool:
        """Only its client can find out whether this is the last region. One that keeps coming back has."""
        now_s, request = self._node.io.now_s(), stream.request
        for_s = min(_AVOIDED_S, _LOOKING_SHARE * (request.give_up_s - now_s))
        return now_s < self._looks_until_s.setdefault(request.id, now_s + for_s)

    def _is_hopeless(self, stream: Stream, pod: PodState) -> bool:
        """Whether the tokens that it is known to need would be late even if it had that pod to itself, from now."""
        left_tokens = stream.request.known_tokens - self._sequencer.position(stream)
        needed_s = left_tokens * pod.load.slowdown * pod.profile.step_s(0, 0)
        return needed_s > stream.request.give_up_s - self._node.io.now_s()

    def _is_stranded(self, stream: Stream, pod: PodState) -> bool:
        """Whether it may miss its deadline at that pod's pace, and could go elsewhere."""
        request, made = stream.request, self._sequencer.position(stream)
        if not (stream.accepted and stream.rules.can_move(request)):
            return False
        left_tokens = min(max(request.known_tokens - made, _GUESSED_TOKENS), request.max_tokens - made)
        needed_s = left_tokens * _step_s(pod)
        if not stream.live or made <= stream.context_made:
            needed_s += pod.load.slowdown * pod.profile.prefill_s(len(request.tokens) // TOKEN_BYTES + made)
        left_s = request.give_up_s - self._node.io.now_s()
        return _MOVING_S < left_s < _PACE_MARGIN * needed_s + _MOVING_S

    def _sees_every_pod(self) -> bool:
        """Then a scheduler that is silent can have none better. One that is cut off may not know them by name."""
        seen = {name: pod.region.spec.name for name, pod in self._fleet_state.pods.items() if pod.up}
        listed = self._node.names_of("prefill") + self._node.names_of("decode")
        regions = [name for name, region in self._fleet_state.regions.items() if region.spec.pods]
        return all(name in seen for name in listed) and all(region in seen.values() for region in regions)


def _step_s(pod: PodState) -> float:
    load, lanes = pod.load, pod.profile.lanes
    return load.slowdown * pod.profile.step_s(load.streams / lanes, load.context_tokens / lanes)


_PARTITION_TICK_S = 0.05
_PING_AFTER_S = 0.22  # Of silence, and between pings. A pod's frames come every 0.2 s.
_KEEP_OPEN_S = (
    30.0  # Between pings otherwise, since one that had to wait for two dials would look like a cut.
)
_PONG_SLACK_S = 0.06  # Beyond the round trip.
# A cut that heals at once was a stall, and moved streams for nothing. That link then gets a longer timeout, for a
# while.
_STALL_S, _LONG_TIMEOUT_FOR_S = 1.0, 120.0
_IN_USE_S = 1.0  # A region that has sent no tokens for this long is not pinged, unless another is cut.
_PARTITION_HINT_EVERY_S = 0.25
# How long a cut-off scheduler waits before it looks whether a request has found a pod.
_LOCAL_ANSWER_S = 0.02


@dataclass(slots=True, eq=False)
class _Contact:
    """What has lately been heard from one remote region."""

    region: RegionOverview
    heard_s: float = -inf
    tokens_s: float = -inf
    pinged_s: float = -inf
    unanswered_since_s: float = inf
    asked: set[str] = field(default_factory=set)  # Who has not answered since `asked_s`.
    asked_s: float = -inf
    turn: int = 0  # Chooses the schedulers to ask. It rises when one does not answer.
    is_cut: bool = False
    cut_s: float = -inf
    long_timeout_until_s: float = -inf

    def hear(self, now_s: float) -> None:
        if self.is_cut and now_s - self.cut_s < _STALL_S:
            self.long_timeout_until_s = now_s + _LONG_TIMEOUT_FOR_S
        self.heard_s, self.unanswered_since_s, self.is_cut = now_s, inf, False


class PartitionDetector:
    """Notices that a region has been cut off, and sends clients around the cut.

    Clients reach every region over the internet, even when our own links cannot. A stream whose decode pod is
    across the cut is still running there, with its KV cache. If its client resumes in that region, nothing is
    recomputed. Likewise a request that a cut-off region has no room for can be served by another region that
    stands idle.

    Tokens from a region show that it can be reached. When they pause, two of its schedulers are pinged, so that a
    lost pod or a reply that has simply ended is not taken for a cut. A hint is only advice: a client that
    ignores it, or cannot reach that region either, stays and is failed over as usual.
    """

    def __init__(
        self,
        shared: Shared,
        dispatcher: Dispatcher,
        on_cut: Callable[[str], None],
    ) -> None:
        self.token_senders: set[str] = set()  # Since the last tick. The scheduler adds to it.
        self._node = shared.node
        self._io = shared.node.io
        self._pools = shared.pools
        self._fleet_state = fleet_state = shared.fleet_state
        self._sequencer, self._dispatcher, self._on_cut = shared.sequencer, dispatcher, on_cut
        self._contacts = {
            name: _Contact(each)
            for name, each in fleet_state.regions.items()
            if each is not fleet_state.local
        }
        self._unreachable: list[RegionOverview] = []
        self._ticked_s, self._hinted_s = self._io.now_s(), -inf
        self._cells: dict[str, list[list[str]]] = {}  # By region, as of these members.
        self._cells_of = shared.node.members
        self._witnesses = Witnesses(shared.node)
        self.isolations: dict[str, Isolation] = {}  # By model. The scheduler keeps one for each pool.

    def start(self) -> None:
        self._node.every(_ISOLATION_TICK_S, self._tick_isolations)
        if self._contacts:
            self._io.call_at(self._io.now_s() + _PARTITION_TICK_S, self._tick)

    def _tick_isolations(self) -> None:
        """Hundreds of models may be waiting for their turns, so one pass and one ping do for all."""
        unserved: dict[Pool, list[Stream]] = {
            pool: [] for pool in self._pools.values() if not pool.availability.can_serve()
        }
        for stream in self._sequencer.by_request.values() if unserved else ():
            if stream.pool in unserved:
                unserved[stream.pool].append(stream)
        if any(unserved.values()):
            self._io.broadcast(self._witnesses.names(), Ping())
        for model, isolation in self.isolations.items():
            isolation.tick(unserved.get(self._pools[model], []))

    def watch_admission(self, stream: Stream) -> None:
        """A cut-off scheduler does not keep a new request waiting for room, if its client can go elsewhere.

        The hint is given first, so that it goes with a refusal of any kind. Near regions that had idle lanes are
        the likeliest to be named.
        """
        if not self._is_cut_off or stream.accepted or not self._sequencer.holds(stream):
            return
        regions = self._unreachable
        if residency := stream.request.residency:
            regions = [region for region in regions if residency.allows(region.spec.name)]
            if not regions:
                return
        weights = [region.spec.pods * (region.idle + 0.01) / (region.rtt_s + 0.02) ** 2 for region in regions]
        self._sequencer.api_server.hint(stream.request, self._io.rng.choices(regions, weights)[0].spec.name)
        if stream.request.follows_hints:
            self._io.call_at(self._io.now_s(), self._redirect, stream)

    @property
    def _is_cut_off(self) -> bool:
        return 2 * len(self._unreachable) > len(self._contacts)

    def _redirect(self, stream: Stream) -> None:
        if stream.accepted or not (self._sequencer.holds(stream) and self._is_cut_off):
            return
        if stream.pending:
            self._io.call_at(self._io.now_s() + _LOCAL_ANSWER_S, self._redirect, stream)
        else:
            stream.pool.waiting_room.refuse(stream, Verdict.CUT_OFF)

    def on_ping(self, sender: str, _: Ping) -> None:
        models = [name for name, pool in self._pools.items() if pool.availability.can_serve()]
        self._io.send(sender, Pong(tuple(models)))

    def on_pong(self, sender: str, pong: Pong) -> None:
        for isolation in self.isolations.values():
            isolation.on_pong(sender, pong)
        if (member := self._node.members.get(sender)) and (contact := self._contacts.get(member.region)):
            contact.hear(self._io.now_s())
            contact.asked.discard(sender)

    def _tick(self) -> None:
        now_s, contacts = self._io.now_s(), self._contacts.values()
        self._io.call_at(now_s + _PARTITION_TICK_S, self._tick)
        was_stalled, self._ticked_s = now_s - self._ticked_s > 2 * _PARTITION_TICK_S, now_s
        for sender in self.token_senders:
            if contact := self._contact_of(sender):
                contact.hear(now_s - _PARTITION_TICK_S / 2)
                contact.tokens_s = now_s
        self.token_senders.clear()
        is_any_new_cut = any(c.is_cut and now_s - c.tokens_s < 2 * _IN_USE_S for c in contacts)
        for contact in contacts:
            if was_stalled:  # The answers are probably waiting to be read.
                contact.unanswered_since_s = inf
            if is_any_new_cut or contact.is_cut or now_s - contact.tokens_s < _IN_USE_S:
                self._check(contact, now_s)
            else:
                contact.unanswered_since_s = inf
        # A region that has never been heard of is starting up, and is no sign of a partition.
        known = [c for c in contacts if c.region.spec.pods and (c.is_cut or c.region.occupancy)]
        self._unreachable = [c.region for c in known if c.is_cut or not c.region.pods]
        if any(contact.is_cut for contact in contacts) and now_s - self._hinted_s > _PARTITION_HINT_EVERY_S:
            self._hinted_s = now_s
            self._route_around_cuts()

    def _check(self, contact: _Contact, now_s: float) -> None:
        region, silent_s = contact.region, now_s - contact.heard_s
        interval_s = _PARTITION_HINT_EVERY_S if contact.is_cut else _PING_AFTER_S
        if now_s - contact.pinged_s > (interval_s if silent_s > _PING_AFTER_S else _KEEP_OPEN_S):
            contact.pinged_s = now_s
            if not contact.asked or now_s - contact.asked_s > region.rtt_s + _PONG_SLACK_S:
                contact.turn += bool(contact.asked)
                contact.asked, contact.asked_s = self._partners(contact), now_s
            if names := self._partners(contact):
                contact.unanswered_since_s = min(contact.unanswered_since_s, now_s)
                self._io.broadcast(sorted(names), Ping())
        is_overdue = now_s - contact.unanswered_since_s > region.rtt_s + _PONG_SLACK_S
        cut_after_s = _STALL_S if now_s < contact.long_timeout_until_s else _PING_AFTER_S
        if is_overdue and silent_s > cut_after_s and not contact.is_cut:
            contact.is_cut, contact.cut_s, self._hinted_s = True, now_s, -inf
            self._on_cut(region.spec.name)
            for stream in list(self._sequencer.by_request.values()):  # Their offers will never be answered.
                is_new = stream.pending and not stream.accepted and self._sequencer.holds(stream)
                if (
                    is_new
                    and stream.pending
                    and self._contact_of(stream.pending.plan.route[0].pod) is contact
                ):
                    self._dispatcher.fail_over(stream, stream.pending.plan.route[0].pod)
                    self.watch_admission(stream)

    def _partners(self, contact: _Contact) -> set[str]:
        """Two schedulers, of two cells if there are several. They stay while they answer, to save connections."""
        if self._cells_of is not self._node.members:
            self._cells_of, self._cells = self._node.members, {}
        if (name := contact.region.spec.name) not in self._cells:
            self._cells[name] = list(schedulers_by_cell(self._cells_of.values(), name).values())
        if not (cells := self._cells[name]):
            return set()
        first = self._io.me.cell + contact.turn
        chosen = [cells[(first + n) % len(cells)] for n in (0, 1)]
        return {names[(first // len(cells) + n) % len(names)] for n, names in enumerate(chosen)}

    def _route_around_cuts(self) -> None:
        for request, stream in list(self._sequencer.by_request.items()):
            # A hedged stream still runs on its first pod.
            pods = stream.hedge.pods if stream.hedge else stream.pods
            contact = self._contact_of(pods[0]) if stream.accepted and pods else None
            if contact and contact.is_cut and self._sequencer.holds(stream):
                self._sequencer.api_server.hint(request, contact.region.spec.name)

    def _contact_of(self, pod_name: str) -> _Contact | None:
        pod = self._fleet_state.pods.get(pod_name)
        return self._contacts.get(pod.region.spec.name) if pod else None
