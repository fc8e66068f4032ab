"""Real controllers and the real emulated cloud around a fluid fleet, whose demand a test sets."""

from collections import Counter

from msgspec.structs import replace

from lanternfall.config.fleet import Sizing
from lanternfall.config.loader import load_fleet
from lanternfall.controller.controller import Controller
from lanternfall.runtime.cores import controller_for
from lanternfall_lab.studies.sizing.fluid import FluidFleet, Serving

POD_S = 0.02


class Rig(FluidFleet):
    """Six regions of two prefill and six decode pods, each asked for `demand_pods` of work.

    Unless it is given `sizing`, the controller keeps no room for surges, which would hide its other reserves.
    """

    surge_share = 0.0

    def __init__(self, sizer="dpp", demand_pods=4.0, seed=0, serving=None, **fleet_changes):
        fleet = load_fleet("lanternfall", 0.1)
        regions = tuple(replace(region, prefill_pods=2, decode_pods=6) for region in fleet.regions)
        fleet = replace(
            fleet, **{"regions": regions, "sizing": Sizing(surge_share=self.surge_share)} | fleet_changes
        )
        self.demand_pods = dict.fromkeys(fleet.region_named, demand_pods)
        serving = serving or Serving(pod_s_per_request=POD_S, cache_elasticity=0, cold_work=0)
        super().__init__(
            fleet, lambda region, _: self.demand_pods[region] / POD_S, controller_for(sizer), seed, serving
        )

    def run(self, seconds):
        self.cluster.clock.run_until(self.cluster.clock.now_s + seconds)

    def rented(self):
        return Counter(instance.order.region for instance in self.cloud.listing().instances)

    def total(self):
        return self.rented().total()

    def leaders(self):
        hosts = self.cluster.hosts.items()
        return [n for n, h in hosts if h.running and isinstance(h.node, Controller) and h.node.snapshot()]

    def snapshot(self):
        [leader] = self.leaders()
        return self.cluster.hosts[leader].node.snapshot()

    def restart(self, name):
        region = self.cluster.hosts[name].me.region
        self.cluster.kill(name)
        self.cluster.add(name, "controller", region, self.controller)

    def distort_listings(self, change):
        page = self.cloud.page
        self.cloud.page = lambda ask: replace(page(ask), changes=change(page(ask).changes))

    def worst_good_share(self, last_s):
        return min(second.good / second.offered for second in self.seconds[-last_s:])
