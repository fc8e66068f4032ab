"""Runs every policy's search on every case and seed, with one pool of processes and one folder of runs."""

import hashlib
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from statistics import median
from typing import TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from lanternfall_lab.options import Options
from lanternfall_lab.policies import is_baseline
from lanternfall_lab.report import write_file
from lanternfall_lab.studies.compare.bound import Bound, goodput_bound
from lanternfall_lab.studies.compare.probe import LoadProbe, probe
from lanternfall_lab.studies.compare.search import search

Kept = TypeVar("Kept", Bound, LoadProbe)

_FIRST_SHARE_OF_BOUND = 0.63


class Entry(Struct):
    """One policy on one case."""

    policy: str
    searches: list[list[LoadProbe]]  # For each seed.
    at_best_baseline: list[LoadProbe] = []

    @property
    def best_runs(self) -> list[LoadProbe | None]:
        """For each seed, the highest load held."""
        return [_highest_held(probes) for probes in self.searches]

    @property
    def goodputs(self) -> list[float]:
        return [run.result.offered_per_s if run and run.result else 0.0 for run in self.best_runs]

    @property
    def goodput(self) -> float:
        return median(self.goodputs)


class Race(Struct):
    """One workload on one fleet."""

    case: Options
    seeds: list[int]
    bounds: list[Bound]
    entries: list[Entry]

    @property
    def best_baseline(self) -> Entry | None:
        baselines = [entry for entry in self.entries if is_baseline(entry.policy) and entry.goodput]
        return max(baselines, key=lambda entry: entry.goodput, default=None)


class Contest:
    def __init__(
        self,
        folder: Path,
        jobs: int,
        on_run: Callable[[LoadProbe], None],
        rungs: int = 1,
        first_load: float | None = None,
    ) -> None:
        self._folder, self._jobs, self._on_run, self._rungs = folder, jobs, on_run, rungs
        self._first_load = first_load

    def forget(self, policy: str) -> None:
        """Kept runs know nothing of the code that made them, so a changed policy must be forgotten."""
        for path in (self._folder / "runs" / policy).rglob("*.json"):
            path.unlink()

    def run(self, cases: Sequence[Options], policies: Sequence[str], seeds: Sequence[int]) -> list[Race]:
        # A process for each run, since a simulation leaves gigabytes of fragmented heap.
        hush = partial(logging.disable, logging.WARNING)  # Nodes rightly complain of the events' faults.
        with ProcessPoolExecutor(self._jobs, get_context("spawn"), hush, max_tasks_per_child=1) as pool:
            try:
                return _side_by_side(partial(self._race, pool, policies, seeds), cases)
            finally:
                pool.shutdown(wait=False, cancel_futures=True)

    def _race(self, pool: Executor, policies: Sequence[str], seeds: Sequence[int], case: Options) -> Race:
        seeded = [replace(case, seed=seed) for seed in seeds]
        bounds = _side_by_side(partial(self._kept, pool, Bound, "bounds", goodput_bound), seeded)

        def enter(policy: str) -> Entry:
            def find(first_load: float, options: Options) -> list[LoadProbe]:
                def run(load: float) -> LoadProbe:
                    return self._probe(pool, replace(options, policy=policy, load=load))

                return search(partial(_side_by_side, run), first_load, self._rungs)

            first = find(self._first_load or _FIRST_SHARE_OF_BOUND * bounds[0].pooled.load, seeded[0])
            found_load = (_highest_held(first) or first[-1]).options.load  # The other seeds start from it.
            return Entry(policy, [first, *_side_by_side(partial(find, found_load), seeded[1:])])

        race = Race(case, list(seeds), bounds, _side_by_side(enter, policies))
        if best := race.best_baseline:
            runs = [run.options for run in best.best_runs if run]

            def meet(entry: Entry) -> None:
                options = [replace(each, policy=entry.policy) for each in runs]
                entry.at_best_baseline = _side_by_side(partial(self._whole_probe, pool), options)

            _side_by_side(meet, [e for e in race.entries if e is best or not is_baseline(e.policy)])
        return race

    def _probe(self, pool: Executor, options: Options) -> LoadProbe:
        run = self._kept(pool, LoadProbe, f"runs/{options.policy}", probe, options)
        self._on_run(run)
        return run

    def _whole_probe(self, pool: Executor, options: Options) -> LoadProbe:
        """Runs to the end even if the load is not held."""
        run = self._probe(pool, options)
        if run.result:
            return run
        return self._kept(
            pool, LoadProbe, f"runs/{options.policy}/whole", partial(probe, may_stop=False), options
        )

    def _kept(
        self, pool: Executor, kind: type[Kept], shelf: str, make: Callable[[Options], Kept], options: Options
    ) -> Kept:
        path = self._folder / shelf / f"{_name_of(options)}.json"
        try:
            return msgspec.json.decode(path.read_bytes(), type=kind)
        except (FileNotFoundError, msgspec.DecodeError):  # Never made, or cut short.
            made = pool.submit(make, options).result()
        write_file(path, msgspec.json.encode(made))
        return made


def _name_of(options: Options) -> str:
    """Covers what the file of events says, since it is the kind of file that is edited between runs."""
    events = Path(options.events).read_bytes() if options.events else b""
    return hashlib.sha256(msgspec.json.encode(options) + events).hexdigest()[:16]


Item = TypeVar("Item")
Answer = TypeVar("Answer")


def _side_by_side(call: Callable[[Item], Answer], items: Sequence[Item]) -> list[Answer]:
    """The threads only wait for processes."""
    threads = ThreadPoolExecutor(max(len(items), 1))
    try:
        return list(threads.map(call, items))
    finally:
        threads.shutdown(wait=False)


def _highest_held(probes: list[LoadProbe]) -> LoadProbe | None:
    return max([run for run in probes if run.held], key=lambda run: run.options.load, default=None)
