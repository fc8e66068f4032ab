"""Whether a pod takes a job. New work leaves headroom, which is what recovery runs on."""

from lanternfall.model.blocks import blocks_for
from lanternfall.model.messages.serving import Shortage, Urgency
from lanternfall.pod.job import Job
from lanternfall.pod.lanes import Lanes
from lanternfall.pod.memory import Memory

OUTPUT_AHEAD_TOKENS = 192  # Memory for a reply is reserved this far ahead of it.

_MEMORY_LIMIT = {Urgency.RECOVERY: 0.985, Urgency.MOVE: 0.97, Urgency.NEW: 0.95, Urgency.THRIFTY: 0.88}
DECODE_LIMIT = {Urgency.RECOVERY: 1.15, Urgency.MOVE: 1.0, Urgency.NEW: 0.97, Urgency.THRIFTY: 0.88}
_THRIFTY_WAIT_S = 0.05
_RECOVERY_WAIT_S = 1.0  # A longer line of recoveries than this is better spread over other pods.


class Admission:
    def __init__(self, memory: Memory, lanes: Lanes) -> None:
        self.memory, self.lanes = memory, lanes

    def shortage(self, job: Job) -> Shortage | None:
        """Checks lanes, then takes memory: last, since making room evicts."""
        offer = job.offer
        end_tokens = offer.context_tokens
        if offer.reply:
            left_tokens = offer.reply.max_tokens - len(offer.reply.so_far) // 4
            end_tokens += min(left_tokens, OUTPUT_AHEAD_TOKENS)
            if not self.can_decode(job):
                return Shortage.DECODE
        if job.task and not self.can_prefill(job):
            return Shortage.PREFILL
        limit = _MEMORY_LIMIT[offer.urgency]
        if not self.memory.reserve_to(job.hold, blocks_for(end_tokens), job.offered_s, limit):
            return Shortage.MEMORY
        return None

    def can_decode(self, job: Job) -> bool:
        lanes, urgency = self.lanes, job.offer.urgency
        if urgency in (Urgency.RECOVERY, Urgency.THRIFTY):  # Late tokens are better than none.
            return lanes.nominal_fill(job.decode_load_s) <= DECODE_LIMIT[urgency]
        if lanes.too_slow or lanes.decode_fill(job.decode_load_s) > DECODE_LIMIT[urgency]:
            return False
        # It must not take the last lane from prefills that were promised one.
        return not (lanes.queue.tasks and lanes.prefill_lanes(job.decode_load_s) == 0 < lanes.prefill_lanes())

    def can_prefill(self, job: Job) -> bool:
        """Also notes on the job when it would be ready."""
        task, now_s = job.task, job.offered_s
        assert task is not None
        finish_s, others_on_time = self.lanes.quote(task)
        alone_s = self.lanes.alone_s(task)
        finish_s = max(finish_s, job.ready_s + alone_s)
        job.answer.ready_in_s = finish_s - now_s
        if task.urgent:
            return finish_s - now_s - alone_s <= _RECOVERY_WAIT_S
        if job.offer.urgency is Urgency.THRIFTY:
            lanes = max(self.lanes.prefill_lanes(), 1)
            if self.lanes.queue.work_s / lanes > _THRIFTY_WAIT_S:
                return False
        return others_on_time and finish_s <= task.due_s
