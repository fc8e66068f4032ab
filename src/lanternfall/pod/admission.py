"""Whether a pod takes an offer, and whether its prefill can share another's.

A message is validated first, because a peer's bug must not become a wrong token here. A job is then admitted only
if it can meet its SLO, and finish, without making accepted work late or short of memory. A request whose prefix is
already being prefilled for another waits for that prefill, and does not repeat it.
"""

from dataclasses import dataclass
from math import inf
from typing import Any

from lanternfall.config.abilities import Recovery
from lanternfall.config.cost_model import MAX_CONTEXT_TOKENS
from lanternfall.engine.interface import Engine
from lanternfall.engine.kv_events import KEY_SPACING_BLOCKS, KvEventPublisher
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.pod.state import Job
from lanternfall.pod.tenants import TenantShares
from lanternfall.protocol.serving import (
    BEST_EFFORT_FILL,
    MEMORY_LIMIT,
    DeclineReason,
    Granted,
    Offer,
    Reply,
    Urgency,
    room_tokens_in,
)
from lanternfall.protocol.tokens import (
    BLOCK_TOKENS,
    HASH_BYTES,
    TOKEN_BYTES,
    blocks_for,
    memory_blocks,
    reusable_blocks,
    shared_blocks,
)


def is_well_formed(offer: Offer) -> bool:
    """Whether the offer's lengths, hashes and route agree with each other."""
    hop, length = offer.route[0], offer.context_tokens
    counted_on_blocks = max(offer.first_block, *(each.expected_blocks for each in offer.route))
    if length == 0 or len(offer.hashes) != length // BLOCK_TOKENS * HASH_BYTES:
        return False
    if counted_on_blocks > reusable_blocks(length):
        return False
    if offer.alternates and not (
        offer.reply and not hop.computes and len(offer.route) > 1 and offer.route[1].computes
    ):
        return False
    if not (offer.reply or hop.computes):
        return len(offer.route) == 1
    return (
        not hop.takes_over
        and (hop.computes or len(offer.route) > 1)
        and len(offer.tokens) == (length - offer.first_block * BLOCK_TOKENS) * TOKEN_BYTES
        and _has_tokens_left(offer, b"")
    )


def grant_fits(granted: Granted, offer: Offer) -> bool:
    """Whether the next pod on the route promises what this one asked it for."""
    length = offer.context_tokens
    if granted.ahead and not offer.route[1].takes_over:
        return False
    if offer.route[0].computes:
        return granted.supplies_blocks <= reusable_blocks(length) and not granted.ahead
    return granted.supplies_blocks == blocks_for(length) and _has_tokens_left(offer, granted.ahead)


def _has_tokens_left(offer: Offer, ahead: bytes) -> bool:
    """Whether the reply goes on after those tokens, and ends inside the context window."""
    if (reply := offer.reply) is None:
        return not ahead
    if len(reply.so_far) % TOKEN_BYTES or len(ahead) % TOKEN_BYTES:
        return False
    left_tokens = reply.max_tokens - len(reply.so_far) // TOKEN_BYTES
    return len(ahead) // TOKEN_BYTES < left_tokens <= MAX_CONTEXT_TOKENS - offer.context_tokens


def _known_tokens_left(reply: Reply) -> int:
    """A reply that is regenerated is made again from its start."""
    if reply.recovery is Recovery.REGENERATE:
        return reply.known_tokens
    return reply.known_tokens - len(reply.so_far) // TOKEN_BYTES


OUTPUT_AHEAD_TOKENS = 192  # Memory for a reply is reserved at least this far ahead of it.

DECODE_LIMIT = {
    Urgency.RECOVERY: 1.15,
    Urgency.MIGRATE: 1.02,
    Urgency.NEW: 1.0,
    Urgency.BEST_EFFORT: BEST_EFFORT_FILL,
}
# A conversation that its decode pod prefills against the plan has no KV owner, so it must be cheap to recompute.
_MAX_OWN_PREFILL_S, _MAX_UNKEPT_TOKENS = 0.03, 6000
_OWN_PREFILL_SLACK_SHARE = 0.6
# A waiting prompt holds memory on its decode server too. Long queues of them would make the decode pool grow at
# the expense of prefill, and so make themselves longer. Cheap prompts overtake the queue, and have no such limit.
_MAX_QUEUED_MEMORY, _CHEAP_PREFILL_S = 0.1, 0.6
# A cold prompt meets that limit behind any other, or behind this much work on warm turns. A warm turn meets it much
# later, since one that is declined takes its whole context to another server.
_COLD_QUEUE_S, _WARM_QUEUE_S = 1.5, 8.0
_BEST_EFFORT_WAIT_S = 0.05
# Best-effort work this long leaves a lane free, or short prompts would wait out its chunks.
_LONG_PREFILL_S = 1.0
# A stream stalls while it migrates, and many pods may be sending streams to this one.
_MIGRATION_WAIT_S = 0.2
_RECOVERY_WAIT_S = 1.0  # A longer queue of recoveries than this is better spread over other pods.
_DEADLINE_SHARE = 0.9  # A reply is planned to take this share of its time, since the cost model is not exact.
# Where the deadline is tight, the first token is due after the prefill, with these allowances.
_PREFILL_OVERRUN, _USUAL_START_S, _QUEUED_SLACK_SHARE = 1.25, 0.2, 0.25
_RIVAL_MARGIN = 1.5  # A recovery waits for another pod only if that would be clearly quicker.
_CLAIM_LASTS_S = 2.0  # A recovery that finds no room asks again well within this.


@dataclass(slots=True)
class Claim:
    """A share of a pod that new work must leave free, since a recovery that needs it has been declined."""

    share: float = 0.0
    until_s: float = -inf

    def limit(self, limits: dict[Urgency, float], job: Job) -> float:
        if job.offer.urgency < Urgency.NEW or job.offered_s > self.until_s:
            return limits[job.offer.urgency]
        return min(limits[job.offer.urgency], limits[Urgency.RECOVERY] - self.share)

    def note(self, limits: dict[Urgency, float], job: Job, share: float, *, fits: bool) -> None:
        """The largest claim stands. One that an empty pod could not meet would only keep it idle."""
        is_largest = share >= self.share or job.offered_s > self.until_s
        if is_largest and (fits or job.offer.may_claim_room) and share <= limits[Urgency.RECOVERY]:
            self.share, self.until_s = share, -inf if fits else job.offered_s + _CLAIM_LASTS_S


class Admission:
    """Whether a pod takes a job. New work leaves headroom, which is what recovery runs on."""

    def __init__(self, engine: Engine[Any], prefills: PrefillScheduler, tenants: TenantShares) -> None:
        self.engine, self.prefills, self._tenants = engine, prefills, tenants
        # When the fabric will have brought the streams that are migrating here.
        self._migrations_land_s = 0.0
        self._recoveries_wait_until_s = -inf  # One was declined for want of a lane, and will ask again.
        self._memory_claim, self._decode_claim = Claim(), Claim()

    def reason_to_decline(self, job: Job, decode_load_s: float, *, receives: bool) -> DeclineReason | None:
        """Checks lanes, and then reserves memory. Memory comes last, since making room evicts blocks."""
        offer, sequence = job.offer, job.sequence
        end_tokens = sequence.cached_blocks * BLOCK_TOKENS if job.only_supplies else offer.context_tokens
        if offer.urgency >= Urgency.NEW and not job.only_supplies and self._is_recovering(job.offered_s):
            return DeclineReason.PREFILL
        step_s = inf
        if offer.reply:
            end_tokens += self._tokens_to_reserve(offer, offer.reply)
            if offer.urgency is not Urgency.RECOVERY:
                step_s = self._step_for_deadline_s(job, offer.reply)
            if not self._can_step_in(step_s, decode_load_s, job.tenant):
                if offer.urgency >= Urgency.NEW:
                    return DeclineReason.DECODE
                step_s = inf  # It has been accepted, so it takes its chance.
            if not self.can_decode(job, decode_load_s):
                return DeclineReason.DECODE
        is_migration = offer.urgency is Urgency.MIGRATE and offer.reply is not None and receives
        if is_migration and self._migrations_land_s > job.offered_s + _MIGRATION_WAIT_S:
            return DeclineReason.DECODE
        if sequence.host_blocks:
            load_s = self.engine.profile.host_load_s(sequence.host_blocks * BLOCK_TOKENS)
            job.answer.ready_in_s = max(job.answer.ready_in_s, load_s)
        if job.task and not self.can_prefill(job):
            if job.task.urgent and offer.may_claim_room:
                self._recoveries_wait_until_s = job.offered_s + _RECOVERY_WAIT_S
            return DeclineReason.PREFILL
        # Blocks that a recovery is still computing may come too late, and a source may have no task to show it.
        if job.leader and not job.task and offer.urgency >= Urgency.NEW and job.ready_s > job.due_s:
            return DeclineReason.PREFILL
        limit = 1.0 if job.only_supplies else self._memory_claim.limit(MEMORY_LIMIT, job)
        if _leaves_room(offer):
            kept = self._tenants.kept_from(job.tenant, self.engine.occupancy().held)
            limit = min(limit, MEMORY_LIMIT[Urgency.NEW] - kept)
        if self._would_wait_on_a_server(job):
            limit = min(limit, _MAX_QUEUED_MEMORY)
        fits = self.engine.reserve(sequence, blocks_for(end_tokens), limit, receives=receives)
        if offer.urgency is Urgency.RECOVERY:
            self._memory_claim.note(MEMORY_LIMIT, job, self._memory_share(end_tokens, fits=fits), fits=fits)
        if not fits:
            return DeclineReason.MEMORY
        self.prefills.promise_step(sequence, step_s, job.tenant)
        if job.tenant:
            self._tenants.add(sequence, job.tenant, end_tokens)
        self.prefills.note_memory_taken(
            end_tokens - (sequence.cached_blocks - sequence.host_blocks) * BLOCK_TOKENS
        )
        if is_migration:
            profile = self.engine.profile
            transfer_s = offer.context_tokens * profile.kv_bytes_per_token / profile.fabric_bytes_per_s
            self._migrations_land_s = max(self._migrations_land_s, job.offered_s) + transfer_s
        return None

    def make_up_for_lost_time(self, job: Job) -> None:
        """Promises a recovery the steps that it needs, now that it decodes. Sooner, they would slow its prefill."""
        offer, prefills, reply = job.offer, self.prefills, job.offer.reply
        if offer.urgency is not Urgency.RECOVERY or reply is None or reply.give_up_in_s is None:
            return
        left_s = (
            job.offered_s + reply.give_up_in_s - prefills.io.now_s() - prefills.objectives.delivery_interval_s
        )
        left_tokens = max(_known_tokens_left(reply), 1)
        if left_s / left_tokens >= (alone_step_s := self._alone_step_s(offer, left_tokens)):
            step_s = max(_DEADLINE_SHARE * left_s / left_tokens, alone_step_s)
            prefills.promise_step(job.sequence, step_s, job.tenant)

    def _alone_step_s(self, offer: Offer, left_tokens: int) -> float:
        step_s = self.engine.profile.step_s(1, offer.context_tokens + left_tokens / 2)
        return min(self.prefills.slowdown, 1.0) * step_s

    def _is_recovering(self, now_s: float) -> bool:
        """Whether its only lane is wanted by recoveries. Even a new stream would take most of that from them."""
        tasks = self.prefills.queue.tasks
        is_wanted = now_s < self._recoveries_wait_until_s or (bool(tasks) and tasks[0].urgent)
        return is_wanted and self.prefills.profile.lanes == 1

    def _memory_share(self, tokens: int, *, fits: bool) -> float:
        """A real engine may have less memory than its profile, or reserve more than it is asked to."""
        share, limit = (
            blocks_for(tokens) / max(memory_blocks(self.engine.profile), 1),
            MEMORY_LIMIT[Urgency.RECOVERY],
        )
        free = limit - self.engine.occupancy().held
        return share if fits or share > free or free >= limit else min(2 * free, limit)

    def _tokens_to_reserve(self, offer: Offer, reply: Reply) -> int:
        """All of the reply that is known to come. Beyond that it is a guess, which an empty pod can always meet."""
        made_tokens = len(reply.so_far) // TOKEN_BYTES
        choices = reply.sampling.choices if reply.sampling else 1
        room_tokens = room_tokens_in(memory_blocks(self.engine.profile), offer.urgency) - offer.context_tokens
        guess_tokens = min(max(reply.expected_tokens - made_tokens, OUTPUT_AHEAD_TOKENS), room_tokens)
        known_tokens = (
            reply.known_tokens // max(choices, 1) - made_tokens
        )  # Choices are made one after another.
        return min(max(known_tokens, guess_tokens, 1), reply.max_tokens - made_tokens)

    def _step_for_deadline_s(self, job: Job, reply: Reply) -> float:
        """How quick the steps must be for a reply of known length to end in time, or 0 if it is too late.

        It is infinite if the TPOT SLO will do, or if the reply never could have been on time. A prefill that is
        due too late for the deadline is brought forward.
        """
        offer, prefills, profile = job.offer, self.prefills, self.engine.profile
        left_tokens = _known_tokens_left(reply)
        if reply.give_up_in_s is None or left_tokens <= 1:
            return inf
        left_s = reply.give_up_in_s - prefills.objectives.delivery_interval_s
        due_s = offer.due_in_s if offer.urgency >= Urgency.NEW else min(offer.due_in_s, left_s)
        if _DEADLINE_SHARE * (left_s - due_s) >= left_tokens * prefills.objectives.step_target_s:
            return inf
        cached_tokens = max(job.answer.cached_tokens, offer.first_block * BLOCK_TOKENS)
        speed = min(prefills.slowdown, 1.0)
        prefill_s = speed * profile.prefill_s(offer.context_tokens - cached_tokens, cached_tokens)
        alone_step_s = self._alone_step_s(offer, left_tokens)
        slack_s = left_s - prefill_s - left_tokens * alone_step_s
        if slack_s < 0:
            return 0.0 if slack_s + reply.waited_s > _USUAL_START_S else inf
        starts_s = min(due_s, _PREFILL_OVERRUN * prefill_s + _USUAL_START_S + _QUEUED_SLACK_SHARE * slack_s)
        if offer.urgency >= Urgency.NEW:
            job.bring_forward(offer.due_in_s - starts_s)
        return max(_DEADLINE_SHARE * (left_s - starts_s) / left_tokens, alone_step_s)

    def _can_step_in(self, step_s: float, load_s: float, tenant: str) -> bool:
        """Whether steps can be that quick with one more stream, and still leave time for the queued prefills."""
        prefills = self.prefills
        if step_s >= prefills.step_target_s or not step_s:
            return step_s > 0
        if prefills.is_empty:
            return True
        with prefills.trying_step(step_s, tenant):
            has_lane = prefills.prefill_lanes(load_s) > 0 or not prefills.queue.tasks
            leaves_time = has_lane or (prefills.profile.lanes == 1 and prefills.stays_on_time(load_s))
            return leaves_time and prefills.keeps_promised_steps(load_s, tenant)

    def _would_wait_on_a_server(self, job: Job) -> bool:
        is_new_prefill = job.offer.urgency >= Urgency.NEW and not (job.offer.reply or job.only_supplies)
        if not (is_new_prefill and job.task and self.prefills.profile.lanes == 1):
            return False
        if job.task.early_s:
            return self.prefills.queued_s() > _WARM_QUEUE_S
        is_behind_cold = any(not (task.early_s or task.exports) for task in self.prefills.queue.tasks)
        would_wait = is_behind_cold or self.prefills.queued_s() > _COLD_QUEUE_S
        return would_wait and job.task.work_s >= _CHEAP_PREFILL_S

    def has_time_to_prefill(self, job: Job) -> bool:
        """Whether a decode pod should compute a request's few new tokens itself, though the plan says otherwise.

        Only it knows what its streams have brought into its cache, and how much of each step is spare. That time
        would go unused, while on a prefill pod a short prompt with little slack cuts an iteration short.
        """
        offer, cached_tokens = job.offer, job.sequence.cached_blocks * BLOCK_TOKENS
        if offer.urgency is not Urgency.NEW or offer.context_tokens > _MAX_UNKEPT_TOKENS:
            return False
        work_s = self.prefills.profile.work_s(offer.context_tokens - cached_tokens, cached_tokens)
        is_small = work_s < _MAX_OWN_PREFILL_S and job.sequence.cached_blocks >= offer.first_block
        return is_small and self.prefills.spare_time_for_s(work_s) < offer.due_in_s * _OWN_PREFILL_SLACK_SHARE

    def can_decode(self, job: Job, load_s: float) -> bool:
        prefills, urgency = self.prefills, job.offer.urgency
        limit = self._decode_claim.limit(DECODE_LIMIT, job)
        if _leaves_room(job.offer):
            lanes = prefills.profile.lanes
            prefill_lane = 1 / lanes if lanes > 1 else 0.0  # Without one, a rack can start no stream on time.
            kept = self._tenants.kept_from(job.tenant, prefills.decode_fill(), prefill_lane)
            limit = min(limit, DECODE_LIMIT[Urgency.NEW] - kept)
        if urgency in (Urgency.RECOVERY, Urgency.BEST_EFFORT):  # Late tokens are better than none.
            has_room = prefills.nominal_fill(load_s) <= limit
        else:
            has_room = not prefills.too_slow and prefills.decode_fill(load_s) <= limit
        if urgency is Urgency.RECOVERY:
            share = prefills.nominal_fill(load_s) - prefills.nominal_fill(0.0)
            self._decode_claim.note(DECODE_LIMIT, job, round(share, 6), fits=has_room)
            return has_room
        # Recoveries may fill the queue for long, and meanwhile this stream would halve another server's prefill.
        may_delay = urgency is Urgency.MIGRATE and self._is_recovering(job.offered_s)
        has_room = has_room and (may_delay or prefills.stays_on_time(load_s))
        return has_room and prefills.keeps_promised_steps(load_s, job.tenant)

    def can_prefill(self, job: Job) -> bool:
        """Whether the job's prefill fits the queue. Also notes on the job when it would be ready."""
        task, prefills, now_s = job.task, self.prefills, job.offered_s
        assert task is not None
        finish_s, others_on_time = prefills.quote(task)
        alone_s = prefills.alone_s(task)
        queue_s = finish_s - now_s - alone_s
        finish_s = max(finish_s, job.ready_s + alone_s)
        job.answer.ready_in_s = finish_s - now_s
        if task.urgent:
            # Another pod might have to compute the cached part too.
            saved_s = prefills.profile.work_s(task.done_tokens, 0)
            # All that is queued may be waiting for prefixes, and this one could use the lane meanwhile.
            is_idle = not (prefills.running or any(each.ready for each in prefills.queue.tasks))
            starts_now = is_idle and job.sequence.cached_blocks * BLOCK_TOKENS >= task.done_tokens
            return (starts_now or queue_s <= _RECOVERY_WAIT_S + saved_s) and not _is_beaten(job, finish_s)
        if prefills.would_break_own_promise(task, job.tenant):
            return False
        lanes = prefills.prefill_lanes()
        is_in_the_way = prefills.queued_s() / max(lanes, 1) > _BEST_EFFORT_WAIT_S or (
            task.work_s > _LONG_PREFILL_S and 1 < lanes <= len(prefills.queue.tasks) + 1
        )
        if job.offer.urgency is Urgency.BEST_EFFORT and is_in_the_way and not job.only_supplies:
            return False
        # With one lane it is memory that bounds the queue.
        max_queue_s = prefills.objectives.max_queue_s(task.due_s - now_s - alone_s, task.work_s)
        if prefills.profile.lanes > 1 and queue_s > max_queue_s:
            return False
        kept_s = prefills.kept_slack_s(task) if job.offer.urgency >= Urgency.NEW else 0.0
        return others_on_time and finish_s + kept_s <= task.due_s


def _leaves_room(offer: Offer) -> bool:
    """Whether it is a new stream that must leave room for other tenants."""
    reply = offer.reply
    return bool(reply and reply.tenant and reply.leaves_room) and offer.urgency >= Urgency.NEW


def _is_beaten(job: Job, ready_s: float) -> bool:
    """Whether its scheduler knows of a pod that would recover it clearly sooner than that."""
    rival_s = job.offer.rival_in_s
    return rival_s is not None and ready_s - job.offered_s > _RIVAL_MARGIN * rival_s + _RECOVERY_WAIT_S


_WORTH_WAITING_BLOCKS = 2


class InFlightPrefixes:
    """One prefill for requests that arrive together with the same cold prefix.

    The first is the leader. A later one that shares a long run of the leader's blocks, and can afford to wait,
    follows it: it takes no lane until the leader is done, and then finds the prefix in the cache.
    """

    def __init__(self, prefills: PrefillScheduler, kv_publisher: KvEventPublisher) -> None:
        self._prefills, self._kv_publisher = prefills, kv_publisher
        self._leaders: dict[bytes, Job] = {}  # By the first hash that each is bringing in.

    def follow(self, job: Job) -> int:
        """How many blocks the job will find cached, counting a leader's if it can follow one."""
        offer, hit_blocks = job.offer, job.sequence.cached_blocks
        leader = self._leaders.get(_next_hash(job))
        if leader is None or leader.task is None:
            return hit_blocks
        blocks = min(shared_blocks(leader.offer.hashes, offer.hashes), reusable_blocks(offer.context_tokens))
        cached_tokens = blocks * BLOCK_TOKENS
        own_s = self._prefills.profile.prefill_s(offer.context_tokens - cached_tokens, cached_tokens)
        needed_by_s = job.due_s - (own_s if offer.route[0].computes else 0.0)
        # Its own prefill would take as long as the leader's, so a recovery waits even if that makes it late.
        can_wait = leader.ready_s <= needed_by_s or (
            leader.task.urgent and not self._has_quicker_way(job, leader)
        )
        # One whose own prefix is overdue may be waiting for a link that has been cut.
        is_stuck = leader.upstream is not None and job.offered_s > leader.ready_s
        if blocks - hit_blocks < _WORTH_WAITING_BLOCKS or not can_wait or is_stuck:
            return hit_blocks
        self._prefills.hasten(leader.task, max(needed_by_s, leader.ready_s))
        if offer.urgency is Urgency.RECOVERY:
            self._prefills.promote(leader.task, job.needed_s)
        job.leader, job.answer.ready_in_s = leader, max(leader.ready_s - job.offered_s, 0.0)
        leader.followers.append(job)
        job.answer.awaits_prefix = not (job.only_supplies or job.answer.estimated)
        return blocks

    def _has_quicker_way(self, job: Job, leader: Job) -> bool:
        """The prefills may be on different pods: a source computes nothing, and a leader may be fetching."""
        if job.only_supplies and self._prefills.too_slow:
            return True
        return (job.only_supplies or leader.upstream is not None) and _is_beaten(job, leader.ready_s)

    def lead(self, job: Job) -> None:
        first_hash, hit_blocks = _next_hash(job), job.sequence.cached_blocks
        if job.leader or not first_hash or first_hash in self._leaders:
            return
        self._leaders[first_hash], job.leads_from = job, first_hash
        coming = job.offer.hashes[hit_blocks * HASH_BYTES :]
        if len(coming) >= 2 * KEY_SPACING_BLOCKS * HASH_BYTES:
            job.pending_blocks = self._kv_publisher.keys_in(coming, hit_blocks)
            self._kv_publisher.publish_pending(job.pending_blocks, job.subscribers)

    def advance(self, job: Job) -> None:
        """A stock engine caches each chunk, so later requests will find more, and look for a leader there."""
        if job.leads_from and (next_hash := _next_hash(job)) and next_hash not in self._leaders:
            self._leaders[next_hash], job.leads_from = self._leaders.pop(job.leads_from), next_hash

    def step_down(self, job: Job) -> list[Job]:
        """Ends the lead of a job that has finished or failed. Returns the jobs that were waiting for it."""
        if not job.leads_from:
            return []
        del self._leaders[job.leads_from]
        if job.pending_blocks:
            self._kv_publisher.retract(job.pending_blocks, job.subscribers)
        followers, job.followers, job.leads_from = job.followers, [], b""
        for follower in followers:
            follower.leader = None
        return followers

    def unfollow(self, job: Job) -> None:
        if job.leader:
            job.leader.followers.remove(job)
            job.leader = None


def _next_hash(job: Job) -> bytes:
    at = job.sequence.cached_blocks * HASH_BYTES
    return job.offer.hashes[at : at + HASH_BYTES]
