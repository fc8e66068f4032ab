"""Ours without learned eviction, backing off from a jam or early frames, to measure what each is worth."""

from functools import partial

from lanternfall.bench.policies.stock_pods import recency_engine
from lanternfall.model.node import Charter, Port
from lanternfall.pod.core import Pod
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.core import Scheduler
from lanternfall.scheduler.road import Road


class _OpenRoad(Road):
    def pause_s(self, now_s: float) -> float:
        return 0.0


def _heedless_scheduler(port: Port, charter: Charter) -> Scheduler:
    scheduler = Scheduler(port, charter)
    for region in scheduler.view.regions.values():
        region.road = _OpenRoad()
    return scheduler


def _pod_without_early_frames(port: Port, charter: Charter) -> Pod:
    pod = Pod(port, charter)
    pod.streams.early_frames.add = lambda stream: None  # type: ignore[method-assign]
    return pod


OMISSIONS = {
    "no-early-frames": Cores(pod=_pod_without_early_frames),
    "lru-eviction": Cores(pod=partial(Pod, build_engine=recency_engine)),
    "no-back-off": Cores(scheduler=_heedless_scheduler),
}
