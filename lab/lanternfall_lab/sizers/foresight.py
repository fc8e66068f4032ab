"""`dpp`, told all future demand and prices, but nothing of preemptions. A yardstick for `lanternfall frontier`.

Hindsight knows the preemptions too, and so keeps no reserve. The gap from there to this sizer is what preemptions
cost, and the gap from here to `dpp` is all that better forecasts could save. It is a good policy and not an
optimum, so the first gap is an estimate from above.
"""

from collections.abc import Callable, Sequence
from statistics import fmean

from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.controller.dpp import DriftPlusPenalty, Tuning
from lanternfall.controller.forecast import DemandForecast
from lanternfall.controller.policy import Observation, SizingPlan
from lanternfall_lab.emulation.events import Event
from lanternfall_lab.sizers.hindsight import mean_price_factor
from lanternfall_lab.workloads.chat import Rates

SETTINGS = {"surge_share": 0.0, "surge_odds": 0.0, "patience": 1e-6}  # No rise in demand can surprise it.
_MINUTE_S = range(0, 60, 10)  # Service is judged by the minute, so shorter bursts are averaged out.


class Foresight(DriftPlusPenalty):
    def __init__(
        self, fleet: Fleet, tuning: Tuning, rates: Rates, events: Sequence[Event], now_s: Callable[[], float]
    ) -> None:
        super().__init__(fleet, tuning)
        self._rates, self._events, self._now_s = rates, events, now_s

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        """Each region's price is replaced by its mean over the time for which a new pod is expected to stay."""
        now_s, regions = self._now_s(), {}
        until_s = now_s + (1 + self._tuning.tenure) * self._horizon_s
        for name, region in observation.regions.items():
            listed = self._fleet.listed_prices(name)
            factor = mean_price_factor(self._events, name, now_s, until_s)
            supplies = {
                pool: replace(each, usd_per_hour=listed[pool] * factor) if each.market == "spot" else each
                for pool, each in region.supplies.items()
            }
            regions[name] = replace(region, supplies=supplies)
        return super().decide(Observation(observation.elapsed_s, regions), memory)

    def _peak_pods(self, observation: Observation, demand_forecast: DemandForecast) -> float:
        def minute_per_s(from_s: float) -> float:
            return fmean(
                sum(self._rates(name, from_s + s) for name in observation.regions) for s in _MINUTE_S
            )

        peak_per_s = max(minute_per_s(self._now_s() + s) for s in range(0, int(self._horizon_s), 10))
        return peak_per_s * demand_forecast.pod_s_per_request
