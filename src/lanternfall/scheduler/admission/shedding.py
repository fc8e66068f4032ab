"""Refuses a few costly requests in an overload, to make room for many cheap ones."""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field
from random import Random

from lanternfall.config.directory import TenantDirectory
from lanternfall.protocol.request import Request
from lanternfall.protocol.serving import LONG_CONTEXT_TOKENS
from lanternfall.protocol.tokens import (
    TOKEN_BYTES,
)
from lanternfall.scheduler.admission.shares import (
    shortfalls,
)
from lanternfall.scheduler.counters import SchedulerCounters
from lanternfall.scheduler.routing.scoring import cached_tokens_of
from lanternfall.scheduler.state.pods import ClusterState

# With the pressure x past the point where shedding starts, a share of exp(-x) of the work asked for is let in.
_MAX_EXCESS = 3.0
_GAIN = 0.4  # Per second. Queues take a few seconds to respond, which a higher gain would not wait for.
_TOLERATED_NO_ROOM = 0.02  # A fleet in which every request finds room has lanes to spare.
_RELEASE = 0.004  # For each second of calm so far, so that even the highest pressure is gone within a minute.
_LEAK = 0.01  # It keeps schedulers that see the same trouble at the same pressure.
# A costly request that finds no room counts for several, but one alone must not look like an overload.
_MAX_NO_ROOM_WEIGHT, _MIN_SAMPLE_REQUESTS = 5.0, 50
_BUSY_OCCUPANCY = 0.6  # Below this, whatever keeps a request from being placed, it is not other requests.
# While requests find room and this share of the lanes stands idle, too much is being shed, whatever the cause.
_IDLE_SHARE, _LEAST_DROP = 0.15, 0.1

# A surge has ebbed once the work asked for is below this share of its peak. Peaks fade, in case pods were lost.
_EBBED, _PEAK_DECAY = 0.6, 0.99
_DRAIN_S = 4  # It is over this much later, when queues have drained. A shorter lull is part of the surge.
_FORGOTTEN_S = 20  # After so long a lull, the next surge is met afresh.

_FULL_POOL = 0.88
_FILL_PER_COST_S, _MAX_FILL_FOR_COST = 0.01, 0.2  # As memory frees, the cheapest conversations get in first.
_UNDER_WAY_SHARE = 2 / 3  # With less of a long prompt cached, its conversation is new or has been lost.
_FIRST_CUT = (
    0.9  # New conversations are refused to the tenants that would lose work if only this much were served.
)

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
class _Surge:
    """Follows the lane time that is asked for each second, and the most that was asked for and served."""

    new_s: float = 0.0  # Asked for in this second.
    asked_s: float = 0.0
    most_asked_s: float = 0.0
    most_served_s: float = 0.0
    ebbed_s: int = 0

    def returns_with(self, cost_s: float) -> bool:
        """Counts a request. True if it shows that the surge is back, which cannot wait for the next review."""
        self.new_s += cost_s
        if (
            is_back := self.ebbed_s > _DRAIN_S
            and self.new_s > _EBBED * self.most_asked_s / 2 > self.most_served_s
        ):
            self.ebbed_s = 0
        return is_back

    def review(self, totals: _Totals) -> None:
        self.asked_s, self.new_s = max(self.new_s, (self.asked_s + self.new_s) / 2), 0.0
        per_s = 1 - _SHEDDING_DECAY
        self.most_asked_s = max(self.most_asked_s * _PEAK_DECAY, totals.asked_s * per_s)
        self.most_served_s = max(
            self.most_served_s * _PEAK_DECAY, (totals.asked_s - totals.refused_s) * per_s
        )
        self.ebbed_s = self.ebbed_s + 1 if 0 < self.asked_s < _EBBED * self.most_asked_s else 0

    @property
    def share_with_room(self) -> float:
        """Once the surge is over, as much work is let in as the fleet served during it. Until then, 0."""
        return self.most_served_s / self.asked_s if self.ebbed_s > _DRAIN_S else 0.0


@dataclass(slots=True)
class _Tenant:
    asked_s: float = 0.0  # It fades as the totals do.
    # The cost of each recent request, and the bit length of its prompt.
    recent: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=_WINDOW_REQUESTS))
    asks_most: bool = False  # It is among those whose work would be shed first.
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
    work here at all. The pressure outlasts a short lull, but sheds no work that there is room for.

    Where memory binds, a conversation's first turn costs no more than a later one, but dozens will follow it. So
    once a request has found no room, new conversations are also shed for as long as the decode pool is nearly full.

    *Whose* requests are shed follows the tenants' weights: the work comes off those who ask most, and each loses
    its costliest. No length of prompt is starved, since each keeps a floor that follows the share of all that is
    served. The operator's limit (`objectives.shed`) is kept by token buckets.

    It is asked before planning, so it treats every policy alike, and a refusal sends nothing to any pod.
    """

    def __init__(
        self,
        cluster_state: ClusterState,
        counters: SchedulerCounters,
        rng: Random,
        directory: TenantDirectory,
    ) -> None:
        self._directory = directory
        self._cluster_state, self._counters, self._rng = cluster_state, counters, rng
        self.is_coping = False  # It is shedding, and no limit keeps it from shedding as much as it should.
        self._pressure, self._calm_s = 0.0, 0
        self._admitted, self._no_room = 0, 0.0  # In this second.
        # The rest is kept up only from a request that finds no room until the pressure is back at zero.
        self._is_watching = self._has_refused = False
        # This is frozen meanwhile. Were it to fall, every new request would cost less than the threshold.
        self._mean_reply_tokens = counters.mean_reply_tokens
        self._totals, self._surge = _Totals(), _Surge()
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
        if not is_busy or not self._directory.max_shed:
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
        self._pressure = min(max(self._pressure + change, 0.0), self._directory.max_shed + _MAX_EXCESS)
        local = self._cluster_state.local
        if self._calm_s and local.idle > _IDLE_SHARE and not local.split.is_bound_by_memory:
            self._pressure -= min(self._excess() / 2 + _LEAST_DROP, self._excess())
        if self._calm_s and self._surge.ebbed_s > _FORGOTTEN_S:
            self._pressure = 0.0
        self._is_watching, self._has_refused = self._has_refused or self._pressure > 0, False
        self._surge.review(self._totals)
        self._set_thresholds()
        self._totals.fade()
        for tenant in self._tenants.values():
            tenant.asked_s *= _SHEDDING_DECAY
        if not self._is_watching:
            self._tenants.clear()
            self._surge = _Surge()
            self._mean_reply_tokens = self._counters.mean_reply_tokens

    def _excess(self) -> float:
        """The pressure beyond where shedding starts: sooner if little may be shed, as a false start is cheap."""
        return max(self._pressure - self._directory.max_shed, 0.0)

    def _set_thresholds(self) -> None:
        totals = self._totals
        asked_s = {name: tenant.asked_s for name, tenant in self._tenants.items()}
        short: dict[str, float] = {}
        first: dict[str, float] = {}
        if totals.asked_s and asked_s:
            served = max(1 - totals.refused_s / totals.asked_s, 0.0)
            weights = {name: self._directory.weight_of(name) for name in asked_s}
            if (let_in := max(math.exp(-self._excess()), self._surge.share_with_room)) < 1:
                short = shortfalls(asked_s, weights, let_in, served)
            if self._cluster_state.local.split.memory_fill:
                first = shortfalls(asked_s, weights, min(served, _FIRST_CUT), served)
        self.is_coping = bool(short)
        starved = {length for length, spare in self._spare.items() if spare < 0}
        for name, tenant in self._tenants.items():
            tenant.threshold_s = math.inf
            tenant.asks_most = name in first
            if name in short and not tenant.set_threshold(
                short[name], self._directory.objectives_of(name).shed, starved
            ):
                self.is_coping = False

    def _judge(self, request: Request) -> bool:
        cost_s, cached_share = self._cost_of(request)
        cost_s *= 1 + _TIE_BREAK * self._rng.random()
        tenant, objectives = (
            self._tenants[request.tenant],
            self._directory.objectives_of(request.tenant),
        )
        length = _length_of(request)
        tenant.recent.append((cost_s, length))
        tenant.asked_s += cost_s
        self._totals.asked += 1
        self._totals.asked_s += cost_s
        if self._surge.returns_with(cost_s):
            self._set_thresholds()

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
        is_too_dear = cost_s >= tenant.threshold_s or (
            tenant.asks_most and self._would_overfill_memory(request, cost_s, cached_share)
        )
        if not is_too_dear or not can_spare or any(self._allowed[key] < 1 for key in limits):
            return False
        for key in limits:
            self._allowed[key] -= 1
        self._has_refused |= cost_s < tenant.threshold_s  # No pressure need keep the watch on memory up.
        self._count_refusal(request, cost_s)
        return True

    def _would_overfill_memory(self, request: Request, cost_s: float, cached_share: float) -> bool:
        """Whether it would bring one more long conversation to a decode pool that can only just hold its own."""
        cold_tokens = (1 - cached_share) * (len(request.tokens) // TOKEN_BYTES)
        is_new = cached_share < _UNDER_WAY_SHARE and cold_tokens > LONG_CONTEXT_TOKENS
        fill = self._cluster_state.local.split.memory_fill
        return is_new and fill > _FULL_POOL - min(_FILL_PER_COST_S * cost_s, _MAX_FILL_FOR_COST)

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
        reply_tokens = request.known_tokens or min(self._mean_reply_tokens, request.max_tokens)
        decode_s = share_of_lane * objectives.step_target_s * reply_tokens
        return profile.work_s(tokens - cached_tokens, cached_tokens) + decode_s, cached_tokens / tokens


def _length_of(request: Request) -> int:
    """Prompts are of like length if they lie between the same two powers of two."""
    return (len(request.tokens) // TOKEN_BYTES).bit_length()
