"""One load-generating process: sends its shard's requests on time, whatever became of the earlier ones.

It speaks to its parent in lines of JSON. It reads a `Brief`, reports when it is ready, reads the start time,
and reports each second until it is done. It ends at once if the parent goes away. A generator that cannot keep up
would measure itself and not the cluster, so it reports how late it is, and the parent ends the run as void.
"""

import asyncio
import contextlib
import gc
import os
import signal
import ssl
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from random import Random
from time import monotonic

import msgspec
import uvloop
from msgspec import Struct

from lanternfall.config.fleet import Fleet
from lanternfall.runtime.process import allow_many_files
from lanternfall_lab.loadgen.clients import Client, Clients
from lanternfall_lab.loadgen.judge import Effort, Judge
from lanternfall_lab.loadgen.speech import Speech
from lanternfall_lab.options import Options, phases_of, prepare
from lanternfall_lab.schedulers import may_all_be_down
from lanternfall_lab.score import ScoreCounters, record
from lanternfall_lab.workloads.compose import Call
from lanternfall_lab.workloads.scenario import Shard

_AHEAD_S = 10.0  # Requests are composed this long before they are due, in the pauses between sends.
_JUDGING_S = 0.005  # At a time. Judging thousands of replies that end together would stall all the others.
_COMPOSING_S = 0.001  # At a time, and then twice that off, so that the process is never flat out.


class Brief(Struct, kw_only=True):
    options: Options
    fleet: Fleet  # That the workload is made to fit.
    shard: Shard
    frames: list[bytes]
    schedulers: list[tuple[str, str]]  # URL and region.
    keys: dict[str, str]  # By tenant.
    region: str | None = None  # If given, only that region's requests are sent.
    nearby: list[str] = []  # That region's requests go to these schedulers, unless they are slow or silent.
    ca_file: str | None = None  # Who signs the schedulers' certificates, if not a public authority.
    history: str | None = None
    ramp_s: float = 0.0  # Until then some requests are left out: half at first, and fewer and fewer.


class Report(Struct):
    verdicts: dict[str, int] = {}
    final: tuple[ScoreCounters, Effort] | None = None
    lag_s: float = 0.0  # The mean of the requests that it sent since its last report.
    progress: ScoreCounters | None = None  # A drill's, since its last report.


class Generator:
    def __init__(self, brief: Brief, files: contextlib.ExitStack) -> None:
        scenario = prepare(brief.options, brief.fleet)
        self._brief, self._fleet = brief, scenario.fleet
        self._speech = Speech(scenario.fleet, brief.frames, exact=scenario.exact)
        history = files.enter_context(open(brief.history, "wb")) if brief.history else None  # noqa: SIM115
        all_down = partial(may_all_be_down, scenario.events, scenario.fleet)
        phases = phases_of(brief.options) if brief.options.phases else []
        self._judge = Judge(
            self._speech, brief.options.measure_from_s, history, all_down, scenario.scored_until_s, phases
        )
        arrivals = (each for each in scenario.arrivals(brief.shard) if brief.region in (None, each.region))
        self._calls = self._speech.composer.calls(arrivals)
        self._ready: deque[Call] = deque()
        self._composed_all = False
        while self._compose_towards(_AHEAD_S):
            pass

    async def run(self, start_unix_s: float, tell: Callable[[Report], None]) -> tuple[ScoreCounters, Effort]:
        brief, judge = self._brief, self._judge
        tls = ssl.create_default_context(cafile=brief.ca_file) if brief.ca_file else None
        rng = Random(repr((brief.options.seed, brief.shard)))
        ended: deque[Client] = deque()
        clients = Clients(self._fleet, brief.schedulers, brief.nearby, brief.keys, tls, rng, ended.append)
        start_s = tell_at_s = monotonic() + start_unix_s - time.time()
        cpu_before_s, lags_s = time.process_time(), list[float]()
        while self._ready or clients.open or ended or not self._composed_all:
            while self._ready and (due_s := start_s + self._ready[0].arrival.at_s) <= monotonic():
                call = self._ready.popleft()
                at_s = call.arrival.at_s
                if at_s < brief.ramp_s and 2 * rng.random() > 1 + at_s / brief.ramp_s:
                    continue
                clients.send(call, self._speech.body(call), due_s)
                lags_s.append(monotonic() - due_s)
                record(judge.effort.lag_ms, lags_s[-1])
            if monotonic() >= tell_at_s:
                tell_at_s = monotonic() + 1
                progress = judge.counters.take_progress() if brief.options.phases else None
                tell(Report(judge.counters.verdicts, None, sum(lags_s) / max(len(lags_s), 1), progress))
                lags_s.clear()
            stop_s = monotonic() + _JUDGING_S
            while ended and monotonic() < stop_s:
                judge.judge(ended.popleft())
            busy = self._compose_towards(monotonic() - start_s + _AHEAD_S) or ended
            next_s = min(start_s + self._ready[0].arrival.at_s, tell_at_s) if self._ready else tell_at_s
            await asyncio.sleep(2 * _COMPOSING_S if busy else max(next_s - monotonic(), 0.001))
        judge.effort.cpu_s = time.process_time() - cpu_before_s
        return judge.counters, judge.effort

    def _compose_towards(self, at_s: float) -> bool:
        """Works for a moment. Returns whether more is needed to cover the run up to `at_s`."""
        stop_s = monotonic() + _COMPOSING_S
        while not self._composed_all and (not self._ready or self._ready[-1].arrival.at_s < at_s):
            if monotonic() > stop_s:
                return True
            try:
                if call := next(self._calls):
                    self._ready.append(call)
            except StopIteration:
                self._composed_all = True
        return False


def _tell(report: Report) -> None:
    # With PYTHONUNBUFFERED, `sys.stdout` drops the rest of a long write that is interrupted.
    with open(sys.stdout.fileno(), "wb", closefd=False) as output:
        output.write(msgspec.json.encode(report) + b"\n")


async def _run_while_wanted(generator: Generator, start_unix_s: float) -> tuple[ScoreCounters, Effort]:
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 1)
    return await generator.run(start_unix_s, _tell)


def _main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent hears it too, and ends us.
    allow_many_files()
    with contextlib.ExitStack() as files:
        generator = Generator(msgspec.json.decode(sys.stdin.buffer.readline(), type=Brief), files)
        gc.disable()  # Its pauses would be blamed on the system under test.
        _tell(Report())
        if not (start := sys.stdin.buffer.readline()):
            return
        counters, effort = uvloop.run(_run_while_wanted(generator, float(start)))
    _tell(Report(counters.verdicts, (counters, effort)))


if __name__ == "__main__":
    _main()
