"""The queues whose drift `dpp` minimises, and the prices that they give the planner.

Sizing and routing minimise one objective. The controller chooses pod counts with the queues as they stand.
A planner then chooses where one request goes, and the part of the drift that its choice changes is each queue
times what the request adds to it. So a queue is a price. Rent is already committed by then and drops out, except
as the unit: a lane second is worth what one more would cost.

These prices change once a slot and tell the planner of shortages that last. It adds its own congestion term for
those that pass within seconds, and serves on that alone when there is no controller.
"""

from msgspec import Struct, field

from lanternfall.controller.outlook import Outlook
from lanternfall.controller.sizer import View, lane_factor
from lanternfall.model.fleet import Fleet
from lanternfall.model.messages.control import Prices, RegionPrices

_MAX_MISSES = 0.03  # One slot's charge is capped, so that one outage is not paid for all day.
_MAX_DEBT = 10.0
_MAX_QUEUE_SLOTS = 0.5
_PINNED_SHARE = 0.8  # Of memory, the most that running requests should pin. The rest is for the prefix cache.


class Queues(Struct):
    """The first three are by region, in pod seconds."""

    work_pod_s: dict[str, float] = field(default_factory=dict)  # Any lane can prefill, so this is all work.
    decode_pod_s: dict[str, float] = field(default_factory=dict)
    memory_pod_s: dict[str, float] = field(default_factory=dict)
    debt: float = 0.0  # In seconds of all traffic, missed beyond the allowance.

    def update(self, fleet: Fleet, view: View, outlook: Outlook, usable: float, speeds: list[float]) -> None:
        """Booting pods count as service, or a queue would go on ordering what is already on its way."""
        elapsed_s, slot_s, regions = view.elapsed_s, fleet.sizing.slot_s, view.regions.values()

        def advance(queue: dict[str, float], name: str, excess_pods: float, size_pods: float) -> None:
            backlog_pod_s = queue.get(name, 0.0) + elapsed_s * excess_pods
            queue[name] = min(max(backlog_pod_s, 0.0), _MAX_QUEUE_SLOTS * slot_s * size_pods)

        for speed, (name, region) in zip(speeds, view.regions.items(), strict=True):
            traffic, pods = region.traffic, region.serving_pods
            work_pods = speed * (traffic.load_pods + traffic.waiting_pod_s / slot_s)
            work_pods += traffic.missed_per_s * outlook.pod_s_per_request
            capacity_pods = usable * speed * (pods + region.booting.pods)
            advance(self.work_pod_s, name, work_pods - capacity_pods, outlook.demand_pods(name))
            advance(self.decode_pod_s, name, traffic.decode_load_pods - usable * traffic.decode_pods, pods)
            advance(self.memory_pod_s, name, traffic.pinned_pods - _PINNED_SHARE * pods, pods)
        coming = sum(r.booting.pods for r in regions) / max(sum(r.rented.pods for r in regions), 1)
        share = min(max(view.miss_share - coming, 0.0), _MAX_MISSES)
        self.debt = min(max(self.debt + elapsed_s * (share - fleet.sizing.miss_share), 0.0), _MAX_DEBT)

    def prices(self, fleet: Fleet, view: View, speeds: list[float], forwarding_pod_s: float) -> Prices:
        """`forwarding_pod_s` is what the last request costs a region that forwards all of its own."""
        regions = list(zip(speeds, view.regions.items(), strict=True))
        marginal_usd_per_hour = min(region.lowest_usd_per_hour / speed for speed, (_, region) in regions)
        factors, others = {}, {}
        for speed, (name, region) in regions:
            traffic, slot_pod_s = region.traffic, fleet.sizing.slot_s * max(region.rented.pods, 1)
            listed = lane_factor(fleet, name, marginal_usd_per_hour * speed)
            factors[name] = listed * (1 + self.work_pod_s[name] / speed / slot_pod_s)
            forwarded = (
                min(traffic.forwarded_per_s / traffic.offered_per_s, 1.0) if traffic.offered_per_s else 0
            )
            others[name] = RegionPrices(
                decode_factor=1 + self.decode_pod_s[name] / slot_pod_s,
                memory_factor=1 + self.memory_pod_s[name] / slot_pod_s,
                forwarding_lane_s=forwarded * forwarding_pod_s * fleet.default_profile.lanes,
            )
        unit_factor = marginal_usd_per_hour / fleet.default_profile.spot_usd_per_hour
        return Prices(0, factors, 1 + self.debt / _MAX_DEBT, others, unit_factor)
