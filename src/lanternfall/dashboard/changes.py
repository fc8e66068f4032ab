"""A lasting list of what changed between one poll and the next, since a quick restart shows in no snapshot."""

from collections import defaultdict, deque

from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.dashboard.text import in_runs

_KEPT_CHANGES = 100
_GONE = "gone"
_SILENT = "not answering"


class Change(Struct, frozen=True):
    at_s: float
    nodes: str
    became: str


class Changes:
    def __init__(self) -> None:
        self.newest_first: deque[Change] = deque(maxlen=_KEPT_CHANGES)
        self._states: dict[str, str] = {}
        self._processes: dict[str, tuple[int, int]] = {}

    def note(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> None:
        states = self._states_in(snapshot, nodes)
        processes = {node.name: (node.pid, node.incarnation) for node in nodes}
        changed: defaultdict[str, list[str]] = defaultdict(list)
        for name, process in processes.items():
            if self._processes.get(name, process) != process:
                changed["restarted"].append(name)
        for name in self._states | states if self._states else ():
            if (state := states.get(name, _GONE)) != self._states.get(name):
                changed[state].append(name)
        self.newest_first.extendleft(
            Change(snapshot.at_s, in_runs(sorted(names)), state) for state, names in changed.items()
        )
        self._states, self._processes = states, processes

    def _states_in(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> dict[str, str]:
        states = {node.name: "answering" for node in nodes}
        for pod in (pod for region in snapshot.regions for pod in region.pods):
            if pod.state == "unknown":  # Only its schedulers are known to have changed.
                states[pod.name] = self._states.get(pod.name, pod.state)
            else:
                states[pod.name] = _SILENT if pod.state == "silent" else pod.state
        for link in snapshot.links:
            name = f"{link.source} → {link.target}"
            states[name] = self._states.get(name, "carrying") if link.health == "unknown" else link.health
        return states | dict.fromkeys(snapshot.down, _SILENT)
