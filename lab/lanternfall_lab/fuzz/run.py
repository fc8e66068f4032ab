"""Runs one seed: injects its faults, heals them, and checks every promise."""

import signal
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random

from lanternfall.config.fleet import Fleet
from lanternfall.pod.agent import USAGE_INTERVAL_S
from lanternfall.protocol.lease import CLOCK_RATE_MARGIN
from lanternfall.protocol.serving import Offer
from lanternfall.runtime.cores import controller_for
from lanternfall_lab.fuzz.agents import SEEDS_OF_AGENTS, draw_agents_fleet, draw_agents_traffic
from lanternfall_lab.fuzz.clocks import DriftingHost, SlackHost
from lanternfall_lab.fuzz.fault_schedule import (
    MAX_LATE_S,
    CellFaultSchedule,
    FaultSchedule,
    WatcherFaultSchedule,
    WideFaultSchedule,
)
from lanternfall_lab.fuzz.fleets import (
    draw_fleet,
    draw_fleet_of_cells,
    draw_fleet_of_watchers,
    draw_wide_fleet,
)
from lanternfall_lab.fuzz.geos import draw_geos_fleet, draw_geos_traffic, has_geos
from lanternfall_lab.fuzz.hostile import HostileStage
from lanternfall_lab.fuzz.leftovers import leftovers
from lanternfall_lab.fuzz.models import (
    SEEDS_OF_BOUND_MODELS,
    SEEDS_OF_RARE_MODELS,
    ModelsFaultSchedule,
    draw_bound_models_fleet,
    draw_bound_models_traffic,
    draw_models_fleet,
    draw_models_traffic,
    draw_rare_models_fleet,
    draw_rare_models_traffic,
    has_several_models,
)
from lanternfall_lab.fuzz.peaks import PeaksFaultSchedule, draw_peaks_fleet, draw_peaks_traffic, has_peaks
from lanternfall_lab.fuzz.pools import FIRST_POOLS_SEED, PoolsWitness, draw_pools_fleet, move_the_market
from lanternfall_lab.fuzz.slow_links import breaches_on_a_slow_link
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.starts import breaches_at_start
from lanternfall_lab.fuzz.traffic import (
    DEFERRABLE_S,
    GENEROUS_DEADLINE_S,
    Ask,
    draw_traffic,
    draw_wide_traffic,
    words,
)
from lanternfall_lab.policies import cores_for
from lanternfall_lab.sim.host import Host

_READY_S = 1.5
_STALLS_EVERY = 3  # Seeds.
_STARTS_EVERY = 50
_SLOW_LINKS_EVERY = 100
_DRAINS_WITHIN_S = 60.0  # Longer than any hold's expiry.
_SERVES_WITHIN_S = 30.0
HUNG_CPU_S = 60.0


@dataclass(frozen=True)
class _Scope:
    fleet: Callable[[Random], Fleet]
    traffic: Callable[[Random, Fleet, float], list[Ask]]
    fault_schedule: type[FaultSchedule]
    host: type[Host]
    seconds: float


# Lower seeds draw just what they always have, so that one which once showed a bug still has that case.
FIRST_WIDE_SEED = 1_000_000
SEEDS_OF_CELLS = range(5_000_000, 6_000_000)  # Their regions have several cells, in either campaign.
SEEDS_OF_WATCHERS = range(15_000_000, 16_000_000)
SEEDS_OF_SLACK = SEEDS_OF_WATCHERS[500_000:]  # Timers use their slack, and half have no watchers.
_NARROW = _Scope(draw_fleet, draw_traffic, FaultSchedule, Host, 6.0)
_WIDE = _Scope(draw_wide_fleet, draw_wide_traffic, WideFaultSchedule, DriftingHost, 20.0)
_CELLS = _Scope(draw_fleet_of_cells, draw_wide_traffic, CellFaultSchedule, DriftingHost, 20.0)
_WATCHERS = _Scope(draw_fleet_of_watchers, draw_wide_traffic, WatcherFaultSchedule, DriftingHost, 20.0)
_AGENTS = _Scope(draw_agents_fleet, draw_agents_traffic, WideFaultSchedule, DriftingHost, 40.0)
_PEAKS = _Scope(draw_peaks_fleet, draw_peaks_traffic, PeaksFaultSchedule, DriftingHost, 25.0)
_MODELS = _Scope(draw_models_fleet, draw_models_traffic, ModelsFaultSchedule, DriftingHost, 20.0)
_RARE_MODELS = _Scope(
    draw_rare_models_fleet, draw_rare_models_traffic, WideFaultSchedule, DriftingHost, 240.0
)
_BOUND_MODELS = replace(_RARE_MODELS, fleet=draw_bound_models_fleet, traffic=draw_bound_models_traffic)


@dataclass
class SeedReport:
    seed: int
    breaches: list[str] = field(default_factory=list)  # Each starts with the name of its check.
    faults: list[str] = field(default_factory=list)
    seen: Counter[str] = field(default_factory=Counter)  # Shows what the seed exercised.


def _scope_of(seed: int) -> _Scope:
    if seed >= FIRST_POOLS_SEED and seed % 8 == 7:
        return (_CELLS, _WATCHERS, _AGENTS)[seed // 8 % 3]
    if seed in SEEDS_OF_SLACK:
        return replace((_WATCHERS, _WIDE)[seed % 2], host=SlackHost)
    if seed in SEEDS_OF_WATCHERS:
        return _WATCHERS
    if has_peaks(seed):
        return _PEAKS
    if seed in SEEDS_OF_AGENTS:
        return _AGENTS
    if seed in SEEDS_OF_RARE_MODELS:
        return _RARE_MODELS
    if seed in SEEDS_OF_BOUND_MODELS:
        return _BOUND_MODELS
    if has_several_models(seed):
        return _MODELS
    return _CELLS if seed in SEEDS_OF_CELLS else _WIDE if seed >= FIRST_WIDE_SEED else _NARROW


def run_seed(seed: int, policy: str = "lanternfall", *, hostile: bool = False) -> SeedReport:
    """With `hostile`, nodes also get forged messages. A liar can spoil a reply, so only crashes count."""
    scope = _scope_of(seed)
    if has_geos(seed):
        scope = replace(
            scope,
            fleet=partial(draw_geos_fleet, scope.fleet),
            traffic=partial(draw_geos_traffic, scope.traffic),
        )
    cores = cores_for(policy)
    if has_pools := seed >= FIRST_POOLS_SEED:
        scope = replace(scope, fleet=partial(draw_pools_fleet, scope.fleet))
        cores = replace(cores, controller=controller_for("dpp" if seed % 7 < 5 else "fixed"))
    fleet = scope.fleet(Random(f"fleet {seed}"))
    stage = (HostileStage if hostile else Stage)(fleet, cores, seed, scope.host)
    pools = PoolsWitness(stage.world, stage.clients.seen)
    stage.witnesses += [pools.judge] * has_pools
    report = SeedReport(seed)
    try:
        with cpu_limit(HUNG_CPU_S):
            stage.run_for(_READY_S)
            for ask in scope.traffic(Random(f"traffic {seed}"), fleet, scope.seconds):
                stage.clock.call_at(_READY_S + ask.at_s, stage.clients.send, ask)
            fault_schedule = scope.fault_schedule(stage, Random(f"storm {seed}"), scope.seconds)
            if seed % _STALLS_EVERY == 0:
                fault_schedule.add_stalls(Random(f"stalls {seed}"))
            if has_pools:
                move_the_market(stage, Random(f"market {seed}"), scope.seconds)
            report.faults = fault_schedule.log
            stage.run_for(scope.seconds)
            if hostile:
                stage.run_for(MAX_LATE_S)
            else:
                report.breaches += _settle(stage, fault_schedule)
                report.breaches += stage.clients.borders.breaches
                report.breaches += pools.breaches
                if seed % _STARTS_EVERY == 0:
                    report.breaches += breaches_at_start(Random(f"start {seed}"))
                if seed % _SLOW_LINKS_EVERY == _SLOW_LINKS_EVERY - 1:
                    report.breaches += breaches_on_a_slow_link(Random(f"slow link {seed}"))
    except Exception:
        report.breaches.append(f"crashed: at {stage.clock.now_s:.3f} s\n{traceback.format_exc(-4)}")
    report.seen = (
        stage.clients.seen + stage.clients.borders.seen + stage.sent + Counter(faults=len(report.faults))
    )
    for scheduler in stage.schedulers():
        report.seen["failovers"] += scheduler.counters.failovers
    return report


def _settle(stage: Stage, fault_schedule: FaultSchedule) -> list[str]:
    fault_schedule.heal()
    quiet_s = stage.clock.now_s + MAX_LATE_S  # Until then, a delayed offer may still allocate memory.
    while stage.clients.open:
        stage.run_for(0.25)
        fault_schedule.heal()
    stuck = (
        _refusals_that_last(stage, fault_schedule) if isinstance(fault_schedule, WideFaultSchedule) else []
    )
    for host, pod in stage.world.pods():  # One that is slow for good may be minutes from the end of a step.
        host.run(pod.hardware.set_slowdown, (1.0,))
    ends_s, wait_s = stage.clock.now_s + _DRAINS_WITHIN_S, 0.25
    stage.run_for(max(wait_s, quiet_s - stage.clock.now_s))
    while (held := _held(stage)) and stage.clock.now_s < ends_s:
        stage.run_for(wait_s := 1.5 * wait_s)
    held += _replay_buffer(stage)
    over = stage.world.limit_violations
    return (
        stage.clients.breaches + stuck + held + [f"over: a memory or link limit, {over} times"] * bool(over)
    )


def _refusals_that_last(stage: Stage, fault_schedule: WideFaultSchedule) -> list[str]:
    """To refuse everything would keep every other promise. So an idle fleet must serve again, deferred work too."""
    fleet, ends_s = stage.cluster.config.fleet, stage.clock.now_s + _SERVES_WITHIN_S
    for flex, deadline_s in ((False, GENEROUS_DEADLINE_S), (True, DEFERRABLE_S)):
        ask = Ask(0, "", fleet.tenants[0].name, words(Random(0), 10), 2, flex=flex, deadline_s=deadline_s)
        ask.scheduler, client = fault_schedule.spared, None
        while not (client and client.outcome == ask.finish_reason):
            if stage.clock.now_s > ends_s:
                return [
                    f"stuck: {ask.scheduler} has served nothing with {flex=} for {_SERVES_WITHIN_S:.0f} s"
                ]
            if not client or client.outcome:
                client = stage.clients.send(ask)
            stage.run_for(0.25)
            fault_schedule.heal()
    return []


def _is_working(host: Host) -> bool:
    """One that is frozen for good, or that never reached the store and so never started, has no timers."""
    return host.running and bool(host.node.members)


def _held(stage: Stage) -> list[str]:
    hosts = [host for host in stage.cluster.hosts.values() if _is_working(host)]
    return [f"leaked: {host.me.name} holds {held}" for host in hosts if (held := leftovers(host.node))]


def _replay_buffer(stage: Stage) -> list[str]:
    """Pods keep replies for a while, for resumes. Their clocks are put forward rather than waited for.

    An offer that lay on a dead link can reach a pod after that jump. Only a reply that such an offer is seen to
    ask for, and that is new since the jump, gets a jump of its own, and no more.
    """
    offered: set[tuple[str, str]] = set()
    for host, pod in stage.world.pods():
        pod.handlers[Offer] = partial(_note_offer, offered, host.me.name, pod.handlers[Offer])
    before, kept = _kept(stage), _kept_after_a_jump(stage)
    if kept and kept.keys() <= offered and not kept.items() & before.items():
        kept = _kept_after_a_jump(stage)
    return [f"leaked: {name} keeps replies" for name in sorted({name for name, _ in kept})]


def _note_offer(
    offered: set[tuple[str, str]], pod: str, handle: Callable[[str, Offer], None], sender: str, offer: Offer
) -> None:
    if offer.reply:
        offered.add((pod, offer.reply.request_id))
    handle(sender, offer)


def _kept_after_a_jump(stage: Stage) -> dict[tuple[str, str], float]:
    for host, _ in stage.world.pods():
        host.skew_s += _DRAINS_WITHIN_S
    stage.run_for(USAGE_INTERVAL_S * CLOCK_RATE_MARGIN)
    return _kept(stage)


def _kept(stage: Stage) -> dict[tuple[str, str], float]:
    """By pod and request: until when."""
    return {
        (host.me.name, request): kept.until_s
        for host, pod in stage.world.pods()
        if _is_working(host)
        for (request, _), kept in pod.streams.replay_buffer.replies.items()
    }


@contextmanager
def cpu_limit(seconds: float) -> Iterator[None]:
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
