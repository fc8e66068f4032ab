"""Admission control: whose requests give way when the fleet is full.

Left alone, a full fleet serves whoever sends most, and refuses the short requests that have least slack. Three
rules correct that. `Fairness` throttles the tenants who ask most for their weight, once requests are being
refused. The `FairShareLimiter` notices a tenant that floods the fleet before anyone is refused. The `LoadShedder`
refuses a few costly requests to make room for many cheap ones. None of them ends a stream that was accepted.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import islice
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.protocol.control import TenantUsage
from lanternfall.protocol.node import Node
from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import TOKEN_BYTES
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.state.pods import ClusterState
from lanternfall.scheduler.streams.sequencer import TokenSequencer
from lanternfall.scheduler.streams.stream import SchedulerCounters, Stream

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


# With the pressure x past the point where shedding starts, a share of exp(-x) of the work asked for is let in.
_MAX_EXCESS = 3.0
_GAIN = 0.4  # Per second. Queues take a few seconds to respond, which a higher gain would not wait for.
_TOLERATED_NO_ROOM = 0.02  # A fleet in which every request finds room has lanes to spare.
_RELEASE = 0.004  # For each second of calm so far, so that even the highest pressure is gone within a minute.
_LEAK = 0.01  # It keeps schedulers that see the same trouble at the same pressure.
# A costly request that finds no room counts for several, but one alone must not look like an overload.
_MAX_NO_ROOM_WEIGHT, _MIN_SAMPLE_REQUESTS = 5.0, 50
_BUSY_OCCUPANCY = 0.6  # Below this, whatever keeps a request from being placed, it is not other requests.

_LENGTH_FLOOR = 0.6  # Prompts of each length are served at least this many times as often as all prompts.
_MAX_SAVED_REQUESTS = 4.0  # The depth of each token bucket.
_WINDOW_REQUESTS = 400
_SHEDDING_DECAY = 0.8  # Of the totals, from one second to the next.
_TIE_BREAK = 0.02  # Costs are blurred by this share, so that a part of many equal requests can be shed.


@dataclass(slots=True)
class _Totals:
    """Decaying totals for the last few seconds. A request that was shed counts as refused too."""

    asked: float = 0.0
    asked_s: float = 0.0
    refused: float = 0.0
    refused_s: float = 0.0

    @property
    def mean_served_s(self) -> float:
        return max(self.asked_s - self.refused_s, 0.0) / max(self.asked - self.refused, 1.0)

    def fade(self) -> None:
        self.asked, self.asked_s = self.asked * _SHEDDING_DECAY, self.asked_s * _SHEDDING_DECAY
        self.refused, self.refused_s = self.refused * _SHEDDING_DECAY, self.refused_s * _SHEDDING_DECAY


@dataclass(slots=True)
class _Tenant:
    asked_s: float = 0.0  # It fades as the totals do.
    # The cost of each recent request, and the bit length of its prompt.
    recent: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=_WINDOW_REQUESTS))
    threshold_s: float = math.inf  # Its requests that cost this much are shed.

    def set_threshold(self, share_of_work: float, limit: float, starved_lengths: set[int]) -> bool:
        """Sets the threshold that would have shed that much of its work. False if the limit is in the way."""
        excess_s, allowed = (
            share_of_work * sum([cost_s for cost_s, _ in self.recent]),
            limit * len(self.recent),
        )
        for cost_s, length in sorted(self.recent, reverse=True):
            if allowed <= 0:
                return False
            self.threshold_s, excess_s = cost_s, excess_s - cost_s
            allowed -= length not in starved_lengths
            if excess_s <= 0:
                break
        return True


class LoadShedder:
    """Load shedding: while the fleet cannot serve every request, refuses the costliest before they are planned.

    Left alone, a full fleet refuses whoever happens to fit worst, which may be every prompt of some length, and
    each refusal takes plans and offers. Here a request costs the lane time that it would take. The next turn of
    a conversation under way is mostly cached, and so is cheap: new ones, and those whose KV cache is gone, go
    first.

    *How much* is shed follows the requests that find no room. Each second they raise a pressure, which falls
    again when there are few. It takes seconds to build up, so a burst sheds nothing. A fleet with room does no
    work here at all.

    *Whose* requests are shed follows the tenants' weights: the work comes off those who ask most, and each loses
    its costliest. No length of prompt is starved, since each keeps a floor that follows the share of all that is
    served. The operator's limit (`objectives.shed`) is kept by token buckets.

    It is asked before planning, so it treats every policy alike, and a refusal sends nothing to any pod.
    """

    def __init__(self, cluster_state: ClusterState, counters: SchedulerCounters, rng: Random) -> None:
        self._cluster_state, self._counters, self._rng = cluster_state, counters, rng
        self.is_coping = False  # It is shedding, and no limit keeps it from shedding as much as it should.
        self._pressure, self._calm_s = 0.0, 0
        self._admitted, self._no_room = 0, 0.0  # In this second.
        # The rest is kept up only from a request that finds no room until the pressure is back at zero.
        self._is_watching = self._has_refused = False
        # This is frozen meanwhile. Were it to fall, every new request would cost less than the threshold.
        self._mean_reply_tokens = counters.mean_reply_tokens
        self._totals = _Totals()
        self._tenants: defaultdict[str, _Tenant] = defaultdict(_Tenant)
        # How many may yet be refused, by the bit length of the prompt, without starving that length.
        self._spare: defaultdict[int, float] = defaultdict(float)
        # How many the operator allows to be shed, by limit and bit length, with 0 for all lengths.
        self._allowed: defaultdict[tuple[float, int], float] = defaultdict(float)

    def sheds(self, request: Request) -> bool:
        """Whether to shed a new request. Call it once for each."""
        is_shed = self._is_watching and self._judge(request)
        self._admitted += not is_shed
        return is_shed

    def note_no_room(self, request: Request, *, was_best_effort: bool = False) -> None:
        """A new request was refused because no pod would take it.

        Best-effort work may be refused by a fleet that is not full, so it counts only if its length is starved.
        """
        cluster_state = self._cluster_state
        is_busy = max(cluster_state.occupancy, cluster_state.local.occupancy) > _BUSY_OCCUPANCY
        if not is_busy or not cluster_state.fleet.max_shed:
            return
        self._is_watching = self._has_refused = True
        cost_s, mean_s = self._cost_of(request)[0], self._totals.mean_served_s
        if not was_best_effort or self._spare[_length_of(request)] < 0:
            self._no_room += min(max(cost_s / mean_s, 1.0), _MAX_NO_ROOM_WEIGHT) if mean_s else 1.0
        self._count_refusal(request, cost_s)

    def review(self) -> None:
        """Called each second."""
        no_room = min(self._no_room / max(self._admitted, _MIN_SAMPLE_REQUESTS), 1.0)
        self._admitted, self._no_room = 0, 0.0
        self._calm_s = 0 if no_room > _TOLERATED_NO_ROOM / 2 else self._calm_s + 1
        change = _GAIN * (no_room - _TOLERATED_NO_ROOM) - _RELEASE * self._calm_s
        change -= _LEAK * self._excess()
        self._pressure = min(
            max(self._pressure + change, 0.0), self._cluster_state.fleet.max_shed + _MAX_EXCESS
        )
        self._is_watching, self._has_refused = self._has_refused or self._pressure > 0, False
        self._set_thresholds()
        self._totals.fade()
        for tenant in self._tenants.values():
            tenant.asked_s *= _SHEDDING_DECAY
        if not self._is_watching:
            self._tenants.clear()
            self._mean_reply_tokens = self._counters.mean_reply_tokens

    def _excess(self) -> float:
        """The pressure beyond where shedding starts: sooner if little may be shed, as a false start is cheap."""
        return max(self._pressure - self._cluster_state.fleet.max_shed, 0.0)

    def _set_thresholds(self) -> None:
        fleet, totals = self._cluster_state.fleet, self._totals
        asked_s = {name: tenant.asked_s for name, tenant in self._tenants.items()}
        short: dict[str, float] = {}
        if self._excess() and totals.asked_s and asked_s:
            served = max(1 - totals.refused_s / totals.asked_s, 0.0)
            weights = {tenant.name: tenant.weight for tenant in fleet.tenants}
            short = shortfalls(asked_s, weights, math.exp(-self._excess()), served)
        self.is_coping = bool(short)
        starved = {length for length, spare in self._spare.items() if spare < 0}
        for name, tenant in self._tenants.items():
            tenant.threshold_s = math.inf
            if name in short and not tenant.set_threshold(
                short[name], fleet.objectives_of(name).shed, starved
            ):
                self.is_coping = False

    def _judge(self, request: Request) -> bool:
        cost_s, cached_share = self._cost_of(request)
        cost_s *= 1 + _TIE_BREAK * self._rng.random()
        tenant, objectives = (
            self._tenants[request.tenant],
            self._cluster_state.fleet.objectives_of(request.tenant),
        )
        length = _length_of(request)
        tenant.recent.append((cost_s, length))
        tenant.asked_s += cost_s
        self._totals.asked += 1
        self._totals.asked_s += cost_s

        served = max(1 - self._totals.refused / self._totals.asked, 0.0)
        self._spare[length] = min(self._spare[length] + 1 - _LENGTH_FLOOR * served, _MAX_SAVED_REQUESTS)
        limits = {
            (objectives.shed, 0): objectives.shed,
            (objectives.shed, length): objectives.shed_of_one_length,
        }
        for key, share in limits.items():
            self._allowed[key] = min(self._allowed[key] + share, _MAX_SAVED_REQUESTS)
        # When few of this length can be spared, it is the prompts with least cached that go.
        can_spare = self._spare[length] >= 1 + (_MAX_SAVED_REQUESTS - 1) * cached_share
        if cost_s < tenant.threshold_s or not can_spare or any(self._allowed[key] < 1 for key in limits):
            return False
        for key in limits:
            self._allowed[key] -= 1
        self._count_refusal(request, cost_s)
        return True

    def _count_refusal(self, request: Request, cost_s: float) -> None:
        self._totals.refused += 1
        self._totals.refused_s += cost_s
        length = _length_of(request)
        self._spare[length] = max(self._spare[length] - 1, -_MAX_SAVED_REQUESTS)

    def _cost_of(self, request: Request) -> tuple[float, float]:
        """The lane time that it would take at the pod that has most of its prompt, and the share cached there."""
        fleet, tokens = self._cluster_state.fleet, len(request.tokens) // TOKEN_BYTES
        profile, objectives = fleet.default_profile, fleet.objectives
        cached_tokens = cached_tokens_of(self._cluster_state, request)
        share_of_lane = profile.decode_load_s(1, tokens) / objectives.decode_room_s(profile)
        decode_s = share_of_lane * objectives.step_target_s * min(self._mean_reply_tokens, request.max_tokens)
        return profile.work_s(tokens - cached_tokens, cached_tokens) + decode_s, cached_tokens / tokens


def _length_of(request: Request) -> int:
    """Prompts are of like length if they lie between the same two powers of two."""
    return (len(request.tokens) // TOKEN_BYTES).bit_length()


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

    def __init__(self, node: Node, cluster_state: ClusterState, sequencer: TokenSequencer) -> None:
        self._node, self._cluster_state, self._sequencer = node, cluster_state, sequencer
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
            resumed_s = prefill_s * (max(self._lanes / self._prefill_lanes, 1) if stream.was_hung_up else 1)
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
        pods = [pod for region in self._cluster_state.regions.values() for pod in region.pods]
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
