"""Ours without learned eviction, backing off, the retry throttle or early frames, to measure their worth."""

from functools import partial

from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import Charter, Port
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.backpressure import Road
from lanternfall.scheduler.dispatcher import Placer
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.stream import Stream
from lanternfall_lab.policies.baselines.stock_pods import recency_engine


class _OpenRoad(Road):
    def pause_s(self, now_s: float) -> float:
        return 0.0


class _UnthrottledPlacer(Placer):
    def _is_throttled(self, stream: Stream) -> bool:
        return False

    _is_in_debt = _is_throttled


class _UnthrottledScheduler(Scheduler):
    placer_kind = _UnthrottledPlacer


def _heedless_scheduler(port: Port, charter: Charter) -> Scheduler:
    scheduler = _UnthrottledScheduler(port, charter)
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
    "no-retry-throttle": Cores(scheduler=_UnthrottledScheduler),
    "no-back-off": Cores(scheduler=_heedless_scheduler),
}
