"""Bounds what a request, and a second with none, ask of a cell's machines, so that CPU cannot creep back unseen.

It runs in virtual time and in a fresh process, so no count depends on this machine or on an earlier test.
`python -m tests.api.test_request_cost` prints a new table for `BOUNDS`, and with a case's name, that case's calls.
Lower a bound when you gain, and raise one only for a feature that is worth it.
"""

import asyncio
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from functools import partial
from math import sqrt
from multiprocessing import get_context
from statistics import fmean, stdev
from unittest.mock import patch

import pytest
from msgspec import structs

from lanternfall.config.cost_model import Profile
from lanternfall.config.loader import with_models
from lanternfall.config.tenants import Tenant
from lanternfall.native import FALLBACK_OF, describe_missing
from lanternfall.native.events import write_rows
from lanternfall_lab.emulation.memory_disk import MemoryDisk
from lanternfall_lab.fuzz.api import pipes
from lanternfall_lab.fuzz.api.loop import LoopHost, current_host
from lanternfall_lab.fuzz.api.world import TENANTS, World, fleet_of_engines
from lanternfall_lab.studies.node_census import fleet_of, kind_of

REQUESTS, PER_S, REPLY_TOKENS, TOKEN_S = 120, 75, 40, 0.03
IDLE_S = 10
# A seed's counts move by up to 3% whenever a node draws another random number. So the test takes a mean, and a
# bound allows for twice that mean's standard error, besides the slack.
SEEDS, SEEDS_FOR_BOUNDS, SLACK = 3, 9, 1.03
CHAT = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": REPLY_TOKENS}
TOOLS = [{"type": "function", "function": {"name": "look"}}]

KINDS = (
    "scheduler calls",  # Of the product's Python functions, in all the schedulers and their recorders.
    "pod calls",
    "system calls",  # Schedulers' writes to clients, looks at sockets, syncs, and packets sent or read.
    "messages",  # Between nodes.
    "packets",  # All that one node sends another at one instant goes in one.
    "scheduler wake-ups",  # The instants at which one runs.
    "pod wake-ups",
    "syncs",  # They are too few to show among the system calls, and cost far more.
)
# fmt: off
BOUNDS = {
    "chat":               (   1066,    451,   37.6,   11.6,   10.2,   15.8,    5.3,    2.2),
    "messages":           (   1106,    451,   37.6,   11.6,   10.2,   15.8,    5.3,    2.2),
    "responses":          (   1145,    451,   37.6,   11.6,   10.2,   15.8,    5.3,    2.2),
    "an engine's text":   (   1336,   2109,   39.4,   14.9,   12.4,   18.7,   47.0,    2.1),
    "an engine's deltas": (   2322,   2499,   42.6,   26.3,   12.3,   19.5,   47.7,    2.6),
    "a chat on servers":  (   1289,    726,   39.5,   15.8,   14.0,   21.6,    8.1,    1.9),
    "an idle second":     (  12311,   3651,    124,    127,   88.6,    353,   45.3,    0.0),
}
# fmt: on


class CostMeter:
    """Counts what the schedulers and pods of a world do."""

    def __init__(self, world):
        self._world = world
        self._is_counting = False
        self._counts = Counter()
        self._instants = defaultdict(set)
        self.callees = Counter()  # By kind and function.

    def run(self, story):
        """The wrappers are in place before any node starts, since nodes keep references to what they wrap."""
        with ExitStack() as stack:
            for owner, name, wrapper in (
                (pipes.Pipe, "write", self._system_call),
                (pipes.Pipe, "_tcp_state", self._system_call),
                (MemoryDisk, "append", self._sync),
                (LoopHost, "enter", self._enter),
                (self._world, "_carry", self._carry),
            ):
                stack.enter_context(patch.object(owner, name, self._wrapped(getattr(owner, name), wrapper)))
            return self._world.run(partial(story, self))

    def _wrapped(self, usual, wrapper):
        return lambda *args: wrapper(usual, *args) if self._is_counting else usual(*args)

    async def count(self, work):
        """Returns the counts of each kind while that is awaited."""
        self._is_counting = True
        await work
        self._is_counting = False
        counts = self._counts + Counter({kind: len(each) for kind, each in self._instants.items()})
        return {kind: counts[kind] for kind in KINDS}

    def _system_call(self, usual, *args):
        self._counts["system calls"] += current_host().me.role == "scheduler"
        return usual(*args)

    def _sync(self, usual, *args):
        self._counts["syncs"] += 1
        return self._system_call(usual, *args)

    def _carry(self, usual, sender, to, message):
        packet = sender.me.name, to, round(sender.clock.now_s, 4)
        self._counts["messages"] += 1
        if packet not in self._instants["packets"]:
            self._instants["packets"].add(packet)
            self._counts["system calls"] += [sender.me.role, self._world.host(to).me.role].count("scheduler")
        usual(sender, to, message)

    def _enter(self, usual, host, *args):
        kind = kind_of(host.me.role)
        self._instants[f"{kind} wake-ups"].add((host.me.name, round(host.clock.now_s, 4)))
        tracer = sys.gettrace()
        sys.settrace(partial(self._python_call, f"{kind} calls"))
        try:
            return usual(host, *args)
        finally:
            sys.settrace(tracer)

    def _python_call(self, kind, frame, *_):
        if (module := frame.f_globals.get("__name__", "")).startswith("lanternfall."):
            self._counts[kind] += 1
            self.callees[kind, module, frame.f_code.co_qualname] += 1


def engines():
    return fleet_of_engines(Profile(decode_d_ms=1000 * TOKEN_S, decode_e_ms=0, decode_f_ms=0))


def racks():
    fleet = engines()
    return structs.replace(fleet, regions=(structs.replace(fleet.regions[0], engines=()),))


def servers():
    """A quarter of a cell, with a thousand tenants of which one is busy."""
    fleet = with_models(fleet_of(6 * 36, 1, "servers-tiered"), 2)
    quiet = [Tenant(name=f"tenant-{n}", key_sha256=(f"{n:064x}",)) for n in range(1000)]
    region = structs.replace(fleet.regions[0], schedulers=4)
    return structs.replace(fleet, regions=(region,), controllers=0, tenants=(*TENANTS, *quiet))


async def serve(path, body, meter, world):
    """Returns the counts for each request. All of them go to one scheduler."""

    async def ask(after_s):
        await asyncio.sleep(after_s)
        asked = body | {"model": world.fleet.model, "stream": True, "ignore_eos": True}
        exchange = world.call(world.schedulers[0], f"POST {path}", {"X-Resumable": 1}, asked)
        lines = []
        while (line := await exchange.lines.get()) is not None:
            lines.append(line)
        assert exchange.status == 200 and not any(b'"error":{' in line for line in lines), lines

    for engine in world.engines:
        engine.token_s = TOKEN_S
    requests = asyncio.gather(*[ask((n + world.rng.random()) / PER_S) for n in range(REQUESTS)])
    counts = await meter.count(requests)
    assert world.host(world.schedulers[0]).node.sequencer.output_tokens == REQUESTS * REPLY_TOKENS
    return {kind: count / REQUESTS for kind, count in counts.items()}


async def idle(meter, world):
    """Returns the counts for each second."""
    await asyncio.sleep(2)  # Until the pods rest.
    counts = await meter.count(asyncio.sleep(IDLE_S))
    return {kind: count / IDLE_S for kind, count in counts.items()}


CASES = {
    "chat": (racks, partial(serve, "/v1/chat/completions", CHAT)),
    "messages": (racks, partial(serve, "/v1/messages", CHAT)),
    "responses": (
        racks,
        partial(serve, "/v1/responses", {"input": "Hello", "max_output_tokens": REPLY_TOKENS}),
    ),
    "an engine's text": (engines, partial(serve, "/v1/chat/completions", CHAT)),
    "an engine's deltas": (engines, partial(serve, "/v1/chat/completions", CHAT | {"tools": TOOLS})),
    "a chat on servers": (servers, partial(serve, "/v1/chat/completions", CHAT)),
    "an idle second": (servers, idle),
}


def counts_of(case, seeds):
    """Returns each kind's count in each seed, and a line for each function with its calls, most first."""
    fleet, story = CASES[case]
    runs, callees = [], Counter()
    for seed in range(seeds):
        runs.append((meter := CostMeter(World(seed, fleet(), repeats=True))).run(story))
        callees += meter.callees
    units = seeds * (IDLE_S if story is idle else REQUESTS)
    lines = [f"{calls / units:8.2f} {' '.join(callee)}" for callee, calls in callees.most_common()]
    return {kind: [run[kind] for run in runs] for kind in KINDS}, lines


@pytest.mark.parametrize("case", CASES)
def test_a_cell_stays_within_its_counts(case):
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        runs, callees = pool.submit(counts_of, case, SEEDS).result()
    print(*callees[:40], sep="\n")  # Shown only if the test fails.
    counts = {kind: fmean(each) for kind, each in runs.items()}
    bounds = dict(zip(KINDS, BOUNDS[case], strict=True))
    if describe_missing() or write_rows not in FALLBACK_OF:
        del bounds["scheduler calls"], bounds["pod calls"]
    assert {kind: (counts[kind], most) for kind, most in bounds.items() if counts[kind] > most} == {}
    assert all(counts[kind] for kind, most in bounds.items() if most)


def row_of_bounds(case):
    counts = counts_of(case, SEEDS_FOR_BOUNDS)[0].values()
    bounds = [SLACK * fmean(each) + 2 * stdev(each) / sqrt(SEEDS) for each in counts]
    cells = [f"{bound:7.{0 if bound > 100 else 1}f}" for bound in bounds]
    return f'    "{case}":'.ljust(26) + f"({','.join(cells)}),"


if __name__ == "__main__" and sys.argv[1:]:
    print(*counts_of(sys.argv[1], SEEDS)[1], sep="\n")
elif __name__ == "__main__":
    with ProcessPoolExecutor(len(CASES)) as pool:
        print(*pool.map(row_of_bounds, CASES), sep="\n")
