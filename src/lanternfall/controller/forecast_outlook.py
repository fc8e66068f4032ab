"""How much work each region will be offered, in pods: its request rate, smoothed and projected, times the
fleet's work per request.

Offered requests are counted, not served ones, so an overloaded fleet still sees all of its demand. The work
per request is measured, so a falling hit ratio or longer prompts show up as demand with no model of either.
An overloaded fleet refuses its dearest requests first, which makes the rest look cheap, so meanwhile that figure
may not fall.
"""

import math

from msgspec import Struct, field

from lanternfall.controller.policy import Observation

_SURGE = 1.5  # A rate this many times the level, beyond chance, is a new level and not noise or a trend.
CHANCE_SIGMAS = 3.0
_FULL, _REFUSED_SHARE = 0.8, 0.01


class DemandForecast(Struct):
    level_per_s: dict[str, float] = field(default_factory=dict)
    slope_per_s2: dict[str, float] = field(default_factory=dict)
    load_pods: float = 0.0  # Smoothed alike, so that the ratio of these two is the work per request.
    accepted_per_s: float = 0.0
    pod_s_per_request: float = 0.0
    unsettled_s: float = 0.0

    def observe(self, observation: Observation, load_pods: float, smoothing_s: float, slot_s: float) -> None:
        """Holt's linear method, for uneven steps. `load_pods` is the whole fleet's."""
        elapsed_s = observation.elapsed_s
        gain = 1 - math.exp(-elapsed_s / smoothing_s)
        for name, region in observation.regions.items():
            rate, slope = region.traffic.offered_per_s, self.slope_per_s2.get(name, 0.0)
            expected = max(self.level_per_s.get(name, 0.0) + slope * elapsed_s, 0.0)
            chance = CHANCE_SIGMAS * math.sqrt(max(rate, expected) / slot_s)
            if not expected or rate > _SURGE * expected + chance or _SURGE * rate + chance < expected:
                self.level_per_s[name], self.slope_per_s2[name] = rate, 0.0
            else:
                self.level_per_s[name] = expected + gain * (rate - expected)
                self.slope_per_s2[name] = slope + gain * (rate - expected) / (3 * smoothing_s)
        lost = any(region.preempted_pods for region in observation.regions.values())
        self.unsettled_s = smoothing_s / 2 if lost else max(self.unsettled_s - elapsed_s, 0.0)
        if self.unsettled_s and self.pod_s_per_request:
            return  # Recovering the lost pods' streams is work, but will be over before a new pod could help.
        traffic = [region.traffic for region in observation.regions.values()]
        accepted = sum(max(t.offered_per_s - t.refused_per_s, 0.0) for t in traffic)
        self.load_pods += gain * (load_pods - self.load_pods)
        self.accepted_per_s += gain * (accepted - self.accepted_per_s)
        # A pod that finishes old streams says nothing about new requests.
        if accepted * slot_s >= 1 and self.accepted_per_s:
            min_pod_s = self.pod_s_per_request if _is_overloaded(observation) else 0.0
            self.pod_s_per_request = max(self.load_pods / self.accepted_per_s, min_pod_s)

    def demand_pods(self, region: str, ahead_s: float = 0.0) -> float:
        rate = self.level_per_s[region] + self.slope_per_s2[region] * ahead_s
        return max(rate, 0.0) * self.pod_s_per_request


def _is_overloaded(observation: Observation) -> bool:
    regions = observation.regions.values()
    is_full = sum(r.traffic.load_pods for r in regions) > _FULL * sum(r.serving_pods for r in regions)
    return (
        is_full and sum(r.traffic.refused_per_s for r in regions) > _REFUSED_SHARE * observation.offered_per_s
    )
