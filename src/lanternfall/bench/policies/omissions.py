"""Ours without triage, and ours without learned eviction, to measure what each is worth."""

from functools import partial

from lanternfall.pod.core import Pod
from lanternfall.pod.retention import Retention
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler
from lanternfall.scheduler.planner import JointPlanner
from lanternfall.scheduler.triage import Triage


class _NoTriage(Triage):
    def turns_away(self, prompt_tokens: int, prefill_s: float, occupancy: float, idle: float) -> bool:
        return False


class _NoTriagePlanner(JointPlanner):
    triage_kind = _NoTriage


class _RecencyPod(Pod):
    retention_kind = Retention


OMISSIONS = {
    "no-triage": Cores(scheduler=partial(Scheduler, planner=_NoTriagePlanner)),
    "lru-eviction": Cores(pod=_RecencyPod),
}
