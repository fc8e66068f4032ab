"""One simulated run of a search. It stops as soon as the load plainly cannot be held."""

import time
from bisect import bisect, bisect_left

from msgspec import Struct

from lanternfall_lab.limits import HELD_OVERALL
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.score import Histogram, Result, ScoreCounters, Verdict, percentile, record
from lanternfall_lab.sim.run import Simulation
from lanternfall_lab.studies.compare.ideal import ideal_requests

# Caches are cold at first, so only the last third of the warm-up can condemn a run, and only by this much.
_HOPELESS_SHARE = 0.25
_MIN_EVIDENCE = 500  # Requests.


class LoadProbe(Struct, frozen=True):
    options: Options
    missed_share: float  # Not good. For a run that was stopped, among the requests just before.
    cpu_s: float
    result: Result | None = None  # None if it was stopped.
    extra_ttft_p99_ms: int = 0  # Beyond the prompt's prefill time with an ideal cache.
    needed_prefill: float = 0.0  # The share of lane time that prefill would take with an ideal cache.

    @property
    def held(self) -> bool:
        return self.result is not None and self.result.held


class _Timing(ScoreCounters):
    ideal_s: dict[tuple[float, str], float] = {}  # noqa: RUF012 (a Struct copies its defaults)
    extra_ms: Histogram = {}  # noqa: RUF012
    missed: int = 0  # After the warm-up.
    missed_warming: int = 0  # In the last third of the warm-up.

    def count(
        self,
        verdict: Verdict,
        at_s: float,
        region: str,
        prompt_tokens: int,
        ttft_s: float | None,
        flex: bool = False,
    ) -> None:
        super().count(verdict, at_s, region, prompt_tokens, ttft_s, flex)
        if at_s >= self.measure_from_s:
            self.missed += verdict != "good"
            if ttft_s is not None:
                record(self.extra_ms, ttft_s - self.ideal_s[at_s, region])
        elif at_s >= self.measure_from_s * 2 / 3:
            self.missed_warming += verdict != "good"


class _Hopeless(Exception):
    def __init__(self, missed_share: float) -> None:
        self.missed_share = missed_share


def probe(options: Options, *, may_stop: bool = True) -> LoadProbe:
    started_s, scenario, from_s = time.process_time(), prepare(options), options.measure_from_s
    profile, counters, times_s, needed_s = scenario.fleet.default_profile, _Timing(from_s), [], 0.0
    for arrival, tokens, hit, _ in ideal_requests(scenario):
        times_s.append(arrival.at_s)
        if arrival.at_s >= from_s:
            counters.ideal_s[arrival.at_s, arrival.region] = profile.prefill_s(tokens - hit, hit)
            needed_s += profile.work_s(tokens - hit, hit)

    def watch(now_s: float, _: ScoreCounters) -> None:
        def sent_since(since_s: float) -> int:
            return bisect(times_s, now_s) - bisect_left(times_s, since_s)

        if counters.missed > (1 - HELD_OVERALL) * (len(times_s) - bisect_left(times_s, from_s)) + 1:
            raise _Hopeless(counters.missed / max(sent_since(from_s), 1))
        sent = sent_since(from_s * 2 / 3)
        if now_s < from_s and sent > _MIN_EVIDENCE and counters.missed_warming > _HOPELESS_SHARE * sent:
            raise _Hopeless(counters.missed_warming / sent)

    try:
        result = Simulation(options, scenario=scenario, counters=counters).run(watch if may_stop else None)
    except _Hopeless as stop:
        return LoadProbe(options, stop.missed_share, time.process_time() - started_s)
    lane_s = sum(region.pods for region in scenario.fleet.regions) * profile.lanes * result.seconds
    return LoadProbe(
        options,
        1 - result.good / max(result.offered, 1),
        time.process_time() - started_s,
        result,
        percentile(counters.extra_ms, 0.99),
        needed_s / lane_s,
    )
