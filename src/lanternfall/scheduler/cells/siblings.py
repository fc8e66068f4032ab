"""Exchanges digests with the other cells of this scheduler's region.

A digest has the keys that a cell's pods have announced, and a row of figures for each pod. The keys go into the
prefix index, so any scheduler finds a conversation's KV cache without asking. A row is unpacked only when a plan
looks at its pod. So a pod of another cell costs a small part of what a pod that reports here does.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from lanternfall.protocol.cells import CellDigest, MissedKeys, Room, unpack_keys
from lanternfall.protocol.control import Follow, KeyChanges, Load, PodTable
from lanternfall.protocol.node import POD_ROLES, Member, NodeIO
from lanternfall.protocol.pod_rows import ROW_BYTES, unpack_row
from lanternfall.scheduler.cells.subscription import FOLLOW_INTERVAL_S, SILENT_S, Extent, Subscription
from lanternfall.scheduler.cells.tables import TableWriter
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import Knowledge, PodState

_MANY_CELLS = 8
_ROOMY_FILL = 0.95
_MAX_UNANSWERED = 12.0 / FOLLOW_INTERVAL_S  # By then, pods whose schedulers are gone have found others.
_MAX_FOLLOWED_PODS = 288  # As many as the largest usual cell has, since each costs as much as one of its own.
_HISTORY_S = 60.0  # Most conversations go on within this long.
_HISTORY_CELLS = 10  # More cells keep a shorter history, so that a new scheduler has no more to read.


@dataclass(frozen=True, slots=True)
class PodEvents:
    """What a scheduler does with news of a pod, whoever brings it."""

    lose: Callable[[PodState, bool], None]  # The flag says whether the loss is certain.
    on_ejected: Callable[[PodState], None]
    on_keys: Callable[[list[KeyChanges]], None]


@dataclass(slots=True, eq=False)
class Sibling:
    """Another cell of this region, as its last digest showed it."""

    subscription: Subscription
    names: list[str] = field(default_factory=list)
    is_in_step: bool = (
        False  # Whether `pods` are just those of its last table, so that rows are all that is new.
    )
    pods: dict[str, PodState] = field(default_factory=dict)  # In the order of `names`.
    open_pods: dict[str, list[PodState]] = field(default_factory=dict)  # By model.
    rooms: dict[str, Room] = field(default_factory=dict)
    lacks_pods: bool = False
    unanswered: int = 0  # How often it has been asked for digests since the last one.

    def pod_at(self, place: int) -> PodState:
        return self.pods[self.names[place % len(self.names)]]


class Siblings:
    """Follows one scheduler of each other cell."""

    def __init__(self, io: NodeIO, fleet_state: FleetState, events: PodEvents) -> None:
        self.cells: dict[int, Sibling] = {}
        self._io = io
        self._fleet_state = fleet_state
        self._events = events
        self._followed_pods: list[str] = []

    def lists(self, pod: str) -> bool:
        return any(pod in cell.pods for cell in self.cells.values())

    def extents(self) -> list[Extent]:
        return [cell.subscription.extent for cell in self.cells.values() if cell.pods]

    def follow(self, schedulers: dict[int, list[str]], turn: int, other_regions: Iterable[str]) -> None:
        """It asks for the key changes that are for `other_regions` too, to pass them on."""
        me = self._io.me
        keys_for = me.region, *sorted(other_regions)
        own = schedulers.get(me.cell, [])
        place = own.index(me.name) if me.name in own else 0
        for number, group in schedulers.items():
            if number == me.cell:
                continue
            if number not in self.cells:
                self.cells[number] = Sibling(Subscription(self._io, 0.0))
            cell = self.cells[number]
            cell.subscription.keys_for = keys_for
            cell.subscription.renew(group, [group[place % len(group)]])
            cell.unanswered += 1
            if cell.lacks_pods:
                cell.subscription.seek_more(group, turn)

    def follow_unheard_pods(self, members: Iterable[Member]) -> None:
        """Asks the pods of a silent cell to report here, unless another cell has adopted them.

        Their own schedulers may be well, and only cut off from this one.
        """
        silent = {number for number, cell in self.cells.items() if cell.unanswered > _MAX_UNANSWERED}
        followed, region = set(self._followed_pods), self._io.me.region
        unheard = [
            each.name
            for each in (members if silent else ())
            if each.role in POD_ROLES and each.region == region and each.cell in silent
            if each.name in followed or not self.lists(each.name)
        ]
        self._followed_pods = sorted(unheard, key=lambda name: name not in followed)[:_MAX_FOLLOWED_PODS]
        for name in self._followed_pods:
            self._io.send(name, Follow())

    def on_peer_down(self, name: str, schedulers: dict[int, list[str]]) -> None:
        """Turns to another scheduler at once. If that fails too, the next try waits for the timer."""
        for number, cell in self.cells.items():
            if cell.subscription.followed == name and cell.subscription.has_answered:
                cell.subscription.renew(schedulers.get(number, []), [], is_broken=True)

    def forget_the_silent(self, now_s: float) -> None:
        for cell in self.cells.values():
            if cell.pods and now_s - cell.subscription.heard_s > SILENT_S:
                for pod in self._replace_pods(cell, {}):
                    pod.up = False  # Its streams may be fine; each is watched on its own.

    def on_digest(self, sender: str, digest: CellDigest) -> None:
        cell = self.cells.get(digest.cell)
        if not (cell and (table := digest.table)):
            return
        extent = digest.decoders, len(table.rows) // ROW_BYTES
        if not cell.subscription.accepts(sender, digest.number, extent, table):
            return
        cell.unanswered = 0
        cell.rooms = digest.rooms
        cell.lacks_pods = digest.lacks_pods
        if cell.subscription.table.has_changed or not (cell.is_in_step and self._set_rows(cell)):
            self._read_changed_pods(cell)
        self._events.on_keys(digest.changes)

    def on_missed_keys(self, _: str, missed: MissedKeys) -> None:
        """Applies each batch by itself, since the index takes the removals of one `apply` last."""
        self._fleet_state.apply_keys()
        self._events.on_keys(unpack_keys(missed.changes))
        self._fleet_state.apply_keys()

    def _set_rows(self, cell: Sibling) -> bool:
        """Returns False if a pod has been given up since the last digest, and so must be read again."""
        now_s, by_digest = self._io.now_s(), Knowledge.DIGEST
        for pod, unread in zip(cell.pods.values(), cell.subscription.table.entries(), strict=True):
            if not pod.up:
                return False
            if pod.knowledge is by_digest:
                pod.unread = unread
                pod.heard_s = now_s
        return True

    def _read_changed_pods(self, cell: Sibling) -> None:
        now_s, table = self._io.now_s(), cell.subscription.table
        pods: dict[str, PodState] = {}
        for unread in table.entries():
            pod = self._fleet_state.pods.get(name := unread[0].pod)
            is_old = name in cell.pods and name not in table.news
            is_same = is_old and pod and pod.load.incarnation == unread[0].incarnation
            if not (pod and pod.up and (is_same or pod.knowledge is Knowledge.REPORTS)):
                pod = self._read(unpack_row(*unread)[0], now_s)
            if pod:
                pods[name] = pod
                if pod.knowledge is Knowledge.DIGEST:
                    pod.unread = unread
                    pod.heard_s = now_s
        for pod in self._replace_pods(cell, pods):
            self._events.lose(pod, False)

    def _read(self, load: Load, now_s: float) -> PodState | None:
        known = self._fleet_state.pods.get(load.pod)
        if known and not known.region.is_local:
            return None
        if known and known.load.incarnation != load.incarnation:
            self._events.lose(known, True)
        pod = self._fleet_state.report(self._io.me.region, load, now_s)
        pod.knowledge = Knowledge.DIGEST
        pod.is_far = pod.region.has_news = True  # Until the working set is next drawn.
        if load.ejected and load.streams:
            self._events.on_ejected(pod)
        return pod

    def _replace_pods(self, cell: Sibling, pods: dict[str, PodState]) -> list[PodState]:
        """Returns the pods that nobody speaks for any more."""
        gone = [self._fleet_state.pods.get(name) for name in cell.pods if name not in pods]
        cell.pods = pods
        cell.names = list(pods)
        cell.is_in_step = len(pods) == len(cell.subscription.table.loads)
        cell.open_pods = by_model(
            pod
            for pod in pods.values()
            if pod.knowledge is Knowledge.DIGEST and (pod.load_for_others or pod.load).open
        )
        return [pod for pod in gone if pod and pod.knowledge is Knowledge.DIGEST and not self.lists(pod.name)]

    def take_over(self, pod: PodState) -> None:
        """Relies on digests for a pod that has gone back to reporting to another cell."""
        pod.knowledge = Knowledge.DIGEST
        for cell in self.cells.values():
            if pod.name in cell.pods:
                cell.is_in_step = False


def by_model(pods: Iterable[PodState]) -> dict[str, list[PodState]]:
    groups = defaultdict(list)
    for pod in pods:
        groups[pod.load.model_name].append(pod)
    return dict(groups)


def extent_of(pods: list[PodState]) -> Extent:
    return sum([pod.load.decodes for pod in pods]), len(pods)


def ticks_per_digest(cells: int) -> int:
    return 2 if cells > _MANY_CELLS else 1


class DigestPublisher:
    """Tells the schedulers that follow this one about the pods that report to it."""

    def __init__(self, io: NodeIO, cells: int, own_pods: Callable[[], list[PodState]]) -> None:
        self.listed_pods = 0  # How many the member list has in this cell.
        self._io = io
        self._own_pods = own_pods
        self._table = TableWriter(io)
        self._last = CellDigest(0, io.me.cell, [], [], [], [], {}, 0, True)
        self._every_ticks = ticks_per_digest(cells)
        self._history_s = _HISTORY_S * min(_HISTORY_CELLS / cells, 1.0) if cells > 1 else 0.0
        self._history: deque[tuple[float, MissedKeys]] = deque()
        self._incarnations: dict[str, int] = {}  # Of its followers.
        self._changes: list[KeyChanges] = []
        self._ticks = 0

    def note_keys(self, changes: list[KeyChanges]) -> None:
        self._changes += changes

    def on_follow(self, sender: str, follow: Follow) -> None:
        """A follower that has just started, or has lost its last source, is also sent the keys that it missed."""
        if follow.if_over is not None and extent_of(self._own_pods()) <= follow.if_over:
            return
        now_s = self._io.now_s()
        if not self._table.followers.current():
            self._write()
        is_new = self._table.add_follower(sender, follow) or self._incarnations[sender] != follow.incarnation
        if is_new or follow.wants_whole:
            self._send([sender], replace(self._last, table=self._table.whole))
        # One that is only slow has the digests still to read, and must not be sent more.
        if is_new:
            self._incarnations[sender] = follow.incarnation
            for sent_s, missed in self._history:
                if sent_s > now_s - follow.missed_s:
                    self._io.send(sender, missed)

    def tick(self) -> None:
        self._ticks += 1
        if not self._ticks % self._every_ticks:
            self.publish()

    def publish(self) -> None:
        now_s = self._io.now_s()
        changes = self._changes
        self._changes = []
        if followers := self._table.followers.current():
            table = self._write()
            self._send(followers, replace(self._last, changes=changes, table=table))
        if self._history_s and (own := [each for each in changes if each.subscribers == self._io.me.region]):
            self._history.append((now_s, MissedKeys(msgspec.msgpack.encode(own))))
        while self._history and self._history[0][0] < now_s - self._history_s:
            self._history.popleft()

    def _write(self) -> PodTable:
        pods = self._own_pods()
        table = self._table.write(pods, tells_ages=True)
        self._last = replace(
            self._last,
            number=self._table.number,
            rooms=_rooms(pods),
            decoders=extent_of(pods)[0],
            lacks_pods=len(pods) < max(self.listed_pods, 1),
        )
        return table

    def _send(self, followers: list[str], digest: CellDigest) -> None:
        alike = defaultdict(list)
        for name in followers:
            follow, _ = self._table.asked[name]
            alike[follow.keys_for].append(name)
        for regions, names in alike.items():
            changes = [each for each in digest.changes if regions is None or each.subscribers in regions]
            self._io.broadcast(names, replace(digest, changes=changes))


def _rooms(pods: list[PodState]) -> dict[str, Room]:
    places = {pod: place for place, pod in enumerate(pods)}
    return {
        model: Room(
            region.near_occupancy,
            [places[pod] for pod in region.light_pods if pod in places],
            [
                places[pod]
                for pod in region.decode_pool + region.next_decoders
                if pod in places and pod.decode_fill < _ROOMY_FILL
            ],
        )
        for model, region in {pod.load.model_name: pod.region for pod in pods}.items()
    }
