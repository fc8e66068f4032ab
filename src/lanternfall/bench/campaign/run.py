"""Runs one seed: storm, healing, verdict."""

import signal
import traceback
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from random import Random

from lanternfall.bench.campaign.audit import leftovers
from lanternfall.bench.campaign.fleets import draw_fleet
from lanternfall.bench.campaign.hostile import HostileStage
from lanternfall.bench.campaign.stage import Stage
from lanternfall.bench.campaign.storm import MOST_LATE_S, Storm
from lanternfall.bench.campaign.traffic import draw_traffic
from lanternfall.bench.policies import cores_for
from lanternfall.pod.reporter import USAGE_INTERVAL_S

_READY_S = 1.5
_STORM_S = 6.0
_DRAINS_WITHIN_S = 60.0  # Longer than any hold's expiry.
_HUNG_CPU_S = 60.0


@dataclass
class Report:
    seed: int
    breaches: list[str] = field(default_factory=list)  # Each starts with the name of its check.
    faults: list[str] = field(default_factory=list)
    seen: Counter[str] = field(default_factory=Counter)  # Shows what the seed exercised.


def run_seed(seed: int, policy: str = "lanternfall", *, hostile: bool = False) -> Report:
    """With `hostile`, nodes also get forged messages. A liar can spoil a reply, so only crashes count."""
    fleet = draw_fleet(Random(f"fleet {seed}"))
    stage = (HostileStage if hostile else Stage)(fleet, cores_for(policy), seed)
    report = Report(seed)
    try:
        with _cpu_limit(_HUNG_CPU_S):
            stage.run_for(_READY_S)
            for ask in draw_traffic(Random(f"traffic {seed}"), fleet, _STORM_S):
                stage.clock.call_at(_READY_S + ask.at_s, stage.clients.send, ask)
            storm = Storm(stage, Random(f"storm {seed}"), _STORM_S)
            report.faults = storm.log
            stage.run_for(_STORM_S)
            if hostile:
                stage.run_for(_STORM_S / 2)
            else:
                report.breaches += _settle(stage, storm)
    except Exception:
        report.breaches.append(f"crashed: at {stage.clock.now_s:.3f} s\n{traceback.format_exc(-4)}")
    report.seen = stage.clients.seen + stage.sent + Counter(faults=len(report.faults))
    for scheduler in stage.schedulers():
        report.seen["failovers"] += scheduler.tally.failovers
    return report


def _settle(stage: Stage, storm: Storm) -> list[str]:
    storm.heal()
    quiet_s = stage.clock.now_s + MOST_LATE_S  # Until then, an offer that was held up may still take a hold.
    while stage.clients.open:
        stage.run_for(0.25)
        storm.heal()
    ends_s, wait_s = stage.clock.now_s + _DRAINS_WITHIN_S, 0.25
    stage.run_for(max(wait_s, quiet_s - stage.clock.now_s))
    while (held := _held(stage)) and stage.clock.now_s < ends_s:
        stage.run_for(wait_s := 1.5 * wait_s)
    held += _lingering(stage)
    over = stage.world.limit_violations
    return stage.clients.breaches + held + [f"over: a memory or link limit, {over} times"] * bool(over)


def _held(stage: Stage) -> list[str]:
    hosts = [host for host in stage.cluster.hosts.values() if host.alive]
    return [f"leaked: {host.me.name} holds {held}" for host in hosts if (held := leftovers(host.node))]


def _lingering(stage: Stage) -> list[str]:
    """Pods keep replies for a while, for resumes. Their clocks are put forward rather than waited for.

    An offer that lay on a dead link can start a reply after that jump. It gets one jump of its own, and no more.
    """
    for _ in range(2):
        before = _kept_replies(stage)
        for host, _pod in stage.world.pods():
            host.skew_s += _DRAINS_WITHIN_S
        stage.run_for(USAGE_INTERVAL_S)
        after = _kept_replies(stage)
        if not after or after & before:
            break
    return [f"leaked: {name} keeps replies" for name in sorted({name for name, _, _ in after})]


def _kept_replies(stage: Stage) -> set[tuple[str, str, float]]:
    return {
        (host.me.name, request, until_s)
        for host, pod in stage.world.pods()
        for request, (until_s, _, _) in pod.streams.lingering.replies.items()
    }


@contextmanager
def _cpu_limit(seconds: float) -> Iterator[None]:
    """Turns a loop that never ends into an exception with a traceback."""

    def interrupt(*_: object) -> None:
        raise TimeoutError(f"hung for {seconds:.0f} CPU-seconds")

    previous = signal.signal(signal.SIGVTALRM, interrupt)
    signal.setitimer(signal.ITIMER_VIRTUAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous)
