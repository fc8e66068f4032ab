"""Makes a tenant's new requests give way to its waiting resumes, where they compete.

A resume that waits for room competes only with requests that would go to the same pods. One that waits because its
tenant has too many streams competes with all of that tenant's requests, since its share is of the whole fleet.
"""

from collections.abc import Callable
from math import inf
from operator import attrgetter

from lanternfall.protocol.tenants import Usage
from lanternfall.scheduler.state.pods import ClusterState

_LASTS_S = 1.5  # From one report to the next.


class HeldResumes:
    def __init__(self, now_s: Callable[[], float], cluster_state: ClusterState) -> None:
        self._now_s = now_s
        self._cluster_state = cluster_state
        self._held_s: dict[str, float] = {}  # By tenant: when a resume that competes here last had to wait.
        self._short_of_share: set[str] = set()  # These two are tenants, since the last report.
        self._short_of_room: set[str] = set()

    def go_before(self, tenant: str) -> bool:
        """Whether that tenant's new requests must give way at this scheduler."""
        return self._now_s() - self._held_s.get(tenant, -inf) < _LASTS_S

    def note(self, tenant: str, *, is_short_of_share: bool) -> None:
        self._held_s[tenant] = self._now_s()
        (self._short_of_share if is_short_of_share else self._short_of_room).add(tenant)

    def take_report(self) -> tuple[list[str], list[tuple[str, str]]]:
        """Returns `held_back` and `waiting_near`, as `Usage` has them."""
        pod = min(self._nearest_pods(), default="") if self._short_of_room else ""
        report = list(self._short_of_share), [(tenant, pod) for tenant in self._short_of_room]
        self._short_of_share.clear()
        self._short_of_room.clear()
        return report

    def review(self, others: Usage, *, are_lanes_scarce: bool) -> None:
        """Called each second, with the sum of the other schedulers' reports.

        One that sees few of the pods takes the fleet for full, so its word counts only if this one nearly agrees.
        """
        neighbours = [tenant for tenant, pod in others.waiting_near if pod in self._nearest_pods()]
        self._held_s = {tenant: at_s for tenant, at_s in self._held_s.items() if self.go_before(tenant)}
        self._held_s |= dict.fromkeys(neighbours + others.held_back * are_lanes_scarce, self._now_s())

    def _nearest_pods(self) -> list[str]:
        """Returns the pods among which this scheduler looks first. They are usually those of its own cell."""
        regions = [region for region in self._cluster_state.regions.values() if region.pods]
        nearest = min(regions, key=attrgetter("rtt_s"), default=self._cluster_state.local)
        return [pod.name for pod in nearest.pods]
