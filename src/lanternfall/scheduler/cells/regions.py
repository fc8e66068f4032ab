"""Exchanges summaries with other regions.

A scheduler follows one scheduler in each. A region of one cell is shown whole. A larger one is shown by about a
cell's worth of pods, which differ from follower to follower, so that forwarded work spreads over all of it. Its
other pods are known by hearsay, if they hold a prefix that this region's clients have used.
Such a pod is only fetched from.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from lanternfall.protocol.control import Follow, Holder, KeyChanges, PodTable, Summary, Unshown
from lanternfall.protocol.node import Node
from lanternfall.protocol.pod_rows import ROW_BYTES, unpack_row
from lanternfall.scheduler.cells.relay import Relay
from lanternfall.scheduler.cells.siblings import PodEvents, by_model, extent_of
from lanternfall.scheduler.cells.subscription import SILENT_S, Extent, Subscription
from lanternfall.scheduler.cells.tables import TableReader, TableWriter
from lanternfall.scheduler.cells.working_set import WorkingSet
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.pods import Knowledge, PodState, RestOfRegion

_MAX_FORWARDED_BYTES = 400_000  # A summary must fit the sender's quota on the link. Keys are only hints.
_BYTES_PER_CHANGE = 80  # Beside its keys.
MIN_SHOWN_PODS = 12  # Of each model.
_LOSS_TOLD_FOR_S = 4.0  # Long enough for a follower to turn to another scheduler.
_MAX_LOSSES_TOLD = 1000


@dataclass(slots=True, eq=False)
class _Remote:
    subscription: Subscription
    shown: list[PodState] | None = None  # None while there is no summary to rely on.


class RemoteRegions:
    """Follows one scheduler of each other region."""

    def __init__(self, node: Node, fleet_state: FleetState, events: PodEvents, relay: Relay) -> None:
        self._node = node
        self._relay = relay
        self._fleet_state = fleet_state
        self._events = events
        self._remotes = {
            name: _Remote(Subscription(node.io, region.rtt_s))
            for name, region in fleet_state.regions.items()
            if region is not fleet_state.local
        }

    def check_summary(self, region: str, now_s: float) -> bool:
        """Forgets a region's summary if it is too old. Returns whether there is one to rely on."""
        remote = self._remotes[region]
        if now_s - remote.subscription.heard_s > SILENT_S + self._fleet_state.regions[region].rtt_s:
            self.forget(region)
        return remote.shown is not None

    def follow(self, region: str, schedulers: dict[int, list[str]], listed_pods: int, turn: int) -> None:
        remote = self._remotes[region]
        if remote.subscription.holds_back() or (
            self._relay.has_watcher() and remote.subscription.relies_on_watcher()
        ):
            return
        fleet = self._fleet_state.fleet
        group = [name for names in schedulers.values() for name in names]
        counterpart = self._node.io.me.cell % fleet.cells_in(region)
        remote.subscription.renew(group, schedulers.get(counterpart, group))
        decoders, pods = remote.subscription.extent
        if remote.shown is not None and (
            pods < listed_pods or (fleet.region_named[region].pods and not decoders)
        ):
            remote.subscription.seek_more(group, turn)

    def forget(self, region: str) -> None:
        """Plans no more work in a region, until its next summary."""
        remote = self._remotes[region]
        if remote.shown is not None:
            for pod in remote.shown:
                pod.up = False  # Its streams may be fine; each is watched on its own.
            remote.shown = None
            remote.subscription.heard_s = float("-inf")
            self._fleet_state.rank(region, [])

    def note_passed_on(self, sender: str, region: str) -> None:
        if remote := self._remotes.get(region):
            remote.subscription.note_passed_on(sender)

    def on_summary(
        self, sender: str, region: str, summary: Summary, age_s: float, reporting: list[PodState]
    ) -> bool:
        """`reporting` are its pods that report here, since none of their own schedulers answers them.

        Returns whether it was news.
        """
        fleet_state = self._fleet_state
        now_s = self._node.io.now_s()
        unshown, table, remote = summary.unshown, summary.table, self._remotes.get(region)
        if not (remote and table):
            return False
        extent = unshown.extent if unshown else (summary.decoders, len(table.rows) // ROW_BYTES)
        if not remote.subscription.accepts(sender, summary.number, extent, table, age_s):
            return False
        pods = self._read(region, remote.subscription.table, now_s)
        pods += [pod for pod in reporting if pod.up and pod.heard_s != now_s]
        if remote.shown and remote.shown != pods:
            shown = set(pods)
            for pod in [
                pod for pod in remote.shown if pod not in shown and fleet_state.pods.get(pod.name) is pod
            ]:
                if unshown and pod.up:
                    fleet_state.hear_of(region, holder_of(pod), now_s)
                else:
                    self._events.lose(pod, False)
        remote.shown = pods
        rests = {model: RestOfRegion(*rest) for model, rest in unshown.rests.items()} if unshown else {}
        fleet_state.rank(region, pods, (lambda model, own: (own, rests.get(model))) if rests else None)
        fleet_state.set_links(region, summary.links, now_s)
        if unshown:
            self._hear_of(region, unshown, now_s)
        fleet_state.note_changes(summary.changes)
        return True

    def _read(self, region: str, table: TableReader, now_s: float) -> list[PodState]:
        """Unpacks only the loads that are news. The rest wait until a plan needs them."""
        pods, known, by_summary = [], self._fleet_state.pods, Knowledge.SUMMARY
        for unread in table.entries():
            pod = known.get(name := unread[0].pod)
            if pod and pod.up and pod.knowledge is by_summary and name not in table.news:
                pod.unread = unread
                pod.heard_s = now_s
            else:
                pod = self._fleet_state.report(region, unpack_row(*unread)[0], now_s)
                pod.region.has_news |= pod.knowledge is not by_summary
                pod.knowledge = by_summary
                if pod.load.ejected and pod.load.streams:
                    self._events.on_ejected(pod)
            pods.append(pod)
        return pods

    def _hear_of(self, region: str, unshown: Unshown, now_s: float) -> None:
        for holder in unshown.holders:
            self._fleet_state.hear_of(region, holder, now_s)
        for name in unshown.lost:
            if (pod := self._fleet_state.pods.get(name)) and pod.knowledge is Knowledge.HEARSAY:
                self._events.lose(pod, False)


class SummaryPublisher:
    """Tells the schedulers of other regions that follow this one about its region."""

    def __init__(
        self,
        node: Node,
        fleet_state: FleetState,
        working_set: WorkingSet,
        own_pods: Callable[[], list[PodState]],
        extent: Callable[[], Extent | None],
    ) -> None:
        """`extent` gives the whole region's, if that has other cells."""
        self._node = node
        self._io = node.io
        self._fleet_state = fleet_state
        self._working_set = working_set
        self._own_pods = own_pods
        self._extent = extent
        self._table = TableWriter(node.io)
        self._to_forward: dict[str, list[KeyChanges]] = defaultdict(list)
        self._lost_s: dict[PodState, float] = {}
        self._shown: set[PodState] = set()

    def following_regions(self) -> set[str]:
        return {self._node.region_of(name) for name in self._table.followers.current()}

    def on_follow(self, sender: str, follow: Follow) -> None:
        """One whose news is old is sent a single summary, and no more until it shows that they arrive."""
        if follow.if_over is not None and (self._extent() or extent_of(self._own_pods())) <= follow.if_over:
            return
        if not self._table.followers.current():
            self._write()
        if self._table.add_follower(sender, follow, lasts=follow.missed_s <= SILENT_S) or follow.wants_whole:
            self._send([sender], self._table.whole, {})

    def forward(self, changes: KeyChanges) -> None:
        if changes.subscribers in self._fleet_state.regions:
            self._to_forward[changes.subscribers].append(changes)

    def note_lost(self, pod: PodState) -> bool:
        """Returns whether the news is urgent. Followers plan work only on the pods that they are shown."""
        self._lost_s[pod] = self._io.now_s()
        return pod in self._shown

    def publish(self) -> None:
        now_s = self._io.now_s()
        self._lost_s = {
            pod: at_s for pod, at_s in self._lost_s.items() if now_s < at_s + _LOSS_TOLD_FOR_S and not pod.up
        }
        if followers := self._table.followers.current():
            self._send(followers, self._write(), self._to_forward)
        self._to_forward = defaultdict(list)

    def _write(self) -> PodTable:
        own = self._own_pods() + self._working_set.for_adapters()
        shown = list(dict.fromkeys(own + self._top_up(own, self._working_set.borrowed())))
        self._fleet_state.refresh(shown)
        self._shown = set(shown)
        return self._table.write(shown, tells_ages=False)

    def _send(self, followers: list[str], table: PodTable, keys: dict[str, list[KeyChanges]]) -> None:
        number, loads, extent = self._table.number, self._table.whole.loads, self._extent()
        links, decoders = list(self._fleet_state.local.links.values()), sum([load.decodes for load in loads])
        for name in followers:
            if member := self._node.members.get(name):
                follow, came_s = self._table.asked[name]
                changes = _that_fit(keys.get(member.region, []))
                unshown = self._unshown(extent, self._shown, changes) if extent else None
                sent_s = None if follow.asked_s is None else follow.asked_s + self._io.now_s() - came_s
                self._io.send(name, Summary(number, [], changes, links, unshown, table, decoders, sent_s))

    def _top_up(self, own: list[PodState], borrowed: list[PodState]) -> list[PodState]:
        """Adds pods for each model of which this cell has few. Each cell starts at a different one."""
        added = []
        own_by_model = by_model(pod for pod in own if pod.usable and pod.load.decodes) if borrowed else {}
        for model, pods in by_model(pod for pod in borrowed if pod.up).items():
            first = self._io.me.cell * MIN_SHOWN_PODS % len(pods)
            in_turn = sorted(pods[first:] + pods[:first], key=lambda pod: not pod.load.decodes)
            added += in_turn[: max(MIN_SHOWN_PODS - len(own_by_model.get(model, ())), 0)]
        return added

    def _unshown(self, extent: Extent, shown: set[PodState], changes: list[KeyChanges]) -> Unshown:
        fleet_state = self._fleet_state
        named = [fleet_state.pods.get(name) for name in dict.fromkeys([each.pod for each in changes])]
        counts = Counter([pod.load.model_name for pod in shown if pod.usable])
        return Unshown(
            extent=extent,
            rests={
                model: (max(state.local.size - counts[model], 0), state.local.occupancy)
                for model, state in fleet_state.of_model.items()
            },
            holders=[holder_of(pod) for pod in named if pod and pod.up and pod not in shown],
            lost=[pod.name for pod in self._lost_s][-_MAX_LOSSES_TOLD:],
        )


def holder_of(pod: PodState) -> Holder:
    return Holder(pod.name, pod.load.incarnation, pod.load.model_name)


def _that_fit(changes: list[KeyChanges]) -> list[KeyChanges]:
    size_bytes = 0
    for count, each in enumerate(changes):
        size_bytes += len(each.added) + len(each.removed) + _BYTES_PER_CHANGE
        if size_bytes > _MAX_FORWARDED_BYTES:
            return changes[:count]
    return changes
