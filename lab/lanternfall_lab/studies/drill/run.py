"""One machine's part in a drill. The first machine also applies the events, and scores the whole."""

import asyncio
import sys
import time
import traceback
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import msgspec

from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.loadgen.judge import Effort
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import first_keys, keys_for
from lanternfall_lab.options import Options, phases_of, prepare, setting_of
from lanternfall_lab.report import show_result
from lanternfall_lab.score import ScoreCounters, add_counts
from lanternfall_lab.studies.drill.burn import MachineLoad
from lanternfall_lab.studies.drill.effects import Act, EventProver
from lanternfall_lab.studies.drill.meeting import Meeting
from lanternfall_lab.studies.drill.meters import machine_loads, role_loads
from lanternfall_lab.studies.drill.report import PhaseScore, show_phase, show_usage
from lanternfall_lab.studies.drill.spending import Spending
from lanternfall_lab.studies.drill.standings import News, Standings
from lanternfall_lab.studies.drill.usage import UsageWatch, is_exact
from lanternfall_lab.workloads.drill import LAST_DEADLINE_S, cues_of
from lanternfall_lab.workloads.scenario import Shard

_START_IN_S = 2.0  # For every machine to hear when the load starts.
# These two count from the end of the last phase.
_AWAIT_LOAD_S = LAST_DEADLINE_S + 40.0
_AWAIT_RESULTS_S = _AWAIT_LOAD_S + 15.0
_AWAIT_RECORDS_S, _AWAIT_LISTS_S, _AWAIT_GENERATORS_S = 90.0, 90.0, 200.0
_PROGRESS_S, _SAVE_EVERY_S = 10.0, 20.0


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
    json: Path | None
    keep_logs: Callable[[], None]
    _shown_s: float = 0.0
    # These two hold what this machine has not yet told the first.
    _progress: ScoreCounters = field(default_factory=lambda: ScoreCounters(0))
    _loads: list[tuple[MachineLoad, Spending]] = field(default_factory=list)
    _inbox: SimpleQueue[bytes] = field(default_factory=SimpleQueue)  # The first machine's.

    def run(self) -> bool:
        """Returns whether all machines reported, every event had its effect, and promises and usage were kept."""
        target = self._get_ready()
        standings = asyncio.run(self._load_and_measure(target))
        if self.meeting.is_first:
            return self.meeting.announce(b"%d" % self._conclude(target, standings)) == b"1"
        self.keep_logs()  # The machines may be taken back while the usage is awaited.
        return self.meeting.announce() == b"1"

    def _get_ready(self) -> Target:
        cluster = self.cluster
        with self.stopwatch.step("starting the other machines' nodes"):
            self.meeting.gather()
            self.meeting.announce()
            give_up_s = time.monotonic() + _AWAIT_LISTS_S
            while len({node.machine for node in cluster.nodes("scheduler")}) < self.machines:
                if time.monotonic() > give_up_s:
                    raise ClusterError(f"some machine's schedulers were not listed in {_AWAIT_LISTS_S:g} s")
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

    async def _load_and_measure(self, target: Target) -> Standings:
        is_ready = asyncio.Event()

        async def meet_when_ready() -> float:
            with self.stopwatch.step("starting the load generators"):
                await asyncio.wait_for(is_ready.wait(), _AWAIT_GENERATORS_S)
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
        usage = UsageWatch(self.cluster.path, start_unix_s)
        standings = Standings(self.cluster.fleet, phases_of(self.options), usage)
        if not self.meeting.is_first:
            await self._report(load, borders)
            return standings
        self.meeting.listen(self._inbox.put)
        watching = asyncio.create_task(self._watch(target, borders, standings))
        await asyncio.gather(self._report(load, borders), self._follow(borders, standings, watching))
        return standings

    async def _report(self, load: asyncio.Task[Part | None], borders_unix_s: list[float]) -> None:
        """Tells the first machine what this one measures. If that has stopped, this one stops too."""

        async def measure() -> None:
            async for each in machine_loads(self.cluster, self.machine, borders_unix_s):
                self._loads.append(each)

        async def tell(steps_s: dict[str, float] | None = None, part: Part | None = None) -> None:
            news = News(self.machine, self._progress.take_progress(), self._loads, steps_s, part)
            self._loads = []
            send = self._inbox.put if self.meeting.is_first else self.meeting.gather
            await asyncio.to_thread(send, msgspec.msgpack.encode(news))

        tasks, ended_unix_s = [load, asyncio.create_task(_surviving(measure()))], borders_unix_s[-1]
        while (left_s := ended_unix_s + _AWAIT_LOAD_S - time.time()) > 0:
            if not (await asyncio.wait(tasks, timeout=min(_PROGRESS_S, left_s)))[1]:
                break
            await tell()
        steps_s = self.stopwatch.steps_s | {"ending the last replies": round(time.time() - ended_unix_s, 1)}
        await tell(steps_s, load.result() if load.done() else None)

    async def _follow(
        self, borders_unix_s: list[float], standings: Standings, watching: asyncio.Task[None]
    ) -> None:
        """Saves the standings until every machine has given its last news, and shows each phase soon after it."""
        saved_unix_s, shown = borders_unix_s[0], 0
        while time.time() < borders_unix_s[-1] + _AWAIT_RESULTS_S:
            await asyncio.sleep(0.2)
            while not self._inbox.empty():
                standings.hear(msgspec.msgpack.decode(self._inbox.get(), type=News))
                await asyncio.sleep(0)
            finished = sum(each.steps_s is not None for each in standings.machines.values())
            if finished == len(self.meeting.burns) and watching.done():
                return
            if time.time() > saved_unix_s + _SAVE_EVERY_S:
                saved_unix_s, scores = time.time(), standings.scores(is_final=False)
                self._save(standings, scores, {"as_of_s": round(saved_unix_s - borders_unix_s[0])})
                while shown < len(scores) and saved_unix_s > borders_unix_s[shown + 1] + _SAVE_EVERY_S:
                    print("\nSo far, without the replies that are still running:", end="")
                    show_phase(scores[shown])
                    shown += 1
                sys.stdout.flush()

    async def _watch(self, target: Target, borders_unix_s: list[float], standings: Standings) -> None:
        setting, phases = setting_of(self.options, target.fleet), standings.phases
        acts: list[Act] = [
            *target.scenario.events,
            *(cue for phase in phases for cue in cues_of(phase, setting)),
        ]

        async def measure() -> None:
            async for each in role_loads(self.cluster, borders_unix_s):
                standings.roles.append(each)

        async with EventProver.open(self.cluster.path, borders_unix_s[0], phases[-1].until_s) as prover:
            standings.effects = prover.effects
            following = standings.usage.follow(borders_unix_s[-1])
            await asyncio.gather(prover.prove_all(acts), _surviving(measure()), _surviving(following))
        standings.are_events_over = True

    def _live_run(self, target: Target, machine: int) -> LiveRun:
        return LiveRun(
            self.options,
            replace(target, scenario=replace(target.scenario, events=())),  # `_watch` applies them.
            Shard(machine, self.machines),
            processes=self.processes,
            beside_schedulers=self.machines >= len(target.fleet.regions),
            ramp=self.ramp,
            progress=self._progress,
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

    def _save(self, standings: Standings, scores: list[PhaseScore], more: dict[str, Any]) -> None:
        if self.json:
            own = {"options": self.options, "burns": self.meeting.burns, "steps_s": self.stopwatch.steps_s}
            standings.save(self.json, scores, more | own)

    def _conclude(self, target: Target, standings: Standings) -> bool:
        ended_unix_s, parts = time.time(), [each.part for each in standings.machines.values() if each.part]
        self._save(standings, standings.scores(is_final=False), {})
        if not parts:
            raise ClusterError("no machine has a result; see their output")
        missing = sorted(set(range(self.machines)) - {part.shard.number for part in parts})
        for machine in missing:
            counters = self._live_run(target, machine).count_as_failed()
            standings.substitute(machine, counters.take_progress())
            shard = Shard(machine, self.machines)
            parts.append(msgspec.structs.replace(parts[0], shard=shard, counters=counters, effort=Effort()))
        receipts: dict[str, int] = {}
        for part in parts:  # They are large, and `summarise` would add them up again.
            add_counts(receipts, part.counters.receipts.items())
            part.counters.receipts = {}
        result, figures = summarise(parts)
        result.events_without_effect = [effect.event for effect in standings.effects if not effect.is_proved]
        scores = standings.scores(is_final=True)
        whole = msgspec.to_builtins(result) | figures | {"missing_machines": missing, "usage": {}}
        self._save(standings, scores, whole)
        show_result(result, figures)
        for score in scores:
            show_phase(score)
        print(f"\nScoring took {time.time() - ended_unix_s:.0f} s.", flush=True)
        self.keep_logs()  # The machines may be taken back while the usage is awaited.
        problems = [
            f"an event of the phase {score.name} had no effect" for score in scores if score.has_failed
        ]
        problems += [] if standings.are_events_over else ["some events were never seen to end"]
        problems += [] if result.kept_promises else ["a promise was broken"]
        if missing:
            unchecked = "neither usage nor limits were" if 0 in missing else "usage was not"
            problems.append(
                f"machines {missing} gave no result, so their requests count as errors, and {unchecked} checked"
            )
        else:
            left_s = ended_unix_s + self.await_usage_s - time.time()
            usage = asyncio.run(standings.usage.compare(receipts, ended_unix_s, left_s))
            self._save(standings, scores, whole | {"usage": usage})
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


async def _surviving(measuring: Awaitable[None]) -> None:
    """A meter that fails must not end the run."""
    try:
        await measuring
    except Exception:
        traceback.print_exc()
