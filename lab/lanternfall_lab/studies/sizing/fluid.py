"""A fluid model of serving, around the real controller and the real emulated cloud. A tool for tuning sizers.

There are no requests here, only rates, so an hour takes seconds. It knows that work is forwarded towards
cheaper lanes, that a pod which goes takes its cache along, that a full rack works harder for each request, and
that requests miss as the fleet fills. It knows nothing of roles, links or streams. Its constants are fitted to
the simulator (journal/a-cheaper-reserve.md), and its figures are only estimates.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from random import Random

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet
from lanternfall.controller.forecast import pod_speed
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import ClusterConfig, Member, Node, NodeIO, starting_model, starting_nodes
from lanternfall.protocol.sizing import (
    CLOUD_NODE,
    AskRoster,
    Demand,
    Drain,
    DrainPods,
    ModelDemand,
    PodRole,
    Prices,
    Usage,
    prefills_for_s,
)
from lanternfall.scheduler.usage_digest import UsageDigest
from lanternfall_lab.emulation.cloud import Cloud, CloudApi
from lanternfall_lab.sim.cluster import Build, VirtualCluster
from lanternfall_lab.workloads.chat import Rates
from lanternfall_lab.workloads.compose import STAND_IN

STEP_S = 3  # Just often enough for the controller to believe the reports.
_DRAINING_S = 25.0
_MIGRATING_S = 3.0  # Enough for a pod that changes model, since it is chosen for being nearly empty.
_ONLY_COPY_SHARE = 0.65  # Of the useful cache on a pod that goes, what no other pod has.
_PROMPT_TOKENS = 6000


@dataclass(frozen=True)
class Serving:
    pod_s_per_request: float = 0.019  # On a full fleet, warm.
    decode_share: float = 0.25
    cache_elasticity: float = 0.15  # Work per request goes as the memory for each request to minus this.
    crowding: float = 0.1  # The share of that work which a fleet with room is spared.
    hit_ratio: float = 0.6
    cold_work: float = 0.55  # The extra work, as a share, while caches are empty.
    warming_s: float = 80.0
    usable: float = 0.99  # The share of lanes in use at which requests begin to miss.
    softness: float = 0.01  # How gradually they begin to.
    forwarding_cost: float = 0.05  # Forwarding a share `s` adds this times `s**2 / 2` to a region's work.
    # Requests follow their KV cache to another region, however much room their own has.
    min_forwarded: float = 0.06
    forwarding_misses: float = 0.0  # The share of the other forwarded requests that miss.
    pool_lanes: float = 0.5  # What each further pool wastes, when there are several models.


def serving_of(fleet: Fleet) -> Serving:
    """The constants for this kind of pod."""
    profile, serving = fleet.default_profile, Serving()
    if profile.host_memory_bytes:
        serving = Serving(0.0158, cache_elasticity=0.05, hit_ratio=0.7, cold_work=0.9, warming_s=130)
    if profile.engine == "server":  # Fitted with host memory, and assumed to be in proportion without.
        more_work = 1.12 * serving.pod_s_per_request
        serving = replace(serving, pod_s_per_request=more_work, crowding=0.0, usable=0.96, softness=0.02)
    return replace(serving, pod_s_per_request=serving.pod_s_per_request * Profile().lanes / profile.lanes)


@dataclass
class Second:
    offered: float = 0.0
    good: float = 0.0
    work_pod_s: float = 0.0
    by_model: dict[str, "Second"] = field(default_factory=dict)


class FluidPod(Node):
    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        self.handlers = {Drain: self._on_drain}
        self.role: PodRole = "prefill" if io.me.role == "prefill" else "decode"
        self.age_s = self._prefill_s = self._decode_s = 0.0
        self.draining_s: float | None = None
        self._next_role: PodRole | None = None
        self._empty_after_s = _DRAINING_S
        self.model = config.pod_model or config.fleet.default_model.name

    def report(self, message: Message) -> None:
        if self.members:
            self.io.send(f"{self.io.me.region}-scheduler-0", message)

    def _on_drain(self, sender: str, drain: Drain) -> None:
        if drain.then_role != self.role and drain.then_model != self.model:
            self.draining_s = self.draining_s or 0.0
            self._next_role = drain.then_role
            self._empty_after_s = _MIGRATING_S if drain.then_model else _DRAINING_S
        elif drain.then_model == self.model and self._empty_after_s == _MIGRATING_S:
            self.draining_s = None

    def step(self, busy: float, decode_share: float) -> None:
        self.age_s += STEP_S
        if self.draining_s is None:
            busy_s = (
                STEP_S
                * busy
                * self.config.fleet.profile_of(self.io.me.region, self.role, pod=self.io.me.name).lanes
            )
            self._prefill_s += busy_s * (1 - decode_share)
            self._decode_s += busy_s * decode_share
        elif self._next_role and self.draining_s >= _DRAINING_S:
            self.role, self._next_role, self.draining_s = self._next_role, None, None
        else:
            self.draining_s += STEP_S
        draining, jobs = self.draining_s is not None, int((self.draining_s or 0) < self._empty_after_s)
        lane_s = self._prefill_s, self._decode_s
        self.report(
            Usage(
                self.io.me.incarnation,
                self.role,
                draining,
                self.age_s,
                *lane_s,
                0,
                jobs,
                0,
                0,
                model=self.model,
                cell=self.io.me.cell,
            )
        )


@dataclass
class _Counts:
    seconds: float = 0.0
    offered: float = 0.0
    refused: float = 0.0
    forwarded: float = 0.0
    prompt_tokens: float = 0.0
    cached_tokens: float = 0.0
    unserved: float = 0.0  # Not a total: those that have come since its model last had a pod.


class FluidScheduler(Node):
    def __init__(self, io: NodeIO, config: ClusterConfig) -> None:
        super().__init__(io, config)
        self.handlers = {
            Prices: self._on_prices,
            Usage: self._on_usage,
            AskRoster: self._on_ask_roster,
            DrainPods: self._on_drain_pods,
        }
        self.by_model: dict[str, _Counts] = defaultdict(_Counts)
        self._digest = UsageDigest(config.fleet)
        self.prices = Prices(0, {})
        self._counts = _Counts()

    def _on_prices(self, sender: str, prices: Prices) -> None:
        self.prices = prices

    def _on_usage(self, pod: str, usage: Usage) -> None:
        self._digest.on_usage(self.io.now_s(), pod, self.io.me.region, usage)

    def _on_ask_roster(self, controller: str, ask: AskRoster) -> None:
        if roster := self._digest.rosters.get((ask.region, ask.cell)):
            self.io.send(controller, roster)

    def _on_drain_pods(self, sender: str, drains: DrainPods) -> None:
        for pod, drain in drains.orders.items():
            self.io.send(pod, drain)

    def report(self, message: Message) -> None:
        if self.members:
            self.io.broadcast([f"controller-{n}" for n in range(self.config.fleet.controllers)], message)

    def count(
        self, model: str, offered_per_s: float, missed: float, forwarded: float, uncached: float
    ) -> None:
        """The last three are shares."""
        offered = STEP_S * offered_per_s
        for counts in (self._counts, self.by_model[model]):
            counts.offered += offered
            counts.refused += offered * missed
            counts.forwarded += offered * (1 - missed) * forwarded
            counts.prompt_tokens += offered * (1 - missed) * _PROMPT_TOKENS
            counts.cached_tokens += offered * (1 - missed) * _PROMPT_TOKENS * (1 - uncached)

    def step(self) -> None:
        counts = self._counts
        counts.seconds += STEP_S
        demand = Demand(
            incarnation=self.io.me.incarnation,
            uptime_s=counts.seconds,
            offered=int(counts.offered),
            refused=int(counts.refused),
            late=0,
            forwarded=int(counts.forwarded),
            prompt_tokens=int(counts.prompt_tokens),
            cached_tokens=int(counts.cached_tokens),
            output_tokens=0,
            first_token_s=0,
            term=self._digest.term,
            models={
                name: ModelDemand(int(n.offered), int(n.refused), unserved=int(n.unserved))
                for name, n in self.by_model.items()
            },
            cells=self._digest.summarise(self.io.now_s()),
        )
        self.report(demand)


@dataclass
class FluidFleet:
    """Runs on `cluster.clock`. It is also the cloud's `Machines`."""

    fleet: Fleet
    rates: Rates
    controller: Build
    seed: int = 0
    serving: Serving = field(default_factory=Serving)
    seconds: list[Second] = field(default_factory=list)
    launches: Counter[str] = field(default_factory=Counter)  # By name. A change of model counts too.
    # Each model's share of the requests at a time. By default the first has all.
    shares: Callable[[float], Mapping[str, float]] | None = None

    def __post_init__(self) -> None:
        self.cluster = VirtualCluster(ClusterConfig(self.fleet, b"fluid", STAND_IN.alphabet), self.seed)
        self.cloud = Cloud(self.fleet, self, lambda: self.cluster.clock.now_s, Random(self.seed))
        self.pods: dict[str, FluidPod] = {}
        self._coldness: dict[str, float] = defaultdict(
            lambda: 1.0
        )  # By model: the share of its cache that is missing.
        self._schedulers = {region: self._scheduler(region) for region in self.fleet.region_named}
        self._speeds = {r: pod_speed(self.fleet, r, self.serving.decode_share) for r in self._schedulers}
        self._listed_prices = {  # Of a standard pod's work, as the planner reads them from the fleet file.
            r.name: self.fleet.profile_of(r.name, "decode").spot_usd_per_hour
            * r.spot_price_factor
            / self._speeds[r.name]
            for r in self.fleet.regions
        }
        home = self.fleet.regions[0].name
        self.cluster.add(CLOUD_NODE, "world", home, lambda io, config: CloudApi(io, config, self.cloud))
        for name, role, region in starting_nodes(self.fleet):
            if role == "controller":
                self.cluster.add(name, role, region, self.controller)
            elif role == "prefill" or role == "decode":
                self.start(name, role, region, starting_model(self.fleet, name).name)
        self.launches.clear()
        self.cluster.clock.call_at(0.0, self._step)

    def start(self, name: str, role: PodRole, region: str, model: str) -> None:
        pod = self.cluster.add(name, role, region, FluidPod, model).node
        assert isinstance(pod, FluidPod)
        self.pods[name] = pod
        self.launches[name] += 1

    def warn(self, name: str, within_s: float) -> None:
        clock, works_for_s = self.cluster.clock, prefills_for_s(within_s)
        notice = Drain(0, within_s - works_for_s)
        clock.call_at(clock.now_s + works_for_s, self.pods[name].on_message, CLOUD_NODE, notice)

    def end(self, name: str) -> None:
        if pod := self.pods.pop(name, None):
            pods = 1 + sum([other.model == pod.model for other in self.pods.values()])
            self._coldness[pod.model] += (1 - self._coldness[pod.model]) * _ONLY_COPY_SHARE / pods
            self.cluster.kill(name, silently=True)

    def _scheduler(self, region: str) -> FluidScheduler:
        scheduler = self.cluster.add(f"{region}-scheduler-0", "scheduler", region, FluidScheduler).node
        assert isinstance(scheduler, FluidScheduler)
        return scheduler

    def _size_of(self, pod: Member) -> float:
        pool = self.fleet.region_named[pod.region].pool_named_in(pod.name)
        return self.fleet.size_of(pod.region, pool, self.serving.decode_share) if pool else 1.0

    def _step(self) -> None:
        clock = self.cluster.clock
        clock.call_at(clock.now_s + STEP_S, self._step)
        self.cloud.tick()
        shares = self.shares(clock.now_s) if self.shares else {self.fleet.default_model.name: 1.0}
        pools: dict[str, list[FluidPod]] = {name: [] for name in shares}
        for pod in self.pods.values():
            pools.setdefault(pod.model, []).append(pod)
        parts = {name: self._serve(name, shares.get(name, 0.0), pods) for name, pods in pools.items()}
        whole = Second(by_model=parts)
        for part in parts.values():
            whole.offered += part.offered
            whole.good += part.good
            whole.work_pod_s += part.work_pod_s
        self.seconds += [whole] * STEP_S
        for scheduler in self._schedulers.values():
            clock.call_at(clock.now_s + 0.01, scheduler.step)  # Once its pods' reports have arrived.

    def _serve(self, name: str, share: float, members: list[FluidPod]) -> Second:
        """Serves one model's share of a step's requests."""
        model = self.serving
        pods: dict[str, float] = dict.fromkeys(self._schedulers, 0.0)  # That serve, in standard pods.
        for pod in members:
            if pod.draining_s is None:
                pods[pod.io.me.region] += self._speeds[pod.io.me.region] * self._size_of(pod.io.me)
        coldness = self._coldness[name] = self._coldness[name] * math.exp(-STEP_S / model.warming_s)
        offered = {region: share * self.rates(region, self.cluster.clock.now_s) for region in pods}
        offered_per_s = sum(offered.values())
        part = max(len(members), 1) / max(len(self.pods), 1)
        wasted_lanes = model.pool_lanes * (1 - part) * sum(map(bool, pods.values()))
        usable_pods = max(
            model.usable * sum(pods.values()) - wasted_lanes / self.fleet.default_profile.lanes, 1e-9
        )
        softness = model.softness / math.sqrt(part)  # A small pool's load swings more, for its size.
        memory = max(sum(pods.values()), 1) / max(offered_per_s * model.pod_s_per_request, 1)
        pod_s = model.pod_s_per_request * memory**-model.cache_elasticity
        pod_s *= 1 + model.cold_work * coldness
        pressure = min(offered_per_s * pod_s / usable_pods, 1.0)
        relief = 1 - model.crowding * (1 - 1.5 * pressure**8)

        factors = next(iter(self._schedulers.values())).prices.factors
        lane_prices = {r: factors.get(r, 1.0) * listed for r, listed in self._listed_prices.items()}
        demand = {region: rate * pod_s * relief for region, rate in offered.items()}
        loads = _share_out(demand, pods, lane_prices)
        forwarded = {r: max(1 - loads[r] / demand[r], 0.0) if demand[r] else 0.0 for r in demand}
        waste = {r: model.forwarding_cost * sent**2 / 2 for r, sent in forwarded.items()}
        needed_pods = sum(rate * pod_s * (1 + waste[r]) for r, rate in offered.items())
        over = (needed_pods - usable_pods) / max(softness * needed_pods, 1e-9)
        missed = min(softness * (max(over, 0) + math.log1p(math.exp(-abs(over)))), 1.0)
        busy_pods = min(needed_pods * relief * (1 - missed), usable_pods)

        scale = busy_pods / max(sum(loads.values()), 1e-9)
        busy = {r: min(scale * loads[r] / pods[r], 1.0) if pods[r] else 0.0 for r in pods}
        for pod in members:
            pod.step(busy[pod.io.me.region], model.decode_share)
        good_per_s = 0.0
        for region, scheduler in self._schedulers.items():
            extra_prefill = (waste[region] + model.cold_work * coldness) / (1 - model.decode_share)
            uncached = min((1 - model.hit_ratio) * (1 + extra_prefill), 1.0)
            own_missed = missed + (1 - missed) * model.forwarding_misses * forwarded[region]
            scheduler.count(
                name, offered[region], own_missed, max(forwarded[region], model.min_forwarded), uncached
            )
            counts = scheduler.by_model[name]
            counts.unserved = 0.0 if any(pods.values()) else counts.unserved + STEP_S * offered[region]
            good_per_s += offered[region] * (1 - own_missed)
        return Second(offered_per_s, good_per_s, busy_pods)


def _share_out(
    demand: dict[str, float], pods: dict[str, float], prices: dict[str, float]
) -> dict[str, float]:
    """The load in each region, once work has moved until no lane costs much more than another."""

    def loads(price: float) -> dict[str, float]:
        def filled(region: str, lane_price: float) -> float:
            congestion = lane_price / prices[region] - 1  # The planner's rule, backwards.
            return pods[region] * min(max(0.55 + min(congestion / 2, 5 * congestion), 0.0), 0.99)

        return {r: min(max(demand[r], filled(r, price / 1.1)), filled(r, price * 1.1)) for r in demand}

    low, high, total = min(prices.values()) / 2, max(prices.values()) * 3, sum(demand.values())
    for _ in range(9):
        price = math.sqrt(low * high)
        low, high = (price, high) if sum(loads(price).values()) < total else (low, price)
    return loads(high)
