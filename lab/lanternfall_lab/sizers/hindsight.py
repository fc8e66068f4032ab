"""The least that any sizer could have paid, had it known every price, reclaim and request beforehand.

A mixed-integer program over short steps, solved by HiGHS. It keeps the rules that bind a real sizer: whole
pods, paid from their order and useless until booted; minimums and quotas; reclaims and stock-outs. It is
spared all else: work is forwarded freely, pods leave without draining, and no launch fails. So its answer is
a lower bound for that much work.
"""

from collections.abc import Sequence

import highspy

from lanternfall.config.fleet import Fleet
from lanternfall.controller.forecast import pod_speed
from lanternfall_lab.emulation.events import Event, Reclaim, SetPrice

_GAP = 0.003
_TIME_LIMIT_S = 60.0


def hindsight_usd(
    fleet: Fleet,
    events: Sequence[Event],
    start_s: float,
    step_s: float,
    needed_pods: Sequence[float],
    *,
    # Gain: a fairer yardstick for a sizer that cannot foresee reclaims. In the fluid model, on seed 0, it cost
    # $2,192 for a million good requests, against $1,528 without. Why off: it is then no lower bound. Turn on:
    # beside the plain bound, as `frontier` does. See journal/sizing-rule.md.
    reserve: bool = False,
    decode_share: float = 0.25,
) -> float:
    """`needed_pods` standard pods must serve in each step from `start_s`. Until then arranging them is free.

    With `reserve` reclaims are not foreseen, so 95% of the need must outlast the loss of any one region's
    spot pods.
    """
    solver = highspy.Highs()  # type: ignore[no-untyped-call]
    solver.silent()
    solver.setOptionValue("mip_rel_gap", _GAP)
    solver.setOptionValue("time_limit", _TIME_LIMIT_S)
    solver.setOptionValue("threads", 1)
    steps, boot_steps = range(len(needed_pods)), int(fleet.boot_s // step_s)
    spot_serving, all_serving, usd = [], [], []
    for region in fleet.regions:
        profile, quota = fleet.profile_of(region.name, "decode"), region.quota_pods
        reclaims = [e for e in events if isinstance(e, Reclaim) and e.region == region.name]
        spot, on_demand = ([solver.addIntegral(0, quota) for _ in steps] for _ in range(2))
        spot_orders, on_demand_orders = ([solver.addVariable(0, quota) for _ in steps] for _ in range(2))
        for t in steps:
            from_s, until_s = start_s + t * step_s, start_s + (t + 1) * step_s
            if any(e.at_s <= from_s and until_s <= e.at_s + e.for_s for e in reclaims):
                solver.addConstr(spot_orders[t] == 0)
            if t:
                # Rounded in the sizer's favour, so that the bound stays one: only a whole loss is sure.
                lost = max((e.fraction for e in reclaims if from_s - step_s <= e.at_s < from_s), default=0.0)
                kept = 0 if lost == 1 else (1 - lost) * spot[t - 1] + (0.999 if lost else 0)
                ordered = t - boot_steps
                solver.addConstr(spot[t] <= kept + (spot_orders[ordered] if ordered >= 0 else 0))
                solver.addConstr(
                    on_demand[t] <= on_demand[t - 1] + (on_demand_orders[ordered] if ordered >= 0 else 0)
                )
            booting = range(max(t - boot_steps + 1, 0), t + 1)
            spot_paid = spot[t] + sum(spot_orders[n] for n in booting)
            on_demand_paid = on_demand[t] + sum(on_demand_orders[n] for n in booting)
            solver.addConstr(spot_paid + on_demand_paid <= quota)
            solver.addConstr(spot_paid + on_demand_paid >= region.min_pods)
            factor = region.spot_price_factor * mean_price_factor(events, region.name, from_s, until_s)
            per_hour = profile.spot_usd_per_hour * factor * spot_paid
            usd.append((per_hour + profile.on_demand_usd_per_hour * on_demand_paid) * (step_s / 3600))
        speed = pod_speed(fleet, region.name, decode_share)
        spot_serving.append([speed * spot[t] for t in steps])
        all_serving.append([speed * (spot[t] + on_demand[t]) for t in steps])
    for t, needed in enumerate(needed_pods):
        serving = solver.qsum(pods[t] for pods in all_serving)
        solver.addConstr(serving >= needed)
        for spot in spot_serving if reserve else ():
            solver.addConstr(serving - spot[t] >= 0.95 * needed)
    solver.minimize(solver.qsum(usd))
    return float(solver.getInfo().mip_dual_bound)


def mean_price_factor(events: Sequence[Event], region: str, from_s: float, until_s: float) -> float:
    factor, at_s, total = 1.0, from_s, 0.0
    for event in events:
        if isinstance(event, SetPrice) and event.region in (None, region) and event.at_s < until_s:
            total += factor * max(event.at_s - at_s, 0.0)
            factor, at_s = event.factor, max(event.at_s, at_s)
    return (total + factor * (until_s - at_s)) / (until_s - from_s)
