"""One machine's part in a drill. The first machine also applies the events, and scores the whole."""

import asyncio
import sys
import time
import traceback
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.dashboard.poller import NoAnswer, open_poller
from lanternfall.records.usage import Query
from lanternfall_lab.emulation.live_cluster import Cluster, ClusterError
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import first_keys, keys_for
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.report import show_result, write_result
from lanternfall_lab.score import add_counts
from lanternfall_lab.studies.drill.meeting import Meeting
from lanternfall_lab.studies.drill.meters import RoleLoad, machine_loads, role_loads
from lanternfall_lab.studies.drill.report import score_phase, show_phases, show_usage
from lanternfall_lab.workloads.drill import Phase, in_turn
from lanternfall_lab.workloads.scenario import Shard

_START_IN_S = 2.0  # For every machine to hear when the load starts.
_AWAIT_RESULTS_S = 90.0  # Once the first machine has its own.
_COUNTED_WITHIN_S, _ASK_EVERY_S = 120.0, 3.0
_PROGRESS_S = 10.0


class _MachineResult(Struct):
    machine: int
    busy: list[float]  # In each phase.
    part: Part | None  # A machine with no scheduler sends no load, and that of another may fail.


def phases_of(options: Options) -> list[Phase]:
    return in_turn([("warm-up", options.measure_from_s), ("scored", options.seconds or 0), *options.phases])


@dataclass
class Drill:
    options: Options
    cluster: Cluster
    meeting: Meeting
    machine: int
    machines: int
    processes: int
    _shown_s: float = 0.0

    def run(self, json: Path | None) -> bool:
        """Returns whether all machines reported, every promise was kept, and the usage was right."""
        own, roles = asyncio.run(self._load_and_measure(self._get_ready()))
        gathered = self.meeting.gather_from_survivors(msgspec.msgpack.encode(own), _AWAIT_RESULTS_S)
        results = [msgspec.msgpack.decode(each, type=_MachineResult) for each in gathered]
        results.sort(key=lambda result: result.machine)
        has_passed = self.meeting.is_first and self._conclude(results, roles, json)
        return self.meeting.announce(b"%d" % has_passed) == b"1"

    def _get_ready(self) -> Target:
        cluster = self.cluster
        while len({node.machine for node in cluster.nodes("scheduler")}) < self.machines:
            time.sleep(0.2)  # Every machine serves by now, and the lists follow within seconds.
        scenario = prepare(self.options, cluster.fleet)
        if self.meeting.is_first:
            keys = asyncio.run(keys_for(scenario.tenants, cluster.path))
        else:
            keys = first_keys(scenario.tenants, cluster.path)
        return Target(cluster, cluster.fleet, scenario, keys)

    async def _load_and_measure(self, target: Target) -> tuple[_MachineResult, list[dict[str, RoleLoad]]]:
        is_ready = asyncio.Event()

        async def meet_when_ready() -> float:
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
        busy, roles, part = await asyncio.gather(
            machine_loads(borders), role_loads(self.cluster, borders if self.meeting.is_first else []), load
        )
        return _MachineResult(self.machine, busy, part), roles

    async def _load(self, target: Target, agree_on_start: Callable[[], Awaitable[float]]) -> Part | None:
        """A machine whose load fails keeps its nodes running, so that the others' results still mean something."""
        if self.machine >= self.machines:
            return None
        shard, is_beside = Shard(self.machine, self.machines), self.machines >= len(target.fleet.regions)
        run = LiveRun(self.options, target, shard, processes=self.processes, beside_schedulers=is_beside)
        try:
            return await run.run(self._show_progress, agree_on_start)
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
        self, results: list[_MachineResult], roles: list[dict[str, RoleLoad]], json: Path | None
    ) -> bool:
        parts = [result.part for result in results if result.part]
        missing = sorted(set(range(self.machines)) - {part.shard.number for part in parts})
        if not parts:
            raise ClusterError("no machine has a result; see their output")
        timeline: dict[str, int] = {}
        receipts: dict[str, int] = {}
        for part in parts:
            add_counts(timeline, part.counters.timeline.items())
            add_counts(receipts, part.counters.receipts.items())
        entries = list(ledger.entries(timeline))
        scores = [score_phase(phase, self.cluster.fleet, entries) for phase in phases_of(self.options)]
        busy = list(zip(*(result.busy for result in results), strict=True))
        result, figures = summarise(parts)
        show_result(result, figures)
        show_phases(scores, roles, busy)
        usage = {} if missing else asyncio.run(self._await_usage(receipts))
        if missing:
            unchecked = "Neither usage nor limits were" if 0 in missing else "Usage was not"
            print(
                f"\nThis leaves out the requests of machines {missing}, which gave no result. {unchecked} checked."
            )
        else:
            show_usage(usage)
        if json:
            phases = [
                msgspec.structs.asdict(score) | {"roles": loads, "machines_busy": shares}
                for score, loads, shares in zip(scores, roles, busy, strict=True)
            ]
            more = {"options": self.options, "phases": phases, "usage": usage, "timeline": sorted(entries)}
            write_result(json, result, figures | more | {"missing_machines": missing})
        return result.kept_promises and _agrees(usage) and not missing

    async def _await_usage(self, receipts: Mapping[str, int]) -> dict[str, ledger.Column]:
        """Compares until the export agrees, or has had the time that it is allowed."""
        give_up_s = time.monotonic() + _COUNTED_WITHIN_S
        usage = ledger.compare_usage(receipts, [])
        async with open_poller(self.cluster.path) as poller:
            while not _agrees(usage) and time.monotonic() < give_up_s:
                await asyncio.sleep(_ASK_EVERY_S)
                with suppress(NoAnswer):
                    usage = ledger.compare_usage(receipts, (await poller.usage(Query())).data)
        return usage


def _agrees(usage: Mapping[str, ledger.Column]) -> bool:
    return not any(column.accounts_that_differ for column in usage.values())
