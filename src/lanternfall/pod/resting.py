"""Decides when an idle pod *rests*: it then reports once a second, and not five times.

Any message about work wakes it. So does a late timer, since schedulers find a pod that is short of CPU by the
lateness of its statuses. A scheduler that offers work to a resting pod asks whether it is there (`PodHealth`).
"""

from lanternfall.protocol.control import Load
from lanternfall.protocol.node import Member, Node

_IDLE_STATUSES = 24  # In a row, before it rests: five seconds, which seldom pass between two requests.
_NEGLIGIBLE = 0.001  # Of a smoothed figure, which would fade more slowly at rest.


class RestPolicy:
    def __init__(self, pod: Node) -> None:
        self._pod = pod
        self._idle_statuses = 0
        self._listeners: list[Member | None] = []

    def note_activity(self) -> None:
        self._idle_statuses = 0

    def note_status(self, load: Load, *, has_work: bool) -> None:
        is_idle = load.open and not has_work and max(load.turned_away, load.fabric_fill) < _NEGLIGIBLE
        self._idle_statuses = self._idle_statuses + 1 if is_idle else 0

    def may_rest(self, names: list[str]) -> bool:
        """A scheduler that has just started should hear of every pod at once.

        Another region's scheduler passes a pod's load on only while that is under a second old.
        """
        listeners, here = [self._pod.members.get(name) for name in names], self._pod.io.me.region
        if listeners != self._listeners:
            self._listeners, self._idle_statuses = listeners, 0
        is_idle = self._idle_statuses >= _IDLE_STATUSES
        return is_idle and bool(listeners) and all(each and each.region == here for each in listeners)
