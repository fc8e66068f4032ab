"""Pods as the published systems run them: our engine and cost model, with a stock server's policies.

A stock server evicts the least recently used block, prefills in order of arrival and knows no deadlines. It
turns work away only when memory, its decode batch or its waiting queue is full, and the router then retries. A rule
may also have it refuse what its queue would make late, which is Mooncake's admission with no stale estimate.
Batches are cut by our agent, which ends one early rather than make a prefill late. A stock server would not.
"""

import math
from functools import cache, partial

from lanternfall.config.objectives import Objectives
from lanternfall.engine.kv_events import KvEventPublisher
from lanternfall.engine.simulated.kinds import RackEngine, simulated_engine
from lanternfall.engine.simulated.prefix_cache import EvictionPolicy
from lanternfall.pod.admission import Admission
from lanternfall.pod.agent import Pod
from lanternfall.pod.prefill import PrefillScheduler
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue
from lanternfall.pod.state import Job
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall_lab.policies.baselines.exact_index import EveryBlock
from lanternfall_lab.policies.baselines.rules import Rule

_LOW_PRIORITY = 1e12  # Added to a rank.


class FirstCome(PrefillQueue):
    _arrivals = 0

    def work_s(self, lanes: int, after_s: float = float("-inf")) -> float:
        """Ranks are not times here, so what can be deferred is what has a low priority."""
        return super().work_s(lanes, _LOW_PRIORITY if math.isfinite(after_s) else after_s)

    def order_of(self, task: Prefill, lead_s: float) -> float:
        """A prefill keeps its place from chunk to chunk.

        Recoveries go first here too. So do exports of a cached prefix, which in Mooncake never wait for a GPU.
        """
        self._arrivals += 1
        goes_first = task.urgent or task.end_tokens - task.done_tokens == 1
        return task.rank_s or self._arrivals - (1e12 if goes_first else 0.0)


class TakingTurns(FirstCome):
    """vLLM's concurrent partial prefills: after each chunk, a long prompt lets those that are waiting go."""

    def add(self, task: Prefill, lead_s: float) -> None:
        task.rank_s = 0.0
        super().add(task, lead_s)


class _RecencyRack(RackEngine):
    eviction_kind = EvictionPolicy


recency_engine = partial(simulated_engine, rack=_RecencyRack)


def _overtaken_s(prefills: PrefillScheduler, task: Prefill, chunk_s: float) -> float:
    """The queued work that will still be left when a task that takes turns with it has finished."""
    turns_s = math.ceil(task.work_s / chunk_s) * chunk_s
    left_s = sum([max(other.work_s - turns_s, 0.0) for other in prefills.queue.tasks])
    return left_s * (1 + prefills.profile.prefill_a_ms / 1000 / chunk_s)


@cache
def stock_pod(rule: Rule, objectives: Objectives) -> type[Pod]:
    class QueueBound(Admission):
        def has_time_to_prefill(self, job: Job) -> bool:
            return False  # The router decides that, by `local_tokens`.

        def can_prefill(self, job: Job) -> bool:
            assert job.task is not None
            ttft_s = objectives.ttft_s(self.prefills.profile, job.offer.context_tokens)
            can_wait = rule.flex_last and not job.task.urgent and job.offer.due_in_s > ttft_s
            if can_wait:
                job.task.rank_s = _LOW_PRIORITY + job.offered_s
            super().can_prefill(job)  # For its quote alone.
            wait_s = job.answer.ready_in_s - self.prefills.alone_s(job.task)
            if rule.takes_turns and self.prefills.profile.lanes == 1:
                job.answer.ready_in_s -= _overtaken_s(self.prefills, job.task, rule.chunk_s)
            if rule.refuses_late and not job.task.urgent and job.ready_s > job.task.due_s:
                return False
            saved_s = self.prefills.profile.work_s(job.task.done_tokens, 0)
            return bool(job.task.urgent or can_wait) or wait_s <= rule.refuse_wait_s + rule.patience * saved_s

    class FixedChunks(PrefillScheduler):
        def _chunk_s(self, lanes: int) -> float:
            is_prefill_server = self.profile.lanes == 1 and not self.promised_s
            return rule.chunk_s if is_prefill_server else super()._chunk_s(lanes)

    class StockPod(Pod):
        admission_kind, prefill_scheduler_kind = QueueBound, FixedChunks
        queue_kind = TakingTurns if rule.takes_turns else FirstCome
        kv_publisher_kind = EveryBlock if rule.every_block else KvEventPublisher

        def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
            super().__init__(io, config, recency_engine)

    return StockPod
