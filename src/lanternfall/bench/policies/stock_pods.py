"""Pods as the published systems run them: our engine and cost model, with a stock server's policies.

A stock server evicts the least recently used block, prefills in order of arrival and knows no deadlines. It
turns work away only when memory, its decode batch or its waiting queue is full, and the router then retries.
"""

from lanternfall.bench.policies.exact_index import EveryBlock
from lanternfall.bench.policies.rules import Rule
from lanternfall.model.cost import STEP_TARGET_S
from lanternfall.pod.admission import Admission
from lanternfall.pod.announcer import Announcer
from lanternfall.pod.core import Pod
from lanternfall.pod.job import Job
from lanternfall.pod.lanes import Lanes
from lanternfall.pod.prefill_queue import Prefill, PrefillQueue
from lanternfall.pod.retention import Retention


class FirstCome(PrefillQueue):
    _arrivals = 0

    def order_of(self, task: Prefill, duration_s: float) -> float:
        """A prefill keeps its place from chunk to chunk. Recoveries go first here too."""
        self._arrivals += 1
        return task.start_by_s or self._arrivals - (1e12 if task.urgent else 0.0)


class TakingTurns(FirstCome):
    """vLLM's concurrent partial prefills: after each chunk, a long prompt lets those that are waiting go."""

    def add(self, task: Prefill, duration_s: float) -> None:
        task.start_by_s = 0.0
        super().add(task, duration_s)


class MixedLanes(Lanes):
    """Streams stay spread over all lanes, and each chunk of prefill joins a decode step, as in vLLM.

    It is the kindest reading of that: streams share the slow steps evenly, and a chunk waits if it would put
    them behind.
    """

    chunk_s = 0.16  # About 2,048 tokens. A longer step would break the limit on gaps.

    def prefill_lanes(self, extra_decode_s: float = 0.0) -> int:
        plain_s = self._plain_step_s(self.promised_s + extra_decode_s)
        spare = (1 / plain_s - self.pace / STEP_TARGET_S) / (1 / plain_s - 1 / (plain_s + self.chunk_s))
        return max(int(self.profile.lanes * spare), 1)

    def _dispatch(self) -> None:
        self.steps()
        while self._start_chunk():
            pass
        self.step_s = self._modelled_step_s() * self._slowdown

    def _start_chunk(self) -> bool:
        tasks: list[Prefill] = []
        work_s, plain_s, lanes = 0.0, self._plain_step_s(), self.profile.lanes
        for task in self.queue.tasks:
            if not task.running and work_s < self.chunk_s:
                tasks.append(task)
                work_s += task.work_s
        if not tasks or len(self.running) == lanes:
            return False
        steps_per_s = self._steps_per_s() - 1 / plain_s + 1 / (plain_s + min(work_s, self.chunk_s))
        if self.running and self.streams and steps_per_s / self.pace < lanes / STEP_TARGET_S:
            return False
        work_s = 0.0
        for task in tasks:
            work_s += self._cut_chunk(task, self.chunk_s - work_s)
        self._run(tasks, plain_s + work_s)
        return True

    def _plain_step_s(self, extra_s: float = 0.0) -> float:
        return self.profile.decode_d_ms / 1000 + (self._load_s + extra_s) / self.profile.lanes

    def _steps_per_s(self) -> float:
        """Summed over the lanes."""
        plain_lanes = self.profile.lanes - len(self.running)
        return plain_lanes / self._plain_step_s() + sum([1 / step.modelled_s for step in self.running])

    def _modelled_step_s(self) -> float:
        return self.profile.lanes / self._steps_per_s()

    def _terms(self, lanes: int) -> tuple[float, float]:
        plain_s = self._plain_step_s()
        return plain_s * self.pace, (1 + plain_s / self.chunk_s) * self.pace


def stock_pod(rule: Rule) -> type[Pod]:
    class QueueBound(Admission):
        def can_prefill(self, job: Job) -> bool:
            assert job.task is not None
            super().can_prefill(job)  # For its quote alone.
            wait_s = job.answer.ready_in_s - self.lanes.alone_s(job.task)
            saved_s = self.lanes.profile.work_s(job.task.done_tokens, 0)
            return job.task.urgent or wait_s <= rule.refuse_wait_s + rule.patience * saved_s

    class StockPod(Pod):
        retention_kind, admission_kind = Retention, QueueBound
        queue_kind = TakingTurns if rule.takes_turns else FirstCome
        announcer_kind = EveryBlock if rule.every_block else Announcer
        lanes_kind = MixedLanes if rule.mixed_steps else Lanes

    return StockPod
