"""One simulated run that also accounts for where lane time, memory and the schedulers' CPU go.

python -m lanternfall_lab.studies.lane_time FLEET SCALE WORKLOAD LOAD WARMUP_S SECONDS SEED [POLICY [SHED]]

WORKLOAD may be the path of a trace, and then 0 SECONDS is all of it.
journal/servers-as-one-machine.md reads its figures.
"""

import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Any

from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.options import Options
from lanternfall_lab.score import Result, ScoreCounters
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.run import READY_S, Simulation
from lanternfall_lab.workloads import WORKLOADS

_COUNT_COPIES_EVERY_S = 40


class Accounts:
    """Samples every pod each second, and reads the totals at both ends of the measured time."""

    def __init__(self, options: Options) -> None:
        self.simulation = Simulation(options)
        self.from_s, self.until_s = options.measure_from_s, self.simulation.scenario.duration_s
        self.samples: Counter[str] = Counter()
        self.totals: list[dict[str, float]] = []
        self._scheduler_ns = 0
        self._schedulers = []
        for host in self.simulation.cluster.hosts.values():
            if isinstance(host.node, Scheduler):
                self._schedulers.append(host.node)
                self._time(host)
        for at_s in (self.from_s, self.until_s):
            self.simulation.cluster.clock.call_at(READY_S + at_s, self._read_totals)

    def _time(self, host: Host) -> None:
        def timed(call: Callable[..., None]) -> Callable[..., None]:
            def run(*args: Any) -> None:
                started_ns = time.perf_counter_ns()
                call(*args)
                self._scheduler_ns += time.perf_counter_ns() - started_ns

            return run

        for owner, method in ((host, "run"), (host.node, "on_message")):
            setattr(owner, method, timed(getattr(owner, method)))

    def _read_totals(self) -> None:
        pods, tallies = (
            [pod for _, pod in self.simulation.world.pods()],
            [each.counters for each in self._schedulers],
        )
        self.totals.append(
            {
                "fixed_s": sum(
                    [pod.prefills.batches_alone * pod.profile.prefill_a_ms / 1000 for pod in pods]
                ),
                "offered": sum([counters.offered for counters in tallies]),
                "offers": sum([counters.offers for counters in tallies]),
                "forwarded": sum([counters.forwarded for counters in tallies]),
                "scheduler_ns": self._scheduler_ns,
            }
        )

    def sample(self, at_s: float, _: ScoreCounters) -> None:
        if not self.from_s <= at_s < self.until_s:
            return
        samples, held = self.samples, defaultdict[str, set[int]](set)
        for host, pod in self.simulation.world.pods():
            lanes, has_streams = pod.profile.lanes, bool(pod.streams.by_attempt)
            samples["lanes"] += lanes
            samples["with streams"] += lanes * has_streams
            samples["idle without streams"] += lanes * (not has_streams and not pod.prefills.running)
            if at_s % _COUNT_COPIES_EVERY_S == 0:
                for node in pod.hardware.memory.cache.nodes.values():
                    if node.subscribers:
                        samples["announced blocks"] += node.end - node.start
                        held[host.me.region].update(memoryview(node.hashes).cast("Q"))
        samples["different blocks"] += sum(map(len, held.values()))

    def report(self, result: Result) -> str:
        before, after = self.totals
        spent, samples = {name: after[name] - before[name] for name in after}, self.samples
        lane_s, requests = samples["lanes"], max(spent["offered"], 1)
        shares = {
            "hits": result.prefix_hit_ratio,
            "disaggregated": result.disaggregated_share,
            "forwarded": spent["forwarded"] / requests,
            "prefill": result.lane_time["prefill"],
            "of which fixed": spent["fixed_s"] / lane_s,
            "decode": result.lane_time["decode"],
            "pods with streams": samples["with streams"] / lane_s,
            "others idle": samples["idle without streams"] / lane_s,
            "unique cache": samples["different blocks"] / max(samples["announced blocks"], 1),
        }
        return "; ".join(
            [
                f"{result.offered_per_s:.0f}/s, good {result.good / max(result.offered, 1):.2%}",
                "held" if result.held else f"not held: {', '.join(result.not_held_because[:2])}",
                f"shed {result.shed}",
                ", ".join(f"{name} {share:.1%}" for name, share in shares.items()),
                f"transports {'/'.join(map(str, result.transports.values()))}",
                f"TTFT {result.ttft_p50_ms}/{result.ttft_p99_ms} ms",
                f"{spent['offers'] / requests:.2f} offers a request",
                f"{spent['scheduler_ns'] / requests / 1000:.0f} us of scheduler a request",
            ]
        )


def _main(
    fleet: str,
    scale: str,
    workload: str,
    load: str,
    warmup_s: str,
    seconds: str,
    seed: str,
    policy: str = "lanternfall",
    shed: str = "0",
) -> None:
    is_built_in = workload in WORKLOADS
    options = Options(
        fleet=fleet,
        scale=float(scale),
        workload=workload if is_built_in else None,
        trace=None if is_built_in else workload,
        load=float(load),
        warmup_s=float(warmup_s),
        seconds=float(seconds) or None,
        seed=int(seed),
        policy=policy,
        shed=float(shed),
    )
    accounts = Accounts(options)
    print(*sys.argv[1:], "->", accounts.report(accounts.simulation.run(accounts.sample)))


if __name__ == "__main__":
    _main(*sys.argv[1:])
