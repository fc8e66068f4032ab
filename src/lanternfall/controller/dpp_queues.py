"""The queues whose drift `dpp` minimises, and the prices that they give the planner.

Sizing and routing minimise one objective. The controller chooses pod counts with the queues as they stand.
A planner then chooses where one request goes, and the part of the drift that its choice changes is each queue
times what the request adds to it. So a queue is a price. Rent is already committed by then and drops out, except
as the unit: a lane second is worth what one more would cost.

These prices change once a slot and tell the planner of shortages that last. It adds its own congestion term for
those that pass within seconds, and serves on that alone when there is no controller.
"""

from msgspec import Struct, field

from lanternfall.config.fleet import Fleet
from lanternfall.controller.forecast_outlook import DemandForecast
from lanternfall.controller.policy import Observation, lane_factor
from lanternfall.protocol.control_messages_control import Prices

_MAX_MISSES = 0.03  # One slot's charge is capped, so that one outage is not paid for all day.
_MAX_DEBT = 10.0
_MAX_QUEUE_SLOTS = 0.5


class Queues(Struct):
    work_pod_s: dict[str, float] = field(default_factory=dict)  # By region. Any lane can prefill or decode.
    debt: float = 0.0  # In seconds of all traffic, missed beyond the allowance.

    def update(
        self,
        fleet: Fleet,
        observation: Observation,
        demand_forecast: DemandForecast,
        usable: float,
        speeds: list[float],
    ) -> None:
        """Booting pods count as service, or a queue would go on ordering what is already on its way."""
        elapsed_s, slot_s, regions = observation.elapsed_s, fleet.sizing.slot_s, observation.regions.values()
        for speed, (name, region) in zip(speeds, observation.regions.items(), strict=True):
            traffic, pods = region.traffic, region.serving_pods
            work_pods = speed * (traffic.load_pods + traffic.waiting_pod_s / slot_s)
            work_pods += traffic.missed_per_s * demand_forecast.pod_s_per_request
            capacity_pods = usable * speed * (pods + region.booting.pods)
            backlog_pod_s = self.work_pod_s.get(name, 0.0) + elapsed_s * (work_pods - capacity_pods)
            max_pod_s = _MAX_QUEUE_SLOTS * slot_s * demand_forecast.demand_pods(name)
            self.work_pod_s[name] = min(max(backlog_pod_s, 0.0), max_pod_s)
        coming = sum(r.booting.pods for r in regions) / max(sum(r.rented.pods for r in regions), 1)
        share = min(max(observation.miss_share - coming, 0.0), _MAX_MISSES)
        self.debt = min(max(self.debt + elapsed_s * (share - fleet.sizing.miss_share), 0.0), _MAX_DEBT)

    def prices(self, fleet: Fleet, observation: Observation, speeds: list[float]) -> Prices:
        regions = list(zip(speeds, observation.regions.items(), strict=True))
        marginal_usd_per_hour = min(region.lowest_usd_per_hour / speed for speed, (_, region) in regions)
        factors = {}
        for speed, (name, region) in regions:
            slot_pod_s = fleet.sizing.slot_s * max(region.rented.pods, 1)
            listed = lane_factor(fleet, name, marginal_usd_per_hour * speed)
            factors[name] = listed * (1 + self.work_pod_s[name] / speed / slot_pod_s)
        unit_factor = marginal_usd_per_hour / fleet.default_profile.spot_usd_per_hour
        return Prices(0, factors, 1 + self.debt / _MAX_DEBT, unit_factor)
