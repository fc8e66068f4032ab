"""Holds the new requests of a model that has no server, while the controller starts one.

The queue's length is part of the demand that the controller hears. The controller's answers renew a promise that
servers are being dealt out. Without that promise nothing waits here, and a request gets its `503`.
"""

from collections import Counter, deque
from collections.abc import Callable, Mapping
from math import inf
from typing import NamedTuple

from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.residency import Residency
from lanternfall.scheduler.state.availability import Availability
from lanternfall.scheduler.state.fleet_state import RegionOverview

MAX_WAITING = 1000  # For each model, at each scheduler. Beyond that, the tenant with the most is refused.
_POLL_S = 0.2
_RELEASED_AT_ONCE = 20


class _Waiter(NamedTuple):
    tenant: str
    release: Callable[[], None]
    is_wanted: Callable[[], bool]
    residency: Residency | None
    deadline_s: float


class UnservedQueue:
    def __init__(self, io: NodeIO, availability: Availability, regions: Mapping[str, RegionOverview]) -> None:
        self._regions = regions
        self.promised_until_s = -inf
        self._asked: set[Residency | None] = set()  # By requests that found no server, since the last report.
        self._io = io
        self._availability = availability
        self._waiters: deque[_Waiter] = deque()

    def __len__(self) -> int:
        return len(self._waiters)

    def join(
        self,
        tenant: str,
        release: Callable[[], None],
        is_wanted: Callable[[], bool],
        residency: Residency | None = None,
        within_s: float = inf,
    ) -> bool:
        """Returns whether the request may wait. If so, `release` is called once, when it has no more reason to."""
        if not self._availability.has_pods(residency):
            self._asked.add(residency)
        if not (
            self._is_server_coming(residency)
            and (len(self._waiters) < MAX_WAITING or self._makes_room(tenant))
        ):
            return False
        if not self._waiters:
            self._io.call_at(self._io.now_s() + _POLL_S, self._poll)
        self._waiters.append(_Waiter(tenant, release, is_wanted, residency, self._io.now_s() + within_s))
        return True

    def take_unserved(self) -> set[Residency | None]:
        """Where a server is wanted, by those that wait and by those that were refused since the last call."""
        asked, self._asked = self._asked, set()
        return asked | {each.residency for each in self._waiters}

    def deadlines_s(self) -> list[tuple[Residency | None, float]]:
        return [(each.residency, each.deadline_s) for each in self._waiters]

    def _makes_room(self, tenant: str) -> bool:
        """Releases the newest request of the tenant with the most, which will find no place when it asks again."""
        counts = Counter([each.tenant for each in self._waiters])
        ((heaviest, most),) = counts.most_common(1)
        if most <= counts[tenant] + 1:
            return False
        newest = next(each for each in reversed(self._waiters) if each.tenant == heaviest)
        self._waiters.remove(newest)
        self._io.call_at(self._io.now_s(), newest.release)
        return True

    def _is_server_coming(self, residency: Residency | None) -> bool:
        """A bound request's model can be dealt only a pod of its own regions."""
        now_s = self._io.now_s()
        if residency:
            inside = [each for name, each in self._regions.items() if residency.allows(name)]
            if not any(each.pods or now_s < each.expects_pod_until_s for each in inside):
                return False
        return now_s < self.promised_until_s and not self._availability.has_pods(residency)

    def _poll(self) -> None:
        """Releases the oldest first, and only a few at a time, so that a new server can report in between."""
        now_s = self._io.now_s()
        residencies = {each.residency for each in self._waiters}
        places = {each: 0 if self._is_server_coming(each) else _RELEASED_AT_ONCE for each in residencies}
        for _ in range(len(self._waiters)):
            _, release, is_wanted, residency, _ = waiter = self._waiters.popleft()
            if places[residency] > 0 or not is_wanted():
                places[residency] -= is_wanted()
                self._io.call_at(now_s, release)
            else:
                self._waiters.append(waiter)
        if self._waiters:
            self._io.call_at(now_s + _POLL_S, self._poll)
