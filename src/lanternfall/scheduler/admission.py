"""Notices a tenant that is taking most of the fleet, before anybody else has been refused.

`Fairness` acts on refusals, and on those of one scheduler. That is too late and too narrow for a flood of long
prompts: a few seconds of them commit every lane for a minute, and they may all come through schedulers that the
other tenants do not use. So each scheduler tells the rest, once a second, what pods have granted to each tenant.

A tenant is *dominant* while it has most of the fleet's prefill time, or of the decode pods' room, and another
tenant is active. All its new work is then best effort, which pods take only where it delays nobody. That wastes
no capacity, and leaves the headroom to the others. A running stream cannot be asked to wait, though, so once
streams fill most of all the lanes, a tenant that has more than its share of them gets no more.

A tenant's share goes to its short prefills first: they are best effort only if they alone exceed it. Otherwise a
large tenant would lose turns of its conversations at random, and those would come back cold and costlier.

Work is charged when it is granted, so hanging up does not undo it. Lost reports only make the figures low.
"""

from collections import defaultdict
from enum import Enum, auto
from itertools import islice

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control_messages import TenantUsage
from lanternfall.protocol.node import Node
from lanternfall.protocol.request_blocks import TOKEN_BYTES
from lanternfall.scheduler.cluster_state import ClusterState
from lanternfall.scheduler.sequencer import TokenSequencer

# A tenant's prefill is a leaky bucket that drains at its share of the lanes. These are in seconds of draining.
_BURST_S, _MAX_BACKLOG_S = 1.0, 30.0
_SHORT_PREFILL_S = 0.6
_ACTIVE_S = 60.0  # A tenant that asked for something this lately is expected back.
_REPORT_LASTS_S, _MIN_REPORT_GAP_S = 3.0, 0.5
_SAMPLED_STREAMS = 500  # To add up all of a busy scheduler's would stall it for milliseconds.
# Times a tenant's share by weight against the heaviest other. Between equals that is 70% of the fleet: ordinary
# traffic is uneven, and a tenant with half of it is left to `Fairness`, which holds back no more than it must.
_TOLERANCE = 1.4
_SCARCE = 0.7  # The share of all lanes that streams may fill before any tenant is refused more of them.


class QuotaStatus(Enum):
    UNRIVALLED = auto()  # No other tenant is active.
    WITHIN_SHARE = auto()
    DOMINANT = auto()
    FULL = auto()  # It may start no more streams.


class FairShareLimiter:
    def __init__(self, node: Node, cluster_state: ClusterState, sequencer: TokenSequencer) -> None:
        self._node, self._cluster_state, self._sequencer = node, cluster_state, sequencer
        self._profile = node.config.fleet.default_profile
        self._active_s: dict[str, float] = {}
        self.reconfigure(node.config.fleet)
        self._unreported_s: defaultdict[str, float] = defaultdict(float)  # Its keys are all who have asked.
        self._unreported_short_s: defaultdict[str, float] = defaultdict(float)
        self._reports: dict[str, tuple[float, dict[str, float]]] = {}  # By scheduler: when, and decode lanes.
        # These three are fleet-wide, as of the last review, with what is known to have been granted since.
        self._prefill_s: defaultdict[str, float] = defaultdict(float)
        self._short_prefill_s: defaultdict[str, float] = defaultdict(float)
        self._decode_lanes: defaultdict[str, float] = defaultdict(float)
        self._reviewed_s = node.io.now_s()
        self._lanes = self._prefill_lanes = 1
        self._room_lanes = (
            1.0  # How many lanes' worth of streams would fill the decode pods, or their memory.
        )
        node.handlers[TenantUsage] = self._on_usage

    def reconfigure(self, fleet: Fleet) -> None:
        self._lane_room_s = fleet.objectives.decode_room_s(self._profile)
        self._weights = {tenant.name: tenant.weight for tenant in fleet.tenants}
        self._max_shares: dict[
            str, float
        ] = {}  # Only of tenants that have a rival. The next review fills it.

    def quota_status(self, tenant: str, prefill_s: float = float("inf")) -> QuotaStatus:
        """For a request with that much to prefill."""
        share = self._max_shares.get(tenant)
        if share is None:
            return QuotaStatus.UNRIVALLED
        decode_lanes = self._decode_lanes[tenant]
        if decode_lanes > share * self._lanes and sum(self._decode_lanes.values()) > _SCARCE * self._lanes:
            return QuotaStatus.FULL
        allowed_s = share * self._prefill_lanes * (_BURST_S + self._node.io.now_s() - self._reviewed_s)
        granted_s = self._short_prefill_s if prefill_s <= _SHORT_PREFILL_S else self._prefill_s
        if granted_s[tenant] > allowed_s or decode_lanes > share * self._room_lanes:
            return QuotaStatus.DOMINANT
        return QuotaStatus.WITHIN_SHARE

    def note_asked(self, tenant: str) -> None:
        self._unreported_s.setdefault(tenant, 0.0)

    def note_granted(self, tenant: str, context_tokens: int, cached_tokens: int) -> None:
        prefill_s = self._profile.work_s(max(context_tokens - cached_tokens, 0), cached_tokens)
        self._unreported_s[tenant] += prefill_s
        self._prefill_s[tenant] += prefill_s
        if prefill_s <= _SHORT_PREFILL_S:
            self._unreported_short_s[tenant] += prefill_s
            self._short_prefill_s[tenant] += prefill_s
        self._decode_lanes[tenant] += self._lanes_for(context_tokens)

    def review(self) -> None:
        """Called each second."""
        if len(self._weights) < 2:
            return
        now_s = self._reviewed_s = self._node.io.now_s()
        self._report(now_s)
        self._size_up_fleet()
        # With no pod in sight there is nothing to share, and a refusal must give that reason.
        self._max_shares = self._shares_of_rivals(now_s) if self._lanes else {}
        for granted_s in (self._prefill_s, self._short_prefill_s):
            for tenant, prefill_s in granted_s.items():
                drained_s = self._max_shares.get(tenant, 1.0) * self._prefill_lanes
                granted_s[tenant] = min(max(prefill_s - drained_s, 0.0), drained_s * _MAX_BACKLOG_S)

    def _lanes_for(self, context_tokens: int) -> float:
        return self._profile.decode_load_s(1, context_tokens) / self._lane_room_s

    def _running_here(self) -> dict[str, float]:
        streams, lanes = self._sequencer.by_request.values(), defaultdict[str, float](float)
        step = len(streams) // _SAMPLED_STREAMS + 1
        for stream in islice(streams, 0, None, step):
            if stream.live:
                context_tokens = len(stream.request.tokens) // TOKEN_BYTES + self._sequencer.position(stream)
                lanes[stream.request.tenant] += step * self._lanes_for(context_tokens)
        return dict(lanes)

    def _report(self, now_s: float) -> None:
        node, me, running = self._node, self._node.io.me.name, self._running_here()
        if self._unreported_s or running:
            others = [name for name in node.names_of("scheduler") if name != me]
            node.io.broadcast(
                others, TenantUsage(dict(self._unreported_s), running, dict(self._unreported_short_s))
            )
        self._active_s |= dict.fromkeys(self._unreported_s, now_s)
        self._unreported_s.clear()
        self._unreported_short_s.clear()
        self._reports[me] = now_s, running
        self._reports = {name: r for name, r in self._reports.items() if now_s - r[0] < _REPORT_LASTS_S}
        self._decode_lanes.clear()
        for _, lanes_of in self._reports.values():
            for tenant, lanes in lanes_of.items():
                self._decode_lanes[tenant] += lanes

    def _shares_of_rivals(self, now_s: float) -> dict[str, float]:
        weights = self._weights
        active = [t for t in weights if now_s - self._active_s.get(t, float("-inf")) < _ACTIVE_S]
        heaviest = sorted(active, key=weights.__getitem__, reverse=True)[:2]
        rivals = {tenant: next((other for other in heaviest if other != tenant), None) for tenant in weights}
        return {t: _TOLERANCE * weights[t] / (weights[t] + weights[r]) for t, r in rivals.items() if r}

    def _size_up_fleet(self) -> None:
        pods = [pod for region in self._cluster_state.regions.values() for pod in region.pods]
        decoders = [pod for pod in pods if pod.load.decodes]
        self._lanes = sum([pod.profile.lanes for pod in pods])
        self._prefill_lanes = max(sum([pod.load.prefill_lanes for pod in pods]), 1)
        self._room_lanes = max(sum([pod.profile.lanes for pod in decoders]), 1)
        memory_fill = sum([pod.load.memory_fill for pod in decoders]) / max(len(decoders), 1)
        if memory_fill > 0 and (in_use := sum(self._decode_lanes.values())):
            self._room_lanes = min(self._room_lanes, in_use / memory_fill)

    def _on_usage(self, sender: str, usage: TenantUsage) -> None:
        now_s = self._node.io.now_s()
        # After a freeze or a partition many come at once. Their work was done long ago, and has drained.
        is_backlog = sender in self._reports and now_s - self._reports[sender][0] < _MIN_REPORT_GAP_S
        self._reports[sender] = now_s, usage.decode_lanes
        for tenant, prefill_s in usage.prefill_s.items():
            if tenant in self._weights:
                self._active_s[tenant] = now_s
                if not is_backlog:
                    self._prefill_s[tenant] += prefill_s
                    self._short_prefill_s[tenant] += usage.short_prefill_s.get(tenant, 0.0)
