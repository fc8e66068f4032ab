"""Measures the leading controller's CPU and traffic against the size of its fleet, with twelve models.

    python -m lanternfall_lab.studies.sizing.cost [SCALE ...]

Every scheduler's report is real, and is decoded from its bytes. Pods are only entries in the emulated cloud's
books, which serve at once and drain at once. They are lost at the market's median rate. Sockets are not counted.
"""

import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any

import msgspec

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.protocol.cells import cell_of
from lanternfall.protocol.message import Message
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO, starting_nodes
from lanternfall.protocol.sizing import CLOUD_NODE, AskRoster, Demand, DrainPods, ModelDemand, PodRole, Usage
from lanternfall.runtime.cores import controller_for
from lanternfall.scheduler.usage_digest import UsageDigest
from lanternfall_lab.emulation.cloud import Cloud, CloudApi
from lanternfall_lab.emulation.market import MEDIAN_PREEMPTIONS_PER_POD_HOUR
from lanternfall_lab.sim.cluster import VirtualCluster
from lanternfall_lab.workloads.compose import STAND_IN

_BUSY, _REQUESTS_PER_POD_S = 0.62, 2.0
_WARM_UP_S = 15


@dataclass
class Cost:
    cpu_s: list[float] = field(default_factory=list)  # Of each message and timer.
    received_bytes: int = 0
    senders: set[str] = field(default_factory=set)


class PaperFleet:
    """One real controller, and what it would hear. It is also the cloud's `Machines`."""

    def __init__(self, fleet: Fleet, sizer: str = "dpp") -> None:
        self.cost = Cost()
        self.cluster = cluster = VirtualCluster(ClusterConfig(fleet, b"paper", STAND_IN.alphabet), 0)
        self.cloud = Cloud(fleet, self, lambda: cluster.clock.now_s, Random(0))
        self._fleet = fleet
        self._pods: dict[str, tuple[str, int, str]] = {}  # Each one's region, cell and model.
        self._draining: set[str] = set()
        self._digests: dict[tuple[str, int], UsageDigest] = defaultdict(partial(UsageDigest, fleet))
        for instance in self.cloud.listing().instances:
            self.start(instance.order.name, instance.order.role, instance.order.region, instance.order.model)
        self._first_pods = Counter([model for _, _, model in self._pods.values()])
        cluster.add(CLOUD_NODE, "world", fleet.regions[0].name, partial(CloudApi, cloud=self.cloud))
        nodes = [node for node in starting_nodes(fleet) if node[1] == "scheduler"]
        self._schedulers = [cluster.add(*node, self._scheduler) for node in nodes]
        # It is far from the cloud, so that listings must fit a link's quota.
        self.host = host = cluster.add(
            "controller-0", "controller", fleet.regions[-1].name, controller_for(sizer)
        )
        vars(host)["run"] = partial(self._timed, host.run)
        host.node.handlers = {kind: partial(self._receive, act) for kind, act in host.node.handlers.items()}

    def start(self, name: str, role: PodRole, region: str, model: str) -> None:
        self._pods[name] = region, cell_of(self._fleet, region, name), model

    def warn(self, name: str, within_s: float) -> None:
        self._draining.add(name)

    def end(self, name: str) -> None:
        self._pods.pop(name, None)
        self._draining.discard(name)

    def run(self, seconds: int) -> None:
        clock, rng = self.cluster.clock, self.cluster.rng
        for _ in range(seconds):
            self.cloud.tick()
            self.cloud.preempt(
                [p for p in self._pods if rng.random() < MEDIAN_PREEMPTIONS_PER_POD_HOUR / 3600], 0
            )
            self._report(clock.now_s)
            clock.run_until(clock.now_s + 1)

    def _report(self, now_s: float) -> None:
        for name, (region, cell, model) in self._pods.items():
            usage = Usage(
                0, "decode", name in self._draining, now_s, _BUSY * now_s, 0, 0, 0, 0, 0, 0, model, cell
            )
            self._digests[region, cell].on_usage(now_s, name, region, usage)
        cells = {key: digest.summarise(now_s) for key, digest in self._digests.items()}
        each = now_s * _REQUESTS_PER_POD_S / len(self._schedulers)
        models = {model: ModelDemand(int(each * pods)) for model, pods in self._first_pods.items()}
        offered = sum(counts.offered for counts in models.values())
        for host in self._schedulers:
            own = cells[host.me.region, host.me.cell]
            host.send(
                "controller-0", Demand(0, now_s, offered, 0, 0, 0, 0, 0, 0, 0, models=models, cells=own)
            )

    def _scheduler(self, io: NodeIO, config: ClusterConfig) -> Node:
        def on_ask_roster(sender: str, ask: AskRoster) -> None:
            io.send(sender, self._digests[ask.region, ask.cell].rosters[ask.region, ask.cell])

        def on_drain_pods(sender: str, drains: DrainPods) -> None:
            for name, drain in drains.orders.items():
                if name in self._pods and self._pods[name][2] != drain.then_model:
                    self._draining.add(name)

        node = Node(io, config)
        node.handlers = {AskRoster: on_ask_roster, DrainPods: on_drain_pods}
        return node

    def _receive(self, handler: Callable[[str, Any], None], sender: str, message: Message) -> None:
        encoded = msgspec.msgpack.encode(message)
        self.cost.received_bytes += len(encoded)
        self.cost.senders.add(sender)
        self._timed(lambda: handler(sender, msgspec.msgpack.decode(encoded, type=type(message))))

    def _timed(self, act: Callable[..., None], *args: Any) -> None:
        began_s = time.thread_time()
        act(*args)
        self.cost.cpu_s.append(time.thread_time() - began_s)


def main(scales: list[float], seconds: int = 30) -> None:
    print("servers  senders  CPU ms/s  longest ms  KB/s")
    for scale in scales:
        fleet = with_models(load_fleet("servers-tiered", scale), 12)
        paper = PaperFleet(fleet)
        paper.run(_WARM_UP_S)
        cost = paper.cost = Cost()
        paper.run(seconds)
        print(
            f"{sum(region.pods for region in fleet.regions):7}  {len(cost.senders):7}"
            f"  {sum(cost.cpu_s) / seconds * 1e3:8.1f}  {max(cost.cpu_s) * 1e3:10.0f}"
            f"  {cost.received_bytes / seconds / 1e3:4.0f}",
            flush=True,
        )


if __name__ == "__main__":
    main([float(each) for each in sys.argv[1:]] or [0.1, 1, 4])
