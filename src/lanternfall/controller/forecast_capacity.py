"""What a fleet can serve, learned while it serves.

Work and capacity are counted in *standard pods*: one keeps every lane of a pod of the default profile busy.
A sizer needs three figures that no fleet file can give, since they depend on the traffic and on the planner:

- the *usable* share of lanes, above which requests miss their SLO;
- how much work a pod's cache saves, which is lost with the pod;
- what it costs to serve a request in another region, in lost cache hits.

A wrong figure must be corrected here and not by the latency debt, because a debt settles where the fleet
just avoids missing, which would leave nothing in reserve.
"""

import math

import numpy as np
from msgspec import Struct, field

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.controller.policy import Observation, Traffic

REWARMING_S = 100.0  # Until about half of a lost cache has been computed again, or is no longer wanted.

_REFERENCE_TOKENS = 4096  # The ratio of two profiles' speeds changes little with the prompt.
_PRIOR_USABLE = 0.96  # Simulated racks and servers both begin to miss at about this, or a little above.
_MIN_TELLING_UTILISATION = 0.4  # Below this, misses have some cause that more pods would not cure.
_MIN_TELLING_REQUESTS = 200  # In one slot. Fewer cannot show a miss rate of about one percent.
_SATURATED_ALLOWANCES = 2.0  # A saturated fleet misses this many times the share that it is allowed to.
_USABLE_GAIN = 0.3  # For each slot that contradicts the estimate.
_USABLE_MEMORY_S = 3600.0

_ONLY_COPY_SHARE = 0.3  # Of a pod's hits. The rest are on system prompts and the like, which others hold too.
_HITS_RISE_S, _HITS_FALL_S = 20.0, 120.0  # Thinking a cache worth too little is the dangerous mistake.
_LOST_HITS_SHARE = 0.15  # A rise this large in the uncached share of prompts is more than noise.

_MAX_LOST_CACHE = 0.1
_PRIOR_FORWARDING_COST = 0.3
_MIN_FORWARDING_COST, _MAX_FORWARDING_COST = 0.05, 4.0  # Other things being equal, a request stays at home.
_FORWARDING_PRIOR_S = 0.25  # As much evidence as a minute in which regions forward 0 or 50% of requests.
_FORWARDING_MEMORY_S = 1800.0

_AMPLE_SHARE = 1.45  # Of its own demand. With this much capacity a region need not forward even a burst.
_MISSES_MARGIN = 0.8
_UNTRIED_HORIZONS = 0.006  # As if every request had been forwarded for this long, and had missed.
_MIN_TRIED_SHARE = 0.02


def pod_speed(fleet: Fleet, region: str, decode_share: float) -> float:
    """How many standard pods one of this region's is worth, for work of which `decode_share` is decode."""

    def lane_s(profile: Profile) -> tuple[float, float]:
        decode = profile.decode_load_s(1, _REFERENCE_TOKENS) / fleet.objectives.decode_room_s(profile)
        return profile.prefill_s(_REFERENCE_TOKENS), decode

    own, standard = fleet.profile_of(region, "decode"), fleet.default_profile
    prefill, decode = np.divide(lane_s(own), lane_s(standard))
    return float(own.lanes / standard.lanes / ((1 - decode_share) * prefill + decode_share * decode))


class ForwardingRecord(Struct):
    """How one region's requests have fared when it forwarded them. The sums are in seconds of its traffic.

    Short prompts have no time for a long journey, and a remote region has only long ones. No fleet-wide figure
    shows that, so each region has a latency debt of its own, which is set against how much it has forwarded.
    """

    debt_s: float = 0.0
    forwarded_s: float = 0.0

    def observe(self, traffic: Traffic, elapsed_s: float, is_at_floor: bool) -> None:
        """A region that is held at its floor counts as forwarding a little, or it might never get to try."""
        kept = math.exp(-elapsed_s / _FORWARDING_MEMORY_S)
        forwarded = max(
            min(traffic.forwarded_per_s / traffic.offered_per_s, 1.0), _MIN_TRIED_SHARE * is_at_floor
        )
        missed = min(traffic.missed_per_s / traffic.offered_per_s, 1.0)
        self.forwarded_s = kept * self.forwarded_s + elapsed_s * forwarded
        self.debt_s = kept * self.debt_s + elapsed_s * missed

    def local_share(self, allowed_misses: float, horizon_s: float) -> float:
        """The least capacity that the region must have, as a share of its own demand.

        What it then forwards would cause no more than the allowed share of misses. The figure starts ample and
        falls with the evidence, since undoing a step too far takes `horizon_s`.
        """
        untried_s = _UNTRIED_HORIZONS * horizon_s
        miss_odds = min((self.debt_s + untried_s) / (self.forwarded_s + untried_s), 1.0)
        return _AMPLE_SHARE * max(1 - _MISSES_MARGIN * allowed_misses / miss_odds, 0.0)


class FleetCapacity(Struct):
    hit_ratio: float = 0.0  # Of prompt tokens, smoothed.
    is_losing_hits: bool = False
    usable_offset: float = 0.0  # From the prior, towards which it decays.
    missing_for_s: float = 0.0
    forwarding_xy_s: float = 0.0  # The decaying sums of a regression: see `observe_forwarding`.
    forwarding_xx_s: float = 0.0
    serving_pods: dict[str, int] = field(default_factory=dict)
    lost_cache: dict[str, float] = field(default_factory=dict)  # The share of each region's, lately.

    @property
    def usable(self) -> float:
        return _PRIOR_USABLE + self.usable_offset

    @property
    def forwarding_cost(self) -> float:
        """The extra work, as a share, that the last request causes if a region forwards all of its own."""
        weight_s = self.forwarding_xx_s + _FORWARDING_PRIOR_S
        slope = (self.forwarding_xy_s + _PRIOR_FORWARDING_COST * _FORWARDING_PRIOR_S) / weight_s
        return min(max(slope, _MIN_FORWARDING_COST), _MAX_FORWARDING_COST)

    def cache_worth(self, decode_share: float) -> float:
        """The work that losing one pod's cache adds, in pods. It grows steeply with the hit ratio."""
        hits_for_each_miss = self.hit_ratio / max(1 - self.hit_ratio, 0.1)
        return _ONLY_COPY_SHARE * (1 - decode_share) * hits_for_each_miss

    def observe_cache(self, observation: Observation) -> None:
        for name, region in observation.regions.items():
            kept = 1 - self.lost_cache.get(name, 0.0) * math.exp(-observation.elapsed_s / REWARMING_S)
            if region.serving_pods < self.serving_pods.get(name, 0):
                kept *= region.serving_pods / self.serving_pods[name]
            self.lost_cache[name], self.serving_pods[name] = 1 - kept, region.serving_pods
        if prompt_tokens := sum(
            region.traffic.prompt_tokens_per_s for region in observation.regions.values()
        ):
            cached_tokens = sum(region.traffic.cached_tokens_per_s for region in observation.regions.values())
            error = cached_tokens / prompt_tokens - self.hit_ratio
            self.is_losing_hits = -error > _LOST_HITS_SHARE * max(1 - self.hit_ratio, 0.1)
            memory_s = _HITS_RISE_S if error > 0 else _HITS_FALL_S
            self.hit_ratio += error * (1 - math.exp(-observation.elapsed_s / memory_s))

    def observe_utilisation(self, fleet: Fleet, observation: Observation, utilisation: float) -> None:
        """Misses below the estimate pull it down, and none above it push it up. Other slots say nothing.

        A shortage of pods lasts for a boot. Misses that end much sooner are those of some passing fault.
        """
        self.usable_offset *= math.exp(-observation.elapsed_s / _USABLE_MEMORY_S)
        if observation.offered_per_s * fleet.sizing.slot_s < _MIN_TELLING_REQUESTS:
            return
        error = min(utilisation, 1.0) - self.usable
        is_missing = observation.miss_share > _SATURATED_ALLOWANCES * fleet.sizing.miss_share
        self.missing_for_s = self.missing_for_s + observation.elapsed_s if is_missing else 0.0
        is_contradicted = self.missing_for_s > fleet.boot_s / 3 if error < 0 else not is_missing
        if is_contradicted and utilisation > _MIN_TELLING_UTILISATION:
            self.usable_offset += _USABLE_GAIN * error * min(observation.elapsed_s / fleet.sizing.slot_s, 1.0)

    def observe_forwarding(self, observation: Observation) -> None:
        """Compares regions that forward much with those that forward little, at one moment.

        So a change that touches them all, such as cold caches or longer prompts, is not blamed on forwarding.
        A region that has just shrunk is left out, since it forwards more and has also lost its cache.
        The cost of forwarding a share `s` is taken to be `forwarding_cost * s**2 / 2`, since a planner sends
        first the requests that lose least.
        """
        warm = [
            r.traffic for name, r in observation.regions.items() if self.lost_cache[name] < _MAX_LOST_CACHE
        ]
        traffic = [t for t in warm if t.offered_per_s > 0 and t.prompt_tokens_per_s > 0]
        if len(traffic) < 2 or observation.offered_per_s * observation.elapsed_s < _MIN_TELLING_REQUESTS:
            return
        weights = np.array([t.offered_per_s for t in traffic], float)
        weights /= weights.sum()
        uncached = np.array([1 - t.cached_tokens_per_s / t.prompt_tokens_per_s for t in traffic])
        cost = (1 - observation.decode_share) * uncached / max(float(weights @ uncached), 0.01)
        x = np.array([min(t.forwarded_per_s / t.offered_per_s, 1.0) ** 2 / 2 for t in traffic])
        x -= weights @ x
        kept = math.exp(-observation.elapsed_s / _FORWARDING_MEMORY_S)
        self.forwarding_xy_s = kept * self.forwarding_xy_s + observation.elapsed_s * float(
            weights @ (x * cost)
        )
        self.forwarding_xx_s = kept * self.forwarding_xx_s + observation.elapsed_s * float(weights @ x**2)
