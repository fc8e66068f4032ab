"""Simulates tiered servers under one design, with noise and no shedding, and prints a line of JSON.

python -m lanternfall_lab.studies.cells cells --servers 288 --cells 4 --load 0.9
"""

import json
import time
from collections import Counter
from random import Random

import typer
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import load_fleet, with_models
from lanternfall.protocol.message import Message
from lanternfall.runtime.cores import Cores
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.policies.noise import with_noise
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.studies.cells import finders
from lanternfall_lab.studies.cells.cores import Cells, aggregated

_FINDERS = {
    "room": finders.Finder,
    "prefix-hash": finders.PrefixHash,
    "conversation-hash": finders.ConversationHash,
    "ask": finders.AskAll,
    "directory": finders.Directory,
}
_SERVERS_PER_SCHEDULER = 36
_MIN_SCHEDULERS = 8
_AGGREGATION_S = 0.2


def fleet_of(servers: int, regions: int, cells: int, controllers: int) -> Fleet:
    """It has a name of its own, so that built-in workloads fit their rates to its servers."""
    fleet = load_fleet("servers-tiered", servers / 1440)
    schedulers = max(servers // _SERVERS_PER_SCHEDULER, _MIN_SCHEDULERS)
    kept = {each.name: replace(each, schedulers=schedulers) for each in fleet.regions[:regions]}
    links = tuple(link for link in fleet.links if link.source in kept and link.target in kept)
    return replace(
        fleet,
        name="study",
        controllers=controllers,
        regions=tuple(kept.values()),
        links=links,
        cell_pods=servers // cells,
    )


def _count_messages(simulation: Simulation) -> Counter[str]:
    """Returns a count, by kind, of what schedulers are sent in the time that is scored."""
    counts: Counter[str] = Counter()
    network, clock = simulation.cluster.network, simulation.cluster.clock

    def carry(sender: Host, to: str, message: Message) -> None:
        if "scheduler" in to:
            counts[type(message).__name__] += 1
        network.send(sender, to, message)

    def use(way: object) -> None:
        for host in network.hosts.values():
            host._carry = way  # type: ignore[assignment]

    clock.call_at(READY_S + simulation.counters.measure_from_s, use, carry)
    clock.call_at(READY_S + simulation.scenario.duration_s, use, network.send)
    return counts


def study(
    design: str,
    servers: int = 288,
    cells: int = 4,
    regions: int = 1,
    models: int = 1,
    controllers: int = 0,
    workload: str | None = None,
    events: str | None = None,
    load: float = 1.0,
    trace: str | None = None,
    warmup: float = 120.0,
    seconds: float = 60.0,
    seed: int = 1,
) -> None:
    """`design` is cells (the product's), pool, aggregator, or a rejected way to find a cell.

    With +fetch, such a cell may fetch another's prefix. `servers` and `cells` are each region's. With no
    controller, every design has the same servers for each model throughout.
    """
    fleet = with_models(fleet_of(servers, regions, cells if design == "cells" else 1, controllers), models)
    name, _, suffix = design.partition("+")
    region = None
    if name in _FINDERS:
        region = Cells(cells, _FINDERS[name](fleet.default_profile, Random(seed), fetches=suffix == "fetch"))
        cores = region.cores()
    elif design in ("cells", "pool", "aggregator"):
        cores = aggregated(_AGGREGATION_S) if design == "aggregator" else Cores()
    else:
        raise typer.BadParameter(f"choose from cells, pool, aggregator, {', '.join(_FINDERS)}")
    options = Options(
        workload=workload,
        events=events,
        load=load,
        trace=trace,
        warmup_s=warmup,
        seconds=seconds,
        seed=seed,
        shed=0.0,
    )
    simulation = Simulation(options, scenario=prepare(options, fleet), cores=with_noise(cores))
    received = _count_messages(simulation)
    between: Counter[str] = Counter()
    if region:
        simulation.cluster.clock.call_at(READY_S + warmup, region.finder.messages.clear)
        between = region.finder.messages
    started_s = time.process_time()
    result = simulation.run()
    scheduler_s = regions * fleet.regions[0].schedulers * result.seconds
    figures = {
        "design": design,
        "servers": servers,
        "cells": cells if region or design == "cells" else 1,
        "regions": regions,
        "workload": workload,
        "load": trace or load,
        "seed": seed,
        "offered_per_s": round(result.offered_per_s, 1),
        "good": round(result.good / result.offered, 4),
        "held": result.held,
        "warm_prompt": result.warm_prompt_share,
        "hits": result.prefix_hit_ratio,
        "ttft_ms": (result.ttft_p50_ms, result.ttft_p99_ms),
        "good_by_band": result.good_by_band,
        "lane_time": result.lane_time,
        "broken_promises": result.wrong + result.lost + result.limit_violations,
        "received_per_scheduler_s": {kind: round(n / scheduler_s) for kind, n in received.most_common(5)},
        "between_schedulers_per_request": {kind: round(n / result.offered, 3) for kind, n in between.items()},
        "cpu_s": round(time.process_time() - started_s),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    typer.run(study)
