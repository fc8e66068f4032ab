"""Ours without learned eviction, backing off, the retry throttle or early frames, to measure their worth."""

from functools import partial

from msgspec.structs import replace

from lanternfall.pod.agent import Pod
from lanternfall.protocol.control import Summary
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.admission.policy import Admission
from lanternfall.scheduler.routing.backpressure import RegionBackpressure
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.streams.stream import Stream
from lanternfall_lab.policies.baselines.stock_pods import recency_engine


class _NoBackpressure(RegionBackpressure):
    def pause_s(self, now_s: float) -> float:
        return 0.0


class _Unthrottled(Admission):
    def is_in_debt(self, stream: Stream) -> bool:
        return False


class _UnthrottledScheduler(Scheduler):
    admission_kind = _Unthrottled


def _heedless_scheduler(io: NodeIO, config: ClusterConfig) -> Scheduler:
    scheduler = _UnthrottledScheduler(io, config)
    for pool in scheduler.pools.values():
        for region in pool.cluster_state.regions.values():
            region.backpressure = _NoBackpressure()
    # Keeping away from pods that do not answer in time is backing off too.
    scheduler.reachability.on_unanswered = lambda route: None  # type: ignore[method-assign]
    # So is asking for fewer summaries while they come late.
    sync = scheduler.state_sync
    scheduler.handlers[Summary] = lambda sender, each: sync.on_summary(sender, replace(each, sent_s=None))
    return scheduler


def _pod_without_early_frames(io: NodeIO, config: ClusterConfig) -> Pod:
    pod = Pod(io, config)
    pod.streams.early_frames.add = lambda *_: None  # type: ignore[method-assign]
    return pod


ABLATIONS = {
    "no-early-frames": Cores(pod=_pod_without_early_frames),
    "lru-eviction": Cores(pod=partial(Pod, build_engine=recency_engine)),
    "no-retry-throttle": Cores(scheduler=_UnthrottledScheduler),
    "no-back-off": Cores(scheduler=_heedless_scheduler),
}
