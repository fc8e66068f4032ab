"""Puts one warm, simulated fleet through several failures, and reports what the affected clients saw of each.

    python -m lanternfall_lab.studies.failures --fleet servers-tiered --load 0.9 pod-lost pod-lost:eu-west

A trial is a failure, and perhaps a region. Caches take minutes to warm, so the run is forked at the end of its
warm-up, once for each trial. A stream's pause is its longest gap between deliveries. Streams that had no token at
the failure are left out of the pauses, and are counted with all requests.
"""

import logging
import os
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import cast

import numpy as np
import typer

from lanternfall.pod.agent import Pod
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.options import Options
from lanternfall_lab.report import shown
from lanternfall_lab.score import Result, ScoreCounters
from lanternfall_lab.sim.api_server import VirtualClient
from lanternfall_lab.sim.host import Host
from lanternfall_lab.sim.run import Simulation

_LONG_TOKENS = 32_000
_GREY_S = 16.0  # How long a pod or scheduler stutters, or is slow.
_SPAN_S = 10.0


@dataclass
class FailureTrial:
    simulation: Simulation
    region: str
    affected: set[str] = field(default_factory=set)  # Requests, by id.
    judged: list[VirtualClient] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.cluster, self.failed_s = self.simulation.cluster, self.simulation.cluster.clock.now_s
        self.simulation.clients.on_judged = self.judged.append

    def after(self, seconds: float, callback: Callable[[], None]) -> None:
        self.cluster.clock.call_at(self.cluster.clock.now_s + seconds, callback)

    def hosts(self, kind: type) -> list[Host]:
        hosts = self.cluster.hosts.values()
        return [host for host in hosts if host.me.region == self.region and isinstance(host.node, kind)]

    def affect(self, host: Host) -> Host:
        self.affected.update(_requests_of(host))
        return host

    def busiest(self, kind: type) -> Host:
        return self.affect(max(self.hosts(kind), key=lambda host: len(_requests_of(host))))

    def time_emptying(self, host: Host) -> None:
        """Notes when the node is down to a hundredth of its streams."""
        few = len(_requests_of(host)) // 100

        def look() -> None:
            if len(_requests_of(host)) <= few:
                self.notes.append(f"empty after {self.cluster.clock.now_s - self.failed_s:.1f} s")
            else:
                self.after(0.1, look)

        look()

    def report(self, result: Result) -> str:
        clients = [c for c in self.judged if c.id in self.affected and c.progress.first_s < self.failed_s]
        verdicts = dict(Counter(client.verdict() for client in clients))
        pauses_s = np.array([client.progress.longest_gap_s for client in clients] or [0.0])
        short_s = pauses_s[[client.call.prompt_tokens <= _LONG_TOKENS for client in clients] or [True]]
        spans: dict[int, list[bool]] = {}
        for client in self.judged:
            if client.sent_s >= self.failed_s:
                span = int((client.sent_s - self.failed_s) // _SPAN_S)
                spans.setdefault(span, []).append(client.verdict() == "good")
        parts = [
            f"{len(clients)} streams {verdicts}",
            f"pause p50 {np.percentile(pauses_s, 50):.2f} s, p99 {np.percentile(pauses_s, 99):.2f} s",
            f"up to 32k tokens the longest {short_s.max():.2f} s, and {(short_s > 2).sum()} over 2 s",
            *self.notes,
            f"new requests good, by {_SPAN_S:.0f} s: "
            + " ".join(f"{np.mean(spans[n]):.1%}" for n in sorted(spans)),
            f"hits {shown(result.prefix_hit_ratio, '.2%')}, idle {result.lane_time['idle']:.1%}",
            "promises kept" if result.kept_promises else "A PROMISE WAS BROKEN",
        ]
        return "; ".join(parts)


def _requests_of(host: Host) -> list[str]:
    if isinstance(host.node, Pod):
        return [stream.reply.request_id for stream in host.node.streams.by_attempt.values()]
    return [request.id for request in cast(Scheduler, host.node).sequencer.by_request]


def _preempt(trial: FailureTrial, notice_s: float) -> None:
    trial.simulation.world.cloud.preempt([trial.busiest(Pod).me.name], notice_s)


def _preempt_a_quarter(trial: FailureTrial, notice_s: float) -> None:
    hosts = trial.hosts(Pod)[::4]
    trial.simulation.world.cloud.preempt([trial.affect(host).me.name for host in hosts], notice_s)


def _stutter(trial: FailureTrial, kind: type, stopped_s: float, period_s: float) -> None:
    host = trial.busiest(kind)
    for number in range(int(_GREY_S / period_s)):
        trial.after(number * period_s, host.pause)
        trial.after(number * period_s + stopped_s, host.wake)
    trial.time_emptying(host)


def _slow_pod(trial: FailureTrial) -> None:
    host = trial.busiest(Pod)
    hardware = cast(Pod, host.node).hardware
    hardware.set_slowdown(4)
    trial.after(_GREY_S, partial(hardware.set_slowdown, 1))
    trial.time_emptying(host)


def _freeze(trial: FailureTrial, kind: type, for_s: float) -> None:
    host = trial.busiest(kind)
    host.pause()
    trial.after(for_s, host.wake)


def _lose_region(trial: FailureTrial) -> None:
    for host in trial.hosts(Scheduler):
        trial.cluster.kill(trial.affect(host).me.name, silently=True)
    trial.simulation.world.cloud.preempt([trial.affect(host).me.name for host in trial.hosts(Pod)], 0.0)


FAILURES: dict[str, Callable[[FailureTrial], None]] = {
    "none": lambda _: None,
    "pod-lost": partial(_preempt, notice_s=0.0),
    "pod-noticed": partial(_preempt, notice_s=30.0),
    "quarter-noticed": partial(_preempt_a_quarter, notice_s=30.0),
    "pod-false-alarm": partial(_freeze, kind=Pod, for_s=0.4),
    "pod-stutters": partial(_stutter, kind=Pod, stopped_s=0.7, period_s=0.8),
    "pod-starved": partial(_stutter, kind=Pod, stopped_s=0.27, period_s=0.3),
    "pod-slow": _slow_pod,
    "scheduler-killed": lambda trial: trial.cluster.kill(trial.busiest(Scheduler).me.name),
    "scheduler-frozen": partial(_freeze, kind=Scheduler, for_s=8.0),
    "scheduler-stutters": partial(_stutter, kind=Scheduler, stopped_s=0.7, period_s=0.8),
    "scheduler-starved": partial(_stutter, kind=Scheduler, stopped_s=0.27, period_s=0.3),
    "region-lost": _lose_region,
}


def main(
    trials: list[str],
    fleet: str = "lanternfall-tiered",
    scale: float = 0.025,
    load: float = 1.0,
    policy: str = "lanternfall",
    seed: int = 1,
    warmup_s: int = 300,
    seconds: float = 10.0,
) -> None:
    if unknown := {trial.partition(":")[0] for trial in trials} - FAILURES.keys():
        raise typer.BadParameter(f"{min(unknown)} is none of {', '.join(FAILURES)}")
    logging.disable(logging.WARNING)
    simulation = Simulation(
        Options(
            fleet=fleet, scale=scale, load=load, policy=policy, seed=seed, warmup_s=warmup_s, seconds=seconds
        )
    )
    started: dict[str, FailureTrial] = {}

    def fork_when_warm(second: float, _: ScoreCounters) -> None:
        if second != warmup_s:
            return
        for name in trials:
            if child := os.fork():
                os.waitpid(child, 0)
                continue
            failure, _colon, region = name.partition(":")
            started[name] = FailureTrial(simulation, region or simulation.scenario.fleet.regions[0].name)
            FAILURES[failure](started[name])
            return
        raise typer.Exit

    result = simulation.run(fork_when_warm)
    for name, trial in started.items():
        print(f"{fleet} {scale} load {load} {policy} seed {seed} {name}: {trial.report(result)}", flush=True)


if __name__ == "__main__":
    typer.run(main)
