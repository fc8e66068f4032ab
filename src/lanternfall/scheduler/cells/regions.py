"""Exchanges summaries with other regions.

A scheduler follows one scheduler in each. A region of one cell is shown whole. A larger one is shown by about a
cell's worth of pods, which differ from follower to follower, so that forwarded work spreads over all of it. Its
other pods are known by hearsay, if they hold a prefix that this region's clients have used.
Such a pod is only fetched from.
"""

from collections import Counter, defaultdict
from dataclasses import dataclass

from lanternfall.protocol.control import Holder, KeyChanges, Summary, Unshown
from lanternfall.protocol.followers import Followers
from lanternfall.protocol.node import Node
from lanternfall.scheduler.cells.siblings import PodEvents, by_model
from lanternfall.scheduler.cells.subscription import SILENT_S, Extent, Subscription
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

    def __init__(self, node: Node, fleet_state: FleetState, events: PodEvents) -> None:
        self._node = node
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

    def on_summary(self, sender: str, region: str, summary: Summary, reporting: list[PodState]) -> None:
        """`reporting` are its pods that report here, since none of their own schedulers answers them."""
        fleet_state = self._fleet_state
        now_s = self._node.io.now_s()
        if (remote := self._remotes.get(region)) is None:
            return
        unshown = summary.unshown
        extent = (
            unshown.extent if unshown else (sum([load.decodes for load in summary.loads]), len(summary.loads))
        )
        if not remote.subscription.accepts(sender, summary.number, extent):
            return
        pods = [fleet_state.report(region, load, now_s) for load in summary.loads]
        for pod in pods:
            pod.knowledge = Knowledge.SUMMARY
            if pod.load.ejected and pod.load.streams:
                self._events.on_ejected(pod)
        pods += [pod for pod in reporting if pod.up and pod.heard_s != now_s]
        shown = set(pods)
        for pod in remote.shown or ():
            if pod in shown or fleet_state.pods.get(pod.name) is not pod:
                continue
            if unshown and pod.up:
                fleet_state.hear_of(region, holder_of(pod), now_s)
            else:
                self._events.lose(pod, False)
        remote.shown = pods
        rests = {model: RestOfRegion(*rest) for model, rest in unshown.rests.items()} if unshown else None
        fleet_state.rank(region, pods, rests)
        fleet_state.set_links(region, summary.links, now_s)
        if unshown:
            self._hear_of(region, unshown, now_s)
        for changes in summary.changes:
            if holder := fleet_state.pods.get(changes.pod):
                fleet_state.note_keys(holder, changes.on_host, changes.added, changes.removed)

    def _hear_of(self, region: str, unshown: Unshown, now_s: float) -> None:
        for holder in unshown.holders:
            self._fleet_state.hear_of(region, holder, now_s)
        for name in unshown.lost:
            if (pod := self._fleet_state.pods.get(name)) and pod.knowledge is Knowledge.HEARSAY:
                self._events.lose(pod, False)


class SummaryPublisher:
    """Tells the schedulers of other regions that follow this one about its region."""

    def __init__(self, node: Node, fleet_state: FleetState) -> None:
        self._node = node
        self._io = node.io
        self._fleet_state = fleet_state
        self.followers = Followers(node.io)
        self._to_forward: dict[str, list[KeyChanges]] = defaultdict(list)
        self._lost_s: dict[PodState, float] = {}
        self._number = 0

    def forward(self, changes: KeyChanges) -> None:
        if changes.subscribers in self._fleet_state.regions:
            self._to_forward[changes.subscribers].append(changes)

    def note_lost(self, pod: PodState) -> None:
        self._lost_s[pod] = self._io.now_s()

    def publish(self, own: list[PodState], borrowed: list[PodState], extent: Extent | None) -> None:
        """`extent` is the whole region's, if that has other cells."""
        now_s = self._io.now_s()
        self._lost_s = {
            pod: at_s for pod, at_s in self._lost_s.items() if now_s < at_s + _LOSS_TOLD_FOR_S and not pod.up
        }
        self._number += 1
        shown = list(dict.fromkeys(own + self._top_up(own, borrowed)))
        loads = [pod.load_for_others or pod.load for pod in shown]
        links = list(self._fleet_state.local.links.values())
        for follower in self.followers.current():
            if member := self._node.members.get(follower):
                changes = _that_fit(self._to_forward[member.region])
                unshown = self._unshown(extent, set(shown), changes) if extent else None
                self._io.send(follower, Summary(self._number, loads, changes, links, unshown))
        self._to_forward = defaultdict(list)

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
