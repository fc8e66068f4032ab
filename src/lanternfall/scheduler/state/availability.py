"""Says whether a model has pods to serve with, and whether a lack of them is likely to pass."""

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.request import Request
from lanternfall.protocol.residency import Residency
from lanternfall.scheduler.state.pods import ClusterState

# A scheduler that has just started, or just lost its last pod, may simply not have heard of the others yet.
_AWAIT_NEWS_S = 3.0


class Availability:
    def __init__(self, io: NodeIO, cluster_state: ClusterState) -> None:
        self._io = io
        self._cluster_state = cluster_state
        self._started_s = io.now_s()
        self.had_pods_s = io.now_s()  # When it last knew of a pod in service, or else when it started.

    def has_pods(self, residency: Residency | None = None) -> bool:
        regions = self._cluster_state.regions
        if residency:
            regions = {name: region for name, region in regions.items() if residency.allows(name)}
        return any(pod.up for region in regions.values() for pod in region.decoders)

    def can_serve(self) -> bool:
        """Whether a pod is making progress. One that has all but stopped is no reason for clients to stay."""
        regions = self._cluster_state.regions.values()
        return any(pod.up and not pod.is_crawling for region in regions for pod in region.decoders)

    def have_all_just_closed(self) -> bool:
        """Whether every pod has closed since the regions were last ranked, which `has_pods` does not yet show."""
        regions = self._cluster_state.regions.values()
        return self.has_pods() and not any(pod.usable for region in regions for pod in region.decoders)

    def awaits_news_of_its_regions(self, request: Request) -> bool:
        """The same for a bound request. Word of another region's pods comes later than that of the nearest."""
        is_new = self._io.now_s() < self._started_s + _AWAIT_NEWS_S
        return is_new and not self.has_pods(request.residency)

    def awaits_news(self) -> bool:
        return not self.has_pods() and self._io.now_s() < self.had_pods_s + _AWAIT_NEWS_S

    def awaits_waking_pods(self, request: Request) -> bool:
        """Whether most pods have just woken from one freeze. A region that keeps freezing is not waited for."""
        cluster_state = self._cluster_state
        if not cluster_state.waking or self._io.now_s() > request.arrived_s + _AWAIT_NEWS_S:
            return False
        regions = [region for region in cluster_state.regions.values() if not region.is_starved]
        is_waking = [pod.load.is_waking for region in regions for pod in region.decoders if pod.up]
        return 2 * sum(is_waking) > len(is_waking)

    def is_adapter_away(self, request: Request) -> bool:
        """Whether every pod with the request's adapter is out of service, while others serve."""
        if not (request.adapter and self.has_pods()):
            return False
        pods = self._cluster_state.decoders_with(request.adapter)
        # One that has just come back is in no plan until its region has been ranked again.
        return bool(pods) and not any(pod.usable and pod in pod.region.decoders for pod in pods)
