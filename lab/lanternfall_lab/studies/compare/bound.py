"""The highest load that any policy could hold, with an ideal cache and perfect packing.

All lanes of all regions are one pool that is never idle. Prefill pays no fixed cost, every decode lane is
full at 50 ms a step, and nothing waits or travels. The costliest 1% of requests are refused, up to 5% of each
band.

The cache is either infinite, or the fleet's memory pooled. The pooled one knows the future: each reuse costs
its bytes for the time since their last use, and the reuses that save most for their cost are bought until the
memory's byte-seconds run out. No real cache can do better, since it must also fit at every instant.
"""

from msgspec import Struct
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall_lab.limits import HELD_IN_EACH_PART, HELD_OVERALL, decode_lane_s
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.score import BANDS, band_of
from lanternfall_lab.studies.compare.ideal import Reuse, ideal_requests

_MAX_ROUNDS = 4
_CLOSE_ENOUGH = 0.03


class Limit(Struct, frozen=True):
    load: float
    requests_per_s: float
    hit_ratio: float


class Bound(Struct, frozen=True):
    infinite: Limit
    pooled: Limit


def goodput_bound(options: Options) -> Bound:
    """Hits depend on the load, so it is worked out again at the load that it gives, until that settles."""
    for _ in range(_MAX_ROUNDS):
        bound = bound_at(options)
        if abs(bound.pooled.load / options.load - 1) < _CLOSE_ENOUGH:
            break
        options = replace(options, load=bound.pooled.load)
    return bound


def bound_at(options: Options) -> Bound:
    scenario, from_s = prepare(options), options.measure_from_s
    profile, seconds = scenario.fleet.default_profile, scenario.duration_s - from_s
    lanes, memory_bytes = _capacity(scenario.fleet)
    costs_s: list[float] = []
    bands: list[str] = []
    reuses: list[tuple[float, int, Reuse]] = []  # With its cost in token-seconds, and whose it is.
    prompt_tokens = hit_tokens = 0
    for arrival, tokens, hit, own_reuses in ideal_requests(scenario):
        if arrival.at_s >= from_s:
            for reuse in own_reuses:
                kept_s = arrival.at_s - max(reuse.since_s, from_s)
                reuses.append((reuse.tokens * kept_s, len(costs_s), reuse))
            costs_s.append(
                profile.work_s(tokens - hit, hit) + decode_lane_s(profile, tokens, arrival.reply_tokens)
            )
            bands.append(band_of(tokens))
            prompt_tokens, hit_tokens = prompt_tokens + tokens, hit_tokens + hit

    def limit() -> Limit:
        room = lanes * seconds / max(_less_the_dearest(costs_s, bands), 1e-9)
        return Limit(options.load * room, len(costs_s) / seconds * room, hit_tokens / max(prompt_tokens, 1))

    infinite = limit()
    left_token_s = memory_bytes / profile.kv_bytes_per_token * seconds
    reuses.sort(key=lambda each: each[0] / profile.work_s(each[2].tokens, each[2].start))
    for token_s, request, reuse in reuses:
        left_token_s -= token_s
        if left_token_s < 0:
            costs_s[request] += profile.work_s(reuse.tokens, reuse.start)
            hit_tokens -= reuse.tokens
    return Bound(infinite, limit())


def _capacity(fleet: Fleet) -> tuple[int, int]:
    """Lanes, and bytes in both tiers. Every lane is taken to run as the default profile says."""
    pools = [
        (pods, fleet.profile_of(region.name, role))
        for region in fleet.regions
        for role, pods in (("prefill", region.prefill_pods), ("decode", region.decode_pods))
    ]
    memory_bytes = sum(n * (kind.memory_bytes + kind.host_memory_bytes) for n, kind in pools)
    return sum(n * kind.lanes for n, kind in pools), memory_bytes


def _less_the_dearest(costs_s: list[float], bands: list[str]) -> float:
    may_refuse = int((1 - HELD_OVERALL) * len(costs_s))
    in_band = {band: int((1 - HELD_IN_EACH_PART) * bands.count(band)) for band in BANDS}
    total_s = 0.0
    for cost_s, band in sorted(zip(costs_s, bands, strict=True), reverse=True):
        if may_refuse and in_band[band]:
            may_refuse, in_band[band] = may_refuse - 1, in_band[band] - 1
        else:
            total_s += cost_s
    return total_s
