"""Says why a plan won, by the part of its score in which it gained most on the next best.

The words are derived from the figures that ranked the plans, so they cannot name a difference that was not there.
Call these before the winner's load is added to its pods, since that changes their prices.
"""

from lanternfall.scheduler.routing.plan import RoutingRequest
from lanternfall.scheduler.routing.scoring import Option, Pricing
from lanternfall.scheduler.state.pods import PodState

ONLY_PLAN = "the only workable plan on the pods that were considered"
_TIE = "about equal to the next best"
_TIE_SHARE = 0.01


def price_reason(options: list[Option], routing: RoutingRequest, pricing: Pricing) -> str:
    """Explains the first of options that are sorted by cost."""
    if len(options) == 1:
        return ONLY_PLAN
    best, second = options[0], options[1]
    saved_usd = second.cost_usd - best.cost_usd
    if saved_usd <= _TIE_SHARE * best.cost_usd:
        return f"cheapest of {len(options)} plans: {_TIE}"
    won, lost = best.prefill, second.prefill
    won_rate = won.pod.load.slowdown * won.pod.prefill_usd_per_s
    lost_rate = lost.pod.load.slowdown * lost.pod.prefill_usd_per_s
    work = (lost.work_s - won.work_s) * won_rate
    rate = lost.work_s * (lost_rate - won_rate)
    cache = lost.usd + second.handoff.usd - won.usd - best.handoff.usd - work - rate
    delay = (second.predicted_s - best.predicted_s) * pricing.delay_usd_per_s
    region = pricing.region_usd(routing, second.decode) - pricing.region_usd(routing, best.decode)
    decode = saved_usd - work - rate - cache - delay - region
    most = max(work, rate, cache, delay, region, decode)
    if most == work:
        has_more = won.cached_blocks > lost.cached_blocks
        edge = "it finds more of the prompt cached" if has_more else "its prefill pod is a quicker kind"
    elif most == rate:
        edge = _pod_edge("prefill", won.pod, lost.pod, won.pod.prefill_usd_per_s, lost.pod.prefill_usd_per_s)
    elif most == cache:
        edge = "it spends less on moving and duplicating KV cache"
    elif most == delay:
        edge = "its first token should come sooner"
    elif most == region:
        edge = "it stays in the client's region"
    else:
        pod, other = best.decode, second.decode
        edge = _pod_edge("decode", pod, other, pod.decode_usd_per_s, other.decode_usd_per_s)
    return f"cheapest of {len(options)} plans: {edge}"


def _pod_edge(job: str, pod: PodState, other: PodState, usd_per_s: float, other_usd_per_s: float) -> str:
    """Names the largest factor by which one pod's lane time costs less than the other's."""
    rent = other.base_usd_per_lane_s / pod.base_usd_per_lane_s
    load = other_usd_per_s / usd_per_s / rent
    speed = other.load.slowdown / pod.load.slowdown
    most = max(rent, load, speed)
    if most <= 1 + 1e-9:
        return f"its {job} pod is a quicker kind"
    if most == rent:
        return f"its {job} pod's lanes are cheaper"
    if most == speed:
        return f"its {job} pod is running faster"
    if pod.region is other.region:
        return f"its {job} pod is less busy"
    return f"its {job} pod or that pod's region is less busy"


def recovery_reason(scores_s: list[tuple[float, float, float]]) -> str:
    """Explains the first of a recovery's scores, each a pause, a prefill time and a penalty for its decode pod."""
    if len(scores_s) == 1:
        return ONLY_PLAN
    gains_s = [lost - won for won, lost in zip(scores_s[0], scores_s[1], strict=True)]
    edges = "it should run again sooner", "it takes less prefill time", "its decode pod can better keep pace"
    is_tie = sum(gains_s) <= _TIE_SHARE * sum(scores_s[0])
    return (
        f"best of {len(scores_s)} plans to recover: {_TIE if is_tie else edges[gains_s.index(max(gains_s))]}"
    )
