"""Keeps the cluster state fresh, from the local region's pods and from one scheduler in each other region.

A pod is believed alive only on direct evidence, never because the store lists it, so serving goes on without
the store. A scheduler subscribes to one scheduler in each other region, and to another when that one goes quiet.
One that is cut off from its own pods does not go quiet, so while pods are missing the others are asked for more.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from lanternfall.protocol.control import AllKeys, Follow, KeyChanges, Load, Resync, Status, Summary
from lanternfall.protocol.links import LinkReport
from lanternfall.protocol.node import POD_ROLES, Node
from lanternfall.protocol.serving import AskCacheTargets, CacheTargets
from lanternfall.scheduler.state.decode_pool import CurrentRole
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.state.health import STALLS_ALLOWED, PodHealth
from lanternfall.scheduler.state.pods import PodState

_RANK_INTERVAL_S = 0.2
_SUMMARY_INTERVAL_S = 0.4
_BAD_NEWS_S = 0.02  # Pods that were lost together go in one summary.
_FOLLOW_INTERVAL_S = 0.5
_FOLLOW_LASTS_S = 3.0
_POD_SILENT_S = 1.0
_REGION_SILENT_S = 2.0
_FORGET_POD_S = 120.0
_MIN_RESYNC_INTERVAL_S = 20.0
_MAX_FORWARDED_BYTES = 400_000  # A summary must fit the sender's quota on the link. Keys are only hints.


def _extent(loads: list[Load]) -> tuple[int, int]:
    """How much of its region a summary shows. Pods that decode count first."""
    return sum([load.decodes for load in loads]), len(loads)


class StateSync:
    def __init__(
        self,
        node: Node,
        fleet_state: FleetState,
        pod_health: PodHealth,
        on_pod_lost: Callable[[str, bool], None],
        on_ejected: Callable[[PodState], None],
    ) -> None:
        self._pod_health, self._on_ejected = pod_health, on_ejected
        self._node, self._io, self._fleet_state = node, node.io, fleet_state
        self._on_pod_lost = on_pod_lost
        self._direct: dict[str, dict[str, PodState]] = defaultdict(dict)  # Pods that report here, by region.
        self._direct_s: dict[str, float] = {}  # When each of those last did, if it is in another region.
        self._extents: dict[str, tuple[int, int]] = {}  # Of each region's last summary.
        self._follows = 0
        self._summarised: dict[str, list[PodState]] = {}
        # By region: the scheduler that we follow, and since when.
        self._followed: dict[str, tuple[str, float]] = {}
        self._summary_heard_s: dict[str, float] = {}
        self._summary_numbers: dict[str, tuple[str, int]] = {}
        self._followers: dict[str, float] = {}  # When each follower's subscription ends.
        self._to_forward: dict[str, list[KeyChanges]] = defaultdict(list)
        self._summaries_sent = 0
        self._has_bad_news = False
        self._checked_s = node.io.now_s()

    def start(self) -> None:
        self._follow()
        self._node.every(_RANK_INTERVAL_S, self._check)
        self._node.every(_FOLLOW_INTERVAL_S, self._follow)
        self._node.every(_SUMMARY_INTERVAL_S, self._send_summaries)

    def lose(self, pod: PodState, *, is_certain: bool = False) -> None:
        """Marks a pod as down until it is heard from again. Silence alone is never certain."""
        if pod.up:
            pod.up = False
            self._on_pod_lost(pod.name, is_certain)
            if pod.region.is_local and not self._has_bad_news:
                self._has_bad_news = True  # Other regions have streams there too.
                self._io.call_at(self._io.now_s() + _BAD_NEWS_S, self._send_summaries)

    def forget_summary(self, region: str) -> None:
        """Plans no more work in a remote region, until its next summary."""
        if self._summary_heard_s.pop(region, None) is not None:
            for pod in self._summarised.pop(region):
                pod.up = False  # Its streams may be fine; each is watched on its own.
            self._fleet_state.rank(region, [])

    def on_status(self, sender: str, status: Status) -> None:
        fleet_state, now_s = self._fleet_state, self._io.now_s()
        known = fleet_state.pods.get(sender)
        if known and known.load.incarnation == status.load.incarnation:
            if status.number <= known.status_number:
                return
            region = fleet_state.regions[known.region.spec.name]
        elif (member := self._node.members.get(sender)) and sender == status.load.pod:
            region = fleet_state.regions[member.region]
            if known:
                self.lose(known, is_certain=True)
                self._pod_health.forget(sender)
        else:
            return
        load = self._pod_health.on_status(status.load) if region is fleet_state.local else status.load
        pod = self._direct[region.spec.name][sender] = fleet_state.report(region.spec.name, load, now_s)
        if region is not fleet_state.local:
            self._direct_s[sender] = now_s
        if load.ejected and load.streams:
            self._on_ejected(pod)
        if pod is not known and not pod.region.pods:
            fleet_state.rank(region.spec.name, list(self._direct[region.spec.name].values()))
        if status.number != pod.status_number + 1 and now_s - pod.resynced_s > _MIN_RESYNC_INTERVAL_S:
            pod.resynced_s = now_s
            self._io.send(sender, Resync())
        pod.status_number = status.number
        for changes in status.changes:
            if changes.subscribers == self._io.me.region:
                fleet_state.note_keys(pod, changes.on_host, changes.added, changes.removed)
            elif changes.subscribers in fleet_state.regions:
                self._to_forward[changes.subscribers].append(changes)

    def on_all_keys(self, sender: str, keys: AllKeys) -> None:
        if (pod := self._fleet_state.pods.get(sender)) and pod.load.incarnation == keys.incarnation:
            self._fleet_state.note_keys(pod, False, keys.keys)
            self._fleet_state.note_keys(pod, True, keys.host_keys)

    def on_ask_cache_targets(self, sender: str, _: AskCacheTargets) -> None:
        """Names pods to take a leaving pod's KV cache. It avoids the decode pool, which would soon evict it."""
        state = self._fleet_state.of_pod.get(sender)
        pods = [pod for pod in state.local.decoders if pod.usable and pod.load.transfers] if state else []
        pods = [pod for pod in pods if pod.current_role in (CurrentRole.BOTH, CurrentRole.PREFILL)] or pods
        self._io.send(sender, CacheTargets([pod.name for pod in pods]))

    def on_link_report(self, _: str, report: LinkReport) -> None:
        self._fleet_state.set_links(self._io.me.region, report.links, self._io.now_s())

    def _check(self) -> None:
        fleet_state, now_s = self._fleet_state, self._io.now_s()
        # Silence means nothing if it was this scheduler that was stalled.
        was_awake, self._checked_s = now_s - self._checked_s < 3 * _RANK_INTERVAL_S, now_s
        fleet_state.apply_keys()
        if not was_awake:
            return
        for name, region in fleet_state.regions.items():
            if region.links and now_s - region.links_heard_s > _REGION_SILENT_S:
                fleet_state.set_links(name, [], region.links_heard_s)
            if now_s - self._summary_heard_s.get(name, now_s) > _REGION_SILENT_S + region.rtt_s:
                self.forget_summary(name)
            if name not in self._summary_heard_s and self._direct[name]:
                for pod in self._direct[name].values():
                    if now_s - pod.heard_s > _POD_SILENT_S + STALLS_ALLOWED * region.stall_s:
                        self.lose(pod)
                fleet_state.rank(region.spec.name, list(self._direct[name].values()))

    def _follow(self) -> None:
        fleet_state, now_s = self._fleet_state, self._io.now_s()
        listed = Counter([each.region for each in self._node.members.values() if each.role in POD_ROLES])
        self._follows += 1
        for name, region in fleet_state.regions.items():
            followed, since_s = self._followed.get(name, ("", float("-inf")))
            if region is fleet_state.local:
                continue
            if now_s - max(since_s, self._summary_heard_s.get(name, since_s)) > 0.9 + region.rtt_s:
                schedulers = self._node.names_of("scheduler", name)
                if not schedulers:
                    continue
                followed = self._io.rng.choice(
                    [other for other in schedulers if other != followed] or schedulers
                )
                self._followed[name] = followed, now_s
            self._io.send(followed, Follow())
            decoders, pods = self._extents.get(name, (0, 0))
            if name in self._summary_heard_s and (pods < listed[name] or (region.spec.pods and not decoders)):
                others = [other for other in self._node.names_of("scheduler", name) if other != followed]
                if others:
                    self._io.send(others[self._follows % len(others)], Follow(if_over=(decoders, pods)))
        if self._io.rng.random() < 0.05:
            for pod in [pod for pod in fleet_state.pods.values() if now_s - pod.heard_s > _FORGET_POD_S]:
                fleet_state.drop(pod)
                self._pod_health.forget(pod.name)
                self._direct[pod.region.spec.name].pop(pod.name, None)
                self._direct_s.pop(pod.name, None)

    def on_follow(self, sender: str, follow: Follow) -> None:
        if follow.if_over is None or _extent(self._own_loads()) > follow.if_over:
            self._followers[sender] = self._io.now_s() + _FOLLOW_LASTS_S

    def _own_loads(self) -> list[Load]:
        return [
            pod.load_for_others or pod.load for pod in self._direct[self._io.me.region].values() if pod.up
        ]

    def _send_summaries(self) -> None:
        local, now_s = self._fleet_state.local, self._io.now_s()
        loads = self._own_loads()
        self._followers = {name: until_s for name, until_s in self._followers.items() if until_s > now_s}
        self._summaries_sent += 1
        self._has_bad_news = False
        for follower in self._followers:
            if member := self._node.members.get(follower):
                changes = self._to_forward[member.region]
                if sum([len(each.added) + len(each.removed) for each in changes]) > _MAX_FORWARDED_BYTES:
                    changes = []
                self._io.send(
                    follower, Summary(self._summaries_sent, loads, changes, list(local.links.values()))
                )
        self._to_forward = defaultdict(list)

    def on_summary(self, sender: str, summary: Summary) -> None:
        fleet_state, member, now_s = self._fleet_state, self._node.members.get(sender), self._io.now_s()
        if member is None or member.region not in self._followed:
            return
        extent = _extent(summary.loads)
        if self._followed[member.region][0] != sender:
            if extent <= self._extents.get(member.region, (0, 0)):
                return
            self._followed[member.region] = sender, now_s
        last_sender, last_number = self._summary_numbers.get(member.region, ("", 0))
        # A far lower number means that the sender restarted.
        if sender == last_sender and 0 <= last_number - summary.number < 5:
            return
        self._summary_numbers[member.region] = sender, summary.number
        self._extents[member.region] = extent
        region = fleet_state.regions[member.region]
        pods = [fleet_state.report(region.spec.name, load, now_s) for load in summary.loads]
        for pod in pods:
            if pod.load.ejected and pod.load.streams:
                self._on_ejected(pod)
        # A pod that none of its own schedulers answers reports to all the others.
        pods += [
            pod
            for name, pod in self._direct[member.region].items()
            if pod.up and pod.heard_s != now_s and now_s - self._direct_s[name] < _POD_SILENT_S
        ]
        shown = set(pods)
        for pod in self._summarised.get(member.region, ()):
            if pod not in shown:
                if fleet_state.pods.get(pod.name) is pod:
                    self.lose(pod)
                pod.up = False
        self._summarised[member.region], self._summary_heard_s[member.region] = pods, now_s
        fleet_state.rank(member.region, pods)
        fleet_state.set_links(member.region, summary.links, now_s)
        for changes in summary.changes:
            if holder := fleet_state.pods.get(changes.pod):
                fleet_state.note_keys(holder, changes.on_host, changes.added, changes.removed)
