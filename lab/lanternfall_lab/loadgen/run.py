"""One live run: starts load generators against a cluster, applies the events, and keeps the books."""

import asyncio
import math
import os
import shutil
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from lanternfall.api.prompt.tokenizer import load_tokenizer
from lanternfall.config.errors import InputError
from lanternfall_lab.loadgen import ledger
from lanternfall_lab.loadgen.bookkeeper import Bookkeeper
from lanternfall_lab.loadgen.generator import Brief, Report
from lanternfall_lab.loadgen.history import Alphabet, Limits, line_of
from lanternfall_lab.loadgen.judge import Effort
from lanternfall_lab.loadgen.result import Part
from lanternfall_lab.loadgen.speech import template_frames
from lanternfall_lab.loadgen.target import Target
from lanternfall_lab.options import Options
from lanternfall_lab.report import ShowProgress, write_file
from lanternfall_lab.score import ScoreCounters
from lanternfall_lab.workloads.scenario import Shard, length_of

_REQUESTS_PER_S_A_PROCESS = 220  # About a third of a core, so that the generator's own queueing stays small.
_RAMP_SHARE = 0.8  # Of the warm-up.
_LONGEST_REPORT_BYTES = 2**32  # The last report holds the generator's log of turns.
_MAX_GENERATOR_LAG_S, _VOID_AFTER_S = 0.1, 30.0


class VoidRun(Exception):
    """The load that was asked for was not the load that was sent, so there is no result."""


@dataclass(frozen=True)
class LiveRun:
    options: Options
    target: Target
    shard: Shard = Shard()  # noqa: RUF009 (it is a tuple)
    start_unix_s: float | None = None  # The same for every shard. By default, as soon as all is ready.
    processes: int | None = None
    # These three are off by default. `bench`, in `cli/measure.py`, says what each gains, and when to use it.
    history: Path | None = None
    beside_schedulers: bool = False  # Whether shard N is on the cluster's machine N, and loads only that.
    ramp: bool = False  # Whether to spare cold caches the full rate, early in the warm-up.
    progress: ScoreCounters | None = None  # A drill's. What scores its phases is added here as it comes.

    async def run(
        self, show: ShowProgress, agree_on_start: Callable[[], Awaitable[float]] | None = None
    ) -> Part:
        """`agree_on_start` is called once the load is ready, and returns the Unix time at which it starts."""
        scenario, measure_from_s = self.target.scenario, self.options.measure_from_s
        keeper = Bookkeeper(self.target.cluster, scenario, measure_from_s, self.options.seed)
        async with AsyncExitStack() as stack:
            scratch = Path(stack.enter_context(TemporaryDirectory(prefix="lanternfall-history-")))
            generators = [await stack.enter_async_context(_Generator.start(b)) for b in self._briefs(scratch)]
            for generator in generators:
                await generator.read()
            start_unix_s = (
                await agree_on_start() if agree_on_start else self.start_unix_s or time.time() + 0.5
            )
            if start_unix_s < time.time():
                raise InputError(
                    f"--start-at passed {time.time() - start_unix_s:.0f} s before the load was ready"
                )
            async with asyncio.TaskGroup() as tasks:
                loads = [
                    tasks.create_task(generator.run(start_unix_s, self.progress)) for generator in generators
                ]
                if self.shard.number == 0:
                    tasks.create_task(keeper.keep(start_unix_s, loads))
                while (await asyncio.wait(loads, timeout=0.5))[1]:
                    verdicts = sum((Counter(generator.verdicts) for generator in generators), Counter[str]())
                    show(max(time.time() - start_unix_s, 0), verdicts)
            if self.history:
                self._join_histories(self.history, scratch, keeper.books.limit_violations)
        counters, effort = ScoreCounters(measure_from_s), Effort()
        for load in loads:
            counters.add(load.result()[0])
            effort.add(load.result()[1])
        return Part(
            options=self.options,
            shard=self.shard,
            start_unix_s=start_unix_s,
            seconds=(scenario.scored_until_s or scenario.duration_s) - measure_from_s,
            truncated=scenario.truncated,
            counters=counters,
            effort=effort,
            books=keeper.books,
            footprint=keeper.footprint,
        )

    def count_as_failed(self) -> ScoreCounters:
        """Counts as an error each request that this shard was to send, for a drill whose machine gave no result."""
        scenario, share = self.target.scenario, self._share()
        counters = ScoreCounters(self.options.measure_from_s, measure_until_s=scenario.scored_until_s)
        for shard in share.divided(self.processes or 1):
            for arrival in scenario.arrivals(shard):
                if share.region in (None, arrival.region):
                    model = arrival.model or scenario.fleet.default_model.name
                    tokens = length_of(arrival.context) + length_of(arrival.message)  # Without earlier turns.
                    counters.count("error", arrival.at_s, arrival.region, tokens, None, arrival.flex)
                    counters.count_sender("error", arrival, model, tokens)
                    ledger.note_fate(counters, arrival, "machine lost", model)
        return counters

    def _briefs(self, scratch: Path) -> list[Brief]:
        target, share = self.target, self._share()
        processes = self.processes or self._enough_processes(share)
        schedulers = [(node.url, node.region) for node in target.cluster.nodes("scheduler")]
        frames = template_frames(target.scenario.fleet)
        if self.history:
            write_file(
                self.history,
                line_of(Alphabet(load_tokenizer(target.fleet.default_model.tokenizer).alphabet.tolist())),
            )
        return [
            Brief(
                options=self.options,
                fleet=target.fleet,
                shard=shard,
                region=share.region,
                nearby=share.urls,
                frames=frames,
                schedulers=schedulers,
                keys=target.keys,
                ramp_s=_RAMP_SHARE * self.options.measure_from_s * self.ramp,
                ca_file=target.cluster.ca_file,
                history=str(scratch / str(n)) if self.history else None,
            )
            for n, shard in enumerate(share.divided(processes))
        ]

    def _share(self) -> "_Share":
        if not self.beside_schedulers:
            return _Share(self.shard, None, [])
        schedulers = self.target.cluster.nodes("scheduler")
        here = [node for node in schedulers if node.machine == self.shard.number]
        if len({node.region for node in here}) != 1 or len({n.machine for n in schedulers}) != self.shard.of:
            raise InputError(
                "--beside-schedulers needs a shard for each machine, and one region's schedulers on each"
            )
        machines = sorted({node.machine for node in schedulers if node.region == here[0].region})
        shard = Shard(machines.index(self.shard.number), len(machines))
        return _Share(shard, here[0].region, [node.url for node in here])

    def _enough_processes(self, share: "_Share") -> int:
        scenario = self.target.scenario
        sample_s = min(scenario.duration_s, 10)
        sample = takewhile(lambda arrival: arrival.at_s <= sample_s, scenario.arrivals(share.shard))
        wanted = math.ceil(
            sum(share.region in (None, each.region) for each in sample) / sample_s / _REQUESTS_PER_S_A_PROCESS
        )
        return max(min(wanted, os.cpu_count() or 1), 1)

    def _join_histories(self, path: Path, scratch: Path, violations: int) -> None:
        with path.open("ab") as whole:
            for piece in sorted(scratch.iterdir()):
                with piece.open("rb") as lines:
                    shutil.copyfileobj(lines, whole)
            if self.shard.number == 0:
                whole.write(line_of(Limits(violations)))


@dataclass(frozen=True)
class _Share:
    """The requests that one machine sends, and where it prefers to send them."""

    shard: Shard
    region: str | None
    urls: list[str]

    def divided(self, processes: int) -> list[Shard]:
        """Within this machine's shard, whatever number of processes the other machines have."""
        return [
            Shard(self.shard.number + n * self.shard.of, processes * self.shard.of) for n in range(processes)
        ]


class _Generator:
    """Our end of one `generator` process."""

    def __init__(self, reports: asyncio.StreamReader, orders: asyncio.StreamWriter) -> None:
        self.verdicts: dict[str, int] = {}
        self._reports, self._orders = reports, orders

    @classmethod
    @asynccontextmanager
    async def start(cls, brief: Brief) -> AsyncIterator["_Generator"]:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            *("-m", "lanternfall_lab.loadgen.generator"),
            stdin=pipe,
            stdout=pipe,
            limit=_LONGEST_REPORT_BYTES,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
        assert process.stdin and process.stdout
        try:
            process.stdin.write(msgspec.json.encode(brief) + b"\n")
            yield cls(process.stdout, process.stdin)
        finally:
            with suppress(ProcessLookupError):
                process.kill()  # One that is stuck would not notice that its input has closed.
            process.stdin.close()
            await process.wait()

    async def read(self) -> Report:
        if not (line := await self._reports.readline()):
            raise RuntimeError("a load generator died, so the run cannot be scored")
        return msgspec.json.decode(line, type=Report)

    async def run(
        self, start_unix_s: float, progress: ScoreCounters | None = None
    ) -> tuple[ScoreCounters, Effort]:
        """Lag always counts against its requests. A drill overloads machines on purpose, so there it may last."""
        self._orders.write(b"%f\n" % start_unix_s)
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(max(start_unix_s - time.time(), 0.0) + _VOID_AFTER_S) as timeout:
                while not (report := await self.read()).final:
                    self.verdicts = report.verdicts
                    if progress and report.progress:
                        progress.add(report.progress)
                        timeout.reschedule(None)
                    elif report.lag_s < _MAX_GENERATOR_LAG_S:
                        timeout.reschedule(loop.time() + max(start_unix_s - time.time(), 0.0) + _VOID_AFTER_S)
        except TimeoutError:
            raise VoidRun(
                f"a load generator has been over {_MAX_GENERATOR_LAG_S:g} s behind for {_VOID_AFTER_S:g} s. "
                "Give it more cores or more --processes"
            ) from None
        if progress:
            progress.add(report.final[0].take_progress())
        return report.final
