"""The sizer that does not size: each region keeps the pods that it started with, on spot."""

from lanternfall.config.fleet import Fleet
from lanternfall.controller.policy import Plan, Size, View


class Fixed:
    def __init__(self, fleet: Fleet) -> None:
        # Pods that are paid for anyway are equally cheap everywhere, so the plan steers no traffic.
        self._plan = Plan({region.name: Size(region.pods) for region in fleet.regions})

    def decide(self, view: View, memory: bytes) -> tuple[Plan, bytes]:
        return self._plan, b""
