"""Judges a run from what an operator could see: the gate's estimate, and each request's plans."""

import math
from dataclasses import dataclass, field

from msgspec import Struct

from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS
from lanternfall.protocol.links import MAX_BACKLOG_S
from lanternfall_lab.workloads.herding import FAST_GBPS, SENDER, SLOW_GBPS
from lanternfall_lab.workloads.scenario import Scenario

SAMPLE_S = 0.02
_FOLLOWED_GBPS = 1.5 * SLOW_GBPS  # 98% of the way down.


@dataclass
class Story:
    """One request. All times count from the start of the scenario."""

    arrived_s: float
    plans: list[tuple[float, int]] = field(default_factory=list)  # When, and tokens moved over the link.
    first_token_s: float = math.inf
    completed: bool = False
    good: bool = False

    def note_plan(self, at_s: float, source_pod: str | None, prefill_pod: str, moved_tokens: int) -> None:
        crosses = any(pod and pod.startswith(SENDER) for pod in (source_pod, prefill_pod))
        self.plans.append((at_s, moved_tokens if crosses else 0))


class HerdingFindings(Struct, kw_only=True):
    """`None` is never."""

    longest_wait_s: float | None
    gate_followed_s: float | None
    granted_on_old_estimate: int  # From a second after the fall: more than the slow link could carry in time.
    caught_in_flight: int
    caught_replanned_s: float | None  # The last of them, from the fall. One that got through counts as then.
    caught_completed: int
    later_requests: int  # From a second after the fall until the recovery.
    later_refused: int
    later_neither_good_nor_refused: int
    gate_recovered_s: float | None
    link_used_again_s: float | None

    def failings(self) -> list[str]:
        def within(value_s: float | None, limit_s: float) -> bool:
            return value_s is not None and value_s <= limit_s

        demands = {
            "the gate follows within 1 s": within(self.gate_followed_s, 1),
            "nothing is granted on the old estimate after that": not self.granted_on_old_estimate,
            "requests in flight are replanned within 2 s": within(self.caught_replanned_s, 2),
            "requests in flight complete": 0 < self.caught_completed == self.caught_in_flight,
            "later requests are good or refused": not self.later_neither_good_nor_refused,
            "the link is used again within 10 s": within(self.link_used_again_s, 10),
        }
        return [demand for demand, met in demands.items() if not met]


def judge(scenario: Scenario, estimates: list[tuple[float, float]], stories: list[Story]) -> HerdingFindings:
    """`estimates` are the gate's, in bytes a second, each with its time."""
    fall_s, recovery_s = (event.at_s for event in scenario.events[:2])
    token_bytes = scenario.fleet.default_profile.kv_bytes_per_token
    slow_tokens = MAX_BACKLOG_S * SLOW_GBPS * BYTES_PER_S_PER_GBPS / token_bytes
    gbps = [(at_s, estimate / BYTES_PER_S_PER_GBPS) for at_s, estimate in estimates]
    large_at_s = [at_s for story in stories for at_s, tokens in story.plans if tokens > slow_tokens]

    def first_after(start_s: float, times_s: list[float]) -> float | None:
        return min((at_s - start_s for at_s in times_s if at_s >= start_s), default=None)

    def freed_s(story: Story) -> float:
        return min([story.first_token_s, *(at_s for at_s, _ in story.plans[1:] if at_s > fall_s)])

    accepted = [story for story in stories if story.plans]
    caught = [s for s in accepted if s.plans[0][1] and s.arrived_s < fall_s + 1 and s.first_token_s > fall_s]
    later = [story for story in stories if fall_s + 1 <= story.arrived_s < recovery_s]
    return HerdingFindings(
        longest_wait_s=_finite(max(story.first_token_s - story.arrived_s for story in accepted)),
        gate_followed_s=first_after(fall_s, [at_s for at_s, rate in gbps if rate < _FOLLOWED_GBPS]),
        granted_on_old_estimate=sum(fall_s + 1 < at_s < recovery_s for at_s in large_at_s),
        caught_in_flight=len(caught),
        caught_replanned_s=_finite(max((freed_s(story) - fall_s for story in caught), default=math.inf)),
        caught_completed=sum(story.completed for story in caught),
        later_requests=len(later),
        later_refused=sum(not story.plans for story in later),
        later_neither_good_nor_refused=sum(bool(story.plans) and not story.good for story in later),
        gate_recovered_s=first_after(recovery_s, [at_s for at_s, rate in gbps if rate > 0.75 * FAST_GBPS]),
        link_used_again_s=first_after(
            recovery_s, [at_s for story in stories for at_s, tokens in story.plans if tokens]
        ),
    )


def _finite(value: float) -> float | None:
    return value if math.isfinite(value) else None
