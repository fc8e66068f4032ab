"""One simulated run that also weighs the policy's prefix index: its CPU time, and its memory at the end.

python -m lanternfall_lab.studies.prefix_index_race POLICY [WORKLOAD [SCALE [LOAD [SEED]]]]
"""

import sys
import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import numpy as np

from lanternfall.protocol.serving import DeclineReason
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall.scheduler.state.prefix_index import PrefixIndex
from lanternfall_lab.options import Options
from lanternfall_lab.report import shown
from lanternfall_lab.sim.run import Simulation


def race(options: Options) -> dict[str, str]:
    simulation = Simulation(options)
    nodes = [host.node for host in simulation.cluster.hosts.values()]
    schedulers = [node for node in nodes if isinstance(node, Scheduler)]
    spent_ns: Counter[str] = Counter()
    for scheduler in schedulers:
        for method in ("note", "apply", "forget"):
            _time(scheduler.pool.cluster_state.prefix_index, method, spent_ns, "upkeep")
        _time(scheduler.pool.cluster_state.prefix_index, "holders", spent_ns, "lookup")
    for _, pod in simulation.world.pods():
        _time(pod.kv_publisher, "take_changes", spent_ns, "sending")
    result = simulation.run()
    requests = sum(simulation.counters.verdicts.values())
    stale = sum(scheduler.counters.declines[DeclineReason.STALE] for scheduler in schedulers)
    return {
        "good": f"{result.good / result.offered:.2%}",
        "hits": shown(result.prefix_hit_ratio, ".1%"),
        "idle": f"{result.lane_time['idle']:.1%}",
        "started on a gone hit": f"{(result.gone_hits or 0) / result.offered:.3%}",
        "offers declined as stale": f"{stale / requests:.2%}",
        **{f"{use} a request": f"{ns / requests / 1000:.0f} us" for use, ns in sorted(spent_ns.items())},
        "memory": f"{_size_bytes(schedulers[0].pool.cluster_state.prefix_index) / 1e6:.1f} MB a replica",
    }


def _time(owner: object, method: str, spent_ns: Counter[str], use: str) -> None:
    call: Callable[..., Any] = getattr(owner, method)

    def timed(*args: Any) -> Any:
        started_ns = time.thread_time_ns()
        answer = call(*args)
        spent_ns[use] += time.thread_time_ns() - started_ns
        return answer

    setattr(owner, method, timed)


def _size_bytes(value: object) -> int:
    """Of arrays and of containers of numbers. It follows no reference out of the prefix index."""
    if isinstance(value, PrefixIndex) or type(value).__module__ == PrefixIndex.__module__:
        return sum(map(_size_bytes, vars(value).values()))
    if isinstance(value, np.ndarray):
        return value.nbytes
    if isinstance(value, dict):
        return sys.getsizeof(value) + sum(map(sys.getsizeof, [*value, *value.values()]))
    return sum(map(_size_bytes, value)) if isinstance(value, list) else sys.getsizeof(value)


def _main(
    policy: str, workload: str = "peak", scale: str = "0.1", load: str = "0.8", seed: str = "11"
) -> None:
    options = Options(
        fleet="lanternfall",
        scale=float(scale),
        workload=workload,
        load=float(load),
        policy=policy,
        seed=int(seed),
        warmup_s=150,
        seconds=60,
        shed=0,
    )
    print(f"{policy} on {workload}:", ", ".join(f"{name} {value}" for name, value in race(options).items()))


if __name__ == "__main__":
    _main(*sys.argv[1:])
