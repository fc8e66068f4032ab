"""Shares a full fleet between tenants.

`Fairness` throttles the tenants who ask most for their weight, once requests are being refused. The
`FairShareLimiter` notices a tenant that floods the fleet before anyone is refused. `RetryDebt` takes retries away
from a tenant whose requests keep finding no room.
"""

import math
from collections import defaultdict
from enum import Enum, auto
from itertools import islice
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import TenantUsage
from lanternfall.protocol.node import Node
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
)
from lanternfall.scheduler.state.fleet_state import FleetState
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import (
    Stream,
)

SHORT_PROMPT_TOKENS = 2048
_FAIRNESS_DECAY = 0.7  # Of what each tenant asked, and of the share served, from one second to the next.
_FULL_REFUSED_SHARE = (
    0.05  # The fleet counts as full once this share of ordinary (unthrottled) requests is refused.
)
# These two multiply the unthrottled share each second. In a flood that share is small, so fixed steps would swamp
# it.
_EASING = 1.03
_HARDEST_CUT = 0.3
_MAX_THROTTLED = 0.97
# Unthrottled traffic is never less than this share of what is served, and a smaller share in a deeper overload.
# Throttling knows less of costs than shedding does, and left to overshoot it kept an overload going.
_MIN_ORDINARY = 0.9
_MEAN_WEIGHT = 0.02
_FLOOD_SHARE = 0.7  # Of all tokens asked for. Ordinary traffic is uneven, and one tenant may well have half.


class Fairness:
    """Shares a full fleet between tenants by weight, without knowing how much it can hold.

    While ordinary requests are being refused, a growing part of the traffic is *throttled*: it becomes best
    effort, which pods take only where it delays nobody. That part comes off the top of the tenants who ask most
    for their weight, so the others find room, and no capacity is wasted. It shrinks again as soon as ordinary
    requests get in.

    While `LoadShedder` is coping with an overload, it takes this job over, since it knows more of costs. It needs
    many seconds to catch up with a flood, so a tenant that asks for most of the fleet stays throttled until that
    eases in the usual way.
    """

    def __init__(self, fleet: Fleet, rng: Random) -> None:
        self._rng = rng
        self.reconfigure(fleet)
        self._asked_tokens: defaultdict[str, float] = defaultdict(float)
        self._mean_cold_tokens: dict[str, float] = {}
        self._asked = self._refused = self._stranded = 0  # Counts for the current second.
        self._served = 1.0  # As a share of requests.
        self._throttled = 0.0  # As a share of all tokens asked for.
        self._odds: dict[str, float] = {}

    def reconfigure(self, fleet: Fleet) -> None:
        self._weights = {tenant.name: tenant.weight for tenant in fleet.tenants}

    def note_asked(self, tenant: str, tokens: int) -> bool:
        """Counts a new request. True if its tenant is over its share, so that it may be throttled."""
        self._asked_tokens[tenant] += tokens
        self._asked += 1
        return self.is_over_share(tenant)

    def is_over_share(self, tenant: str) -> bool:
        return tenant in self._odds

    def is_flooding(self, tenant: str) -> bool:
        return self._asked_tokens[tenant] > _FLOOD_SHARE * sum(self._asked_tokens.values())

    def is_outweighed(self, tenant: str) -> bool:
        """Whether another asks for most of the fleet, though nobody may have been refused yet."""
        least_tokens = _FLOOD_SHARE * sum(self._asked_tokens.values())
        return any(tokens > least_tokens for other, tokens in self._asked_tokens.items() if other != tenant)

    def is_beside_a_flood(self, tenant: str) -> bool:
        """Whether it asks for little, while another is being throttled for asking for most of the fleet."""
        return not self.is_over_share(tenant) and any(map(self.is_flooding, self._odds))

    def throttles(self, tenant: str, cold_tokens: int) -> bool:
        """Picks a tenant's costliest first. Refusing a cached follow-up frees little, and it comes back cold."""
        mean = self._mean_cold_tokens.get(tenant, cold_tokens)
        mean = self._mean_cold_tokens[tenant] = mean + (cold_tokens - mean) * _MEAN_WEIGHT
        return bool(self._rng.random() < self._odds[tenant] ** (mean / cold_tokens))

    def note_refused(self, *, is_stranded: bool) -> None:
        """Counts a refusal. `is_stranded` means that the request was not throttled, and still found no room."""
        self._refused += 1
        self._stranded += is_stranded

    def review(self) -> None:
        """Called each second."""
        ordinary, asked = 1 - self._throttled, max(self._asked, self._refused, 1)
        self._served = _FAIRNESS_DECAY * self._served + (1 - _FAIRNESS_DECAY) * (
            served := 1 - self._refused / asked
        )
        if self._stranded > max(_FULL_REFUSED_SHARE * asked * ordinary, 0 if self._throttled else 1):
            ordinary = max(ordinary - self._stranded / asked, ordinary * _HARDEST_CUT)
        else:
            ordinary = min(ordinary * _EASING, 1.0)
        self._throttled = min(1 - max(ordinary, _MIN_ORDINARY * served**2), _MAX_THROTTLED)
        self._odds = {}
        if self._throttled and len(self._asked_tokens) > 1:
            self._odds = shortfalls(self._asked_tokens, self._weights, 1 - self._throttled, self._served)
        self._asked_tokens = defaultdict(
            float, {t: n * _FAIRNESS_DECAY for t, n in self._asked_tokens.items() if n > 1}
        )
        self._asked = self._refused = self._stranded = 0


def shortfalls(
    asked: dict[str, float], weights: dict[str, float], allowed_share: float, served_share: float
) -> dict[str, float]:
    """Divides a share of all that is asked by weight (max-min fairness), and gives what each tenant is short by.

    A tenant that asks for less than its share of what is being served is never short.
    """
    weights = {tenant: weights.get(tenant, 1.0) for tenant in asked}
    left, left_weight = sum(asked.values()) * allowed_share, sum(weights.values())
    served_for_each_weight = sum(asked.values()) * served_share / left_weight
    short = {}
    for tenant in sorted(asked, key=lambda tenant: asked[tenant] / weights[tenant]):
        share = max(left, 0.0) * weights[tenant] / max(left_weight, weights[tenant])  # Against rounding.
        if asked[tenant] > max(share, served_for_each_weight * weights[tenant]):
            short[tenant] = 1 - share / asked[tenant]
        else:
            share = asked[tenant]
        left -= share
        left_weight -= weights[tenant]
    return short


# A tenant's prefill is a leaky bucket that drains at its share of the lanes. These are in seconds of draining.
_BURST_S, _MAX_BACKLOG_S = 1.0, 30.0
_SHORT_PREFILL_S = 0.6
_ACTIVE_S = 60.0  # A tenant that asked for something this recently is expected back.
_REPORT_LASTS_S, _MIN_REPORT_GAP_S = 3.0, 0.5
_HELD_BACK_LASTS_S = 1.5  # From one report to the next.
_CLAIMED_POD_KEPT_S = 2.0  # As long as the pod keeps the room.
_SAMPLED_STREAMS = 500  # To add up all of a busy scheduler's would stall it for milliseconds.
# A tenant may have this many times its weighted share against its heaviest rival. Between equals that is 70% of
# the fleet: ordinary traffic is uneven, and a tenant with half of it is left to `Fairness`, which throttles no
# more than it must.
_TOLERANCE = 1.4
_SCARCE = 0.7  # The share of all lanes that streams may fill before any tenant is refused more of them.


class QuotaStatus(Enum):
    UNCONTESTED = auto()  # No other tenant is active.
    WITHIN_SHARE = auto()
    DOMINANT = auto()
    FULL = auto()  # It may start no more streams.


class FairShareLimiter:
    """Notices a tenant that is taking most of the fleet, before anybody else has been refused.

    `Fairness` acts on refusals, and on those of one scheduler. That is too late and too narrow for a flood of long
    prompts: a few seconds of them commit every lane for a minute, and they may all come through schedulers that the
    other tenants do not use. So each scheduler tells the rest, once a second, what pods have granted to each
    tenant.

    A tenant is *dominant* while it has most of the fleet's prefill time, or of the decode pods' room, and another
    tenant is active. All its new work is then best effort, which pods take only where it delays nobody. That wastes
    no capacity, and leaves the headroom to the others. A running stream cannot be asked to wait, though, so once
    streams fill most of all the lanes, a tenant that has more than its share of them gets no more.

    A tenant's share goes to its short prefills first: they are best effort only if they alone exceed it.
    Otherwise a large tenant would lose turns of its conversations at random, and those would come back cold and
    costlier. Its resumes go before even those, and while one is held back its new requests are refused.

    Work is charged when it is granted, so disconnecting does not undo it. Lost reports only make the figures low.
    """

    def __init__(self, node: Node, fleet_state: FleetState, sequencer: TokenSequencer) -> None:
        self._node, self._fleet_state, self._sequencer = node, fleet_state, sequencer
        self._profile = node.config.fleet.default_profile
        self._active_s: dict[str, float] = {}
        self.reconfigure(node.config.fleet)
        self._unreported_s: defaultdict[str, float] = defaultdict(float)  # Its keys are all who have asked.
        self._unreported_short_s: defaultdict[str, float] = defaultdict(float)
        self._unreported_resumed_s: defaultdict[str, float] = defaultdict(float)
        self._unreported_held_back: set[str] = set()
        self._held_back_s: dict[str, float] = {}  # By tenant: when a resume last had to give way, anywhere.
        self._claimed_pods: dict[str, tuple[str, float]] = {}  # By tenant, with when it was last asked.
        self._reports: dict[str, tuple[float, dict[str, float]]] = {}  # By scheduler: when, and decode lanes.
        # These four are fleet-wide, as of the last review, with what is known to have been granted since.
        self._prefill_s: defaultdict[str, float] = defaultdict(float)
        self._short_prefill_s: defaultdict[str, float] = defaultdict(float)
        self._resumed_s: defaultdict[str, float] = defaultdict(float)
        self._decode_lanes: defaultdict[str, float] = defaultdict(float)
        self._reviewed_s = node.io.now_s()
        self._lanes = self._prefill_lanes = 1
        # How many lanes' worth of streams would fill the decode pods, or their memory.
        self._room_lanes = 1.0

    def reconfigure(self, fleet: Fleet) -> None:
        self._lane_room_s = fleet.objectives.decode_room_s(self._profile)
        self._weights = {tenant.name: tenant.weight for tenant in fleet.tenants}
        # Only tenants that have a rival have one. The next review fills it in.
        self._max_shares: dict[str, float] = {}

    def quota_status(
        self, tenant: str, prefill_s: float = math.inf, *, is_resume: bool = False
    ) -> QuotaStatus:
        """The tenant's status, for a request with that much to prefill."""
        share = self._max_shares.get(tenant)
        if share is None:
            return QuotaStatus.UNCONTESTED
        decode_lanes = self._decode_lanes[tenant]
        if decode_lanes > share * self._lanes and sum(self._decode_lanes.values()) > _SCARCE * self._lanes:
            return QuotaStatus.FULL
        granted_s = self._short_prefill_s if prefill_s <= _SHORT_PREFILL_S else self._prefill_s
        granted_s, lanes = (self._resumed_s, self._lanes) if is_resume else (granted_s, self._prefill_lanes)
        allowed_s = share * lanes * (_BURST_S + self._node.io.now_s() - self._reviewed_s)
        if granted_s[tenant] > allowed_s or decode_lanes > share * self._room_lanes:
            return QuotaStatus.DOMINANT
        return QuotaStatus.WITHIN_SHARE

    def note_asked(self, tenant: str) -> None:
        self._unreported_s.setdefault(tenant, 0.0)

    def note_held_back(self, tenant: str) -> None:
        self._held_back_s[tenant] = self._node.io.now_s()
        self._unreported_held_back.add(tenant)

    def is_holding_back(self, tenant: str) -> bool:
        return self._node.io.now_s() - self._held_back_s.get(tenant, -math.inf) < _HELD_BACK_LASTS_S

    def may_claim_room(self, tenant: str, pod: str) -> bool:
        """Resumes after hanging up keep new work off one pod at a time, or one of them could empty the fleet."""
        now_s = self._node.io.now_s()
        claimed, at_s = self._claimed_pods.get(tenant, (pod, -math.inf))
        if is_allowed := claimed == pod or now_s - at_s > _CLAIMED_POD_KEPT_S:
            self._claimed_pods[tenant] = pod, now_s
        return is_allowed or tenant not in self._max_shares

    def note_granted(self, stream: Stream, context_tokens: int, cached_tokens: int) -> None:
        request, tenant = stream.request, stream.request.tenant
        prefill_s = self._profile.work_s(max(context_tokens - cached_tokens, 0), cached_tokens)
        self._unreported_s[tenant] += prefill_s
        self._prefill_s[tenant] += prefill_s
        if request.resume:
            # Only a failure entitles it to a share of the lanes that decode, so a hang-up costs that much more.
            resumed_s = prefill_s * (
                max(self._lanes / self._prefill_lanes, 1) if stream.running.was_hung_up else 1
            )
            self._unreported_resumed_s[tenant] += resumed_s
            self._resumed_s[tenant] += resumed_s
        if prefill_s <= _SHORT_PREFILL_S or request.resume:
            self._unreported_short_s[tenant] += prefill_s
            self._short_prefill_s[tenant] += prefill_s
        known_tokens = len(request.tokens) // TOKEN_BYTES + request.known_tokens
        self._decode_lanes[tenant] += self._lanes_for(max(context_tokens, known_tokens))

    def review(self) -> None:
        """Called each second."""
        if len(self._weights) < 2:
            return
        now_s = self._reviewed_s = self._node.io.now_s()
        self._report(now_s)
        self._measure_fleet()
        # With no pod in sight there is nothing to share, and a refusal must give that reason.
        self._max_shares = self._shares_of_rivals(now_s) if self._lanes else {}
        for granted_s in (self._prefill_s, self._short_prefill_s, self._resumed_s):
            # A recovery may prefill on any lane, and after a failure there may be none that only prefills.
            lanes = self._lanes if granted_s is self._resumed_s else self._prefill_lanes
            for tenant, prefill_s in granted_s.items():
                drained_s = self._max_shares.get(tenant, 1.0) * lanes
                granted_s[tenant] = min(max(prefill_s - drained_s, 0.0), drained_s * _MAX_BACKLOG_S)

    def _lanes_for(self, context_tokens: int) -> float:
        return self._profile.decode_load_s(1, context_tokens) / self._lane_room_s

    def _running_here(self) -> dict[str, float]:
        streams, lanes = self._sequencer.by_request.values(), defaultdict[str, float](float)
        step = len(streams) // _SAMPLED_STREAMS + 1
        for stream in islice(streams, 0, None, step):
            if stream.live:
                # A reply of known length holds all of its memory from the start.
                reply_tokens = max(self._sequencer.position(stream), stream.request.known_tokens)
                context_tokens = len(stream.request.tokens) // TOKEN_BYTES + reply_tokens
                lanes[stream.request.tenant] += step * self._lanes_for(context_tokens)
        return dict(lanes)

    def _report(self, now_s: float) -> None:
        node, me, running = self._node, self._node.io.me.name, self._running_here()
        if self._unreported_s or running or self._unreported_held_back:
            others = [name for name in node.names_of("scheduler") if name != me]
            usage = TenantUsage(
                dict(self._unreported_s),
                running,
                dict(self._unreported_short_s),
                dict(self._unreported_resumed_s),
                tuple(sorted(self._unreported_held_back)),
            )
            node.io.broadcast(others, usage)
        self._active_s |= dict.fromkeys(self._unreported_s, now_s)
        self._unreported_s.clear()
        self._unreported_short_s.clear()
        self._unreported_resumed_s.clear()
        self._unreported_held_back.clear()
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

    def _measure_fleet(self) -> None:
        pods = [pod for region in self._fleet_state.regions.values() for pod in region.pods]
        decoders = [pod for pod in pods if pod.load.decodes]
        self._lanes = sum([pod.profile.lanes for pod in pods])
        self._prefill_lanes = max(sum([pod.load.prefill_lanes for pod in pods]), 1)
        self._room_lanes = max(sum([pod.profile.lanes for pod in decoders]), 1)
        memory_fill = sum([pod.load.memory_fill for pod in decoders]) / max(len(decoders), 1)
        if memory_fill > 0 and (in_use := sum(self._decode_lanes.values())):
            self._room_lanes = min(self._room_lanes, in_use / memory_fill)

    def on_usage(self, sender: str, usage: TenantUsage) -> None:
        now_s = self._node.io.now_s()
        # After a freeze or a partition many come at once. Their work was done long ago, and has drained.
        is_backlog = sender in self._reports and now_s - self._reports[sender][0] < _MIN_REPORT_GAP_S
        self._reports[sender] = now_s, usage.decode_lanes
        self._held_back_s |= {tenant: now_s for tenant in usage.held_back if tenant in self._weights}
        for tenant, prefill_s in usage.prefill_s.items():
            if tenant in self._weights:
                self._active_s[tenant] = now_s
                if not is_backlog:
                    self._prefill_s[tenant] += prefill_s
                    self._short_prefill_s[tenant] += usage.short_prefill_s.get(tenant, 0.0)
                    self._resumed_s[tenant] += usage.resumed_prefill_s.get(tenant, 0.0)


_MAX_RETRY_DEBT = 40.0
_FORGIVEN_BY_A_GRANT = 0.1
_DEBT_KEPT_EACH_SECOND = 0.95


class RetryDebt:
    """Counts each tenant's recent refusals for want of room, as gRPC's retry throttle does.

    In an overload a retry costs a plan and a copy of the prompt, and only takes the room of another request. So
    each such refusal adds one to its tenant's debt, and each grant forgives a little. While the debt is over half
    of its limit, a new request gets few offers, waits only once, and is not tried late.
    """

    def __init__(self) -> None:
        self._debts: defaultdict[str, float] = defaultdict(float)

    def note_no_room(self, tenant: str) -> None:
        self._debts[tenant] = min(self._debts[tenant] + 1, _MAX_RETRY_DEBT)

    def note_accepted(self, tenant: str) -> None:
        self._debts[tenant] = max(self._debts[tenant] - _FORGIVEN_BY_A_GRANT, 0.0)

    def is_high(self, tenant: str) -> bool:
        return self._debts[tenant] > _MAX_RETRY_DEBT / 2

    def review(self) -> None:
        """Called each second."""
        kept = {tenant: debt * _DEBT_KEPT_EACH_SECOND for tenant, debt in self._debts.items() if debt > 1}
        self._debts = defaultdict(float, kept)
