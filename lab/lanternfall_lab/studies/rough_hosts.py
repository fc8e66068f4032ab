"""Simulates one region of servers on hosts like borrowed ones, and prints a line of JSON.

The plain simulator gives every node a core of its own, and messages no time. Four things are added here, since live
runs had them. See journal/holding-a-region-live.md.

- Each machine's host withholds its own share of the time, which drifts, in stalls of tens of milliseconds.
- A scheduler's event loop is busy for two thirds of the time, in spells of a few milliseconds.
- A scheduler does not know how long a request waited to be read.
- Clients share their scheduler's machine, as in a drill, and stall as often as it does.
"""

import json
from collections.abc import Iterator
from functools import cache
from math import exp, log
from random import Random

import typer
from msgspec.structs import replace

from lanternfall.protocol.request import Request
from lanternfall.protocol.tokens import Rows
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.sim.api_server import VirtualApiServer
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.studies.node_census import fleet_of

# Of 193 machines, half withheld over 5.4% of the time, and a tenth over 21%. The stalls' lengths were not measured,
# and are fitted to a drill's p99 gap.
_MEDIAN_SHARE, _MAX_SHARE, _DRIFT_S = 0.054, 0.6, 10.0
_MEDIAN_STALL_S, _LONGEST_STALL_S = 0.015, 0.6
_MEDIAN_SPELL_S, _BETWEEN_SPELLS_S = 0.005, 0.004
_SIGMA = 0.9
_PODS_ON_A_MACHINE = 8  # A drill has 48, but ten times the pods.
_WAY_S = 0.012  # To the scheduler and back, through sockets.

Span = tuple[float, float]


@cache
def _share(machine: str, step: int) -> float:
    level, drift = Random(machine).gauss(0, 0.9), Random(f"{machine} {step}").gauss(0, 0.5)
    return min(_MEDIAN_SHARE * exp(level + drift), _MAX_SHARE)


def _stalls(machine: str, rng: Random) -> Iterator[Span]:
    mean_s, until_s = _MEDIAN_STALL_S * exp(_SIGMA**2 / 2), READY_S
    while True:
        share = _share(machine, int(until_s // _DRIFT_S))
        from_s = until_s + rng.expovariate(share / (1 - share) / mean_s)
        until_s = from_s + min(rng.lognormvariate(log(_MEDIAN_STALL_S), _SIGMA), _LONGEST_STALL_S)
        yield from_s, until_s


def _busy_spells(rng: Random) -> Iterator[Span]:
    until_s = READY_S
    while True:
        from_s = until_s + rng.expovariate(1 / _BETWEEN_SPELLS_S)
        until_s = from_s + rng.lognormvariate(log(_MEDIAN_SPELL_S), _SIGMA)
        yield from_s, until_s


def _hold_up(simulation: Simulation, host: Host, *causes: Iterator[Span]) -> None:
    """Pauses the host for as long as any of the causes lasts."""
    clock, active = simulation.cluster.clock, set[Iterator[Span]]()

    def begin(cause: Iterator[Span], until_s: float) -> None:
        active.add(cause)
        host.pause()
        clock.call_at(until_s, end, cause)

    def end(cause: Iterator[Span]) -> None:
        active.discard(cause)
        if not active:
            host.wake()
            if isinstance(server := getattr(host.node, "api_server", None), VirtualApiServer):
                server.heard_s = clock.now_s  # Its keep-alives leave between two spells.
        from_s, until_s = next(cause)
        clock.call_at(from_s, begin, cause, until_s)

    for cause in causes:
        end(cause)


def _delay_clients(simulation: Simulation, server: VirtualApiServer, stalls: Iterator[Span]) -> None:
    clock, submit, stall = simulation.cluster.clock, server.submit, next(stalls)

    def submit_when_read(request: Request) -> None:
        request.arrived_s = request.arrived_s if request.resume else server.host.now_s()
        submit(request)

    def deliver_when_read(rows: Rows) -> None:
        nonlocal stall
        while stall[1] < clock.now_s:
            stall = next(stalls)
        server.deliver_at(rows, _WAY_S + (stall[1] if stall[0] <= clock.now_s else clock.now_s))

    server.submit, server.deliver = submit_when_read, deliver_when_read  # type: ignore[method-assign]


def roughen(simulation: Simulation, seed: int) -> None:
    """Affects the nodes that the fleet starts with."""
    for number, host in enumerate(simulation.cluster.hosts.values()):
        rng = Random(f"{seed} {host.me.name}")
        if isinstance(host.node, Scheduler) and isinstance(server := host.node.api_server, VirtualApiServer):
            machine = f"{seed} {host.me.name}"
            _hold_up(simulation, host, _stalls(machine, rng), _busy_spells(Random(rng.random())))
            _delay_clients(simulation, server, _stalls(machine, Random(rng.random())))
        else:
            _hold_up(simulation, host, _stalls(f"{seed} {number // _PODS_ON_A_MACHINE}", rng))


def simulation_of(servers: int, options: Options) -> Simulation:
    fleet = replace(fleet_of(6 * servers, 1, "servers-tiered"), scale=servers / 8640)
    simulation = Simulation(options, scenario=prepare(options, fleet))
    roughen(simulation, options.seed)
    return simulation


def main(
    servers: int = 144, load: float = 1.05, warmup: float = 72, seconds: float = 30, seed: int = 1
) -> None:
    options = Options(
        workload="target", policy="lanternfall+noise", load=load, warmup_s=warmup, seconds=seconds, seed=seed
    )
    result = simulation_of(servers, options).run()
    shown = "not_good", "gap_p99_ms", "ttft_p50_ms", "resumes", "failovers", "lane_time"
    figures = {"offered": result.offered, "good": round(result.good / result.offered, 4)}
    print(json.dumps(figures | {name: getattr(result, name) for name in shown}))


if __name__ == "__main__":
    typer.run(main)
