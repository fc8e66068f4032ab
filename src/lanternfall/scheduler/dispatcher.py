"""Finds each request its pods: offers, bounded waits and refusal for a new one; failover and migration later.

Failover is just another attempt, on the prompt plus what was delivered. An accepted stream is never refused:
it keeps trying until its deadline, unless real engines reject it or fail it again and again.
"""

from collections import defaultdict

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import STATUS_INTERVAL_S
from lanternfall.protocol.node import Node
from lanternfall.protocol.reply import DIVERGED, ENGINE_DIED, UNKNOWN_EXTENT, EngineFailure, Refusal
from lanternfall.protocol.sampling import SamplingDefaults
from lanternfall.protocol.serving import (
    Attach,
    Cancel,
    Declined,
    DeclineReason,
    Granted,
    Migrate,
    Reply,
    Urgency,
    room_tokens_in,
)
from lanternfall.protocol.tokens import (
    GOES_ON,
    HASH_BYTES,
    TOKEN_BYTES,
    PrefixHasher,
    memory_blocks,
    reusable_blocks,
)
from lanternfall.scheduler.admission.flex import FlexQueue
from lanternfall.scheduler.admission.policy import Fairness, FairShareLimiter, LoadShedder, QuotaStatus
from lanternfall.scheduler.routing.planner import ReplicaHolders, offer_for, placement_of, with_prefill_on
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.state.reachability import Reachability
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import (
    LONG_CONTEXT_TOKENS,
    NEAR_DEADLINE_S,
    PendingOffer,
    Plan,
    Planner,
    Rival,
    RoutingRequest,
    SchedulerCounters,
    Stream,
)

_MAX_OFFERS = 6
_MAX_WAITS = 4
_SECOND_CHANCE = 0.8  # Of its TTFT SLO.
_PATIENT_OFFERS = 3  # A request that waits for the server with its KV cache makes this many between waits.
_WAIT_S = 0.06
# Only this many of the requests that wait to run late ask at once, so a long queue costs no more than a short one.
_LATE_TRIES, _LATE_RETRY_S = 8, 0.03
# In an overload a retry costs a plan and a copy of the prompt, and only takes the room of another request. So, as
# in gRPC, each refusal for want of room adds one to its tenant's debt, and each grant forgives a little. While the
# debt is over half of its limit, a new request gets few offers, waits only once, and is not tried late.
_MAX_RETRY_DEBT, _FORGIVEN_BY_A_GRANT, _DEBT_KEPT_EACH_SECOND = 40.0, 0.1, 0.95
_SATURATED_LAG_S = 0.08  # An event loop this far behind has no time for retries either.
_FEW_OFFERS = 3  # Servers decline many offers even when they have room, so fewer would leave them idle.
_ANSWER_S = 1.0  # Beyond the round trips, for an offer to be answered.
_TIMEOUT_S = 1.0  # For a running stream's next frame. It doubles with each failover, in case all are slow.
_MAX_TIMEOUT_S = 16.0
_STALLS_ON_A_ROUTE = 4  # An offer and its answer may wait out a stall at each pod, each way.
_MAX_QUEUED_S = 20.0  # Work that can wait still has a due time, so that a lost attempt is noticed.
# Of the time to a near deadline. The rest is for the reply, and for failures: each may mean waiting for a pod,
# computing the context again, and making the reply again for a client that resumes.
_MAX_QUEUED_SHARE = 0.04
# A scheduler that has just started, or just lost its last pod, may simply not have heard of the others yet.
_AWAIT_NEWS_S = 3.0
_AWAIT_ADAPTER_S = 8.0  # How long a new request waits while every pod with its adapter is out of service.
# The first token must beat its objective by a delivery interval, for which later tokens wait, and by this.
# It is small because the margins for that wait and for the first step each assume the worst already.
_DELIVERY_MARGIN_S = 0.005
# A full pod starts each prefill at the last moment, so time lost in a busy scheduler must be set aside too.
_LAGS_ON_THE_WAY = 2
_MAX_LAG_MARGIN_S = 0.12
_SHORT_PROMPT_TOKENS = 2048
RESUME_YIELDS_S = 2.0  # Long enough for word of a flood to come from the other schedulers.
_RESUME_WAITS_S = 1.0  # Once a resume has given way for this long, its tenant's new requests give way to it.
_RIVAL_LASTS_S = 2.0
_MAX_EXCUSED_S = 2.5  # Two lost offers.
MAX_ENGINE_FAILURES = 7  # With no new token between them. The pauses add up to about three seconds.
_ENGINE_BACKOFF_S = 0.05  # It doubles with each of those failures.
_ADAPTER_AWAY = EngineFailure(502, "engine_error", "Every engine that has that adapter is out of service.")


class Dispatcher:
    replica_holders_kind = ReplicaHolders  # A subclass may name another.

    def __init__(
        self, node: Node, planner: Planner, sequencer: TokenSequencer, counters: SchedulerCounters
    ) -> None:
        self.fairness = Fairness(node.config.fleet, node.io.rng)
        self.shedder = LoadShedder(planner.cluster_state, counters, node.io.rng)
        self._objectives = node.config.fleet.objectives
        self._retry_debt: defaultdict[str, float] = defaultdict(float)  # By tenant.
        self.fair_share = FairShareLimiter(node, planner.cluster_state, sequencer)
        self.flex = FlexQueue(node, planner.cluster_state, sequencer, self.fair_share, self.place, self.admit)
        self._io, self.planner, self._cluster_state = node.io, planner, planner.cluster_state
        self._sequencer, self._counters = sequencer, counters
        self.replica_holders = self.replica_holders_kind(planner.cluster_state, node.io)
        self.reachability = Reachability(node.io, planner.cluster_state)
        fleet = node.config.fleet
        self._memory_blocks = {
            name: memory_blocks(fleet.profile_of(name, "decode")) for name in planner.cluster_state.regions
        }
        self._largest_memory_blocks = max(self._memory_blocks.values())
        self._hasher = PrefixHasher(node.config.secret)
        self._serial = node.io.rng.randrange(1, 2**31)
        self._late_queue: dict[Stream, None] = {}  # Oldest first. A timer runs while it is not empty.
        self._expired_s = float("-inf")  # When one of those was last refused.
        self.lag_s = 0.0  # The longest that this process has lately kept an event waiting.
        self.had_pods_s = node.io.now_s()  # When it last knew of a pod in service, or else when it started.

    def reconfigure(self, fleet: Fleet) -> None:
        self._objectives = fleet.objectives
        self.fairness.reconfigure(fleet)
        self.fair_share.reconfigure(fleet)
        self.replica_holders.min_tokens = fleet.objectives.replicate_from_tokens

    def review(self) -> None:
        """Called each second."""
        self.shedder.review()
        self.fairness.review()
        self.fair_share.review()
        self.flex.review()
        debts = {
            tenant: debt * _DEBT_KEPT_EACH_SECOND for tenant, debt in self._retry_debt.items() if debt > 1
        }
        self._retry_debt = defaultdict(float, debts)

    def admit(self, stream: Stream) -> None:
        """Places a new request."""
        request = stream.request
        tokens = len(request.tokens) // TOKEN_BYTES
        is_over_share = self.fairness.note_asked(request.tenant, tokens)
        self.fair_share.note_asked(request.tenant)
        if self.has_pods() and self.shedder.sheds(request):
            self.refuse(stream, is_shed=True)
            return
        if is_over_share and (not self.shedder.is_coping or self.fairness.is_flooding(request.tenant)):
            cold_tokens = tokens - cached_tokens_of(self._cluster_state, request)
            stream.throttled = self.fairness.throttles(request.tenant, cold_tokens)
        if (quota_status := self.fair_share.quota_status(request.tenant)) is QuotaStatus.DOMINANT:
            cached_tokens = cached_tokens_of(self._cluster_state, request)
            prefill_s = self._cluster_state.fleet.default_profile.work_s(
                tokens - cached_tokens, cached_tokens
            )
            quota_status = self.fair_share.quota_status(request.tenant, prefill_s)
        # A short prefill commits no lane for long, so where either is at work, its finer choice stands.
        is_over_share |= self.shedder.is_coping
        if quota_status is QuotaStatus.DOMINANT and not (is_over_share and tokens <= _SHORT_PROMPT_TOKENS):
            stream.throttled = True
        if quota_status is QuotaStatus.FULL or self.fair_share.is_holding_back(request.tenant):
            self.refuse(stream)
        else:
            stream.patient_until_s = request.arrived_s + self._wait_for_holder_s(stream, tokens)
            self.place(stream)

    def place(self, stream: Stream) -> None:
        if not self._sequencer.holds(stream) or stream.pending or stream.live:
            return
        now_s = self._io.now_s()
        urgency, due_s = self._terms(stream, now_s)
        may_start = not self._may_contradict(stream)
        if not (may_start or stream.hedge):
            self._sequencer.remove(stream)
            self._sequencer.api_server.failed(stream.request, UNKNOWN_EXTENT)
            return
        if stream.silent_until:
            self._sequencer.restore(stream)
        if stream.accepted and not stream.hedge and self.fails_for_its_size(stream):
            return
        if urgency is Urgency.RECOVERY and stream.request.resume and not stream.was_granted:
            quota_status = self.fair_share.quota_status(stream.request.tenant, is_resume=True)
            urgency, due_s = self._terms_of_resume(stream, quota_status, now_s)
            if urgency is not Urgency.RECOVERY and now_s > stream.request.arrived_s + _RESUME_WAITS_S:
                self.fair_share.note_held_back(stream.request.tenant)
            may_start &= quota_status is not QuotaStatus.FULL
        if may_start and self._offer(stream, urgency, due_s, now_s):
            stream.adapter_away_s = None
            return
        if stream.accepted:
            stream.avoid.clear()
            self._wait(
                stream, now_s + _WAIT_S * min(1.5 ** min(stream.waits, 6), 8) * (0.5 + self._io.rng.random())
            )
        elif stream.is_deferred:
            return  # Its queue asks again.
        elif self._is_adapter_away(stream):
            self._wait_for_adapter(stream, now_s)
        elif stream.engine_failure and stream.missed_slo and (stream.avoid or self._have_all_just_closed()):
            stream.avoid.clear()  # The engine that failed it may be the only one, and has yet to be tried again.
            self._wait(stream, now_s + STATUS_INTERVAL_S)
        elif self._awaits_news() or self._awaits_waking_pods(stream):
            self._wait(stream, now_s + 0.2)
        elif self._is_patient(stream):
            self._wait_patiently(stream)
        elif self._has_few_retries(stream) and stream.waits:
            self._settle_for_less(stream)
        elif stream.waits < self._max_waits(stream) and not stream.missed_slo and due_s - now_s > 3 * _WAIT_S:
            stream.avoid.clear()
            self._wait(stream, now_s + max(_WAIT_S, (due_s - now_s) / 20))
        else:
            self._settle_for_less(stream)

    def _is_adapter_away(self, stream: Stream) -> bool:
        """If all the other pods are away too, it is treated as any request is."""
        if not (stream.request.adapter and self.has_pods()):
            return False
        pods = self._cluster_state.decoders_with(stream.request.adapter)
        # One that has just come back is in no plan until its region has been ranked again.
        return bool(pods) and not any(pod.usable and pod in pod.region.decoders for pod in pods)

    def _wait_for_adapter(self, stream: Stream, now_s: float) -> None:
        """Not in the late queue, where it would keep those that could be served from asking."""
        self._late_queue.pop(stream, None)
        stream.avoid.clear()
        if stream.adapter_away_s is None:
            stream.adapter_away_s = now_s
        if now_s < stream.adapter_away_s + _AWAIT_ADAPTER_S:
            self._io.call_at(now_s + STATUS_INTERVAL_S, self.place, stream)
        else:
            self.refuse(stream)

    def _may_contradict(self, stream: Stream) -> bool:
        """Whether a new attempt might differ from tokens that a resume's client had, unknown to anybody here."""
        resume, fleet_model = stream.request.resume, self._cluster_state.fleet_model
        if not (resume and fleet_model.model and fleet_model.is_settled(self._io.now_s())):
            return False
        has_all = stream.was_replayed and not stream.silent_until
        return not (resume.is_sure or has_all or fleet_model.model.repeats_itself)

    def fails_for_its_size(self, stream: Stream) -> bool:
        """Ends a request that even an empty pod has no memory for. Real engines report a window instead."""
        request, made_tokens = stream.request, self._sequencer.position(stream)
        if request.sampling:
            return False
        room_tokens = room_tokens_in(
            self._largest_memory_blocks, Urgency.RECOVERY if stream.accepted else Urgency.NEW
        )
        prompt_tokens = len(request.tokens) // TOKEN_BYTES
        if prompt_tokens + max(request.known_tokens, made_tokens + 1) <= room_tokens:
            return False
        field = "prompt" if prompt_tokens >= room_tokens else "max_tokens"
        rule = f"A pod has memory for {room_tokens} tokens of prompt and reply, and the prompt has {prompt_tokens}."
        self.abandon(stream)
        self._sequencer.remove(stream)
        self._sequencer.api_server.failed(request, EngineFailure(400, "context_length_exceeded", rule, field))
        return True

    def reattach(self, stream: Stream, decode_pod: str) -> None:
        """A resume: asks the pod that was decoding for what it has."""
        self.fair_share.note_asked(stream.request.tenant)
        self.claim(stream, decode_pod, age_s=self._io.now_s() - stream.request.arrived_s)

    def claim(self, stream: Stream, decode_pod: str, *, age_s: float) -> None:
        pod = self._cluster_state.pods.get(decode_pod)
        # A real engine's reply may never be made again, so even a silent pod is asked, and raced meanwhile.
        if pod is None or not (pod.up or stream.request.sampling):
            self.place(stream)
            return
        stream.live, stream.pods = self._next_attempt(stream), (decode_pod,)
        self._io.send(decode_pod, Attach(stream.live, stream.request.id, 0, claim=True, age_s=age_s))
        self._sequencer.listen_to(stream, stream.live, _TIMEOUT_S)
        self._sequencer.expect_by(stream, self._io.now_s() + pod.up * (_ANSWER_S / 2 + pod.region.rtt_s))

    def fail_over(self, stream: Stream, blame: str | None) -> None:
        """Gives up whatever the stream has, and tries again."""
        stream.failovers += stream.accepted
        self._counters.failovers += stream.accepted
        self.abandon(stream)
        self.replica_holders.recall(stream)
        if blame:
            stream.avoid.add(blame)
        self._retry(stream)

    def on_unanswered(self, stream: Stream) -> None:
        """Its offer was lost. Inside the region that is no sign of a shortage, so it asks again as if on time."""
        self.reachability.on_unanswered(stream.route)
        pod, now_s = self._cluster_state.pods.get(stream.route[0]), self._io.now_s()
        if pod and pod.region is self._cluster_state.local:
            stream.excused_s = min(now_s - stream.request.arrived_s, _MAX_EXCUSED_S)

    def seek_quicker(self, stream: Stream, within_s: float, slow_pod: str) -> None:
        """Offers a recovery that has been granted to any other pod that could have it running that soon."""
        now_s, stream.avoid = self._io.now_s(), {slow_pod}
        self._offer(stream, Urgency.RECOVERY, now_s + within_s, now_s)

    def abandon(self, stream: Stream) -> None:
        self.drop_pending(stream)
        if stream.live:
            # Once tokens flow only the decode pod holds anything; before that, it passes the word on.
            self._io.send(stream.pods[0], Cancel(stream.live))
        stream.live, stream.replaced, stream.pods = 0, 0, ()
        self._sequencer.listen_to(stream, 0, 0.0)
        self._sequencer.expect_by(stream, float("inf"))

    def _wait_for_holder_s(self, stream: Stream, tokens: int) -> float:
        """How long a long context that is mostly cached on a server may wait for room near there.

        That is as long as computing it from nothing would take, but at most half of its slack. A cold prompt is not
        so patient, since it would then take the room of many cheaper requests.
        """
        profile, request = self._cluster_state.fleet.default_profile, stream.request
        if profile.lanes > 1 or tokens < LONG_CONTEXT_TOKENS or request.flex or stream.throttled:
            return 0.0
        cached_tokens = cached_tokens_of(self._cluster_state, request)
        if cached_tokens < max(LONG_CONTEXT_TOKENS, tokens / 2):
            return 0.0
        cold_s = profile.prefill_s(tokens)
        return min(cold_s, (min(stream.limit_s, request.deadline_s) - request.arrived_s - cold_s) / 2)

    def _is_patient(self, stream: Stream) -> bool:
        """Even in an overload, since it is cheap to serve and dear to refuse; but not in a saturated scheduler."""
        is_waiting = not stream.accepted and self._io.now_s() < stream.patient_until_s
        return is_waiting and self.lag_s <= _SATURATED_LAG_S

    def _wait_patiently(self, stream: Stream) -> None:
        """Until the pods have reported again."""
        stream.avoid.clear()
        self._io.call_at(
            min(self._io.now_s() + STATUS_INTERVAL_S, stream.patient_until_s), self.place, stream
        )

    def _terms(self, stream: Stream, now_s: float) -> tuple[Urgency, float]:
        """The offer's urgency, and when the next token is due at this scheduler."""
        request = stream.request
        # Flex work yields only briefly, or in an overload new requests would keep it out until its deadline.
        yields = request.flex and now_s < stream.yields_until_s and not self._sequencer.position(stream)
        if stream.accepted and not yields:
            return Urgency.RECOVERY, request.deadline_s
        reply_s = self._counters.expected_output_tokens(request) * self._objectives.tpot_s
        left_s = request.deadline_s - now_s
        if request.flex or stream.missed_slo:
            longest_s = _MAX_QUEUED_S + stream.limit_s - request.arrived_s
            due_s = now_s + min(max(left_s - reply_s, left_s / 2) * 0.8, longest_s)
            if request.flex:  # It may be too long for its deadline, and still have time for a first token.
                due_s = max(due_s, stream.limit_s)
        else:
            lag_margin_s = min(_LAGS_ON_THE_WAY * self.lag_s, _MAX_LAG_MARGIN_S)
            margin_s = self._objectives.delivery_interval_s + _DELIVERY_MARGIN_S + lag_margin_s
            due_s = stream.limit_s + stream.excused_s - margin_s
        due_s = min(due_s, request.give_up_s)
        if (queued_s := max(left_s - NEAR_DEADLINE_S, _MAX_QUEUED_SHARE * left_s)) < due_s - now_s:
            due_s = min(due_s, now_s + queued_s + self._prefill_allowance_s(stream))
        if self._is_starving(stream, now_s):  # A pod may not keep it waiting for longer than we would.
            return Urgency.NEW, min(due_s, stream.wait_until_s + stream.limit_s - request.arrived_s)
        if stream.missed_slo and not request.flex and self.fairness.is_beside_a_flood(request.tenant):
            # As best effort it would come behind the flood that made it late, so it gets more time instead.
            return Urgency.NEW, min(due_s, now_s + _SECOND_CHANCE * (stream.limit_s - request.arrived_s))
        is_best_effort = stream.missed_slo or stream.throttled or stream.is_deferred
        return Urgency.BEST_EFFORT if is_best_effort else Urgency.NEW, due_s

    def _prefill_allowance_s(self, stream: Stream) -> float:
        """Its TTFT SLO, less what that allows for the cached part of its prompt, which would be spent in a queue.

        Late work gets the whole SLO, so that an idle pod may compute it all if the holder has no room.
        """
        request, fleet = stream.request, self._cluster_state.fleet
        cached_tokens = 0 if stream.missed_slo else cached_tokens_of(self._cluster_state, request)
        saved_s = fleet.ttft_s(request.tenant, cached_tokens) - fleet.ttft_s(request.tenant, 0)
        return stream.limit_s - request.arrived_s - saved_s

    def _terms_of_resume(
        self, stream: Stream, quota_status: QuotaStatus, now_s: float
    ) -> tuple[Urgency, float]:
        """A client can hang up and resume at will, so that must not put its work ahead of other tenants'.

        It asks as a new request would, and waits where that would be refused. Only a tenant that has stayed
        within its share for a while gets the headroom. So does one whose pod has failed, which is not its doing.
        """
        request = stream.request
        due_s = now_s + stream.limit_s - request.arrived_s
        if quota_status in (QuotaStatus.DOMINANT, QuotaStatus.FULL):
            stream.yields_until_s = now_s + RESUME_YIELDS_S
            return Urgency.BEST_EFFORT, due_s
        if quota_status is QuotaStatus.WITHIN_SHARE and now_s < stream.yields_until_s:
            return Urgency.NEW, due_s
        return Urgency.RECOVERY, request.deadline_s

    def _offer(self, stream: Stream, urgency: Urgency, due_s: float, now_s: float) -> bool:
        """False if there was no plan, and the stream is still waiting for one."""
        request, fleet_model = stream.request, self._cluster_state.fleet_model
        if not fleet_model.is_settled(now_s):
            return False
        so_far = self._sequencer.reply(stream) if stream.accepted else b""
        # A real engine makes the reply again from its prompt, and `so_far` only checks it.
        continues = stream.continues_at == self._sequencer.position(stream) and not stream.hedge
        given = b"" if request.sampling and not continues else so_far
        hashes = (
            self._hasher.extend(request.root, request.hashes, bytes(request.tokens) + given)
            if given
            else request.hashes
        )
        length = (len(request.tokens) + len(given)) // TOKEN_BYTES
        reusable = hashes[: reusable_blocks(length) * HASH_BYTES]
        output_tokens = self._counters.expected_output_tokens(request)
        # The same engine would be no quicker with a second attempt, unless the first still waits for another pod.
        has_begun = stream.has_first_token or request.resume
        if stream.hedge and request.sampling and (has_begun or len(stream.hedge.pods) == 1):
            stream.avoid.add(stream.hedge.pods[0])
        routing = RoutingRequest(
            request, length, reusable, due_s - now_s, urgency, stream.avoid, output_tokens, now_s
        )
        routing.room_tokens = self._cluster_state.room_tokens(urgency, now_s)
        if request.is_deferrable and not stream.accepted:
            # Egress can cost a hundred times the prefill, so work that can wait pays it only to avoid a refusal.
            routing.may_pay_egress = stream.missed_slo
        if stream.is_deferred and urgency is Urgency.BEST_EFFORT:
            routing.room_tokens |= dict.fromkeys(self.flex.busy_regions(), -1.0)
        if not stream.accepted:
            routing.room_tokens |= dict.fromkeys(self._cluster_state.starved_regions(), -1.0)
            if self._cluster_state.waking:
                routing.avoid = stream.avoid | self._cluster_state.waking
        if request.adapter and (lacking := self._cluster_state.lacking(request.adapter)):
            routing.avoid = routing.avoid | lacking
        if not request.sampling:  # Or it would spend all of its offers on pods that can never hold it.
            least_tokens = max(length + 1, len(request.tokens) // TOKEN_BYTES + request.known_tokens)
            for name, blocks in self._memory_blocks.items():
                if blocks < self._largest_memory_blocks and room_tokens_in(blocks, urgency) < least_tokens:
                    routing.room_tokens[self._cluster_state.regions[name]] = -1.0
        routing.can_wait = self._is_patient(stream)
        routing.is_hopeful = urgency is Urgency.RECOVERY and not stream.live
        if stream.rival and now_s < stream.rival.until_s and urgency is Urgency.RECOVERY:
            routing.busy_pod = stream.rival.pod
        plan = self._plan(stream, routing)
        is_short = urgency is Urgency.NEW and length <= _SHORT_PROMPT_TOKENS
        if plan is None and is_short and self.fairness.is_outweighed(request.tenant):
            routing.is_hopeful = True  # It can overtake nearly all of a flood's long prefills.
            plan = self._plan(stream, routing)
        if plan is None:
            return False
        if urgency <= Urgency.MIGRATE:
            # A prediction for a server that decodes may be minutes too long, so beyond this its own quote counts.
            longest_s = stream.limit_s - request.arrived_s + _ANSWER_S
            due_s = now_s + min(plan.predicted_s, longest_s) + _ANSWER_S / 2
        self.replica_holders.protect(plan, length)
        pending = stream.pending = PendingOffer(self._next_attempt(stream), plan, urgency, length, due_s)
        stream.offers += 1
        stream.patient_offers += routing.can_wait
        self._counters.offers += 1
        route = [self._cluster_state.pods[hop.pod] for hop in plan.route]
        rtts_s = [pod.region.rtt_s for pod in route]
        due_in_s = due_s - now_s - rtts_s[0] - 2 * self._objectives.step_target_s
        name, timeout_s = self._io.me.name, self.timeout_s(stream)
        offer = offer_for(
            stream,
            pending,
            name,
            so_far,
            hashes,
            due_in_s=due_in_s,
            rtt_s=rtts_s[0],
            timeout_s=timeout_s,
            tpot_s=self._objectives.tpot_s,
            expected_tokens=min(self._counters.usual_tokens_of(request.tenant), request.max_tokens),
            tenant=request.tenant if len(self._cluster_state.fleet.tenants) > 1 else "",
            now_s=now_s,
        )
        offer.model = fleet_model.for_offer(now_s, request.adapter)
        if urgency is Urgency.RECOVERY and stream.was_hung_up and not stream.was_granted:
            offer.may_claim_room = self.fair_share.may_claim_room(request.tenant, route[0].name)
        if urgency is Urgency.RECOVERY and stream.live:  # A pod allows itself a wide margin over a rival.
            offer.rival_in_s, offer.may_claim_room = routing.budget_s / 2, False
        if offer.reply and request.sampling:
            offer.reply = self._for_real_engine(stream, offer.reply, continues=continues)
        self._io.send(plan.route[0].pod, offer)
        if (region := route[0].region) is not self._cluster_state.local:
            answer_s = self._cluster_state.answer_s(route) + self.lag_s
            region.backpressure.note_offer(
                pending.attempt, urgency, answer_s, now_s, len(offer.tokens) // TOKEN_BYTES
            )
        if not stream.live:
            self._sequencer.expect_by(stream, now_s + timeout_s + 2 * sum(rtts_s))
        return True

    def _for_real_engine(self, stream: Stream, reply: Reply, *, continues: bool) -> Reply:
        if continues and reply.sampling:  # The old seed would draw the reply's first random numbers again.
            return replace(
                reply, continues=True, sampling=replace(reply.sampling, seed=self._io.rng.getrandbits(56))
            )
        if (resume := stream.request.resume) and stream.silent_until:
            return replace(reply, resumed=(*resume.furthest, resume.digest_key))
        return reply

    def may_continue(self, stream: Stream) -> bool:
        """Whether a reply that could not be made again may go on from its last token instead.

        Its client must have asked for no particular sample. And no client may have a later token. A resume knows
        that if it is sure or has taken a running attempt over, and it needs the tokens, from a pod or its client.
        """
        request, model = stream.request, self._cluster_state.fleet_model.model
        has_furthest = not (resume := request.resume) or (
            (stream.took_over or (resume.is_sure and not resume.has_ended))
            and (not stream.silent_until or bool(resume.tokens and not resume.sent))
        )
        if request.names_a_sample or not (has_furthest and request.sampling and model):
            return False
        return request.sampling.is_plain(SamplingDefaults() if model.samples_plainly else model.defaults)

    def _plan(self, stream: Stream, routing: RoutingRequest) -> Plan | None:
        if routing.urgency is Urgency.MIGRATE and (leaving := self._cluster_state.pods.get(stream.pods[0])):
            return self.planner.plan_migration(routing, leaving, stream.live)
        return self.planner.plan(routing)

    def on_granted(self, sender: str, granted: Granted) -> None:
        self._time_answer(sender, granted.attempt)
        stream = self._sequencer.find(granted.attempt)
        if not stream or not stream.pending or stream.pending.attempt != granted.attempt:
            if not stream or stream.live != granted.attempt:
                self._io.send(sender, Cancel(granted.attempt))
            return
        pending, now_s = stream.pending, self._io.now_s()
        if granted.prefill_pod and len(pending.plan.route) > 1:
            pending.plan = with_prefill_on(pending.plan, granted.prefill_pod)
        if stream.live and not pending.plan.route[-1].takes_over:
            self._io.send(stream.pods[0], Cancel(stream.live))
        stream.replaced, stream.live, stream.pending, stream.waits = stream.live, pending.attempt, None, 0
        stream.pods = tuple([hop.pod for hop in pending.plan.route])
        stream.replica_holder = pending.plan.replica_holder
        stream.context_made = pending.context_tokens - len(stream.request.tokens) // TOKEN_BYTES
        stream.avoid.clear()
        timeout_s = self.timeout_s(stream)
        self._sequencer.listen_to(stream, 0 if stream.hedge else pending.attempt, timeout_s)
        # New work may be overtaken until it is due. A recovery that has been is better raced elsewhere.
        due_s = now_s if pending.urgency is Urgency.RECOVERY else pending.due_s
        self._sequencer.expect_by(stream, max(due_s, now_s + 1.5 * granted.ready_in_s) + timeout_s)
        placement = placement_of(pending, granted, stream.offers)
        if placement.is_hit_known:
            stream.granted_hit = pending.attempt, granted.cached_tokens
        if not stream.was_granted:  # A failover or a migration is not its tenant's doing.
            self.fair_share.note_granted(stream, pending.context_tokens, granted.cached_tokens)
        stream.was_granted = True
        if stream.hedge:
            stream.hedge.placement, stream.hedge.cached_tokens = placement, None
        else:
            self._sequencer.api_server.placed(stream.request, placement)
        if not stream.accepted and self._sequencer.holds(stream):
            stream.accepted = True
            tenant = stream.request.tenant
            self._retry_debt[tenant] = max(self._retry_debt[tenant] - _FORGIVEN_BY_A_GRANT, 0.0)
            decode = self._cluster_state.pods.get(sender)
            is_forwarded = bool(decode and decode.region is not self._cluster_state.local)
            self._counters.note_accepted(pending.context_tokens, placement, is_forwarded)
            if stream.is_deferred:
                self.flex.note_accepted(stream, placement, is_forwarded)
            self._sequencer.api_server.accepted(stream.request, stream.slot)

    def on_declined(self, sender: str, declined: Declined) -> None:
        self._time_answer(sender, declined.attempt)
        stream = self._sequencer.find(declined.attempt)
        if not stream:
            return
        is_pending = stream.pending is not None and stream.pending.attempt == declined.attempt
        if declined.failure and (stream.live == declined.attempt or (is_pending and not stream.live)):
            self._on_engine_failure(stream, declined.pod, declined.failure)
        elif stream.pending and is_pending:
            pending, stream.pending = stream.pending, None
            self._learn(stream, pending, declined)
            if not stream.live:
                self._sequencer.expect_by(stream, float("inf"))
                self._retry(stream)
        elif stream.live == declined.attempt:
            self._counters.declines[declined.decline_reason] += 1
            # When a link falls, many transfers are revoked at once. Those that can wait let the others go first.
            if stream.request.flex:
                stream.yields_until_s = self._io.now_s() + RESUME_YIELDS_S
            # A revoked transfer left whole blocks at the decode pod, which is no worse a choice for it.
            self.fail_over(stream, None if declined.pod == stream.pods[0] else declined.pod)

    def _on_engine_failure(self, stream: Stream, pod: str, failure: EngineFailure) -> None:
        """Passes a permanent failure on. Others are retried a few times, elsewhere if possible, with backoff."""
        self._counters.declines[DeclineReason.BROKEN] += 1
        if (position := self._sequencer.position(stream)) > stream.failed_at_position:
            stream.failed_at_position, stream.engine_failures = position, 0
        stream.engine_failures += 1
        self.abandon(stream)
        if failure == DIVERGED and not self._sequencer.api_server.has_sent_tokens(stream.request):
            self._sequencer.start_afresh(stream)
            stream.failed_at_position = stream.engine_failures = 0
            self.fail_over(stream, None)
            return
        if failure == DIVERGED and self.may_continue(stream):
            if (resume := stream.request.resume) and stream.silent_until:
                self._sequencer.take(stream, 0, resume.tokens, GOES_ON, self._io.now_s())
            if self._sequencer.holds(stream):
                stream.continues_at = self._sequencer.position(stream)
                self.fail_over(stream, None)
            return
        if failure.is_permanent or stream.engine_failures >= MAX_ENGINE_FAILURES:
            self._sequencer.remove(stream)
            self._sequencer.api_server.failed(stream.request, failure)
            return
        stream.engine_failure = failure
        stream.failovers += stream.accepted
        self._counters.failovers += stream.accepted
        stream.avoid.add(pod)
        pause_s = _ENGINE_BACKOFF_S * 2 ** (stream.engine_failures - 1) * (0.5 + self._io.rng.random())
        self._io.call_at(self._io.now_s() + pause_s, self.place, stream)

    def note_engine_died(self, stream: Stream) -> None:
        """Nothing shows which request killed an engine. But one that is there twice running is the likely cause."""
        position = self._sequencer.position(stream)
        if stream.engine_died_at_position == position:
            self.abandon(stream)
            self._sequencer.remove(stream)
            self._sequencer.api_server.failed(stream.request, ENGINE_DIED)
        stream.engine_died_at_position = position

    def _time_answer(self, sender: str, attempt: int) -> None:
        if pod := self._cluster_state.pods.get(sender):
            pod.has_answered = True
            self.reachability.on_answer(sender)
            pod.region.backpressure.note_answer(attempt, self._io.now_s())

    def _learn(self, stream: Stream, pending: PendingOffer, declined: Declined) -> None:
        """Corrects the cluster state from a declined offer, so that other requests do not meet the same answer."""
        self._counters.declines[declined.decline_reason] += 1
        pod = self._cluster_state.pods.get(declined.pod)
        if pod and declined.decline_reason is DeclineReason.STALE and pending.urgency is not Urgency.MIGRATE:
            request = stream.request
            hashes = self._hasher.extend(
                request.root, request.hashes, bytes(request.tokens) + self._sequencer.reply(stream)
            )
            if gone := hashes[declined.hit_blocks * HASH_BYTES :]:
                self._cluster_state.prefix_index.forget(pod.number, gone)
                self._cluster_state.prefix_index.forget(pod.number + 1, gone)
            return
        stream.avoid.add(declined.pod)
        is_busy = declined.decline_reason in (DeclineReason.PREFILL, DeclineReason.DECODE)
        if is_busy and stream in self.flex.waiting:  # It must wait, and any pod may have room by then.
            stream.avoid.clear()
        if declined.decline_reason is DeclineReason.BROKEN and not declined.failure:  # Or a connection broke.
            self.reachability.on_unanswered(tuple([hop.pod for hop in pending.plan.route]))
        if pending.urgency is Urgency.RECOVERY:
            self._note_rival(stream, declined)
        if pod and pending.urgency is not Urgency.BEST_EFFORT:
            pod.note_decline(declined.decline_reason)

    def _note_rival(self, stream: Stream, declined: Declined) -> None:
        """A pod with no queue takes any recovery, however slow it would be, unless it is told of a quicker."""
        now_s, rival = self._io.now_s(), stream.rival
        if rival and (rival.pod == declined.pod or rival.until_s < now_s):
            rival = stream.rival = None
        ready_s = now_s + declined.ready_in_s
        is_quote = declined.decline_reason is DeclineReason.PREFILL and declined.ready_in_s > 0
        if is_quote and (rival is None or ready_s < rival.ready_s):
            stream.rival = Rival(declined.pod, ready_s, now_s + _RIVAL_LASTS_S)

    def _retry(self, stream: Stream) -> None:
        if stream.accepted:
            stream.waits += 1
            # On the next turn, so that a thousand failovers do not hold up the tokens of other streams.
            self._io.call_at(
                self._io.now_s() + (0 if stream.waits < _MAX_OFFERS else _WAIT_S), self.place, stream
            )
        elif stream.is_deferred:
            return  # Its queue asks again.
        elif self._is_patient(stream) and not stream.offers % _PATIENT_OFFERS:
            self._wait_patiently(stream)
        elif stream.offers - stream.patient_offers < self._max_offers(stream) or self._awaits_news():
            self.place(stream)
        else:
            self._settle_for_less(stream)

    def _has_few_retries(self, stream: Stream) -> bool:
        return self.lag_s > _SATURATED_LAG_S or self._is_in_debt(stream)

    def _is_in_debt(self, stream: Stream) -> bool:
        """The part of a flood that is not throttled is bounded already, so it keeps its retries."""
        tenant, fairness = stream.request.tenant, self.fairness
        if self._retry_debt[tenant] <= _MAX_RETRY_DEBT / 2 or stream.request.flex:
            return False
        return stream.throttled or not (fairness.is_over_share(tenant) and fairness.is_flooding(tenant))

    def _max_waits(self, stream: Stream) -> int:
        """What a flood has already queued at the pods must drain first."""
        return _MAX_WAITS * (2 if self.fairness.is_beside_a_flood(stream.request.tenant) else 1)

    def _max_offers(self, stream: Stream) -> int:
        return _FEW_OFFERS if self._has_few_retries(stream) else _MAX_OFFERS + 2 * stream.missed_slo

    def _wait(self, stream: Stream, until_s: float) -> None:
        stream.waits = min(stream.waits + 1, 100)
        self._io.call_at(until_s, self.place, stream)

    def _settle_for_less(self, stream: Stream) -> None:
        """It cannot meet its TTFT SLO. It may still run late where that harms nobody; otherwise it is refused."""
        is_first_time, stream.missed_slo = not stream.missed_slo, True
        request = stream.request
        if is_first_time and not request.flex and self.fairness.is_beside_a_flood(request.tenant):
            stream.wait_until_s = max(stream.wait_until_s, stream.limit_s)  # The flood will leave a gap soon.
        if is_first_time and not self._is_in_debt(stream):
            stream.avoid.clear()
            self.place(stream)
        elif self._may_wait_late(stream):
            if not self._late_queue:
                self._io.call_at(self._io.now_s() + _LATE_RETRY_S, self._serve_late_queue)
            self._late_queue[stream] = None
        else:
            if stream in self._late_queue:
                self._expired_s = self._io.now_s()
            tenant = stream.request.tenant
            self._retry_debt[tenant] = min(self._retry_debt[tenant] + 1, _MAX_RETRY_DEBT)
            is_dominant = stream.throttled and self.fair_share.quota_status(tenant) is QuotaStatus.DOMINANT
            self.shedder.note_no_room(stream.request, was_best_effort=is_dominant or stream.request.flex)
            self.refuse(stream, is_stranded=not stream.throttled)

    def _may_wait_late(self, stream: Stream) -> bool:
        is_only_busy = not (stream.throttled or stream.engine_failure) and self.has_pods()
        return is_only_busy and self._io.now_s() < stream.wait_until_s

    def _is_starving(self, stream: Stream, now_s: float) -> bool:
        """Whether it has waited so long that it no longer gives way to requests that can be on time.

        A fixed number of clients can keep a fleet busy for ever, and yet all be served. But if requests are
        refused even so, the overload is real, and to serve the old first would only make every one late.
        """
        wait_s = stream.wait_until_s - stream.request.arrived_s
        is_old = stream in self._late_queue and now_s > stream.wait_until_s - wait_s / 2
        return is_old and now_s > self._expired_s + wait_s

    def waiting_prefill_s(self) -> float:
        """No pod knows of this work, and it is not refused, so nothing else would show it to the sizer."""
        profile = self._cluster_state.fleet.default_profile
        return sum([profile.work_s(len(each.request.tokens) // TOKEN_BYTES, 0) for each in self._late_queue])

    def _serve_late_queue(self) -> None:
        """The oldest ask again, and so do those whose time is up, for the last time."""
        now_s = self._io.now_s()
        # One that an engine has failed has a timer of its own.
        queue = [
            s for s in self._late_queue if self._sequencer.holds(s) and not (s.accepted or s.engine_failure)
        ]
        self._late_queue = dict.fromkeys(queue)
        if queue:
            self._io.call_at(now_s + _LATE_RETRY_S, self._serve_late_queue)
        for number, stream in enumerate(() if self._awaits_news() else queue):
            if number < _LATE_TRIES or now_s >= stream.wait_until_s:
                stream.avoid.clear()
                self.place(stream)

    def refuse(self, stream: Stream, *, is_stranded: bool = False, is_shed: bool = False) -> None:
        self.fairness.note_refused(is_stranded=is_stranded and not self.shedder.is_coping)
        self.abandon(stream)
        self._sequencer.remove(stream)
        self._counters.refused += 1
        self.flex.counters.refused += stream.is_deferred
        self._counters.shed += is_shed
        if stream.engine_failure:  # To say that the fleet is busy would hide the reason.
            self._sequencer.api_server.failed(stream.request, stream.engine_failure)
        elif stream.adapter_away_s is not None and self._is_adapter_away(stream):
            self._sequencer.api_server.failed(stream.request, _ADAPTER_AWAY)
        else:
            why = Refusal.SHED if is_shed else Refusal.BUSY if self.has_pods() else Refusal.NO_PODS
            self._sequencer.api_server.refused(stream.request, why)

    def has_pods(self) -> bool:
        return any(pod.up for region in self._cluster_state.regions.values() for pod in region.decoders)

    def _have_all_just_closed(self) -> bool:
        """`has_pods` learns of that only when their regions are next ranked."""
        regions = self._cluster_state.regions.values()
        return self.has_pods() and not any(pod.usable for region in regions for pod in region.decoders)

    def can_serve(self) -> bool:
        """A pod that has all but stopped is no more reason for clients to stay here than a frozen one."""
        regions = self._cluster_state.regions.values()
        return any(pod.up and not pod.is_crawling for region in regions for pod in region.decoders)

    def _awaits_news(self) -> bool:
        now_s = self._io.now_s()
        has_lost_all = not self.has_pods() and now_s < self.had_pods_s + _AWAIT_NEWS_S
        return has_lost_all or not self._cluster_state.fleet_model.is_settled(now_s)

    def _awaits_waking_pods(self, stream: Stream) -> bool:
        """Usually they have had one freeze, and will keep running. A starved region is refused at once."""
        cluster_state = self._cluster_state
        if not cluster_state.waking or self._io.now_s() > stream.request.arrived_s + _AWAIT_NEWS_S:
            return False
        regions = [region for region in cluster_state.regions.values() if not region.is_starved]
        is_waking = [pod.load.is_waking for region in regions for pod in region.decoders if pod.up]
        return 2 * sum(is_waking) > len(is_waking)

    def on_migrate(self, sender: str, migrate: Migrate) -> None:
        now_s = self._io.now_s()
        for attempt in migrate.attempts:
            stream = self._sequencer.find(attempt)
            # The first token brings the request's cache hit, which a pod that is handed the stream does not know.
            if stream and stream.live == attempt and self._sequencer.position(stream):
                self.drop_pending(stream)  # The pod asks again only if the last try came to nothing.
                stream.avoid = {sender}
                self._offer(stream, Urgency.MIGRATE, stream.request.deadline_s, now_s)

    def drop_pending(self, stream: Stream) -> None:
        if stream.pending:
            self._io.send(stream.pending.plan.route[0].pod, Cancel(stream.pending.attempt))
            stream.pending = None

    def timeout_s(self, stream: Stream) -> float:
        frame_gap_s = self._objectives.delivery_interval_s + self._objectives.tpot_s
        first_s = max(_TIMEOUT_S, 2 * frame_gap_s)
        usual_s = min(first_s * 2.0 ** min(max(stream.failovers - 1, 0), 10), max(_MAX_TIMEOUT_S, first_s))
        pod = self._cluster_state.pods.get(stream.route[0]) if stream.route else None
        return usual_s + (_STALLS_ON_A_ROUTE * pod.region.stall_s if pod else 0.0)

    def _next_attempt(self, stream: Stream) -> int:
        self._serial = self._serial % (2**31 - 1) + 1
        return self._serial << 32 | stream.slot
