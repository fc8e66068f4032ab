"""Races the ways for a scheduler to reach far pods, on links that have dials and a limit on packets.

    python -m lanternfall_lab.studies.trunk_race trunks --writes-per-s 1000 --stalls

It prints a line of JSON. The limit and the stalls begin just before the scored time. See journal/trunks.md.
"""

import json
from collections import Counter
from enum import StrEnum
from math import inf

import typer
from msgspec.structs import replace

from lanternfall.config.fleet import Fleet
from lanternfall.config.loader import with_models
from lanternfall_lab.options import Options, prepare, setting_of
from lanternfall_lab.policies.rejected.direct_pods import DIRECT_PODS
from lanternfall_lab.sim.connections import Connections
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.studies import rough_hosts
from lanternfall_lab.studies.node_census import fleet_of
from lanternfall_lab.workloads.senders import with_declared_shares

_SETTLE_S = 5.0
_SCHEDULERS_FOR_1440 = 123, 108, 96, 84, 72, 57  # As in the target's drill.


class Design(StrEnum):
    TRUNKS = "trunks"
    DIRECT = "direct"  # A connection each way for every scheduler and far pod.
    FEWER = "fewer"  # See `direct_pods`.


def race(
    design: Design, fleet: Fleet, options: Options, writes_per_s: float = inf, *, stalls: bool = False
) -> dict[str, float]:
    cores = DIRECT_PODS if design is Design.FEWER else None
    simulation = Simulation(options, scenario=prepare(options, fleet), cores=cores)
    cluster, counts = simulation.cluster, Counter[str]()
    connections = cluster.network.connections = Connections(cluster.config.fleet, cluster.clock)
    connections.is_duplex = design is Design.FEWER
    if design is not Design.TRUNKS:
        cluster.go_without_trunks()
    figures: dict[str, float] = {}
    seconds = simulation.scenario.duration_s - options.measure_from_s

    def trouble() -> None:
        connections.writes_per_s = writes_per_s
        if stalls:
            rough_hosts.roughen(simulation, options.seed)

    def read() -> None:
        for name in "messages", "dials", "dropped":
            figures[f"{name}_per_s"] = round((connections.counts - counts)[name] / seconds, 1)
        figures.update(connections=connections.open(), with_pods=connections.open(of_pods=True))

    from_s = READY_S + options.measure_from_s
    cluster.clock.call_at(from_s - _SETTLE_S, trouble)
    cluster.clock.call_at(from_s, lambda: counts.update(connections.counts))
    cluster.clock.call_at(from_s + seconds, read)
    result = simulation.run()
    return figures | {"offered": result.offered, "good": result.good, "failovers": result.failovers}


def main(
    design: Design,
    *,
    servers: int = 432,
    cell_pods: int = 36,
    writes_per_s: float = inf,
    stalls: bool = False,
    warmup: float = 150,
    seconds: float = 30,
    seed: int = 7601,
) -> None:
    fleet = with_models(fleet_of(servers, 6, "servers-tiered"), 12)
    regions = [
        replace(region, schedulers=max(round(count * servers / 8640), 2))
        for region, count in zip(fleet.regions, _SCHEDULERS_FOR_1440, strict=True)
    ]
    fleet = replace(fleet, regions=tuple(regions), cell_pods=cell_pods)
    options = Options(workload="target", load=1.0, models=12, warmup_s=warmup, seconds=seconds, seed=seed)
    fleet = with_declared_shares(setting_of(options, fleet))
    print(json.dumps(race(design, fleet, options, writes_per_s, stalls=stalls)))


if __name__ == "__main__":
    typer.run(main)
