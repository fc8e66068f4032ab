"""Moves a stream off a draining pod, on engines whose attempts may differ.

A stock engine cannot hand a running request over, and its successor may make other tokens. So the old attempt
runs on, but its tokens are *held*: none is released while the new one fetches the KV cache and repeats the few
tokens that follow it. The first new token decides the move. If the new attempt differs, fails or is slow, the old
one's tokens are released after all, and the move has cost the client only a pause.
"""

from functools import partial

from lanternfall.protocol.serving import Migrate, Mobility, Urgency
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.offers import Offers
from lanternfall.scheduler.routing.plan import Plan, RoutingRequest
from lanternfall.scheduler.state.pods import PodState
from lanternfall.scheduler.streams.stream import Hedge, Stream, StreamState

MAX_HOLD_S = 1.5  # With the frames before and after it, the client's pause stays under 2 s.


class Moves:
    def __init__(self, shared: Shared) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._offers = Offers(shared)

    def on_migrate(self, sender: str, migrate: Migrate) -> None:
        for attempt in migrate.attempts:
            stream = self._sequencer.find(attempt)
            if stream and stream.live == attempt and (leaving := stream.pool.cluster_state.pods.get(sender)):
                is_flowing = self._sequencer.position(stream) and not stream.silent_until
                if is_flowing and stream.state is StreamState.RUNNING and stream.rules.mobility_of(stream):
                    self._begin(stream, leaving, is_last_chance=migrate.is_last_chance)

    def _begin(self, stream: Stream, leaving: PodState, *, is_last_chance: bool) -> None:
        now_s = self._io.now_s()
        held = self._lifecycle.hold(stream)
        stream.avoid = {leaving.name}
        plans = partial(_plan, stream, leaving, held.attempt)
        if not self._offers.make(stream, Urgency.MIGRATE, stream.request.deadline_s, now_s, plans):
            self._give_up(stream, held)
        elif not is_last_chance:
            self._io.call_at(now_s + MAX_HOLD_S, self._give_up, stream, held)

    def _give_up(self, stream: Stream, held: Hedge) -> None:
        if stream.hedge is held:
            self._lifecycle.return_to_hedge(stream, held)


def _plan(stream: Stream, leaving: PodState, attempt: int, routing: RoutingRequest) -> Plan | None:
    """Only a reply that may go on from any token can do without its KV cache."""
    planner = stream.pool.planner
    if stream.rules.mobility_of(stream) is Mobility.AT_ANY_TOKEN:
        return planner.plan_migration(routing, leaving, attempt)
    return planner.plan_handover(routing, leaving, attempt)
