"""What each of the product's C modules saves, alone, against its Python fallback.

    python -m lanternfall_lab.studies.native_modules

`sieve` and `buckets` are timed where they are called, in one simulation that is run both ways, so their sizes and
their calls a request are those of real traffic. A simulation has no HTTP server, so `events` and `narrowing` are
timed on a request of `peak`'s usual size. `decoding` and `mixing` serve the simulated engine and not the scheduler:
time `lanternfall sim` under `LANTERNFALL_PURE=decoding` or `mixing` for those.
"""

import sys
from collections.abc import Callable
from contextlib import ExitStack
from random import Random
from statistics import median
from time import process_time
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import numpy as np

from lanternfall.api.reply.delivery import ROWS_AT_ONCE
from lanternfall.native import FALLBACK_OF
from lanternfall.native.buckets import holders, put, remove
from lanternfall.native.events import HOLE, KEY_BYTES, SseEncoder, digest_of, write_rows
from lanternfall.native.narrowing import narrow
from lanternfall.native.sieve import accept_in_order
from lanternfall.protocol.node import ClusterConfig, NodeIO
from lanternfall.protocol.tokens import ROW_WORDS
from lanternfall.runtime.cores import Cores
from lanternfall.scheduler.scheduler import Scheduler
from lanternfall_lab.options import Options
from lanternfall_lab.sim.run import Simulation

Function = Callable[..., Any]

_SCHEDULER_US = 3000  # A live scheduler's CPU for one request.
_PROMPT_TOKENS, _EVENTS, _EVENT_TOKENS, _VOCABULARY = 6000, 70, 4, 128_000
_TRAFFIC = Options(fleet="lanternfall", scale=0.05, load=0.7, seconds=15, warmup_s=0, seed=1)
_REPEATS = 31


def _live_scheduler(port: NodeIO, config: ClusterConfig) -> Scheduler:
    scheduler = Scheduler(port, config)
    scheduler.frame_batcher.table_rows = ROWS_AT_ONCE
    return scheduler


def time_in_simulation(modules: dict[str, list[Function]], in_c: bool) -> dict[str, float]:
    """Microseconds a request, by module. Both ways include the same cost of reading the clock."""
    spent_s = dict.fromkeys(modules, 0.0)

    def timed(module: str, function: Function) -> Function:
        def call(*arguments: Any) -> Any:
            started_s = process_time()
            result = function(*arguments)
            spent_s[module] += process_time() - started_s
            return result

        return call

    ours = [each for name, each in sys.modules.items() if name.partition(".")[0] == "lanternfall"]
    with ExitStack() as patches:
        for module, functions in modules.items():
            for function in functions:
                stand_in = timed(module, function if in_c else FALLBACK_OF[function])
                for user in ours:
                    if getattr(user, function.__name__, None) is function:
                        patches.enter_context(patch.object(user, function.__name__, stand_in))
        result = Simulation(_TRAFFIC, cores=Cores(scheduler=_live_scheduler)).run()
    return {module: 1e6 * seconds / result.offered for module, seconds in spent_s.items()}


def time_call(call: Callable[[], object], requests: int) -> float:
    """Microseconds a request, for a call that does the work of that many."""
    times_s = []
    for _ in range(_REPEATS):
        started_s = process_time()
        call()
        times_s.append(process_time() - started_s)
    return 1e6 * median(times_s) / requests


def time_events(sse_encoder_kind: Function, write: Function, has_ids: bool) -> float:
    """The socket's write is left out, since it costs the same either way."""
    rng, sse_encoders = np.random.default_rng(0), {}
    for slot in range(ROWS_AT_ONCE):
        sse_encoder = sse_encoders[slot] = sse_encoder_kind(0, 0, 2**60 + slot, 600.0)
        sse_encoder.key = bytes(KEY_BYTES * has_ids)
        sse_encoder.transport = SimpleNamespace(write=len, is_closing=bool)
        sse_encoder.pattern = b"i" * 120 + HOLE * has_ids + b"d" * 200 + HOLE + b"}]}\n\n"
    tables = rng.integers(0, _VOCABULARY, (_EVENTS, ROWS_AT_ONCE, ROW_WORDS), np.uint32)
    tables[..., 0], tables[..., 3], tables[..., 4] = range(ROWS_AT_ONCE), _EVENT_TOKENS, 0
    texts = [b"t%d" % token for token in range(_VOCABULARY)]
    for sse_encoder in sse_encoders.values():
        sse_encoder.texts = texts
    return time_call(lambda: [write(sse_encoders, rows, 1.0) for rows in tables], ROWS_AT_ONCE)


def time_narrowing(function: Function) -> float:
    prompt = np.array(Random(0).choices(range(_VOCABULARY), k=_PROMPT_TOKENS), np.uint32).tobytes()
    return time_call(lambda: [function(prompt) for _ in range(50)], 50)


def main() -> None:
    if accept_in_order not in FALLBACK_OF:
        sys.exit("the native modules are not built, or are switched off")

    def show(name: str, c_us: float, fallback_us: float) -> None:
        print(
            f"| {name} | {c_us:.0f} | {fallback_us:.0f} | {(fallback_us - c_us) / _SCHEDULER_US:.1%} |",
            flush=True,
        )

    print("| Module | In C, µs a request | In Python | Saved, of 3 ms |\n|---|--:|--:|--:|")
    for name, has_ids in ("events, with ids", True), ("events, without", False):
        fallbacks = FALLBACK_OF[SseEncoder], FALLBACK_OF[write_rows]
        with patch.object(
            sys.modules[FALLBACK_OF[SseEncoder].__module__], "digest_of", FALLBACK_OF[digest_of]
        ):
            fallback_us = time_events(*fallbacks, has_ids)
        show(name, time_events(SseEncoder, write_rows, has_ids), fallback_us)
    show("narrowing", time_narrowing(narrow), time_narrowing(FALLBACK_OF[narrow]))
    modules: dict[str, list[Any]] = {"sieve": [accept_in_order], "buckets": [holders, put, remove]}
    in_c, in_python = time_in_simulation(modules, True), time_in_simulation(modules, False)
    for name in modules:
        show(name, in_c[name], in_python[name])


if __name__ == "__main__":
    main()
