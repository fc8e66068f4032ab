"""Decides what a new request does when no pod takes it: ask again, wait, run late, or be refused.

Every wait is bounded. A request first tries to meet its TTFT SLO. When it no longer can, it asks as best effort,
and may then queue for as long as its tenant's objectives allow.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from math import inf
from typing import TYPE_CHECKING

from lanternfall.protocol.control import STATUS_INTERVAL_S
from lanternfall.protocol.reply import (
    EngineFailure,
    Refusal,
)
from lanternfall.protocol.request import Request
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
)
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall.scheduler.admission.policy import REFUSALS, Verdict
from lanternfall.scheduler.routing.constraints import size_failure
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.streams.lifecycle import ANSWER_S
from lanternfall.scheduler.streams.stream import Stream, Wait, Waiting

if TYPE_CHECKING:
    from lanternfall.scheduler.pool import Pool, Shared

MAX_OFFERS = 6
WAIT_S = 0.06
MAX_COUNTED_WAITS = 100
_FEW_OFFERS = 3  # Servers decline many offers even when they have room, so fewer would leave them idle.
_MAX_WAITS = 4
_PATIENT_OFFERS = 3  # A request that waits for the server with its KV cache makes this many between waits.
_NEWS_WAIT_S = 0.2
_LEAST_SPARE_S = 1.0
# Only this many of the requests that wait to run late ask at once, so a long queue costs no more than a short one.
_LATE_TRIES = 8
_LATE_RETRY_S = 0.03
_MAX_OFFERED_IMAGE_BYTES = 256 * 2**20  # Each offer carries a chat's images again.
_LATE_STRETCH = 2.0  # Late prompts cannot queue on a pod, so its lanes stand idle between them.
_AWAIT_ADAPTER_S = 8.0  # How long a new request waits while every pod with its adapter is out of service.
_AWAIT_NEW_SERVER_S = 60.0  # How long those that waited for a server may then queue for room on it.
_ADAPTER_AWAY = EngineFailure(502, "engine_error", "Every engine that has that adapter is out of service.")


class WaitingRoom:
    """One model's requests that have been admitted, and not yet accepted."""

    def __init__(self, pool: "Pool", shared: "Shared", place: Callable[[Stream], None]) -> None:
        self._pool = pool
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._admission = shared.admission
        self._counters = shared.counters
        self._lag = shared.lag
        self._place = place
        # Oldest first, each with its count of engine failures. A timer runs while it is not empty.
        self._late_queue: dict[Stream, int] = {}
        self._expired_s = -inf  # When a request in the late queue was last refused.

    def admit(self, stream: Stream) -> None:
        """Places or refuses a new request, as admission decides."""
        verdict = self._admission.decide(stream.request, self._pool)
        if verdict in REFUSALS:
            self.refuse(stream, verdict)
            return
        stream.throttled = verdict is not Verdict.ORDINARY
        stream.waiting.patient_until_s = stream.request.arrived_s + self._wait_for_holder_s(stream)
        self._place(stream)

    def on_no_plan(self, stream: Stream, due_s: float, now_s: float) -> None:
        if not stream.is_deferred and self._waits_for_server(stream):
            return
        match self._reason_to_wait(stream, due_s - now_s):
            case Wait.IDLE_PODS:
                pass  # The flex queue asks again.
            case Wait.ADAPTER:
                self._wait_for_adapter(stream, now_s)
            case Wait.ENGINE:
                stream.avoid.clear()
                self.wait(stream, now_s + STATUS_INTERVAL_S)
            case Wait.NEWS:
                self.wait(stream, now_s + _NEWS_WAIT_S)
            case Wait.HOLDER:
                self._wait_patiently(stream)
            case Wait.ROOM:
                stream.avoid.clear()
                self.wait(stream, now_s + max(WAIT_S, (due_s - now_s) / 20))
            case None:
                self._settle_for_less(stream)

    def _reason_to_wait(self, stream: Stream, slack_s: float) -> Wait | None:
        availability = self._pool.availability
        if stream.is_deferred:
            return Wait.IDLE_PODS
        if availability.is_adapter_away(stream.request):
            return Wait.ADAPTER
        if (
            stream.engine_failure
            and stream.missed_slo
            and (stream.avoid or availability.have_all_just_closed())
        ):
            return Wait.ENGINE
        if availability.awaits_news() or availability.awaits_waking_pods(stream.request):
            return Wait.NEWS
        if stream.request.residency and availability.awaits_news_of_its_regions(stream.request):
            return Wait.NEWS
        if self.is_patient(stream):
            return Wait.HOLDER
        has_waits_left = stream.waits < (1 if self._has_few_retries(stream) else self._max_waits(stream))
        has_waits_left = has_waits_left or self._can_still_be_on_time(stream)
        return Wait.ROOM if has_waits_left and not stream.missed_slo and slack_s > 3 * WAIT_S else None

    def retry(self, stream: Stream) -> None:
        """Follows an offer that was declined or lost."""
        offers = stream.offers - stream.waiting.patient_offers
        if stream.is_deferred:
            return  # The flex queue asks again.
        if self.is_patient(stream) and not stream.offers % _PATIENT_OFFERS:
            self._wait_patiently(stream)
        elif offers < self._max_offers(stream) or self._pool.availability.awaits_news():
            self._place(stream)
        elif self._can_still_be_on_time(stream):
            stream.avoid.clear()
            self.wait(stream, self._io.now_s() + 2 * STATUS_INTERVAL_S)
        else:
            self._settle_for_less(stream)

    def wait(self, stream: Stream, until_s: float) -> None:
        stream.waits = min(stream.waits + 1, MAX_COUNTED_WAITS)
        self._io.call_at(until_s, self._place, stream)

    def refuse(self, stream: Stream, verdict: Verdict) -> None:
        pool = self._pool
        is_stranded = verdict is Verdict.NO_ROOM and not (stream.throttled or pool.shedder.is_coping)
        if residency := stream.request.residency:  # No throttling makes room where there is no pod.
            is_stranded &= pool.availability.has_pods(residency)
        self._pool.fairness.note_refused(is_stranded=is_stranded)
        pool.fair_share.note_refused(stream.request)
        self._lifecycle.close(stream)
        self._counters.refused += 1
        pool.refused += 1
        pool.refused_floods += stream.request.tenant in pool.fair_share.flooders and not stream.is_deferred
        self._counters.refusals[verdict.name] += 1
        self._counters.shed += verdict is Verdict.SHED
        pool.flex.counters.refused += stream.is_deferred
        api_server = self._sequencer.api_server
        if stream.engine_failure:  # To say that the fleet is busy would hide the reason.
            api_server.failed(stream.request, stream.engine_failure)
        elif stream.waiting.adapter_away_s is not None and pool.availability.is_adapter_away(stream.request):
            api_server.failed(stream.request, _ADAPTER_AWAY)
        elif verdict is Verdict.SHED:
            api_server.refused(stream.request, Refusal.SHED)
        else:
            has_pods = pool.availability.has_pods(stream.request.residency)
            api_server.refused(stream.request, Refusal.BUSY if has_pods else Refusal.NO_PODS)

    # Waiting for a pod with the request's model, its KV cache or its adapter.

    def _waits_for_server(self, stream: Stream) -> bool:
        def release() -> None:
            if self._sequencer.holds(stream) and not stream.accepted:
                waiting = stream.waiting
                waiting.until_s = max(waiting.until_s, self._io.now_s() + _AWAIT_NEW_SERVER_S)
                stream.avoid.clear()
                self._place(stream)

        if has_joined := self._pool.unserved.join(
            stream.request.tenant,
            release,
            lambda: self._sequencer.holds(stream),
            stream.request.residency,
            stream.request.deadline_s - self._io.now_s(),
        ):
            self._late_queue.pop(stream, None)
        return has_joined

    def _wait_for_holder_s(self, stream: Stream) -> float:
        """How long a long context that is mostly cached on a server may wait for room near there.

        That is as long as computing it from nothing would take, but at most half of its slack. A cold prompt is not
        so patient, since it would then take the room of many cheaper requests.
        """
        profile = self._pool.profile
        request = stream.request
        tokens = len(request.tokens) // TOKEN_BYTES
        if profile.lanes > 1 or tokens < LONG_CONTEXT_TOKENS or request.flex or stream.throttled:
            return 0.0
        if cached_tokens_of(self._pool.cluster_state, request) < max(LONG_CONTEXT_TOKENS, tokens / 2):
            return 0.0
        cold_s = profile.prefill_s(tokens)
        return min(cold_s, (min(stream.limit_s, request.deadline_s) - request.arrived_s - cold_s) / 2)

    def is_patient(self, stream: Stream) -> bool:
        """Whether it still waits for its KV cache's holder. It does even in an overload, being cheap."""
        phase = stream.phase
        is_waiting = type(phase) is Waiting and self._io.now_s() < phase.patient_until_s
        return is_waiting and not self._lag.is_saturated

    def _wait_patiently(self, stream: Stream) -> None:
        """Waits until the pods have reported again."""
        stream.avoid.clear()
        until_s = min(self._io.now_s() + STATUS_INTERVAL_S, stream.waiting.patient_until_s)
        self._io.call_at(until_s, self._place, stream)

    def _wait_for_adapter(self, stream: Stream, now_s: float) -> None:
        """Waits outside the late queue, where it would keep those that could be served from asking."""
        self._late_queue.pop(stream, None)
        stream.avoid.clear()
        waiting = stream.waiting
        if waiting.adapter_away_s is None:
            waiting.adapter_away_s = now_s
        if now_s < waiting.adapter_away_s + _AWAIT_ADAPTER_S:
            self._io.call_at(now_s + STATUS_INTERVAL_S, self._place, stream)
        else:
            self.refuse(stream, Verdict.NO_ADAPTER)

    # How often a request may ask.

    def _has_few_retries(self, stream: Stream) -> bool:
        return self._lag.is_saturated or self._admission.is_in_debt(stream)

    def _can_still_be_on_time(self, stream: Stream) -> bool:
        """Whether it has seconds to spare while servers are short of memory, which every reply that ends frees.

        It then goes on asking. In an overload it does not, since waiting would only change who is refused.
        """
        pool, request = self._pool, stream.request
        if stream.missed_slo or stream.throttled or self._has_few_retries(stream):
            return False
        if not pool.cluster_state.local.split.is_bound_by_memory:
            return False
        cached_tokens = cached_tokens_of(pool.cluster_state, request)
        prefill_s = pool.profile.prefill_s(len(request.tokens) // TOKEN_BYTES - cached_tokens, cached_tokens)
        return self._io.now_s() + prefill_s + _LEAST_SPARE_S < min(stream.limit_s, request.give_up_s)

    def _max_waits(self, stream: Stream) -> int:
        """It is higher beside a flood, since what that has already queued at the pods must drain first."""
        return _MAX_WAITS * (2 if self._pool.fairness.is_beside_a_flood(stream.request.tenant) else 1)

    def _max_offers(self, stream: Stream) -> int:
        return _FEW_OFFERS if self._has_few_retries(stream) else MAX_OFFERS + 2 * stream.missed_slo

    # Running late.

    def _settle_for_less(self, stream: Stream) -> None:
        """Gives up the TTFT SLO. The request may still run late where that harms nobody, or else is refused."""
        request = stream.request
        is_first_time = not stream.missed_slo
        stream.missed_slo = True
        if is_first_time and not request.flex and self._pool.fairness.is_beside_a_flood(request.tenant):
            # The flood will leave a gap soon.
            stream.waiting.until_s = max(stream.waiting.until_s, stream.limit_s)
        if (group := request.group) and group.has_begun:  # All the rest of its call may go before it.
            prefills_s = group.prompts * self._pool.profile.prefill_s(group.tokens // group.prompts)
            stream.waiting.until_s = max(stream.waiting.until_s, stream.limit_s + _LATE_STRETCH * prefills_s)
        elif group and is_first_time:  # The others' offers may not have been answered yet.
            stream.waiting.until_s = max(stream.waiting.until_s, self._io.now_s() + ANSWER_S)
        if is_first_time and not self._admission.is_in_debt(stream):
            stream.avoid.clear()
            self._place(stream)
        elif self._may_wait_late(stream):
            if not self._late_queue:
                self._io.call_at(self._io.now_s() + _LATE_RETRY_S, self._serve_late_queue)
            self._late_queue[stream] = stream.engine_failures
        else:
            self._refuse_for_want_of_room(stream)

    def _refuse_for_want_of_room(self, stream: Stream) -> None:
        request = stream.request
        failure = size_failure(stream, 0, self._pool.own_memory_blocks(request.residency))
        if failure and self._pool.availability.has_pods():
            self._lifecycle.fail(stream, failure)
            return
        if stream in self._late_queue:
            self._expired_s = self._io.now_s()
        self._admission.retry_debt.note_no_room(request.tenant)
        fair_share = self._pool.fair_share
        is_dominant = stream.throttled and (
            fair_share.floods(request.tenant)
            or fair_share.quota_status(request.tenant) is QuotaStatus.DOMINANT
        )
        cluster_state = self._pool.cluster_state
        # Shedding frees lanes, which is no help to pods that lack CPU time, and it is slow to stop. For a
        # shortage in one geography, it would refuse requests that had room elsewhere.
        if 4 * len(cluster_state.starved) <= len(cluster_state.local.pods) and self._may_go_anywhere(request):
            self._pool.shedder.note_no_room(request, was_best_effort=is_dominant or request.flex)
        self.refuse(stream, Verdict.NO_ROOM)

    def _may_go_anywhere(self, request: Request) -> bool:
        if not (residency := request.residency):
            return True
        return all(
            residency.allows(name) for name, each in self._pool.cluster_state.regions.items() if each.pods
        )

    def _may_wait_late(self, stream: Stream) -> bool:
        """One failure may be a draining engine's, and says nothing of the request or of the other engines."""
        has_pods = self._pool.availability.has_pods(stream.request.residency)
        is_only_busy = has_pods and not (stream.throttled or stream.engine_failures > 1)
        is_cheap = stream.offers * len(stream.request.image_chat) < _MAX_OFFERED_IMAGE_BYTES
        return is_only_busy and is_cheap and self._io.now_s() < stream.waiting.until_s

    def is_starving(self, stream: Stream, now_s: float) -> bool:
        """Whether it has waited so long that it no longer gives way to requests that can be on time.

        A fixed number of clients can keep a fleet busy for ever, and yet all be served. But if requests are
        refused even so, the overload is real, and to serve the old first would only make every one late.
        """
        if stream not in self._late_queue or stream.accepted:
            return False
        until_s = stream.waiting.until_s
        wait_s = until_s - stream.request.arrived_s
        return now_s > until_s - wait_s / 2 and now_s > self._expired_s + wait_s

    def late_prefill_s(self) -> float:
        """The work in the late queue. No pod knows of it, so nothing else would show it to the sizer."""
        profile = self._pool.profile
        return sum([profile.work_s(len(each.request.tokens) // TOKEN_BYTES, 0) for each in self._late_queue])

    def _serve_late_queue(self) -> None:
        """Lets each tenant's oldest ask again, and those whose time is up ask for the last time."""
        now_s = self._io.now_s()
        # One that an engine has failed since it joined has a timer of its own.
        self._late_queue = {
            stream: failures
            for stream, failures in self._late_queue.items()
            if self._sequencer.holds(stream) and not stream.accepted and stream.engine_failures == failures
        }
        queue = list(self._late_queue)
        if queue:
            self._io.call_at(now_s + _LATE_RETRY_S, self._serve_late_queue)
        tries = defaultdict[Residency | None, int](int)  # So that a full geography holds up no other.
        for stream in () if self._pool.availability.awaits_news() else _in_turn(queue):
            tries[stream.request.residency] += 1
            if tries[stream.request.residency] <= _LATE_TRIES or now_s >= stream.waiting.until_s:
                stream.avoid.clear()
                self._place(stream)


def _in_turn(queue: list[Stream]) -> list[Stream]:
    """Tenants take turns. An offer makes its pod look full, so in each round the most declined request is last."""
    places = Counter[str]()

    def turn(stream: Stream) -> tuple[int, int]:
        places[stream.request.tenant] += 1
        return places[stream.request.tenant], stream.offers

    return sorted(queue, key=turn)
