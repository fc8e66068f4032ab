"""Keeps the cluster state fresh, from the pods of this cell and from one scheduler in each other cell and region.

A pod is believed alive only on evidence from the pod or its schedulers, never because the store lists it, so
serving goes on without the store. A scheduler speaks for whichever pods report to it. So it adopts those of a cell
that has lost its schedulers, with no more ado.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping

from lanternfall.protocol.cells import CellDigest, schedulers_by_cell
from lanternfall.protocol.control import (
    MAX_STATUS_GAP_S,
    AllKeys,
    Follow,
    KeyChanges,
    PassedOnSummary,
    Resync,
    Status,
    Summary,
)
from lanternfall.protocol.links import LinkReport
from lanternfall.protocol.node import POD_ROLES, Member, Node
from lanternfall.protocol.serving import AskCacheTargets, CacheTargets
from lanternfall.scheduler.cells.regions import RemoteRegions, SummaryPublisher
from lanternfall.scheduler.cells.relay import Relay
from lanternfall.scheduler.cells.siblings import DigestPublisher, PodEvents, Siblings, extent_of
from lanternfall.scheduler.cells.subscription import FOLLOW_INTERVAL_S, SILENT_S, Extent
from lanternfall.scheduler.cells.working_set import WorkingSet
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.health import STALLS_ALLOWED, PodHealth
from lanternfall.scheduler.state.pods import Knowledge, PodState

_RANK_INTERVAL_S = 0.2
_SUMMARY_INTERVAL_S = 0.4
_BAD_NEWS_S = 0.02  # Pods that were lost together go in one message.
_MIN_BAD_NEWS_GAP_S = (
    0.1  # Or pods that keep coming and going would flood the network when it can least bear it.
)
_POD_SILENT_S = 1.0
_OVERDUE_S = _POD_SILENT_S - MAX_STATUS_GAP_S
_ASK_AFTER_S = 0.35  # Overdue. A watcher holds a resting pod's status for less.
_FORGET_POD_S = 120.0
_FORGET_HEARSAY_S = 600.0  # Such a pod is heard of only when its keys change, and they can last this long.
_MIN_RESYNC_INTERVAL_S = 20.0


class StateSync:
    def __init__(
        self,
        node: Node,
        fleet_state: FleetState,
        pod_health: PodHealth,
        on_pod_lost: Callable[[str, bool], None],
        on_ejected: Callable[[PodState], None],
    ) -> None:
        self._node = node
        self._io = io = node.io
        self._fleet_state = fleet_state
        self._pod_health = pod_health
        self._on_pod_lost = on_pod_lost
        self._on_ejected = on_ejected
        events = PodEvents(self._mark_down, on_ejected, self._on_keys)
        self.siblings = Siblings(io, fleet_state, events)
        self.relay = Relay(node, fleet_state, pod_health, self._take_status, self._take_own_keys)
        self._working_set = WorkingSet(fleet_state, self.siblings, io.me.cell, io.rng)
        self._digests = DigestPublisher(io, fleet_state.fleet.cells_in(io.me.region), self.own_pods)
        self._remotes = RemoteRegions(node, fleet_state, events, self.relay)
        self._summaries = SummaryPublisher(node, fleet_state, self._working_set, self.own_pods, self._extent)
        self._direct: dict[str, dict[str, PodState]] = defaultdict(dict)  # Pods that report here, by region.
        self._direct_s: dict[str, float] = {}  # When each of those last did, if it is in another region.
        self._members: Mapping[str, Member] | None = None  # The list that the next two were read from.
        self._schedulers: dict[str, dict[int, list[str]]] = {}  # By region and cell.
        self._listed_pods: Counter[str] = Counter()  # By region.
        self._follows = 0
        self._has_bad_news = False
        self._bad_news_s = float("-inf")
        self._has_lost_own_pod = self._has_lost_shown_pod = False
        self._checked_s = io.now_s()

    def start(self) -> None:
        self._follow()
        self._node.every(_RANK_INTERVAL_S, self._check)
        self._node.every(FOLLOW_INTERVAL_S, self._follow)
        self._node.every(_SUMMARY_INTERVAL_S, self._summaries.publish)

    def own_pods(self) -> list[PodState]:
        """Lists the pods of this region that are reporting here."""
        pods = self._direct[self._io.me.region].values()
        return [pod for pod in pods if pod.up and pod.knowledge is Knowledge.REPORTS]

    # Losses.

    def lose(self, pod: PodState, *, is_certain: bool = False) -> None:
        """Marks a pod as down until it is heard from again. Silence alone is never certain."""
        has_moved = pod.knowledge is Knowledge.REPORTS and self.siblings.lists(pod.name)
        if has_moved and pod.up and not is_certain:
            self.siblings.take_over(pod)
        else:
            self._mark_down(pod, is_certain)

    def _mark_down(self, pod: PodState, is_certain: bool) -> None:
        if not pod.up:
            return
        pod.up = False
        self._on_pod_lost(pod.name, is_certain)
        if pod.region.is_local:  # Other cells and regions have streams there too.
            self._has_lost_shown_pod |= self._summaries.note_lost(pod)
            self._has_lost_own_pod |= pod.knowledge is Knowledge.REPORTS
            if not self._has_bad_news:
                self._has_bad_news = True
                due_s = max(self._io.now_s() + _BAD_NEWS_S, self._bad_news_s + _MIN_BAD_NEWS_GAP_S)
                self._io.call_at(due_s, self._send_bad_news)

    def _send_bad_news(self) -> None:
        self._has_bad_news, self._bad_news_s = False, self._io.now_s()
        if self._has_lost_own_pod:
            self._has_lost_own_pod = False
            self._digests.publish()
        if self._has_lost_shown_pod:
            self._has_lost_shown_pod = False
            self._summaries.publish()

    def forget_summary(self, region: str) -> None:
        """Plans no more work in a remote region, until its next summary."""
        self._remotes.forget(region)

    def on_peer_down(self, name: str) -> None:
        self.siblings.on_peer_down(name, self._schedulers.get(self._io.me.region, {}))

    # Messages from pods and gates.

    def on_status(self, sender: str, status: Status) -> None:
        fleet_state, now_s = self._fleet_state, self._io.now_s()
        known = fleet_state.pods.get(sender)
        if sender != status.load.pod:
            return
        self.relay.pass_on_status(sender, status, now_s)
        if known and known.load.incarnation == status.load.incarnation:
            if status.number > known.status_number:
                self._take_status(known.region.spec.name, status, now_s)
        elif member := self._node.members.get(sender):
            if known:
                self.lose(known, is_certain=True)
                self._pod_health.forget(sender)
            self._take_status(member.region, status, now_s)

    def _take_status(self, region: str, status: Status, now_s: float) -> None:
        fleet_state, load = self._fleet_state, status.load
        sender, is_local = load.pod, region == self._io.me.region
        known = fleet_state.pods.get(sender)
        if (
            known
            and status.number > known.status_number + 1
            and self._pod_health.ask_if_excused(known, now_s)
        ):
            return  # It will come again, after those that were lost.
        load = self._pod_health.on_status(load, now_s) if is_local else load
        pod = self._direct[region][sender] = fleet_state.report(region, load, now_s)
        pod.knowledge = Knowledge.REPORTS
        pod.is_far = False
        if not is_local:
            self._direct_s[sender] = now_s
        if load.ejected and load.streams:
            self._on_ejected(pod)
        if pod is not known and not pod.region.pods:
            self._rank(region)
        if status.number != pod.status_number + 1 and now_s - pod.resynced_s > _MIN_RESYNC_INTERVAL_S:
            pod.resynced_s = now_s
            self._io.send(sender, Resync())
        pod.status_number = status.number
        if status.changes:
            (self._take_own_keys if is_local else self._on_keys)(status.changes)

    def _take_own_keys(self, changes: list[KeyChanges]) -> None:
        self._digests.note_keys(changes)
        self._on_keys(changes)

    def _on_keys(self, all_changes: list[KeyChanges]) -> None:
        here = self._io.me.region
        own = []
        for changes in all_changes:
            if changes.subscribers == here:
                own.append(changes)
            else:
                self._summaries.forward(changes)
        self._fleet_state.note_changes(own)

    def on_all_keys(self, sender: str, keys: AllKeys) -> None:
        if (pod := self._fleet_state.pods.get(sender)) and pod.load.incarnation == keys.incarnation:
            index = self._fleet_state.of_pod[sender].prefix_index
            index.note(pod.number, keys.keys, b"")
            index.note(pod.number + 1, keys.host_keys, b"")

    def on_ask_cache_targets(self, sender: str, _: AskCacheTargets) -> None:
        """Names pods to take a leaving pod's KV cache. It avoids the decode pool, which would soon evict it."""
        state = self._fleet_state.of_pod.get(sender)
        pods = [pod for pod in state.local.decoders if pod.usable and pod.load.transfers] if state else []
        pods = [pod for pod in pods if state and pod.kv_kind == state.pods[sender].kv_kind]
        pods = [pod for pod in pods if pod.current_role in (CurrentRole.BOTH, CurrentRole.PREFILL)] or pods
        self._io.send(sender, CacheTargets([pod.name for pod in pods]))

    def on_link_report(self, gate: str, report: LinkReport) -> None:
        if report.pass_on:
            self._io.broadcast([pod.name for pod in self.own_pods()], LinkReport([], gate=gate))
        self._fleet_state.set_links(self._io.me.region, report.links, self._io.now_s())

    # Messages from other schedulers.

    def on_follow(self, sender: str, follow: Follow) -> None:
        member = self._node.members.get(sender)
        if member and member.region == self._io.me.region:
            self._digests.on_follow(sender, follow)
        else:
            self._summaries.on_follow(sender, follow)

    def on_digest(self, sender: str, digest: CellDigest) -> None:
        if (member := self._node.members.get(sender)) and member.region == self._io.me.region:
            self.siblings.on_digest(sender, digest)

    def on_summary(self, sender: str, summary: Summary) -> None:
        """A follower leaves a slow link to its watcher, or each would go on to a publisher of its own."""
        age_s = 0.0 if summary.sent_s is None else max(0.0, self._io.now_s() - summary.sent_s)
        region = self._fleet_state.regions.get(self._node.region_of(sender))
        if region and not (age_s > SILENT_S + region.rtt_s and self.relay.has_watcher()):
            self._take_summary(sender, summary, min(age_s, _FORGET_POD_S))

    def _take_summary(self, sender: str, summary: Summary, age_s: float) -> None:
        if (member := self._node.members.get(sender)) and member.region != self._io.me.region:
            since_s = self._io.now_s() - _POD_SILENT_S
            reporting = [
                pod for name, pod in self._direct[member.region].items() if self._direct_s[name] > since_s
            ]
            if self._remotes.on_summary(sender, member.region, summary, age_s, reporting):
                self.relay.pass_on_summary(sender, summary, age_s)

    def on_passed_on_summary(self, _: str, passed_on: PassedOnSummary) -> None:
        self._remotes.note_passed_on(passed_on.sender, self._node.region_of(passed_on.sender))
        self._take_summary(passed_on.sender, passed_on.summary, passed_on.age_s)

    # Timers.

    def _check(self) -> None:
        fleet_state, now_s = self._fleet_state, self._io.now_s()
        # Silence means nothing if it was this scheduler that was stalled.
        was_awake, self._checked_s = now_s - self._checked_s < 3 * _RANK_INTERVAL_S, now_s
        fleet_state.apply_keys()
        if was_awake:
            self.siblings.forget_the_silent(now_s)
            for name in fleet_state.regions:
                self._check_region(name, now_s)
        self._digests.tick()

    def _check_region(self, name: str, now_s: float) -> None:
        region = self._fleet_state.regions[name]
        if region.links and now_s - region.links_heard_s > SILENT_S:
            self._fleet_state.set_links(name, [], region.links_heard_s)
        is_local = region is self._fleet_state.local
        if is_local or (not self._remotes.check_summary(name, now_s) and self._direct[name]):
            for pod in list(self._direct[name].values()):
                if pod.knowledge is Knowledge.DIGEST:
                    self._stop_watching(pod)
                elif (overdue_s := now_s - pod.heard_s - pod.load.status_gap_s) > _ASK_AFTER_S:
                    self._pod_health.ask_if_excused(pod, now_s)
                    if overdue_s > _OVERDUE_S + STALLS_ALLOWED * region.stall_s:
                        self.lose(pod)
            self._rank(name)

    def _rank(self, region: str) -> None:
        pods = [pod for pod in self._direct[region].values() if pod.knowledge is not Knowledge.DIGEST]
        if region == self._io.me.region:
            self._working_set.rank(pods)
        else:
            self._fleet_state.rank(region, pods)

    def _follow(self) -> None:
        self._read_members()
        self._follows += 1
        for name, schedulers in self._schedulers.items():
            if name == self._io.me.region:
                self.siblings.follow(schedulers, self._follows, self._summaries.following_regions())
                self.siblings.follow_unheard_pods(self._node.members.values())
            else:
                self._remotes.follow(name, schedulers, self._listed_pods[name], self._follows)
        if self._io.rng.random() < 0.05:
            self._forget_the_gone()

    def _read_members(self) -> None:
        if self._members is self._node.members:
            return
        self._members = self._node.members
        me = self._io.me
        pods = [each for each in self._members.values() if each.role in POD_ROLES]
        schedulers = [each for each in self._members.values() if each.role == "scheduler"]
        self._schedulers = {name: schedulers_by_cell(schedulers, name) for name in self._fleet_state.regions}
        self._listed_pods = Counter([each.region for each in pods])
        own = {each.name for each in pods if each.region == me.region and each.cell == me.cell}
        self._digests.listed_pods = len(own)
        self.relay.set_cell(self._schedulers[me.region].get(me.cell, []), own)

    def _forget_the_gone(self) -> None:
        now_s = self._io.now_s()
        for pod in [pod for pod in self._fleet_state.pods.values() if now_s - pod.heard_s > _FORGET_POD_S]:
            if not (pod.up and pod.knowledge is Knowledge.HEARSAY) or now_s - pod.heard_s > _FORGET_HEARSAY_S:
                self._fleet_state.drop(pod)
                self._stop_watching(pod)

    def _stop_watching(self, pod: PodState) -> None:
        self._pod_health.forget(pod.name)
        self._direct[pod.region.spec.name].pop(pod.name, None)
        self._direct_s.pop(pod.name, None)

    def _extent(self) -> Extent | None:
        if not self.siblings.cells:
            return None
        decoders, pods = zip(extent_of(self.own_pods()), *self.siblings.extents(), strict=True)
        return sum(decoders), sum(pods)
