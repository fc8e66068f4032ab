"""A fluid model of serving, around the real controller and the real emulated cloud. A tool for tuning sizers.

There are no requests here, only rates, so an hour takes seconds. It knows that work is forwarded towards
cheaper lanes, that a small or cold fleet hits its cache less, and that requests miss as the fleet fills. It
knows nothing of roles, links or streams. Its constants are fitted to the simulator, and its figures are never
results.
"""

import math
from collections import Counter
from dataclasses import dataclass, field
from random import Random

from lanternfall.bench.workloads.chat import Rates
from lanternfall.bench.workloads.compose import STAND_IN
from lanternfall.model.fleet import Fleet
from lanternfall.model.messages import Message
from lanternfall.model.messages.cloud import CLOUD_NODE, PodRole
from lanternfall.model.messages.control import NOTICE_DRAIN_S, Demand, Drain, Prices, Usage
from lanternfall.model.node import Charter, Node, Port, starting_nodes
from lanternfall.sim.cluster import Build, VirtualCluster
from lanternfall.world.cloud import Cloud
from lanternfall.world.cloud_desk import CloudDesk

_DRAINING_S = 25.0


@dataclass(frozen=True)
class Serving:
    pod_s_per_request: float = 0.019  # With the starting fleet's cache, warm.
    decode_share: float = 0.3
    cache_elasticity: float = 0.15  # Work per request goes as the warm fleet's size to the minus this.
    warming_s: float = 150.0
    usable: float = 0.96  # The share of lanes in use at which requests begin to miss,
    softness: float = 0.01  # and how gradually.
    forwarding_waste: float = 0.3  # Extra work, as a share of what is forwarded.


@dataclass
class Second:
    offered: float = 0.0
    good: float = 0.0
    work_pod_s: float = 0.0


class _Reporter(Node):
    def report(self, message: Message) -> None:
        if self.members:
            self.port.broadcast(self.names_of("controller"), message)


class FluidPod(_Reporter):
    def __init__(self, port: Port, charter: Charter) -> None:
        super().__init__(port, charter)
        self.handlers = {Drain: self._on_drain}
        self.role: PodRole = "prefill" if port.me.role == "prefill" else "decode"
        self.age_s = self._prefill_s = self._decode_s = 0.0
        self.draining_s: float | None = None
        self._next_role: PodRole | None = None

    def _on_drain(self, sender: str, drain: Drain) -> None:
        if drain.then_role != self.role:
            self.draining_s, self._next_role = self.draining_s or 0.0, drain.then_role

    def step(self, busy: float, decode_share: float) -> None:
        self.age_s += 1
        if self.draining_s is None:
            lanes = self.charter.fleet.profile_of(self.port.me.region, self.role).lanes
            self._prefill_s += lanes * busy * (1 - decode_share)
            self._decode_s += lanes * busy * decode_share
        elif self._next_role and self.draining_s >= _DRAINING_S:
            self.role, self._next_role, self.draining_s = self._next_role, None, None
        else:
            self.draining_s += 1
        draining, jobs = self.draining_s is not None, int((self.draining_s or 0) < _DRAINING_S)
        lane_s = self._prefill_s, self._decode_s
        self.report(Usage(self.port.me.incarnation, self.role, draining, self.age_s, *lane_s, 0, jobs, 0, 0))


@dataclass
class _Counts:
    seconds: float = 0.0
    offered: float = 0.0
    refused: float = 0.0


class FluidScheduler(_Reporter):
    def __init__(self, port: Port, charter: Charter) -> None:
        super().__init__(port, charter)
        self.handlers = {Prices: self._on_prices}
        self.prices = Prices(0, {})
        self._counts = _Counts()

    def _on_prices(self, sender: str, prices: Prices) -> None:
        self.prices = prices

    def step(self, offered: float, missed_share: float) -> None:
        counts = self._counts
        counts.seconds += 1
        counts.offered += offered
        counts.refused += offered * missed_share
        totals = int(counts.offered), int(counts.refused)
        self.report(Demand(self.port.me.incarnation, counts.seconds, *totals, 0, 0, 0, 0, 0, 0))


@dataclass
class FluidFleet:
    """Runs on `cluster.clock`. It is also the cloud's `Machines`."""

    fleet: Fleet
    rates: Rates
    controller: Build
    seed: int = 0
    serving: Serving = field(default_factory=Serving)
    seconds: list[Second] = field(default_factory=list)
    launches: Counter[str] = field(default_factory=Counter)

    def __post_init__(self) -> None:
        self.cluster = VirtualCluster(Charter(self.fleet, b"fluid", STAND_IN.alphabet), self.seed)
        self.cloud = Cloud(self.fleet, self, lambda: self.cluster.clock.now_s, Random(self.seed))
        self.pods: dict[str, FluidPod] = {}
        self._schedulers = {region: self._scheduler(region) for region in self.fleet.region_named}
        home = self.fleet.regions[0].name
        self.cluster.add(
            CLOUD_NODE, "world", home, lambda port, charter: CloudDesk(port, charter, self.cloud)
        )
        for name, role, region in starting_nodes(self.fleet):
            if role == "controller":
                self.cluster.add(name, role, region, self.controller)
            elif role == "prefill" or role == "decode":
                self.start(name, role, region)
        self.launches.clear()
        self.cluster.clock.call_at(0.0, self._step)

    def start(self, name: str, role: PodRole, region: str) -> None:
        pod = self.cluster.add(name, role, region, FluidPod).node
        assert isinstance(pod, FluidPod)
        self.pods[name] = pod
        self.launches[name] += 1

    def warn(self, name: str, within_s: float) -> None:
        clock = self.cluster.clock
        notice = Drain(0, NOTICE_DRAIN_S)
        clock.call_at(clock.now_s + within_s - NOTICE_DRAIN_S, self.pods[name].on_message, CLOUD_NODE, notice)

    def end(self, name: str) -> None:
        if self.pods.pop(name, None):
            self.cluster.kill(name, silently=True)

    def _scheduler(self, region: str) -> FluidScheduler:
        scheduler = self.cluster.add(f"{region}-scheduler-0", "scheduler", region, FluidScheduler).node
        assert isinstance(scheduler, FluidScheduler)
        return scheduler

    def _step(self) -> None:
        clock, model = self.cluster.clock, self.serving
        clock.call_at(clock.now_s + 1, self._step)
        self.cloud.tick()
        serving = [pod for pod in self.pods.values() if pod.draining_s is None]
        pods = Counter(pod.port.me.region for pod in serving)
        warm = sum(1 - math.exp(-pod.age_s / model.warming_s) for pod in serving) + 0.3 * len(serving)
        full = 1.3 * sum(region.pods for region in self.fleet.regions)
        pod_s = model.pod_s_per_request * (max(warm, 1) / full) ** -model.cache_elasticity
        offered = {region: self.rates(region, clock.now_s) for region in self._schedulers}
        factors = next(iter(self._schedulers.values())).prices.factors
        demand = {region: rate * pod_s for region, rate in offered.items()}
        shares = _share_out(demand, pods, factors)
        total = sum(demand.values())
        total += model.forwarding_waste * sum(max(demand[r] - shares[r], 0.0) for r in demand)
        over = (total - model.usable * len(serving)) / max(model.softness * total, 1e-9)
        missed = min(model.softness * (max(over, 0) + math.log1p(math.exp(-abs(over)))), 1.0)
        scale = total * (1 - missed) / max(sum(shares.values()), 1e-9)
        for pod in self.pods.values():
            region = pod.port.me.region
            pod.step(min(scale * shares[region] / max(pods[region], 1), 1.0), model.decode_share)
        for region, scheduler in self._schedulers.items():
            scheduler.step(offered[region], missed)
        self.seconds.append(Second(sum(offered.values()), sum(offered.values()) * (1 - missed), total))


def _share_out(demand: dict[str, float], pods: Counter[str], factors: dict[str, float]) -> dict[str, float]:
    """The load in each region, once work has moved until no lane is much dearer than another."""

    def loads(price: float) -> dict[str, float]:
        def filled(region: str, lane_price: float) -> float:
            congestion = lane_price / factors.get(region, 1.0) - 1  # The planner's rule, backwards.
            return pods[region] * min(max(0.55 + min(congestion / 2, 5 * congestion), 0.0), 0.97)

        return {r: min(max(demand[r], filled(r, price / 1.1)), filled(r, price * 1.1)) for r in demand}

    low, high, total = 0.1, 20.0, sum(demand.values())
    for _ in range(14):
        price = math.sqrt(low * high)
        low, high = (price, high) if sum(loads(price).values()) < total else (low, price)
    return loads(high)
