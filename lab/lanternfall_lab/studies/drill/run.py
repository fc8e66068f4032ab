"""One machine's part in a drill. The first machine also applies the events, and scores the whole."""

import asyncio
import sys
import time
import traceback
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.judge import Effort
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import first_keys, keys_for
from lanternfall_lab.options import Options, phases_of, prepare, setting_of
from lanternfall_lab.report import show_result, write_result
from lanternfall_lab.score import ScoreCounters, percentile
from lanternfall_lab.studies.drill.burn import MachineLoad
from lanternfall_lab.studies.drill.effects import Act, Effect, EventProver
from lanternfall_lab.studies.drill.meeting import Meeting
from lanternfall_lab.studies.drill.meters import RoleLoad, machine_loads, role_loads
from lanternfall_lab.studies.drill.report import (
    MachineInPhase,
    PhaseScore,
    score_phase,
    show_phase,
    show_usage,
)
from lanternfall_lab.studies.drill.spending import Spending
from lanternfall_lab.studies.drill.usage import UsageWatch, is_exact
from lanternfall_lab.workloads.drill import Phase, cues_of
from lanternfall_lab.workloads.scenario import Shard

_START_IN_S = 2.0  # For every machine to hear when the load starts.
_AWAIT_RESULTS_S = 90.0  # Once the first machine has its own.
_AWAIT_RECORDS_S = 90.0
_PROGRESS_S = 10.0


class Stopwatch:
    """Times the steps before the load."""

    def __init__(self) -> None:
        self.steps_s: dict[str, float] = {}

    @contextmanager
    def step(self, name: str) -> Iterator[None]:
        started_s = time.monotonic()
        yield
        self.steps_s[name] = round(time.monotonic() - started_s, 1)
        print(f"{name.capitalize()} took {self.steps_s[name]:.0f} s.", file=sys.stderr, flush=True)


class _MachineResult(Struct):
    machine: int
    loads: list[tuple[MachineLoad, Spending]]  # In each phase.
    steps_s: dict[str, float]
    part: Part | None  # A machine with no scheduler sends no load, and that of another may fail.


@dataclass
class _Watched:
    """What only the first machine sees."""

    usage: UsageWatch
    roles: list[dict[str, RoleLoad]] = field(default_factory=list)  # In each phase.
    effects: list[Effect] = field(default_factory=list)


@dataclass
class Drill:
    options: Options
    cluster: Cluster
    meeting: Meeting
    stopwatch: Stopwatch
    machine: int
    machines: int  # That send load.
    processes: int
    ramp: bool
    await_usage_s: float
    _shown_s: float = 0.0

    def run(self, json: Path | None) -> bool:
        """Returns whether all machines reported, every event had its effect, and promises and usage were kept."""
        target = self._get_ready()
        own, watched = asyncio.run(self._load_and_measure(target))
        gathered = self.meeting.gather_from_survivors(msgspec.msgpack.encode(own), _AWAIT_RESULTS_S)
        results = [msgspec.msgpack.decode(each, type=_MachineResult) for each in gathered]
        has_passed = self.meeting.is_first and self._conclude(target, results, watched, json)
        return self.meeting.announce(b"%d" % has_passed) == b"1"

    def _get_ready(self) -> Target:
        cluster = self.cluster
        with self.stopwatch.step("starting the other machines' nodes"):
            self.meeting.gather()
            self.meeting.announce()
            while len({node.machine for node in cluster.nodes("scheduler")}) < self.machines:
                time.sleep(0.2)  # Every machine serves by now, and the lists follow within seconds.
        scenario = prepare(self.options, cluster.fleet)
        if self.meeting.is_first:
            with self.stopwatch.step("adding tenants"):
                keys = asyncio.run(keys_for(scenario.tenants, cluster.path))
            with self.stopwatch.step("waiting for the records"):
                if not asyncio.run(UsageWatch(cluster.path, time.time()).has_begun(_AWAIT_RECORDS_S)):
                    raise ClusterError(f"no usage was counted within {_AWAIT_RECORDS_S:g} s, with no load")
        else:
            keys = first_keys(scenario.tenants, cluster.path)
        return Target(cluster, cluster.fleet, scenario, keys)

    async def _load_and_measure(self, target: Target) -> tuple[_MachineResult, _Watched]:
        is_ready = asyncio.Event()

        async def meet_when_ready() -> float:
            with self.stopwatch.step("starting the load generators"):
                await is_ready.wait()
                self.meeting.gather()  # This blocks the loop, which has nothing else to do yet.
            return float(self.meeting.announce(b"%f" % (time.time() + _START_IN_S)))

        async def agree_on_start() -> float:
            is_ready.set()
            return await start

        start = asyncio.create_task(meet_when_ready())
        load = asyncio.create_task(self._load(target, agree_on_start))
        load.add_done_callback(lambda _: is_ready.set())
        start_unix_s = await start
        borders = [start_unix_s, *(start_unix_s + phase.until_s for phase in phases_of(self.options))]
        watched = _Watched(UsageWatch(self.cluster.path, start_unix_s))
        async with asyncio.TaskGroup() as tasks:
            if self.meeting.is_first:
                tasks.create_task(self._watch(target, borders, watched))
            loads, part = await asyncio.gather(machine_loads(self.cluster, self.machine, borders), load)
            steps_s = self.stopwatch.steps_s | {
                "ending the last replies": round(time.time() - borders[-1], 1)
            }
        return _MachineResult(self.machine, loads, steps_s, part), watched

    async def _watch(self, target: Target, borders_unix_s: list[float], watched: _Watched) -> None:
        setting, phases = setting_of(self.options, target.fleet), phases_of(self.options)
        acts: list[Act] = [
            *target.scenario.events,
            *(cue for phase in phases for cue in cues_of(phase, setting)),
        ]
        async with EventProver.open(self.cluster.path, borders_unix_s[0], phases[-1].until_s) as prover:
            watched.effects, watched.roles, _ = await asyncio.gather(
                prover.prove_all(acts),
                role_loads(self.cluster, borders_unix_s),
                watched.usage.follow(borders_unix_s[-1]),
            )

    def _live_run(self, target: Target, machine: int) -> LiveRun:
        return LiveRun(
            self.options,
            replace(target, scenario=replace(target.scenario, events=())),  # `_watch` applies them.
            Shard(machine, self.machines),
            processes=self.processes,
            beside_schedulers=self.machines >= len(target.fleet.regions),
            ramp=self.ramp,
        )

    async def _load(self, target: Target, agree_on_start: Callable[[], Awaitable[float]]) -> Part | None:
        """A machine whose load fails keeps its nodes running, so that the others' results still mean something."""
        if self.machine >= self.machines:
            return None
        try:
            return await self._live_run(target, self.machine).run(self._show_progress, agree_on_start)
        except Exception:
            if self.machines == 1:
                raise
            traceback.print_exc()
            return None

    def _show_progress(self, at_s: float, verdicts: Mapping[str, int]) -> None:
        if at_s >= self._shown_s + _PROGRESS_S:
            self._shown_s += _PROGRESS_S
            name = next((phase.name for phase in phases_of(self.options) if phase.covers(at_s)), "finishing")
            counts = ", ".join(f"{verdict} {count}" for verdict, count in sorted(verdicts.items()))
            print(f"{at_s:.0f} s, {name}: {counts}", file=sys.stderr, flush=True)

    def _conclude(
        self, target: Target, results: list[_MachineResult], watched: _Watched, json: Path | None
    ) -> bool:
        ended_unix_s, parts = time.time(), [result.part for result in results if result.part]
        if not parts:
            raise ClusterError("no machine has a result; see their output")
        missing = sorted(set(range(self.machines)) - {part.shard.number for part in parts})
        for machine in missing:
            counters = self._live_run(target, machine).count_as_failed()
            shard = Shard(machine, self.machines)
            parts.append(msgspec.structs.replace(parts[0], shard=shard, counters=counters, effort=Effort()))
        total = ScoreCounters(0)
        for part in parts:  # The rest of each part is large, and is added up once by `summarise`.
            names = "timeline", "receipts", "ttft_ms_by_phase", "gap_ms_by_phase"
            total.add(ScoreCounters(0, **{name: getattr(part.counters, name) for name in names}))
        result, figures = summarise(parts)
        result.events_without_effect = [effect.event for effect in watched.effects if not effect.is_proved]
        scores = self._score_phases(total, results, watched)
        usage: dict[str, ledger.Column] = {}

        def save() -> None:
            if json:
                more = {
                    "options": self.options,
                    "phases": scores,
                    "usage": usage,
                    "missing_machines": missing,
                }
                more |= {"usage_lag": watched.usage.lags, "timeline": sorted(ledger.entries(total.timeline))}
                more |= {"burns": self.meeting.burns, "steps_s": self.stopwatch.steps_s}
                more |= {"steps_s_by_machine": {each.machine: each.steps_s for each in results}}
                write_result(json, result, figures | more)

        save()  # The machines may be taken back while the usage is awaited.
        show_result(result, figures)
        for score in scores:
            show_phase(score)
        sys.stdout.flush()
        problems = [
            f"an event of the phase {score.name} had no effect" for score in scores if score.has_failed
        ]
        problems += [] if result.kept_promises else ["a promise was broken"]
        if missing:
            unchecked = "neither usage nor limits were" if 0 in missing else "usage was not"
            problems.append(
                f"machines {missing} gave no result, so their requests count as errors, and {unchecked} checked"
            )
        else:
            usage = asyncio.run(watched.usage.compare(total.receipts, ended_unix_s, self.await_usage_s))
            save()
            show_usage(usage)
            if not is_exact(usage):
                problems.append(
                    "the usage differs" if usage else f"usage was not counted within {self.await_usage_s:g} s"
                )
        print(
            f"\nThe drill failed: {'; '.join(problems)}."
            if problems
            else "\nThe drill is valid, and the usage is exact.",
            flush=True,
        )
        return not problems

    def _score_phases(
        self, total: ScoreCounters, results: list[_MachineResult], watched: _Watched
    ) -> list[PhaseScore]:
        fleet, phases = self.cluster.fleet, phases_of(self.options)
        entries = list(ledger.entries(total.timeline))
        scores = [score_phase(phase, fleet, entries) for phase in phases]
        for result in results:
            counters = result.part.counters if result.part else ScoreCounters(0)
            own = list(ledger.entries(counters.timeline))
            for phase, score, (load, spending) in zip(phases, scores, result.loads, strict=True):
                good_share, slowest_ms = score_phase(phase, fleet, own).good_share, _ms(counters, phase, 0.99)
                score.machines.append(MachineInPhase(result.machine, load, spending, good_share, *slowest_ms))
                score.cores += load.busy * load.cores
        for phase, score, roles in zip(phases, scores, watched.roles, strict=True):
            score.roles = roles
            score.ttft_p50_ms, score.gap_p50_ms = _ms(total, phase, 0.5)
            score.ttft_p99_ms, score.gap_p99_ms = _ms(total, phase, 0.99)
            lags = [lag.behind_s for lag in watched.usage.lags if phase.covers(lag.at_s)]
            score.usage_behind_s = max((lag for lag in lags if lag is not None), default=None)
            score.usage_unknown = lags.count(None)
            score.effects = [effect for effect in watched.effects if phase.covers(effect.at_s)]
            score.has_failed = not all(effect.is_proved for effect in score.effects)
        return scores


def _ms(counters: ScoreCounters, phase: Phase, share: float) -> tuple[int | None, int | None]:
    """Returns the time to the first token, and the gap, that this share of the phase's requests stay within."""
    first, gap = (
        each.get(int(phase.from_s), {}) for each in (counters.ttft_ms_by_phase, counters.gap_ms_by_phase)
    )
    return percentile(first, share) or None, percentile(gap, share) or None
