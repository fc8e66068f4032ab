"""Ours without triage, learned eviction or backing off from a jam, to measure what each is worth."""

from functools import partial

from lanternfall.model.node import Charter, Port
from lanternfall.pod.core import Pod
from lanternfall.pod.retention import Retention
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler
from lanternfall.scheduler.planner import JointPlanner
from lanternfall.scheduler.road import Road
from lanternfall.scheduler.triage import Triage


class _NoTriage(Triage):
    def turns_away(self, prompt_tokens: int, prefill_s: float, occupancy: float, idle: float) -> bool:
        return False


class _NoTriagePlanner(JointPlanner):
    triage_kind = _NoTriage


class _RecencyPod(Pod):
    retention_kind = Retention


class _OpenRoad(Road):
    def pause_s(self, now_s: float) -> float:
        return 0.0


def _heedless_scheduler(port: Port, charter: Charter) -> Scheduler:
    scheduler = Scheduler(port, charter)
    for region in scheduler.view.regions.values():
        region.road = _OpenRoad()
    return scheduler


OMISSIONS = {
    "no-triage": Cores(scheduler=partial(Scheduler, planner=_NoTriagePlanner)),
    "lru-eviction": Cores(pod=_RecencyPod),
    "no-back-off": Cores(scheduler=_heedless_scheduler),
}
