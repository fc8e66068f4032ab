"""The Prometheus metrics of every node, and of each kind of core.

The cores know nothing of this. They keep the plain numbers that their own work needs, and these functions read
them at a scrape, between two events. So a request pays nothing for them, and the simulator carries none of it.
Labels take only values that the fleet file bounds: never a tenant's text or a request's id.
"""

from collections import Counter
from collections.abc import Iterator, Mapping

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from lanternfall.config.fleet import Fleet
from lanternfall.controller.controller import Controller
from lanternfall.link.gate import Gate
from lanternfall.pod.agent import Pod
from lanternfall.protocol.node import Node
from lanternfall.protocol.serving import DeclineReason
from lanternfall.runtime.node import NodeRuntime
from lanternfall.scheduler.admission.policy import REFUSALS
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.pods import Knowledge

# An alert on an increase cannot see the first one unless the series began at 0.
_ALERTED_ERRORS = ("core_error", "full_queue", "protocol_error")


class RuntimeMetrics(Collector):
    """What every node reports to Prometheus. The hot path keeps plain integers, read only when scraped."""

    def __init__(self, runtime: NodeRuntime) -> None:
        self._runtime = runtime

    def collect(self) -> Iterator[Metric]:
        io, in_touch = self._runtime.io, self._runtime.in_touch
        yield CounterMetricFamily(
            "lanternfall_messages_sent", "Messages sent to other nodes.", io.sent_messages
        )
        yield CounterMetricFamily(
            "lanternfall_messages_received", "Messages from other nodes.", io.received_messages
        )
        yield GaugeMetricFamily(
            "lanternfall_members", "Nodes that this one knows of.", len(io.member_list.members)
        )
        yield GaugeMetricFamily(
            "lanternfall_peer_connections", "Connections with other nodes.", io.connections
        )
        yield GaugeMetricFamily(
            "lanternfall_store_connected", "1 while the store answers it, or a pod's registrar.", in_touch
        )
        troubles = CounterMetricFamily(
            "lanternfall_node_errors", "Dropped messages and connections, and exceptions.", labels=["kind"]
        )
        for kind in sorted({*_ALERTED_ERRORS, *io.troubles}):
            troubles.add_metric([kind], io.troubles[kind])
        troubles.add_metric(["over_link_share"], sum(pacer.dropped for pacer in io.pacers.values()))
        yield troubles


class CoreMetrics(Collector):
    def __init__(self, core: Node) -> None:
        self._core = core

    def collect(self) -> Iterator[Metric]:
        match self._core:
            case Scheduler() as scheduler:
                yield from _of_fleet(scheduler.config.fleet)
                yield from _of_scheduler(scheduler)
            case Pod() as pod:
                yield from _of_pod(pod)
            case Gate() as gate:
                yield from _of_gate(gate)
            case Controller() as controller:
                yield from _of_controller(controller)


def _of_fleet(fleet: Fleet) -> Iterator[Metric]:
    """By these, an alert tells what is missing from what the fleet does not have."""
    yield GaugeMetricFamily(
        "lanternfall_fleet_controllers", "Controllers in the fleet file.", fleet.controllers
    )
    regions = GaugeMetricFamily(
        "lanternfall_fleet_region", "1 for each region of the fleet.", labels=["name"]
    )
    for name in fleet.region_named:
        regions.add_metric([name], 1)
    yield regions


def _of_scheduler(scheduler: Scheduler) -> Iterator[Metric]:
    counters = scheduler.counters
    yield _counter(
        "scheduler_offered", "New requests that were planned, or refused for lack of room.", counters.offered
    )
    yield _counter("scheduler_refused", "Requests refused for lack of capacity or pods.", counters.refused)
    yield _counter("scheduler_shed", "Requests shed to make room for cheaper ones.", counters.shed)
    yield _counter(
        "scheduler_late", "Accepted requests that missed their TTFT SLO.", scheduler.sequencer.late
    )
    yield _counter("scheduler_forwarded", "Requests placed in another region.", counters.forwarded)
    waiting = sum([len(pool.flex.waiting) for pool in scheduler.pools.values()])
    yield _gauge("scheduler_flex_waiting", "Flex requests that are waiting for idle pods.", waiting)
    yield _counter("scheduler_offers", "Offers sent to pods.", counters.offers)
    yield _counter("scheduler_failovers", "Accepted streams that lost their pod.", counters.failovers)
    yield _counter(
        "scheduler_false_alarms", "Failovers after which the pod kept its stream.", counters.false_alarms
    )
    yield _counter("scheduler_suspicions", "Times that a local pod went silent.", counters.suspicions)
    yield _counter("scheduler_ejections", "Pods ejected as outliers.", counters.ejections)
    declines = CounterMetricFamily(
        "lanternfall_scheduler_declines", "Offers that a pod or gate declined.", labels=["reason"]
    )
    for decline_reason in DeclineReason:
        declines.add_metric([decline_reason.name.lower()], counters.declines[decline_reason])
    yield declines
    refusals = CounterMetricFamily(
        "lanternfall_scheduler_refusals", "Requests that admission refused, by its reason.", labels=["reason"]
    )
    for verdict in REFUSALS:
        refusals.add_metric([verdict.name.lower()], counters.refusals[verdict.name])
    yield refusals
    fleet_state, now_s = scheduler.fleet_state, scheduler.io.now_s()
    pauses_s = {
        name: remote.backpressure.pause_s(now_s)
        for name, remote in fleet_state.regions.items()
        if remote is not fleet_state.local
    }
    meaning = "The pause between long prompts sent to that region; 0 unless it is congested."
    yield _gauge_by("to", "lanternfall_scheduler_backpressure_pause_seconds", meaning, pauses_s)
    known = Counter([pod.knowledge for pod in fleet_state.pods.values() if pod.up])
    pods = {knowledge.name.lower(): float(known[knowledge]) for knowledge in Knowledge}
    yield _gauge_by("known_by", "lanternfall_scheduler_pods", "Pods that it believes to be alive.", pods)


def _of_pod(pod: Pod) -> Iterator[Metric]:
    load, usage, model = pod.reporter.load(), pod.usage(), pod.model.name
    occupancy = pod.engine.occupancy()
    held = round(occupancy.held - occupancy.planned, 9)
    yield _gauge_by(
        "model_name", "vllm:kv_cache_usage_perc", "KV cache held by requests; 1 is full.", {model: held}
    )
    yield _gauge(
        "pod_cached_ratio", "The share of memory that holds evictable KV cache.", usage.cached_fraction
    )
    yield _gauge("pod_memory_limit_bytes", "The declared KV cache memory.", pod.profile.memory_bytes)
    yield _gauge("pod_host_memory_limit_bytes", "The declared host memory.", pod.profile.host_memory_bytes)
    yield _gauge("pod_host_cache_ratio", "Host memory that holds KV cache; 1 is full.", load.host_fill)
    yield _gauge("pod_decodes", "1 while its role is decode.", load.decodes)
    yield _gauge("pod_draining", "1 while it takes no new work.", usage.draining)
    yield _gauge("pod_lanes", "Lanes, each of which runs one batch.", pod.profile.lanes)
    yield _gauge("pod_streams", "Replies being decoded.", load.streams)
    yield _gauge("pod_waiting_prefills", "Prompts in the prefill queue.", load.waiting)
    yield _gauge("pod_queued_lane_seconds", "Predicted work in the prefill queue.", load.queued_s)
    yield _gauge("pod_pace_ratio", "Slowdown: measured time over the profile's.", load.slowdown)
    busy = CounterMetricFamily("lanternfall_pod_busy_lane_seconds", "Lane time used.", labels=["phase"])
    busy.add_metric(["prefill"], usage.prefill_lane_s)
    busy.add_metric(["decode"], usage.decode_lane_s)
    yield busy


def _of_gate(gate: Gate) -> Iterator[Metric]:
    yield _gauge("link_owner", "1 while this gate owns its region's outbound links.", gate.lease.held)
    states, links = gate.states(), gate.config.fleet.link_between
    reserved = {remote: links[gate.io.me.region, remote].reserved_bytes_per_s for remote in gate.links}
    yield _gauge_by(
        "to", "lanternfall_link_reserved_bytes_per_second", "The link's reserved share.", reserved
    )
    for name, field, meaning in (
        (
            "capacity_bytes_per_second",
            "capacity_bytes_per_s",
            "The link's estimated capacity; 0 if it is cut.",
        ),
        ("used_bytes_per_second", "used_bytes_per_s", "The rate of KV transfers on the link."),
        ("backlog_seconds", "backlog_s", "How long a new transfer would wait."),
    ):
        yield _gauge_by(
            "to", f"lanternfall_link_{name}", meaning, {s.to_region: getattr(s, field) for s in states}
        )


def _of_controller(controller: Controller) -> Iterator[Metric]:
    snapshot = controller.snapshot()
    yield _gauge("controller_leader", "1 while this replica leads.", snapshot is not None)
    if snapshot is None:
        return
    rejected = snapshot.decisions[-1].doubts if snapshot.decisions else []
    yield _gauge("controller_rejected_inputs", "Inputs rejected at the last decision.", len(rejected))
    yield _gauge("controller_latency_debt", "The debt queue, 0 to 10.", snapshot.gauges.get("debt", 0))
    regions, pools = controller.config.fleet.region_named, snapshot.regions.items()
    for name, meaning, values in (
        ("spot_pods", "Spot pods, with booting ones.", {r: v.rented.spot for r, v in pools}),
        ("on_demand_pods", "On-demand pods, with booting ones.", {r: v.rented.on_demand for r, v in pools}),
        ("reserved_pods", "Reserved pods, with booting ones.", {r: v.rented.reserved for r, v in pools}),
        ("booting_pods", "Pods rented but not yet serving.", {r: v.booting.pods for r, v in pools}),
        ("quota_pods", "The most pods it may rent.", {r: regions[r].quota_pods for r, _ in pools if r in regions}),
        ("load_pods", "Work, in fully busy pods.", {r: v.traffic.load_pods for r, v in pools}),
        ("queue_pod_seconds", "The work queue.", {r: snapshot.gauges.get(f"queue_pod_s/{r}", 0) for r, _ in pools}),
        ("usd_per_hour", "What those pods cost.", {r: v.usd_per_hour for r, v in pools}),
        ("spot_usd_per_pod_hour", "The lowest price of a spot pod.", {r: v.spot_usd_per_hour for r, v in pools}),
        ("on_demand_usd_per_pod_hour", "The on-demand price.", {r: v.on_demand_usd_per_hour for r, v in pools}),
    ):  # fmt: skip
        yield _gauge_by("pool", f"lanternfall_controller_{name}", meaning, values)


def _counter(name: str, meaning: str, value: float) -> Metric:
    return CounterMetricFamily(f"lanternfall_{name}", meaning, value)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"lanternfall_{name}", meaning, value)


def _gauge_by(label: str, name: str, meaning: str, values: Mapping[str, float]) -> Metric:
    gauge = GaugeMetricFamily(name, meaning, labels=[label])
    for key, value in values.items():
        gauge.add_metric([key], value)
    return gauge
