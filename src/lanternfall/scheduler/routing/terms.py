"""Sets the terms of an offer: how urgent it is, and when its next token is due at this scheduler."""

from lanternfall.config.objectives import Objectives
from lanternfall.protocol.needs import can_serve
from lanternfall.protocol.serving import (
    Urgency,
)
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.plan import NEAR_DEADLINE_S
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.streams.stream import Stream

_MAX_QUEUED_S = 20.0  # Work that can wait still has a due time, so that a lost attempt is noticed.
# Of the time to a near deadline. The rest is for the reply, and for failures: each may mean waiting for a pod,
# computing the context again, and making the reply again for a client that resumes.
_MAX_QUEUED_SHARE = 0.04
# The first token must beat its objective by a delivery interval, for which later tokens wait, and by this.
# It is small because the margins for that wait and for the first step each assume the worst already.
_DELIVERY_MARGIN_S = 0.005
# A server has one lane, so a short prompt needs all the time that it can get. Early frames then keep its later
# tokens on time. A rack has lanes to spare, and too many streams for that to be cheap.
_SERVER_DELIVERY_SHARE = 0.1  # Of the TTFT SLO.
# A full pod starts each prefill at the last moment, so time lost in a busy scheduler must be set aside too.
_LAGS_ON_THE_WAY = 2
_MAX_LAG_MARGIN_S = 0.12
_SECOND_CHANCE = 0.8  # Of its TTFT SLO.
RESUME_YIELDS_S = 2.0  # Long enough for word of a flood to come from the other schedulers.


class Terms:
    def __init__(self, shared: Shared) -> None:
        self._sequencer = shared.sequencer
        self._counters = shared.counters
        self._lag = shared.lag
        self._tenants = shared.admission.tenants

    def of(self, stream: Stream, now_s: float) -> tuple[Urgency, float]:
        request = stream.request
        if stream.accepted and not self._yields(stream, now_s):
            return Urgency.RECOVERY, request.deadline_s
        due_s = self._due_s(stream, now_s)
        if stream.pool.waiting_room.is_starving(stream, now_s):
            # A pod may not keep it waiting for longer than this scheduler would.
            return Urgency.NEW, min(due_s, stream.waiting.until_s + stream.limit_s - request.arrived_s)
        if stream.missed_slo and not request.flex and stream.pool.fairness.is_beside_a_flood(request.tenant):
            # As best effort it would come behind the flood that made it late, so it gets more time instead.
            return Urgency.NEW, min(due_s, now_s + _SECOND_CHANCE * (stream.limit_s - request.arrived_s))
        is_best_effort = stream.missed_slo or stream.throttled or stream.is_deferred
        return Urgency.BEST_EFFORT if is_best_effort else Urgency.NEW, due_s

    def _yields(self, stream: Stream, now_s: float) -> bool:
        """Whether accepted flex work asks as if it were new. That is brief, or an overload would keep it out."""
        is_early = now_s < stream.running.yields_until_s and not self._sequencer.position(stream)
        return stream.request.flex and is_early

    def _due_s(self, stream: Stream, now_s: float) -> float:
        request = stream.request
        objectives = stream.pool.cluster_state.fleet.objectives
        left_s = request.deadline_s - now_s
        if request.flex or stream.missed_slo:
            reply_s = self._counters.expected_output_tokens(request) * objectives.tpot_s
            longest_s = _MAX_QUEUED_S + _first_token_s(stream)
            due_s = now_s + min(max(left_s - reply_s, left_s / 2) * 0.8, longest_s)
            if request.flex:  # It may be too long for its deadline, and still have time for a first token.
                due_s = max(due_s, stream.limit_s)
        else:
            lag_margin_s = min(_LAGS_ON_THE_WAY * self._lag.seconds, _MAX_LAG_MARGIN_S)
            delivery_s = objectives.delivery_interval_s
            if stream.pool.profile.lanes == 1:
                delivery_s = min(delivery_s, _SERVER_DELIVERY_SHARE * (stream.limit_s - request.arrived_s))
            margin_s = delivery_s + _DELIVERY_MARGIN_S + lag_margin_s
            due_s = stream.limit_s + stream.waiting.excused_s - margin_s
        due_s = min(due_s, request.give_up_s)
        if (queued_s := max(left_s - NEAR_DEADLINE_S, _MAX_QUEUED_SHARE * left_s)) < due_s - now_s:
            due_s = min(
                due_s,
                now_s + queued_s + _prefill_allowance_s(stream, self._tenants.objectives_of(request.tenant)),
            )
        return due_s

    def of_resume(self, stream: Stream, quota_status: QuotaStatus, now_s: float) -> tuple[Urgency, float]:
        """Keeps a client that hangs up and resumes at will from putting its work ahead of other tenants'.

        A resume asks as a new request would, and waits where that would be refused. Only a tenant that has stayed
        within its share for a while gets the headroom. So does one whose pod has failed, which is not its doing.
        """
        request = stream.request
        due_s = now_s + stream.limit_s - request.arrived_s
        if quota_status in (QuotaStatus.DOMINANT, QuotaStatus.FULL):
            stream.running.yields_until_s = now_s + RESUME_YIELDS_S
            return Urgency.BEST_EFFORT, due_s
        if quota_status is QuotaStatus.WITHIN_SHARE and now_s < stream.running.yields_until_s:
            return Urgency.NEW, due_s
        return Urgency.RECOVERY, request.deadline_s


def _first_token_s(stream: Stream) -> float:
    """Its TTFT SLO, unless that is stated in a quicker profile than any pod that could take it has."""
    pool, request = stream.pool, stream.request
    slo_s, tokens = stream.limit_s - request.arrived_s, len(request.tokens) // TOKEN_BYTES
    if all(profile.prefill_s(tokens) <= slo_s for profile in pool.profiles):
        return slo_s
    fleet, need = pool.cluster_state.fleet, pool.need_of(stream)
    pods = [pod for pod in pool.cluster_state.pods.values() if pod.usable]
    able = [pod for pod in pods if can_serve(fleet, need, need.model, pod.region.spec.name, pod.name)]
    return max(slo_s, min([pod.profile.prefill_s(tokens) for pod in able], default=0.0))


def _prefill_allowance_s(stream: Stream, objectives: Objectives) -> float:
    """Its TTFT SLO, less what that allows for the cached part of its prompt, which would be spent in a queue.

    Late work gets the whole SLO, so that an idle pod may compute it all if the holder has no room.
    """
    request = stream.request
    cluster_state = stream.pool.cluster_state
    cached_tokens = 0 if stream.missed_slo else cached_tokens_of(cluster_state, request)
    saved_s = objectives.ttft_s(stream.pool.profile, cached_tokens) - objectives.ttft_s(
        stream.pool.profile, 0
    )
    return stream.limit_s - request.arrived_s - saved_s
