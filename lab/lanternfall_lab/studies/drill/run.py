"""One machine's part in a drill. The first machine also applies the events, and scores the whole."""

import asyncio
import sys
import time
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec import Struct

from lanternfall.dashboard.poller import NoAnswer, open_poller
from lanternfall.records.usage import Query
from lanternfall_lab.emulation.live_cluster import Cluster
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.result import Part, summarise
from lanternfall_lab.loadgen.run import LiveRun
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.loadgen.tenants import keys_for
from lanternfall_lab.options import Options, prepare
from lanternfall_lab.report import show_result, write_result
from lanternfall_lab.score import add_counts
from lanternfall_lab.studies.drill.meeting import Meeting
from lanternfall_lab.studies.drill.meters import RoleLoad, machine_loads, role_loads
from lanternfall_lab.studies.drill.report import score_phase, show_phases, show_usage
from lanternfall_lab.workloads.drill import Phase, in_turn
from lanternfall_lab.workloads.scenario import Shard

_GET_READY_S = 25.0  # For the load generators of all machines to start.
_COUNTED_WITHIN_S, _ASK_EVERY_S = 120.0, 3.0
_PROGRESS_S = 10.0


class _MachineResult(Struct):
    machine: int
    busy: list[float]  # In each phase.
    part: Part | None  # A machine with no scheduler sends no load.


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
        """Returns whether every promise was kept, and the exported usage was what clients received."""
        target = self._get_ready()
        start_unix_s = float(self.meeting.announce(b"%f" % (time.time() + _GET_READY_S)))
        own, roles = asyncio.run(self._load_and_measure(target, start_unix_s))
        gathered = self.meeting.gather(msgspec.msgpack.encode(own))
        results = [msgspec.msgpack.decode(each, type=_MachineResult) for each in gathered]
        results.sort(key=lambda result: result.machine)
        has_passed = self.meeting.is_first and self._conclude(results, roles, json)
        return self.meeting.announce(b"%d" % has_passed) == b"1"

    def _get_ready(self) -> Target:
        cluster = self.cluster
        while len({node.machine for node in cluster.nodes("scheduler")}) < self.machines:
            time.sleep(0.2)  # Every machine serves by now, and the lists follow within seconds.
        scenario = prepare(self.options, cluster.fleet)
        keys = asyncio.run(keys_for(scenario.tenants, cluster.path)) if self.meeting.is_first else {}
        self.meeting.announce()  # The others then find the tenants there.
        keys = keys or asyncio.run(keys_for(scenario.tenants, cluster.path))
        self.meeting.gather()
        return Target(cluster, cluster.fleet, scenario, keys)

    async def _load_and_measure(
        self, target: Target, start_unix_s: float
    ) -> tuple[_MachineResult, list[dict[str, RoleLoad]]]:
        borders = [start_unix_s, *(start_unix_s + phase.until_s for phase in phases_of(self.options))]
        part = None
        async with asyncio.TaskGroup() as tasks:
            busy = tasks.create_task(machine_loads(borders))
            roles = tasks.create_task(role_loads(self.cluster, borders if self.meeting.is_first else []))
            if self.machine < self.machines:
                shard = Shard(self.machine, self.machines)
                is_beside = self.machines >= len(target.fleet.regions)
                run = LiveRun(self.options, target, shard, start_unix_s, self.processes, None, is_beside)
                part = await run.run(self._show_progress)
        return _MachineResult(self.machine, busy.result(), part), roles.result()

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
        usage = asyncio.run(self._await_usage(receipts))
        show_usage(usage)
        if json:
            phases = [
                msgspec.structs.asdict(score) | {"roles": loads, "machines_busy": shares}
                for score, loads, shares in zip(scores, roles, busy, strict=True)
            ]
            more = {"options": self.options, "phases": phases, "usage": usage, "timeline": sorted(entries)}
            write_result(json, result, figures | more)
        return result.kept_promises and _agrees(usage)

    async def _await_usage(self, receipts: Mapping[str, int]) -> dict[str, ledger.Column]:
        """Compares until the export agrees, or has had the time that it is allowed."""
        give_up_s = time.monotonic() + _COUNTED_WITHIN_S
        usage = ledger.compare_usage(receipts, [])
        async with open_poller(self.cluster.path) as poller:
            while not _agrees(usage) and time.monotonic() < give_up_s:
                await asyncio.sleep(_ASK_EVERY_S)
                with suppress(NoAnswer):
                    usage = ledger.compare_usage(receipts, await poller.usage(Query()))
        return usage


def _agrees(usage: Mapping[str, ledger.Column]) -> bool:
    return not any(column.accounts_that_differ for column in usage.values())
