"""One prefill for requests that arrive together with the same cold prefix.

The first is the leader. A later one that shares a long run of the leader's blocks, and can afford to wait,
follows it: it takes no lane until the leader is done, and then finds the prefix in the cache.
"""

from lanternfall.engine.kv_events import KEY_SPACING_BLOCKS, KvEventPublisher
from lanternfall.pod.prefill_scheduler import PrefillScheduler
from lanternfall.pod.state import Job
from lanternfall.protocol.request_blocks import BLOCK_TOKENS, HASH_BYTES, reusable_blocks, shared_blocks

_WORTH_WAITING_BLOCKS = 2


class InFlightPrefixes:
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
        can_wait = leader.ready_s <= needed_by_s or leader.task.urgent
        if blocks - hit_blocks < _WORTH_WAITING_BLOCKS or not can_wait:
            return hit_blocks
        self._prefills.hasten(leader.task, max(needed_by_s, leader.ready_s))
        job.leader, job.answer.ready_in_s = leader, max(leader.ready_s - job.offered_s, 0.0)
        leader.followers.append(job)
        job.answer.awaits_prefix = not (job.only_supplies or job.answer.estimated)
        return blocks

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
        """The job has finished or failed. Returns those who were waiting for it."""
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
