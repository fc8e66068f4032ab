"""Finds each request its pods, and acts on their answers.

Failover is just another attempt, on the prompt plus what was delivered. A new request that finds no pod is left to
its pool's waiting room. An accepted stream is never refused: it keeps trying until its deadline, unless engines
reject it or fail it again and again.
"""

from functools import partial
from math import inf

from lanternfall.protocol.placement import Placement
from lanternfall.protocol.reply import (
    DIVERGED,
    ENGINE_DIED,
    UNKNOWN_EXTENT,
    EngineFailure,
)
from lanternfall.protocol.residency import Residency
from lanternfall.protocol.serving import (
    Cancel,
    Declined,
    DeclineReason,
    Granted,
    Migrate,
    Urgency,
)
from lanternfall.protocol.tokens import (
    GOES_ON,
    HASH_BYTES,
)
from lanternfall.scheduler.admission.fair_share import QuotaStatus
from lanternfall.scheduler.admission.waiting import MAX_COUNTED_WAITS, MAX_OFFERS, WAIT_S
from lanternfall.scheduler.pool import Shared
from lanternfall.scheduler.routing.constraints import length_failure, size_failure
from lanternfall.scheduler.routing.grants import placement_of, with_prefill_on
from lanternfall.scheduler.routing.offers import Offers
from lanternfall.scheduler.routing.terms import RESUME_YIELDS_S, Terms
from lanternfall.scheduler.streams.stream import PendingOffer, Rival, Running, Stream

_RESUME_WAITS_S = 1.0  # Once a resume has given way for this long, its tenant's new requests give way to it.
_RIVAL_LASTS_S = 2.0
_MIN_STRANDED_S, _MAX_STRANDED_S = 3.0, 8.0
# Recoveries that wait for room ask about this often between them. But each pause is shorter than a pod's claim for
# it lasts, and is a small share of the time to its deadline.
_RETRIES_PER_S, _MAX_PAUSE_S, _MAX_PAUSE_SHARE = 100, 0.8, 0.02
_MAX_EXCUSED_S = 2.5  # Two lost offers.
MAX_ENGINE_FAILURES = 7  # With no new token between them. The pauses add up to about three seconds.
_ENGINE_BACKOFF_S = 0.05  # It doubles with each of those failures.


class Dispatcher:
    def __init__(self, shared: Shared) -> None:
        self._io = shared.node.io
        self._sequencer = shared.sequencer
        self._lifecycle = shared.lifecycle
        self._admission = shared.admission
        self._counters = shared.counters
        self._fleet_state = shared.fleet_state
        self._reachability = shared.reachability
        self._terms = Terms(shared)
        self._offers = Offers(shared)

    def place(self, stream: Stream) -> None:
        """Offers a stream that has no attempt, or arranges for it to ask again."""
        if not self._sequencer.holds(stream) or stream.pending or stream.live:
            return
        now_s = self._io.now_s()
        urgency, due_s = self._terms.of(stream, now_s)
        if stream.accepted:
            self._recover(stream, urgency, due_s, now_s)
        elif self._offers.make(stream, urgency, due_s, now_s):
            stream.waiting.adapter_away_s = None
        else:
            stream.pool.waiting_room.on_no_plan(stream, due_s, now_s)

    def _recover(self, stream: Stream, urgency: Urgency, due_s: float, now_s: float) -> None:
        request = stream.request
        may_start = not stream.rules.may_contradict(stream)
        if not (may_start or stream.hedge):
            self._lifecycle.fail(stream, UNKNOWN_EXTENT)
            return
        if stream.silent_until:
            self._sequencer.restore(stream)
            goes_on = not stream.hedge and stream.rules.continues_at_once(stream)
            if goes_on and not self._take_clients_tokens(stream):
                return
        if not stream.hedge and self.fails_for_its_size(stream):
            return
        if urgency is Urgency.RECOVERY and request.resume and not stream.running.was_granted:
            quota_status = stream.pool.fair_share.quota_status(request.tenant, is_resume=True)
            urgency, due_s = self._terms.of_resume(stream, quota_status, now_s)
            if urgency is not Urgency.RECOVERY:
                self._note_giving_way(stream, quota_status, now_s)
            may_start &= quota_status is not QuotaStatus.FULL
        if not (may_start and self._offers.make(stream, urgency, due_s, now_s)):
            # It may have only one pod to decode on, which is no reason to trust a prefill pod that failed it.
            pods = stream.pool.cluster_state.pods
            decoders = {name for name in stream.avoid if name in pods and pods[name].load.decodes}
            stream.avoid -= decoders or set(stream.avoid)
            pause_s = WAIT_S * min(1.5 ** min(stream.waits, 6), 8)
            stream.waits = min(stream.waits + 1, MAX_COUNTED_WAITS)
            self._recover_later(stream, pause_s)
            if request.residency:
                self._let_go_if_stranded(stream, request.residency, now_s)
        elif request.residency:
            stream.running.stranded_s = inf

    def _let_go_if_stranded(self, stream: Stream, residency: Residency, now_s: float) -> None:
        """Does for a bound stream what `Isolation` does for a model's, since pods elsewhere hide this from that.

        Another scheduler may reach a pod that this one cannot. The older the request, the longer it is held first.
        """
        request, running = stream.request, stream.running
        if stream.pool.availability.has_pods(residency):
            running.stranded_s = inf
            return
        running.stranded_s = min(running.stranded_s, now_s)
        age_s = request.allowed_s - (request.deadline_s - now_s)
        if now_s < running.stranded_s + min(max(age_s / 4, _MIN_STRANDED_S), _MAX_STRANDED_S):
            return
        running.stranded_s = now_s  # It may be one that cannot be let go.
        regions = self._fleet_state.regions
        others = [
            name for name in residency.regions if name != self._io.me.region and regions[name].spec.schedulers
        ]
        if others:
            self._sequencer.api_server.hint(request, self._io.rng.choice(others))
        if self._sequencer.holds(stream):
            self._sequencer.api_server.let_go(request)

    def _note_giving_way(self, stream: Stream, quota_status: QuotaStatus, now_s: float) -> None:
        """Counts from the resume's first try. No other request is to blame for the time before that."""
        running = stream.running
        running.gave_way_s = min(running.gave_way_s, now_s)
        if now_s > running.gave_way_s + _RESUME_WAITS_S:
            held_resumes = stream.pool.fair_share.held_resumes
            held_resumes.note(stream.request.tenant, is_short_of_share=quota_status is QuotaStatus.FULL)

    def fails_for_its_size(self, stream: Stream) -> bool:
        """Ends a request that even an empty pod has no memory for."""
        if failure := size_failure(
            stream, self._sequencer.position(stream), stream.pool.largest_memory_blocks
        ):
            self._lifecycle.fail(stream, failure)
        return failure is not None

    def fails_for_its_length(self, stream: Stream) -> bool:
        """Ends a new request whose reply no pod could make in time."""
        if failure := length_failure(stream):
            self._lifecycle.fail(stream, failure)
        return failure is not None

    def fail_over(self, stream: Stream, blame: str | None) -> None:
        """Gives up whatever the stream has, and tries again. One that was moving goes on where it was."""
        if stream.hedge and stream.is_moving:
            self._lifecycle.return_to_hedge(stream, stream.hedge)
            return
        stream.failovers += stream.accepted
        self._counters.failovers += stream.accepted
        self._lifecycle.abandon(stream)
        stream.pool.replica_holders.recall(stream)
        if blame:
            stream.avoid.add(blame)
        self._retry(stream)

    def _retry(self, stream: Stream) -> None:
        if not stream.accepted:
            stream.pool.waiting_room.retry(stream)
            return
        stream.waits += 1
        if stream.waits < MAX_OFFERS:
            # On the next turn, so that a thousand failovers do not hold up the tokens of other streams.
            self._io.call_at(self._io.now_s(), self.place, stream)
        else:
            self._recover_later(stream, WAIT_S)

    def _recover_later(self, stream: Stream, least_s: float) -> None:
        """The more recoveries wait for a model's pods, the less often each asks. Any of them can use new room."""
        pool, now_s = stream.pool, self._io.now_s()

        def ask_again() -> None:
            pool.waiting_recoveries -= 1
            self.place(stream)

        pool.waiting_recoveries += 1
        backoff_s = WAIT_S * 1.5 ** min(stream.waits - MAX_OFFERS, 10)  # So a crowd slows no newcomer.
        longest_s = min(backoff_s, _MAX_PAUSE_S, _MAX_PAUSE_SHARE * (stream.request.deadline_s - now_s))
        pause_s = max(least_s, min(pool.waiting_recoveries / _RETRIES_PER_S, longest_s))
        self._io.call_at(now_s + pause_s * (0.5 + self._io.rng.random()), ask_again)

    def on_unanswered(self, stream: Stream) -> None:
        """Notes a lost offer. Inside the region that is no sign of a shortage, so it asks again as if on time."""
        pool = stream.pool
        pool.reachability.on_unanswered(stream.route)
        pod = pool.cluster_state.pods.get(stream.route[0])
        if pod and pod.region is pool.cluster_state.local and not stream.accepted:
            stream.waiting.excused_s = min(self._io.now_s() - stream.request.arrived_s, _MAX_EXCUSED_S)

    def seek_quicker(self, stream: Stream, within_s: float, slow_pod: str) -> None:
        """Offers a recovery that has been granted to any other pod that could have it running that soon."""
        now_s = self._io.now_s()
        stream.avoid = {slow_pod}
        self._offers.make(stream, Urgency.RECOVERY, now_s + within_s, now_s)

    def on_migrate(self, sender: str, migrate: Migrate) -> None:
        now_s = self._io.now_s()
        for attempt in migrate.attempts:
            stream = self._sequencer.find(attempt)
            # The first token brings the request's cache hit, which a pod that is handed the stream does not know.
            if stream and stream.live == attempt and self._sequencer.position(stream):
                self._lifecycle.drop_pending(
                    stream
                )  # The pod asks again only if the last try came to nothing.
                stream.avoid = {sender}
                plans = None
                if leaving := stream.pool.cluster_state.pods.get(stream.pods[0]):
                    stream.avoid |= stream.pool.evacuation.pods_closed_to_streams_of(leaving)
                    planner = stream.pool.planner
                    plan = planner.plan_handover if migrate.can_wait else planner.plan_migration
                    plans = partial(plan, leaving=leaving, attempt=attempt)
                self._offers.make(stream, Urgency.MIGRATE, stream.request.deadline_s, now_s, plans)

    def on_granted(self, sender: str, granted: Granted) -> None:
        self._time_answer(sender, granted.attempt)
        stream = self._sequencer.find(granted.attempt)
        if not stream or not stream.pending or stream.pending.attempt != granted.attempt:
            if not stream or stream.live != granted.attempt:
                self._io.send(sender, Cancel(granted.attempt))
            return
        pending = stream.pending
        if granted.prefill_pod and len(pending.plan.route) > 1:
            pending.plan = with_prefill_on(pending.plan, granted.prefill_pod)
        self._lifecycle.go_live(stream, pending, granted.ready_in_s)
        is_new = not stream.accepted
        if is_new:
            self._lifecycle.accept(stream)
        running = stream.running
        placement = placement_of(pending, granted, stream.offers)
        if placement.is_hit_known:
            running.granted_hit = pending.attempt, granted.cached_tokens
        if not running.was_granted:  # A failover or a migration is not its tenant's doing.
            stream.pool.fair_share.note_granted(stream, pending.context_tokens, granted.cached_tokens)
        running.was_granted = True
        if stream.hedge:
            stream.hedge.placement = placement
            stream.hedge.cached_tokens = None
        else:
            self._sequencer.api_server.placed(stream.request, placement, stream.attempt_number)
        if is_new and self._sequencer.holds(stream):
            self._announce_acceptance(stream, pending, placement, sender)

    def _announce_acceptance(
        self, stream: Stream, pending: PendingOffer, placement: Placement, sender: str
    ) -> None:
        cluster_state = stream.pool.cluster_state
        decode = cluster_state.pods.get(sender)
        is_forwarded = bool(decode and decode.region is not cluster_state.local)
        self._admission.retry_debt.note_accepted(stream.request.tenant)
        self._counters.note_accepted(pending.context_tokens, placement, is_forwarded)
        if stream.is_deferred:
            stream.pool.flex.note_accepted(stream, placement, is_forwarded)
        self._sequencer.api_server.accepted(stream.request, stream.slot)

    def on_declined(self, sender: str, declined: Declined) -> None:
        self._time_answer(sender, declined.attempt)
        stream = self._sequencer.find(declined.attempt)
        if not stream:
            return
        pending = stream.pending if stream.pending and stream.pending.attempt == declined.attempt else None
        if declined.failure and (stream.live == declined.attempt or (pending and not stream.live)):
            self._on_engine_failure(stream, declined.pod, declined.failure)
        elif pending:
            self._lifecycle.note_declined(stream)
            self._learn(stream, pending, declined)
            if not stream.live:
                self._retry(stream)
        elif stream.live == declined.attempt:
            self._counters.declines[declined.decline_reason] += 1
            # When a link falls, many transfers are revoked at once. Those that can wait let the others go first.
            if stream.request.flex and stream.live:
                stream.running.yields_until_s = self._io.now_s() + RESUME_YIELDS_S
            # A revoked transfer left whole blocks at the decode pod, which is no worse a choice for it.
            self.fail_over(stream, None if declined.pod == stream.pods[0] else declined.pod)

    def _on_engine_failure(self, stream: Stream, pod: str, failure: EngineFailure) -> None:
        """Passes a permanent failure on. Others are retried a few times, elsewhere if possible, with backoff."""
        self._counters.declines[DeclineReason.BROKEN] += 1
        if (position := self._sequencer.position(stream)) > stream.failed_at_position:
            stream.failed_at_position = position
            stream.engine_failures = 0
        stream.engine_failures += 1
        self._lifecycle.abandon(stream)
        if failure == DIVERGED and self._survives_divergence(stream):
            return
        if failure.is_permanent or stream.engine_failures >= MAX_ENGINE_FAILURES:
            self._lifecycle.fail(stream, failure)
            return
        stream.engine_failure = failure
        stream.failovers += stream.accepted
        self._counters.failovers += stream.accepted
        stream.avoid.add(pod)
        pause_s = _ENGINE_BACKOFF_S * 2 ** (stream.engine_failures - 1) * (0.5 + self._io.rng.random())
        self._io.call_at(self._io.now_s() + pause_s, self.place, stream)

    def _survives_divergence(self, stream: Stream) -> bool:
        """Starts a reply that could not be repeated afresh, or continues it, if either would be exact."""
        if not self._sequencer.api_server.has_sent_tokens(stream.request):
            self._sequencer.start_afresh(stream)
            stream.failed_at_position = stream.engine_failures = 0
            self.fail_over(stream, None)
            return True
        if not (stream.accepted and stream.rules.may_continue(stream, can_wait=True)):
            return False
        stream.running.has_diverged = True
        if self._take_clients_tokens(stream):
            self.fail_over(stream, None)
        return True

    def _take_clients_tokens(self, stream: Stream) -> bool:
        """Lets a resume be continued from the tokens that its client sent back. False if that ended it."""
        if (resume := stream.request.resume) and stream.silent_until:
            self._sequencer.take(stream, 0, resume.tokens, GOES_ON, self._io.now_s())
        return self._sequencer.holds(stream)

    def note_engine_died(self, stream: Stream, pod: str) -> None:
        """Fails a request under which two servers have died in a row, since it is the likely cause."""
        pods = stream.pool.cluster_state.pods
        servers = {name: each.load.model.server for name, each in pods.items() if each.load.model}
        if server := servers.get(pod, 0):  # Its ranks die together.
            stream.avoid.update([name for name, other in servers.items() if other == server])
            if server == stream.dead_server:
                return
        stream.dead_server = server
        position = self._sequencer.position(stream)
        if stream.engine_died_at_position == position:
            self._lifecycle.fail(stream, ENGINE_DIED)
        stream.engine_died_at_position = position

    def _time_answer(self, sender: str, attempt: int) -> None:
        if pod := self._fleet_state.pods.get(sender):
            pod.has_answered = True
            self._reachability.on_answer(sender)
            pod.region.backpressure.note_answer(attempt, self._io.now_s())

    def _learn(self, stream: Stream, pending: PendingOffer, declined: Declined) -> None:
        """Corrects the cluster state from a declined offer, so that other requests do not meet the same answer."""
        self._counters.declines[declined.decline_reason] += 1
        pool = stream.pool
        pod = pool.cluster_state.pods.get(declined.pod)
        if pod and declined.decline_reason is DeclineReason.STALE and pending.urgency is not Urgency.MIGRATE:
            hashes = self._offers.hashes_with(stream.request, self._sequencer.reply(stream))
            if gone := hashes[declined.hit_blocks * HASH_BYTES :]:
                pool.cluster_state.prefix_index.forget(pod.number, gone)
                pool.cluster_state.prefix_index.forget(pod.number + 1, gone)
            return
        stream.avoid.add(declined.pod)
        is_busy = declined.decline_reason in (DeclineReason.PREFILL, DeclineReason.DECODE)
        if is_busy and stream in pool.flex.waiting:  # It must wait, and any pod may have room by then.
            stream.avoid.clear()
        if declined.decline_reason is DeclineReason.BROKEN and not declined.failure:  # Or a connection broke.
            pool.reachability.on_unanswered(tuple([hop.pod for hop in pending.plan.route]))
        if pending.urgency is Urgency.RECOVERY:
            self._note_rival(stream.running, declined)
        if pod and pending.urgency is not Urgency.BEST_EFFORT:
            pod.note_decline(declined.decline_reason)
        if pod and declined.decline_reason is DeclineReason.CPU:
            pool.cluster_state.starved[pod.name] = self._io.now_s()

    def _note_rival(self, running: Running, declined: Declined) -> None:
        """Keeps the quickest quote. A pod with no queue takes any recovery, unless it is told of a quicker pod."""
        now_s = self._io.now_s()
        rival = running.rival
        if rival and (rival.pod == declined.pod or rival.until_s < now_s):
            rival = running.rival = None
        ready_s = now_s + declined.ready_in_s
        is_quote = declined.decline_reason is DeclineReason.PREFILL and declined.ready_in_s > 0
        if is_quote and (rival is None or ready_s < rival.ready_s):
            running.rival = Rival(declined.pod, ready_s, now_s + _RIVAL_LASTS_S)
