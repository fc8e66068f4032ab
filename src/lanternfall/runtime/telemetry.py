"""The Prometheus metrics of every node, and of each kind of core.

The cores know nothing of this. They keep the plain numbers that their own work needs, and these functions read
them at a scrape, between two events. So a request pays nothing for them, and the simulator carries none of it.
Labels take only values that the fleet file bounds: never a tenant's text or a request's id.
"""

import hmac
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any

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
        yield counter("messages_sent", "Messages sent to other nodes.", io.sent_messages)
        yield counter("messages_received", "Messages from other nodes.", io.received_messages)
        yield gauge("members", "Nodes that this one knows of.", len(io.member_list.members))
        yield gauge("peer_connections", "Connections with other nodes.", io.connections)
        yield gauge("store_connected", "1 while the store answers it, or a pod's registrar.", in_touch)
        troubles = {kind: io.troubles[kind] for kind in sorted({*_ALERTED_ERRORS, *io.troubles})}
        troubles["over_link_share"] = sum(pacer.dropped for pacer in io.pacers.values())
        yield counter_by("kind", "node_errors", "Dropped messages and connections, and exceptions.", troubles)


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


def pseudonym_of(model: str, secret: bytes) -> str:
    """Labels a model whose name a caller with no key may not learn."""
    return "private-" + hmac.new(secret, b"model label " + model.encode(), "sha256").hexdigest()[:12]


def _of_fleet(fleet: Fleet) -> Iterator[Metric]:
    """By these, an alert tells what is missing from what the fleet does not have."""
    yield gauge("fleet_controllers", "Controllers in the fleet file.", fleet.controllers)
    regions = dict.fromkeys(fleet.region_named, 1)
    yield gauge_by("name", "fleet_region", "1 for each region of the fleet.", regions)


def _of_scheduler(scheduler: Scheduler) -> Iterator[Metric]:
    counters = scheduler.counters
    yield counter(
        "scheduler_offered", "New requests that were planned, or refused for lack of room.", counters.offered
    )
    yield counter("scheduler_refused", "Requests refused for lack of capacity or pods.", counters.refused)
    yield counter("scheduler_shed", "Requests shed to make room for cheaper ones.", counters.shed)
    yield counter("scheduler_late", "Accepted requests that missed their TTFT SLO.", scheduler.sequencer.late)
    yield counter("scheduler_forwarded", "Requests placed in another region.", counters.forwarded)
    waiting = sum([len(pool.flex.waiting) for pool in scheduler.pools.values()])
    yield gauge("scheduler_flex_waiting", "Flex requests that are waiting for idle pods.", waiting)
    yield counter("scheduler_offers", "Offers sent to pods.", counters.offers)
    yield counter("scheduler_failovers", "Accepted streams that lost their pod.", counters.failovers)
    yield counter(
        "scheduler_false_alarms", "Failovers after which the pod kept its stream.", counters.false_alarms
    )
    yield counter("scheduler_suspicions", "Times that a local pod went silent.", counters.suspicions)
    yield counter("scheduler_ejections", "Pods ejected as outliers.", counters.ejections)
    declines = {reason.name.lower(): counters.declines[reason] for reason in DeclineReason}
    yield counter_by("reason", "scheduler_declines", "Offers that a pod or gate declined.", declines)
    refusals = {verdict.name.lower(): counters.refusals[verdict.name] for verdict in REFUSALS}
    meaning = "Requests that admission refused, by its reason."
    yield counter_by("reason", "scheduler_refusals", meaning, refusals)
    fleet_state, now_s = scheduler.fleet_state, scheduler.io.now_s()
    pauses_s = {
        name: remote.backpressure.pause_s(now_s)
        for name, remote in fleet_state.regions.items()
        if remote is not fleet_state.local
    }
    meaning = "The pause between long prompts sent to that region; 0 unless it is congested."
    yield gauge_by("to", "scheduler_backpressure_pause_seconds", meaning, pauses_s)
    known = Counter([pod.knowledge for pod in fleet_state.pods.values() if pod.up])
    pods = {knowledge.name.lower(): float(known[knowledge]) for knowledge in Knowledge}
    yield gauge_by("known_by", "scheduler_pods", "Pods that it believes to be alive.", pods)


def _of_pod(pod: Pod) -> Iterator[Metric]:
    load, usage, model = pod.reporter.load(), pod.usage(), pod.model.name
    if len(pod.config.fleet.model_named) > 1:  # Only schedulers know which names are private.
        model = pseudonym_of(model, pod.config.secret)
    occupancy = pod.engine.occupancy()
    held = round(occupancy.held - occupancy.planned, 9)
    meaning = "KV cache held by requests; 1 is full."
    yield _filled(
        GaugeMetricFamily("vllm:kv_cache_usage_perc", meaning, labels=["model_name"]), {model: held}
    )
    yield gauge(
        "pod_cached_ratio", "The share of memory that holds evictable KV cache.", usage.cached_fraction
    )
    yield gauge("pod_memory_limit_bytes", "The declared KV cache memory.", pod.profile.memory_bytes)
    yield gauge("pod_host_memory_limit_bytes", "The declared host memory.", pod.profile.host_memory_bytes)
    yield gauge("pod_host_cache_ratio", "Host memory that holds KV cache; 1 is full.", load.host_fill)
    yield gauge("pod_decodes", "1 while its role is decode.", load.decodes)
    yield gauge("pod_draining", "1 while it takes no new work.", usage.draining)
    yield gauge("pod_lanes", "Lanes, each of which runs one batch.", pod.profile.lanes)
    yield gauge("pod_streams", "Replies being decoded.", load.streams)
    yield gauge("pod_waiting_prefills", "Prompts in the prefill queue.", load.waiting)
    yield gauge("pod_queued_lane_seconds", "Predicted work in the prefill queue.", load.queued_s)
    yield gauge("pod_pace_ratio", "Slowdown: measured time over the profile's.", load.slowdown)
    busy_s = {"prefill": usage.prefill_lane_s, "decode": usage.decode_lane_s}
    yield counter_by("phase", "pod_busy_lane_seconds", "Lane time used.", busy_s)


def _of_gate(gate: Gate) -> Iterator[Metric]:
    yield gauge("link_owner", "1 while this gate owns its region's outbound links.", gate.lease.held)
    states, links = gate.states(), gate.config.fleet.link_between
    reserved = {remote: links[gate.io.me.region, remote].reserved_bytes_per_s for remote in gate.links}
    yield gauge_by("to", "link_reserved_bytes_per_second", "The link's reserved share.", reserved)
    capacity = {each.to_region: each.capacity_bytes_per_s for each in states}
    meaning = "The link's estimated capacity; 0 if it is cut."
    yield gauge_by("to", "link_capacity_bytes_per_second", meaning, capacity)
    used = {each.to_region: each.used_bytes_per_s for each in states}
    yield gauge_by("to", "link_used_bytes_per_second", "The rate of KV transfers on the link.", used)
    backlog_s = {each.to_region: each.backlog_s for each in states}
    yield gauge_by("to", "link_backlog_seconds", "How long a new transfer would wait.", backlog_s)


def _of_controller(controller: Controller) -> Iterator[Metric]:
    snapshot = controller.snapshot()
    yield gauge("controller_leader", "1 while this replica leads.", snapshot is not None)
    if snapshot is None:
        return
    rejected = snapshot.decisions[-1].doubts if snapshot.decisions else []
    yield gauge("controller_rejected_inputs", "Inputs rejected at the last decision.", len(rejected))
    yield gauge("controller_latency_debt", "The debt queue, 0 to 10.", snapshot.gauges.get("debt", 0))
    regions, pools = controller.config.fleet.region_named, snapshot.regions.items()
    for name, meaning, values in (
        ("spot_pods", "Spot pods, with booting ones.", {r: v.rented.spot for r, v in pools}),
        ("on_demand_pods", "On-demand pods, with booting ones.", {r: v.rented.on_demand for r, v in pools}),
        ("reserved_pods", "Reserved pods, with booting ones.", {r: v.rented.reserved for r, v in pools}),
        ("booting_pods", "Pods rented but not yet serving.", {r: v.booting.pods for r, v in pools}),
        ("quota_pods", "The most pods it may rent.", {r: regions[r].quota_pods for r, _ in pools if r in regions}),
        ("load_pods", "Work, in fully busy pods.", {r: v.traffic.load_pods for r, v in pools}),
        ("queue_pod_seconds", "The work queue.", {r: snapshot.gauges.get(f"queue_pod_s/{r}", 0) for r, _ in pools}),
        ("usd_per_hour", "The rent, with all of a reserved pool.", {r: v.usd_per_hour for r, v in pools}),
        ("spot_usd_per_pod_hour", "The lowest price of a spot pod.", {r: v.spot_usd_per_hour for r, v in pools}),
        ("on_demand_usd_per_pod_hour", "The on-demand price.", {r: v.on_demand_usd_per_hour for r, v in pools}),
    ):  # fmt: skip
        yield gauge_by("pool", f"controller_{name}", meaning, values)


def counter(name: str, meaning: str, value: float) -> Metric:
    return CounterMetricFamily(f"lanternfall_{name}", meaning, value)


def gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"lanternfall_{name}", meaning, value)


def counter_by(label: str, name: str, meaning: str, values: Mapping[Any, float]) -> Metric:
    return _filled(CounterMetricFamily(f"lanternfall_{name}", meaning, labels=[label]), values)


def gauge_by(label: str, name: str, meaning: str, values: Mapping[Any, float]) -> Metric:
    return _filled(GaugeMetricFamily(f"lanternfall_{name}", meaning, labels=[label]), values)


def _filled(family: CounterMetricFamily | GaugeMetricFamily, values: Mapping[Any, float]) -> Metric:
    for key, value in values.items():
        family.add_metric([str(key)], value)
    return family
