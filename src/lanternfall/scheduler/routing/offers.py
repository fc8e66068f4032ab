"""Makes one offer in three steps: the stream's constraints, a plan that meets them, and the message to its pods."""

from bisect import insort
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from math import inf
from operator import attrgetter
from typing import NamedTuple

from lanternfall.protocol.message import Message
from lanternfall.protocol.pieces import PieceSender, for_a_link
from lanternfall.protocol.request import Request
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.restoring import with_only_the_prompt
from lanternfall.protocol.serving import (
    Offer,
    Reply,
    Urgency,
)
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    TOKEN_BYTES,
    PrefixHasher,
)
from lanternfall.scheduler.admission.shares import SHORT_PROMPT_TOKENS
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.constraints import Context, routing_for
from lanternfall.scheduler.routing.plan import NEAR_DEADLINE_S, Plan, RoutingRequest
from lanternfall.scheduler.routing.scoring import is_loose
from lanternfall.scheduler.state.pods import ClusterState, PodState
from lanternfall.scheduler.streams.lifecycle import ANSWER_S
from lanternfall.scheduler.streams.stream import PendingOffer, Stream

Plans = Callable[[RoutingRequest], Plan | None]
_urgency = attrgetter("pending.urgency")


class _LongOffer(NamedTuple):
    stream: Stream
    pending: PendingOffer
    pieces: Iterator[Message]


class Offers:
    def __init__(self, shared: Shared) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._admission = shared.admission
        self._counters = shared.counters
        self._lag = shared.lag
        self._pod_health = shared.pod_health
        self._hasher = PrefixHasher(shared.node.config.secret)
        self._pieces = PieceSender(shared.node, gives_way=True)
        self._long_offers: defaultdict[str, deque[_LongOffer]] = defaultdict(deque)  # By region.

    def make(
        self, stream: Stream, urgency: Urgency, due_s: float, now_s: float, plans: Plans | None = None
    ) -> bool:
        """Returns False if there is no plan. `plans` stands in for the pool's planner."""
        context = self._context(stream)
        cluster_state = stream.pool.cluster_state
        if cluster_state.models.named:
            cluster_state.models.bind(
                stream.request, cluster_state.window_tokens(), has_begun=stream.accepted
            )
        if (hedge := stream.hedge) and stream.rules.attempts_may_differ:
            # The same engine would be no quicker with a second attempt, unless the first waits for another pod.
            is_on_its_engine = stream.has_first_token or stream.request.resume or len(hedge.pods) == 1
            stream.avoid.update(hedge.pods[:1] if is_on_its_engine else ())
        output_tokens = self._counters.expected_output_tokens(stream.request)
        stream.pool.planner.freshen(urgency)
        routing = routing_for(stream, context, urgency, due_s, output_tokens, now_s)
        routing.has_stalled = stream.has_stalled
        if (plan := self._plan(stream, routing, plans or stream.pool.planner.plan)) is None:
            return False
        if urgency <= Urgency.MIGRATE:
            # A prediction for a server that decodes may be minutes too long, so beyond this its own quote counts.
            longest_s = stream.limit_s - stream.request.arrived_s + ANSWER_S
            due_s = now_s + min(plan.predicted_s, longest_s) + ANSWER_S / 2
        stream.pool.replica_holders.protect(plan, context.tokens)
        if (residency := stream.request.residency) and not _is_inside(plan, residency, cluster_state):
            return False
        pending = self._lifecycle.offer(stream, plan, urgency, context.tokens, due_s)
        if routing.can_wait:
            stream.waiting.patient_offers += 1
        self._send(stream, pending, context, routing)
        return True

    def hashes_with(self, request: Request, reply: bytes) -> bytes:
        """The block hashes of a prompt followed by some of its reply."""
        return self._hasher.extend(request.root, request.hashes, bytes(request.tokens) + reply)

    def _context(self, stream: Stream) -> Context:
        request = stream.request
        so_far = self._sequencer.reply(stream) if stream.accepted else b""
        given = so_far[: stream.rules.given_tokens(stream, len(so_far) // TOKEN_BYTES) * TOKEN_BYTES]
        hashes = self.hashes_with(request, given) if given else request.hashes
        return Context(so_far, (len(request.tokens) + len(given)) // TOKEN_BYTES, hashes)

    def _plan(self, stream: Stream, routing: RoutingRequest, plans: Plans) -> Plan | None:
        plan = plans(routing)
        is_short = routing.urgency is Urgency.NEW and routing.context_tokens <= SHORT_PROMPT_TOKENS
        fairness, tenant = stream.pool.fairness, routing.request.tenant
        if (
            plan is None
            and is_short
            and (fairness.is_outweighed(tenant) or fairness.is_beside_a_flood(tenant))
        ):
            routing.is_hopeful = True  # It can overtake nearly all of a flood's long prefills.
            plan = plans(routing)
        return plan

    def _send(self, stream: Stream, pending: PendingOffer, context: Context, routing: RoutingRequest) -> None:
        cluster_state = stream.pool.cluster_state
        now_s = routing.now_s
        route = [cluster_state.pods[hop.pod] for hop in pending.plan.route]
        region = route[0].region
        offer = self._offer(stream, pending, context, region.rtt_s, now_s)
        if stream.accepted:
            self._add_rival(offer, stream, routing)
        self._counters.offers += 1
        for pod in route:
            pod.offered_s = now_s
            if pod.load.is_resting:
                self._pod_health.question(pod)
        if (region.is_local and not stream.request.image_chat) or len(pieces := for_a_link(offer)) == 1:
            self._io.send(route[0].name, offer)
            self._await_answer(stream, pending, offer, route, now_s)
            return
        if not stream.live:
            self._sequencer.expect_by(stream, inf if stream.accepted else pending.due_s)
        wanted = self._while_pending(stream, pending, offer, route, pieces)
        queue = self._long_offers[region.spec.name]
        offered = _LongOffer(stream, pending, wanted)
        insort(queue, offered, lo=min(len(queue), 1), key=_urgency)  # The first is already on its way.
        if len(queue) == 1:
            self._send_next(region.spec.name)

    def _send_next(self, region: str) -> None:
        """Long offers go singly, by urgency. If they shared a link, none would arrive until nearly all had."""
        queue = self._long_offers[region]

        def then_the_next(pieces: Iterator[Message]) -> Iterator[Message]:
            yield from pieces
            self._io.call_at(self._pieces.has_room_at_s(region), go_on)

        def go_on() -> None:
            queue.popleft()
            self._send_next(region)

        while queue and queue[0].stream.pending is not queue[0].pending:
            queue.popleft()
        if queue:
            _, pending, pieces = queue[0]
            self._pieces.send(pending.plan.route[0].pod, region, pending.attempt, then_the_next(pieces))

    def _while_pending(
        self,
        stream: Stream,
        pending: PendingOffer,
        offer: Offer,
        route: list[PodState],
        pieces: list[Message],
    ) -> Iterator[Message]:
        """The time for an answer counts from the last piece, which may leave seconds after the first."""
        for piece in pieces:
            yield piece
            if stream.pending is not pending:
                return
        self._await_answer(stream, pending, offer, route, self._io.now_s())

    def _await_answer(
        self, stream: Stream, pending: PendingOffer, offer: Offer, route: list[PodState], now_s: float
    ) -> None:
        cluster_state, region = stream.pool.cluster_state, route[0].region
        if region is not cluster_state.local:
            answer_s = cluster_state.answer_s(route) + self._lag.seconds
            sent_tokens = len(offer.tokens) // TOKEN_BYTES
            region.backpressure.note_offer(pending.attempt, pending.urgency, answer_s, now_s, sent_tokens)
        if not stream.live:
            round_trips_s = 2 * sum([pod.region.rtt_s for pod in route])
            self._sequencer.expect_by(stream, now_s + offer.timeout_s + round_trips_s)

    def _offer(
        self, stream: Stream, pending: PendingOffer, context: Context, rtt_s: float, now_s: float
    ) -> Offer:
        request = stream.request
        plan = pending.plan
        cluster_state = stream.pool.cluster_state
        objectives = cluster_state.fleet.objectives
        first_byte = plan.first_block * BLOCK_TOKENS * TOKEN_BYTES
        reply = stream.rules.adapt(
            stream, self._reply(stream, plan, context.so_far, rtt_s, now_s), self._io.rng
        )
        pending.continues = reply.continues
        # A move is due just after its prefill, so to allow for slow steps would leave it no time for that.
        first_steps_s = 0.0 if stream.is_moving else 2 * objectives.step_target_s
        if is_loose(objectives, stream.pool.profile):
            first_steps_s = min(first_steps_s, max(pending.due_s - now_s, 0.0) / 2)
        offer = Offer(
            pending.attempt,
            self._io.me.name,
            plan.route,
            request.root,
            context.hashes,
            context.tokens,
            plan.first_block,
            (bytes(request.tokens) + context.so_far)[first_byte : context.tokens * TOKEN_BYTES],
            pending.urgency,
            pending.due_s - now_s - rtt_s - first_steps_s,
            self._lifecycle.timeout_s(stream),
            reply,
            alternates=plan.alternates,
            adapter=request.adapter,
            needed_in_s=_needed_in_s(stream, plan, context, now_s),
            identity=request.identity,
            model=stream.pool.model.name,
            residency=request.residency,
        )
        return offer if reply.restore_seed is None else with_only_the_prompt(offer, bytes(request.tokens))

    def _reply(self, stream: Stream, plan: Plan, so_far: bytes, rtt_s: float, now_s: float) -> Reply:
        request, decode = stream.request, stream.pool.cluster_state.pods[plan.route[0].pod]
        return Reply(
            request.id,
            so_far,
            request.max_tokens,
            request.ignore_eos,
            request.sim_output_tokens,
            request.deadline_s - now_s,
            plan.kv_owner,
            request.sampling,
            plan.replica_holder,
            None if request.flex else stream.limit_s - now_s - rtt_s,
            known_tokens=request.known_tokens,
            expected_tokens=round(min(self._counters.usual_tokens_of(request.tenant), request.max_tokens)),
            give_up_in_s=request.give_up_s - now_s - rtt_s,
            waited_s=now_s - request.arrived_s,
            tenant=request.tenant if self._admission.tenants.has_several else "",
            recovery=stream.pool.model.abilities.recovery,
            attempt_number=stream.pending.attempt_number if stream.pending else None,
            window_tokens=request.window_tokens,
            names_a_sample=request.names_a_sample,
            has_stops=request.has_stops,
            leaves_room=decode.timing.leaves_room,
            image_chat=request.image_chat,
        )

    def _add_rival(self, offer: Offer, stream: Stream, routing: RoutingRequest) -> None:
        """Tells the pods how soon another could recover the stream, and whether they may hold room for it."""
        running = stream.running
        prefill_pod = next((hop.pod for hop in offer.route if hop.computes), "")
        if (rival := running.rival) and rival.pod != prefill_pod and routing.now_s < rival.until_s:
            offer.rival_in_s = rival.ready_s - routing.now_s
        if offer.urgency is not Urgency.RECOVERY:
            return
        if running.was_hung_up and not running.was_granted:
            tenant = stream.request.tenant
            offer.may_claim_room = stream.pool.fair_share.may_claim_room(tenant, offer.route[0].pod)
        if stream.live:  # A pod allows itself a wide margin over a rival.
            offer.rival_in_s = routing.budget_s / 2
            offer.may_claim_room = False


def _is_inside(plan: Plan, residency: Residency, cluster_state: ClusterState) -> bool:
    """Whether every pod that a plan names may have the content, whichever planner made it."""
    names = {hop.pod for hop in plan.route}.union(plan.alternates, (plan.kv_owner, plan.replica_holder)) - {
        ""
    }
    pods = [cluster_state.pods.get(name) for name in names]
    return all(pod and residency.allows(pod.region.spec.name) for pod in pods)


# Most steps are quicker than the SLO. Allowing all of it puts long replies ahead of short ones that cannot wait.
_RECOVERED_TPOT_SHARE = 0.7


def _needed_in_s(stream: Stream, plan: Plan, context: Context, now_s: float) -> float | None:
    """If its deadline is near, how soon it must be decoding. Pods run recoveries in that order.

    Even a reply that is nearly done leaves time for all of it, since another failure may mean making it again.
    Most replies end long before `max_tokens`, so a large one counts for only part of the time that is left.

    None is needed sooner than it could be ready, and one that must miss its deadline goes last. Otherwise a long
    recovery would take the time of those that can still be saved.
    """
    request, cluster_state = stream.request, stream.pool.cluster_state
    left_s = request.deadline_s - now_s
    if left_s > NEAR_DEADLINE_S:
        return None
    decode = cluster_state.pods[plan.route[0].pod]
    known_tokens = max(len(request.tokens) // TOKEN_BYTES + request.known_tokens - context.tokens, 0)
    alone_s = plan.prefill_s + known_tokens * decode.profile.step_s(1, context.tokens)
    if now_s + min(decode.load.slowdown, 1.0) * alone_s > request.give_up_s:
        return NEAR_DEADLINE_S
    reply_s = request.max_tokens * cluster_state.fleet.objectives.tpot_s * _RECOVERED_TPOT_SHARE
    return max(left_s - reply_s, left_s / 4, plan.prefill_s)
