"""The sizer that does not size: each region keeps the pods that it started with, on spot."""

from lanternfall.config.fleet import Fleet
from lanternfall.controller.policy import Observation, Size, SizingPlan


class Fixed:
    def __init__(self, fleet: Fleet) -> None:
        # Pods that are paid for anyway are equally cheap everywhere, so the plan steers no traffic.
        self._plan = SizingPlan({region.name: Size(region.pods) for region in fleet.regions})

    def decide(self, observation: Observation, memory: bytes) -> tuple[SizingPlan, bytes]:
        return self._plan, b""
