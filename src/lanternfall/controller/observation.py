"""Turns the totals that pods and schedulers report into each region's rates, and says when to doubt them.

One report a second comes from each node, whatever the request rate. Every replica listens, so that a new
leader starts with a full window. A report that cannot be true is dropped, which makes its sender look silent;
so there is one failure to handle, silence, and it is handled by doubt.
"""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass

from lanternfall.config.fleet import Fleet
from lanternfall.controller.policy import Traffic
from lanternfall.protocol.control_messages_control import Demand, Usage
from lanternfall.protocol.node import Member

FRESH_S = 4.0
_FORGET_S = 600.0
_MAX_OFFERED_PER_S = 50_000  # At one scheduler: far beyond what a process can parse.
_MAX_WAITING_S = 600.0  # Of work for each lane: no request waits longer.
_LUMP_S = 30.0  # A lane may book an iteration's time all at once.
_HEARD_FRACTION = 0.75
_EJECTED_S = 10.0  # A bad pod is let back in now and then, and it takes seconds to eject it again.


@dataclass(slots=True)
class _ReportedTotals:
    offered: float = 0.0
    refused: float = 0.0
    late: float = 0.0
    forwarded: float = 0.0
    prompt_tokens: float = 0.0
    cached_tokens: float = 0.0
    prefill_pod_s: float = 0.0
    decode_pod_s: float = 0.0


class Telemetry:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._usage: dict[str, tuple[float, Usage]] = {}
        self._demand: dict[str, tuple[float, Demand]] = {}
        self._ejections: dict[str, dict[str, float]] = {}  # By pod: when each scheduler last reported one.
        self._schedulers_heard_s: dict[str, dict[str, float]] = {region: {} for region in fleet.region_named}
        self._open = self._blank()
        # Each tick's length and totals.
        self._window: deque[tuple[float, dict[str, _ReportedTotals]]] = deque()
        self._ticked_s = float("-inf")
        self._listening_from_s = float("inf")

    def on_usage(self, now_s: float, pod: Member, usage: Usage) -> None:
        lanes = self._fleet.profile_of(pod.region, usage.role).lanes
        busy_s = usage.prefill_lane_s + usage.decode_lane_s
        if (
            busy_s > 2 * lanes * (usage.uptime_s + _LUMP_S)
            or usage.queued_s > lanes * _MAX_WAITING_S
            or usage.held_fraction > 1.01
        ):
            return
        if (last := self._usage.get(pod.name)) and last[1].incarnation == usage.incarnation:
            gap_s = usage.uptime_s - last[1].uptime_s
            if gap_s <= 0 and now_s - last[0] < FRESH_S:  # Repeated, or passed by a later one.
                return
            prefill_s = usage.prefill_lane_s - last[1].prefill_lane_s
            decode_s = usage.decode_lane_s - last[1].decode_lane_s
            if gap_s < FRESH_S and min(prefill_s, decode_s) >= 0 and prefill_s + decode_s < lanes * _LUMP_S:
                self._open[pod.region].prefill_pod_s += prefill_s / lanes
                self._open[pod.region].decode_pod_s += decode_s / lanes
        self._usage[pod.name] = now_s, usage

    def on_demand(self, now_s: float, scheduler: Member, demand: Demand) -> None:
        last = self._demand.get(scheduler.name)
        if last and last[1].incarnation == demand.incarnation:
            gap_s = demand.uptime_s - last[1].uptime_s
            if gap_s <= 0 and now_s - last[0] < FRESH_S:
                return
            offered = demand.offered - last[1].offered
            refused, late = demand.refused - last[1].refused, demand.late - last[1].late
            possible = min(offered, refused, late) >= 0 and max(demand.refused, demand.late) <= demand.offered
            if gap_s < FRESH_S and possible and max(offered, refused, late) <= _MAX_OFFERED_PER_S * gap_s:
                totals = self._open[scheduler.region]
                totals.offered += offered
                totals.refused += refused
                totals.late += late
                totals.forwarded += max(demand.forwarded - last[1].forwarded, 0)
                prompt_tokens = max(demand.prompt_tokens - last[1].prompt_tokens, 0)
                totals.prompt_tokens += prompt_tokens
                totals.cached_tokens += min(
                    max(demand.cached_tokens - last[1].cached_tokens, 0), prompt_tokens
                )
                self._schedulers_heard_s[scheduler.region][scheduler.name] = now_s
                for name in demand.ejected:
                    self._ejections.setdefault(name, {})[scheduler.name] = now_s
        self._demand[scheduler.name] = now_s, demand

    def tick(self, now_s: float) -> None:
        length_s, self._ticked_s = now_s - self._ticked_s, now_s
        if length_s > FRESH_S:  # We have just started or woken, and what piled up meanwhile is not a rate.
            self._window.clear()
            self._listening_from_s = now_s + 1.5
        elif now_s - length_s >= self._listening_from_s:
            self._window.append((length_s, self._open))
            while self._span_s() - self._window[0][0] >= self._fleet.sizing.slot_s - 0.01:
                self._window.popleft()
        self._open = self._blank()
        for reports in (self._usage, self._demand):
            for name in [name for name, (at_s, _) in reports.items() if now_s - at_s > _FORGET_S]:
                del reports[name]
        self._ejections = {
            name: times for name, times in self._ejections.items() if now_s - max(times.values()) < _EJECTED_S
        }

    def usage_of(self, now_s: float, name: str) -> Usage | None:
        """The pod's last report, unless it has gone silent."""
        last = self._usage.get(name)
        return last[1] if last and now_s - last[0] < FRESH_S else None

    def hears_schedulers(self, now_s: float, region: str) -> bool:
        return any(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    def is_ejected(self, now_s: float, region: str, pod: str) -> bool:
        """By at least half of its region's schedulers, since the fault may be one scheduler's own."""
        votes = sum(now_s - at_s < _EJECTED_S for at_s in self._ejections.get(pod, {}).values())
        if not votes:
            return False
        return 2 * votes >= sum(now_s - at_s < FRESH_S for at_s in self._schedulers_heard_s[region].values())

    @property
    def ready(self) -> bool:
        """Whether we have listened long enough to know a rate."""
        return self._span_s() >= self._fleet.sizing.slot_s / 2

    def doubt(self, now_s: float, region: str, serving: Collection[str]) -> str | None:
        """Why the region's traffic cannot be believed, if it cannot."""
        if self._fleet.region_named[region].schedulers and not self.hears_schedulers(now_s, region):
            return "no believable report from its schedulers"
        heard = sum(self.usage_of(now_s, name) is not None for name in serving)
        if heard < _HEARD_FRACTION * len(serving):
            return f"believable reports from only {heard} of {len(serving)} pods"
        return None

    def traffic(self, now_s: float, region: str, pods: Collection[str]) -> Traffic:
        span_s = self._span_s()
        ticks = [totals[region] for _, totals in self._window]
        reports = [usage for name in pods if (usage := self.usage_of(now_s, name))]
        decode_pods = sum(t.decode_pod_s for t in ticks) / span_s
        prefill_pods = sum(t.prefill_pod_s for t in ticks) / span_s
        # Memory fills before lanes do when contexts are long, and then it is the load.
        held_by_decode = sum(usage.held_fraction for usage in reports if usage.role == "decode")
        if self._fleet.profile_of(region, "decode").lanes == 1:
            decode_pods = max(decode_pods, held_by_decode)  # A server that is full of streams cannot prefill.
        waiting_pod_s = sum(u.queued_s / self._fleet.profile_of(region, u.role).lanes for u in reports)
        for name, heard_s in self._schedulers_heard_s[region].items():
            if now_s - heard_s < FRESH_S:
                waiting_pod_s += self._demand[name][1].waiting_s / self._fleet.default_profile.lanes
        return Traffic(
            offered_per_s=sum(t.offered for t in ticks) / span_s,
            refused_per_s=sum(t.refused for t in ticks) / span_s,
            late_per_s=sum(t.late for t in ticks) / span_s,
            load_pods=max(prefill_pods + decode_pods, held_by_decode),
            decode_load_pods=max(decode_pods, held_by_decode),
            waiting_pod_s=waiting_pod_s,
            forwarded_per_s=sum(t.forwarded for t in ticks) / span_s,
            prompt_tokens_per_s=sum(t.prompt_tokens for t in ticks) / span_s,
            cached_tokens_per_s=sum(t.cached_tokens for t in ticks) / span_s,
        )

    def _span_s(self) -> float:
        return sum(length_s for length_s, _ in self._window)

    def _blank(self) -> dict[str, _ReportedTotals]:
        return {region: _ReportedTotals() for region in self._fleet.region_named}
