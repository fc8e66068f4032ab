"""Real gates in virtual time, with the simplest pods that keep to the protocol."""

from dataclasses import dataclass, field

import numpy as np

from lanternfall.config.fleet import BYTES_PER_S_PER_GBPS, Fleet, Link, Region
from lanternfall.link.gate import Gate
from lanternfall.protocol import links
from lanternfall.protocol.node import ClusterConfig, Node, NodeIO
from lanternfall_lab.sim.cluster import VirtualCluster

GB = 10**9


@dataclass
class Load:
    """One transfer, as the test sees it from both ends."""

    size_bytes: int
    asked_at_s: float
    ready_bytes_per_s: float
    promised_s: float | None = None
    refused_at_s: float | None = None
    arrived_at_s: float | None = None
    sent_bytes: int = 0
    number: int = 0
    credit_asked_at_s: float = 0.0
    gate: str = ""
    credits: dict[int, int] = field(default_factory=dict)


class Sender(Node):
    def __init__(self, io: NodeIO, config: ClusterConfig, rig: "Rig") -> None:
        super().__init__(io, config)
        self.rig, self.gate = rig, ""
        self.handlers |= {
            links.LinkReport: self.on_report,
            links.LinkGrant: self.on_grant,
            links.LinkRefusal: self.on_refusal,
            links.SendCredit: self.on_credit,
            links.Probe: self.on_cache,
        }

    def on_report(self, gate, report):
        self.gate = gate

    def on_grant(self, gate, grant):
        load = self.rig.loads[grant.transfer]
        if load.promised_s is None:
            load.promised_s, load.gate = grant.arrives_in_s, gate
            self.ask(grant.transfer, load.number)

    def on_refusal(self, gate, refusal):
        load = self.rig.loads[refusal.transfer]
        if load.sent_bytes < load.size_bytes:
            load.refused_at_s = load.refused_at_s or self.rig.now_s

    def ask(self, transfer, after_number):
        load = self.rig.loads[transfer]
        if load.number != after_number or load.refused_at_s:
            return
        load.number += 1
        if load.sent_bytes == load.size_bytes:
            self.io.send(load.gate, links.LinkDone(transfer))
            return
        made_bytes = int(min(load.size_bytes, (self.rig.now_s - load.asked_at_s) * load.ready_bytes_per_s))
        ready_bytes = made_bytes - load.sent_bytes
        load.credit_asked_at_s = self.io.now_s()
        self.io.send(load.gate, links.CreditAsk(transfer, load.number, ready_bytes, load.sent_bytes))
        self.io.call_at(self.io.now_s() + links.CREDIT_VALID_S, self.ask, transfer, load.number)

    def on_credit(self, gate, granted):
        load = self.rig.loads[granted.transfer]
        if granted.number == load.number and self.io.now_s() <= load.credit_asked_at_s + links.CREDIT_VALID_S:
            load.sent_bytes += granted.size_bytes
            cache = links.Probe(granted.size_bytes, granted.transfer << 32 | granted.number)
            self.io.send(self.rig.receiver, cache)
            self.ask(granted.transfer, load.number)

    def on_cache(self, sender, cache):
        transfer, number = divmod(cache.number, 1 << 32)
        load = self.rig.loads[transfer]
        load.credits[number] = cache.charged_bytes
        if sum(load.credits.values()) == load.size_bytes:
            load.arrived_at_s = self.rig.now_s
        ack = links.Ack(sender, transfer, number, cache.charged_bytes, self.io.now_s())
        self.io.send(load.gate, ack)


def two_regions(gbps: float, reserved_gbps: float = 20, rtt_ms: float = 80, schedulers: int = 2) -> Fleet:
    return Fleet(
        name="pair",
        regions=tuple(
            Region(name=name, cloud="aws", prefill_pods=2, decode_pods=2, schedulers=schedulers)
            for name in "ab"
        ),
        links=tuple(
            Link(source=one, target=other, reserved_gbps=reserved_gbps, rtt_ms=rtt_ms, emulated_gbps=gbps)
            for one, other in ("ab", "ba")
        ),
    )


class Rig:
    """Cache goes from the pods of region `a` to one in `b`. It starts warm, with the link measured."""

    def __init__(self, fleet: Fleet, seed: int = 0) -> None:
        self.cluster = VirtualCluster(
            ClusterConfig(fleet, b"secret", np.arange(1000, 5096, dtype=np.uint32)), seed
        )
        self.network = self.cluster.network
        self.link = self.network.links["a", "b"]
        self.loads: list[Load] = []
        self.receiver = "b-pod-0"
        for region in "ab":
            for n in range(2):
                self.cluster.add(f"{region}-gate-{n}", "link", region, Gate)
            for n in range(fleet.regions[0].quota_pods):
                self.cluster.add(f"{region}-pod-{n}", "prefill", region, lambda p, c: Sender(p, c, self))
        self.run(3)

    @property
    def now_s(self) -> float:
        return self.cluster.clock.now_s

    def run(self, seconds: float) -> None:
        self.cluster.clock.run_until(self.now_s + seconds)

    def owners(self) -> list[str]:
        gates = (self.cluster.hosts[f"a-gate-{n}"] for n in range(2))
        return [host.me.name for host in gates if host.alive and host.node.lease.held]

    def gbps(self) -> float:
        (state,) = self.cluster.hosts[self.owners()[0]].node.states()
        return state.capacity_bytes_per_s / BYTES_PER_S_PER_GBPS

    def send(self, size_bytes: float, within_s: float = 600, pod: int = 0, ready_bytes_per_s=1e18) -> Load:
        load = Load(int(size_bytes), self.now_s, ready_bytes_per_s)
        self.loads.append(load)
        host = self.cluster.hosts[f"a-pod-{pod}"]
        ask = links.LinkAsk(len(self.loads) - 1, "b", load.size_bytes, 0.0, within_s)
        host.run(lambda: host.send(host.node.gate, ask))
        return load
