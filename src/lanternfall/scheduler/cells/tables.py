"""Keeps a follower's copy of a table of pods the same as its publisher's, by sending only what has changed.

Each message has a short row of figures for every pod. It has a pod's whole load only if something else about the
pod has changed, and the pods' names only if those have. So it builds on the message before it. A follower that has
missed one asks for the whole table.
"""

from collections.abc import Iterator
from itertools import count, repeat

from lanternfall.protocol.control import Follow, Load, PodTable
from lanternfall.protocol.followers import Followers
from lanternfall.protocol.node import NodeIO
from lanternfall.protocol.pod_rows import NO_ROW, ROW_BYTES, pack_row, steady_part_of
from lanternfall.scheduler.state.pods import PodState

RUN_SHIFT = 32  # The higher bits of a message's number tell its sender's runs apart.


class TableWriter:
    def __init__(self, io: NodeIO) -> None:
        # Far from its last run's numbers, or a follower could take its changes for those of that run's table.
        self.number = io.me.incarnation % 2**20 << RUN_SHIFT
        self.whole = PodTable([], [], b"")  # As it was last written.
        self.followers = Followers(io)
        self._io = io
        self.asked: dict[
            str, tuple[Follow, float]
        ] = {}  # By scheduler: its last question, and when that came.
        self._steady: dict[str, tuple[tuple[object, ...], bool]] = {}

    def add_follower(self, name: str, follow: Follow, *, lasts: bool = True) -> bool:
        """Returns whether it is new."""
        is_new = name not in self.followers.current()
        if lasts:
            self.followers.add(name)
        self.asked[name] = follow, self._io.now_s()
        return is_new

    def write(self, pods: list[PodState], *, tells_ages: bool) -> PodTable:
        """Returns what has changed. An ejected pod is news each time, until its streams have left."""
        now_s, before, steady = self._io.now_s(), self._steady, {}
        loads, news, rows = [], [], []
        for pod in pods:
            loads.append(load := pod.load_for_others or pod.load)
            age_s = now_s - pod.heard_s if tells_ages and now_s > pod.heard_s else 0.0
            rows.append(row := pack_row(load, age_s, pod.current_role))
            steady[pod.name] = part = steady_part_of(load), load.slowdown > 1 and pod.is_crawling
            if part != before.get(pod.name) or row is NO_ROW or (load.ejected and load.streams):
                news.append(load)
        names = list(steady)
        changes = PodTable(None if names == self.whole.names else names, news, b"".join(rows))
        self.whole = PodTable(names, loads, changes.rows)
        self._steady = steady
        self.number += 1
        return changes


class TableReader:
    def __init__(self) -> None:
        self.loads: list[Load] = []  # Each pod's last whole load.
        self.rows = b""
        self.news: set[str] = set()  # The pods whose whole loads the last message had.
        self.has_changed = False  # Whether it had anything but rows.

    def entries(self) -> Iterator[tuple[Load, bytes, int]]:
        """Gives each pod's load, as `unpack_row` takes it."""
        return zip(self.loads, repeat(self.rows), count())

    def take(self, table: PodTable, *, follows_on: bool) -> bool:
        """Returns False, and changes nothing, if it builds on a message that was missed."""
        loads = self.loads if follows_on else []
        if has_changed := table.names is not None or bool(table.loads):
            known = {load.pod: load for load in (*loads, *table.loads)}
            names = [load.pod for load in loads] if table.names is None else table.names
            if len(known.keys() & names) < len(names):
                return False
            loads = [known[name] for name in names]
        if len(table.rows) != len(loads) * ROW_BYTES or not (follows_on or table.names is not None):
            return False
        self.loads, self.rows, self.has_changed = loads, table.rows, has_changed
        self.news = {load.pod for load in table.loads}
        return True
