"""Two ways to choose a prefill server later than we do, raced in journal/binding-late.md.

We bind a prefill when its request arrives, and the server's agent then orders its own queue by slack. These keep
that, and add a second chance for a prefill that would wait behind a long one while another server falls idle.
"""

from functools import partial
from operator import attrgetter

from lanternfall.protocol.serving import Granted, Urgency
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.dispatcher import Dispatcher
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.routing.planner import JointPlanner
from lanternfall.scheduler.routing.scoring import Option, OverlapScores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.streams.stream import Stream

_NEARLY_FREE_S = 0.3  # A server with no more work than this is about to be free.
_MAX_HELD_S = 0.4  # A client that waits much longer for its `200` tries another scheduler.
_WORTH_MOVING_S = 0.2  # Of prefill.
_STEAL_INTERVAL_S = 0.1


class _SharedQueuePlanner(JointPlanner):
    """Holds a long prefill at the scheduler, which plans it again and again, until some server is nearly free."""

    def _choose(self, routing: RoutingRequest, overlap: OverlapScores, options: list[Option]) -> Plan | None:
        best = min(options, key=attrgetter("cost_usd"), default=None)
        if (
            best
            and routing.urgency is Urgency.NEW
            and routing.now_s - routing.request.arrived_s < _MAX_HELD_S
        ):
            pod, has_slack = best.prefill.pod, routing.budget_s - best.predicted_s > _MAX_HELD_S
            if (
                pod.is_server
                and has_slack
                and best.prefill.work_s > _WORTH_MOVING_S
                and pod.wait_s > _NEARLY_FREE_S
            ):
                return None
        return super()._choose(routing, overlap, options)


class _StealingDispatcher(Dispatcher):
    """Offers a prefill that has not started to a server that has run out of work. The first grant then goes."""

    def __init__(self, shared: Shared) -> None:
        super().__init__(shared)
        self._queued: dict[Stream, tuple[float, float]] = {}  # When each should start, and when it is due.
        shared.node.every(_STEAL_INTERVAL_S, self._steal)

    def on_granted(self, sender: str, granted: Granted) -> None:
        stream, pod = self._sequencer.find(granted.attempt), self._fleet_state.pods.get(sender)
        pending = stream and stream.pending
        if stream and pending and pending.attempt == granted.attempt and not stream.accepted:
            starts_s, work_s = (
                self._io.now_s() + granted.ready_in_s - pending.plan.prefill_s,
                pending.plan.prefill_s,
            )
            if pod and pod.region.is_local and work_s > _WORTH_MOVING_S and pending.urgency is Urgency.NEW:
                self._queued[stream] = starts_s, pending.due_s
        super().on_granted(sender, granted)

    def _steal(self) -> None:
        now_s = self._io.now_s()
        self._queued = {s: terms for s, terms in self._queued.items() if terms[0] > now_s + _NEARLY_FREE_S}
        for state in self._fleet_state.of_model.values():
            self._steal_for(state, now_s)

    def _steal_for(self, state: ClusterState, now_s: float) -> None:
        idle = [
            pod
            for pod in state.local.light_pods
            if pod.current_role is CurrentRole.PREFILL and not pod.wait_s
        ]
        self._io.rng.shuffle(idle)
        queued = [stream for stream in self._queued if stream.pool.cluster_state is state]
        latest_first = sorted(queued, key=lambda stream: -self._queued[stream][0])
        for pod, stream in zip(idle, latest_first, strict=False):
            _, due_s = self._queued.pop(stream)
            if (
                self._sequencer.holds(stream)
                and stream.live
                and not stream.pending
                and not self._sequencer.position(stream)
            ):
                stream.avoid = set(stream.pods[1:2])  # Its blocks are announced, but have not been computed.
                planner = stream.pool.planner
                assert isinstance(planner, JointPlanner)
                self._offers.make(stream, Urgency.NEW, due_s, now_s, partial(planner.plan_on, pods=[pod]))


class _StealingScheduler(Scheduler):
    dispatcher_kind = _StealingDispatcher


LATE_BINDING_POLICIES = {
    "shared-queue": Cores(scheduler=partial(Scheduler, planner=_SharedQueuePlanner)),
    "stealing": Cores(scheduler=_StealingScheduler),
}
