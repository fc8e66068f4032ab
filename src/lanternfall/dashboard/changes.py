"""A lasting list of what changed between one poll and the next, since a quick restart shows in no snapshot."""

from collections import defaultdict, deque
from textwrap import shorten

from msgspec import Struct

from lanternfall.cluster.manifest import NodeEntry
from lanternfall.dashboard.snapshot import ClusterSnapshot
from lanternfall.dashboard.text import in_runs

_KEPT_CHANGES = 100
_TROUBLE_WIDTH = 200
_ANSWERING = "answering"
_GONE = "gone"
_SILENT = "not answering"


class Change(Struct, frozen=True):
    at_s: float
    nodes: str  # Or links, or a trouble with storage.
    became: str


def _kind_of(trouble: str) -> str:
    """Its first words say what is wrong, and the rest says where."""
    return "no writes" if "no writes" in trouble.lower() else " ".join(trouble.split()[:3])


class Changes:
    def __init__(self) -> None:
        self.newest_first: deque[Change] = deque(maxlen=_KEPT_CHANGES)
        self._states: dict[str, str] = {}
        self._processes: dict[str, tuple[int, int]] = {}
        self._troubles: set[str] = set()
        self._first_troubles: set[str] | None = None

    def note(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> None:
        states = self._states_in(snapshot, nodes)
        processes = {node.name: (node.pid, node.incarnation) for node in nodes}
        changed: defaultdict[str, list[str]] = defaultdict(list)
        for name, process in processes.items():
            before = self._processes.get(name, process)
            if states[name] == _SILENT:  # A restart is listed once the new process answers.
                processes[name] = before
            elif before != process:
                changed["restarted"].append(name)
        restarted = set(changed.get("restarted", ()))
        for name in self._states | states if self._states else ():
            state = states.get(name, _GONE)
            if state != self._states.get(name) and not (state == _ANSWERING and name in restarted):
                changed[state].append(name)
        self.newest_first.extendleft(
            Change(snapshot.at_s, in_runs(sorted(names)), state) for state, names in changed.items()
        )
        self._states, self._processes = states, processes
        if snapshot.figures.streams is not None:  # Otherwise no scheduler answered, and a trouble may last.
            self._note_storage(snapshot)

    def _note_storage(self, snapshot: ClusterSnapshot) -> None:
        troubles = {
            shorten(trouble, _TROUBLE_WIDTH)
            for trouble in snapshot.storage_troubles
            if trouble.partition(" ")[0] not in snapshot.waiting_stores  # Those are listed as not answering.
        }
        # What is so at the first poll is no change. A cluster that is starting has troubles that soon end.
        self._first_troubles = troubles if self._first_troubles is None else self._first_troubles & troubles
        troubles = troubles - self._first_troubles
        down = set(snapshot.down)  # A node's trouble is not over because the node has stopped answering.
        troubles |= {each for each in self._troubles if down.intersection(each.replace(",", " ").split())}
        # One that spreads or shrinks names other nodes, but has neither ended nor begun.
        lasting = set(map(_kind_of, troubles)).intersection(map(_kind_of, self._troubles))
        for trouble in sorted(self._troubles - troubles):
            if _kind_of(trouble) not in lasting:
                self.newest_first.appendleft(Change(snapshot.at_s, trouble, "ended"))
        for trouble in sorted(troubles - self._troubles):
            became = "changed" if _kind_of(trouble) in lasting else "began"
            self.newest_first.appendleft(Change(snapshot.at_s, trouble, became))
        self._troubles = troubles

    def _states_in(self, snapshot: ClusterSnapshot, nodes: list[NodeEntry]) -> dict[str, str]:
        states = {node.name: _ANSWERING for node in nodes}
        for pod in (pod for region in snapshot.regions for pod in region.pods):
            if pod.state == "unknown":  # Only its schedulers are known to have changed.
                states[pod.name] = self._states.get(pod.name, pod.state)
            else:
                states[pod.name] = _SILENT if pod.state == "silent" else pod.state
        for link in snapshot.links:
            name = link.name
            states[name] = self._states.get(name, "carrying") if link.health == "unknown" else link.health
        return states | dict.fromkeys(snapshot.down, _SILENT)
