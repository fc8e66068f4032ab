"""Bounds what a request asks of its scheduler's machine, so that CPU cannot creep back unseen.

It runs in virtual time, so no count depends on this machine. Each write, look at a socket and sync is one system
call in a live scheduler, and each message is at most one. A wake-up is an instant at which the scheduler runs.
"""

import asyncio
import sys
from collections import Counter

import pytest
from msgspec import structs

from lanternfall.config.cost_model import Profile
from lanternfall.native import FALLBACK_OF, describe_missing
from lanternfall.native.events import write_rows
from lanternfall_lab.emulation.memory_disk import MemoryDisk
from lanternfall_lab.fuzz.api import pipes
from lanternfall_lab.fuzz.api.loop import LoopHost, current_host
from lanternfall_lab.fuzz.api.world import World, fleet_of_engines

REQUESTS, PER_S, REPLY_TOKENS, TOKEN_S = 150, 75, 40, 0.045
CHAT = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": REPLY_TOKENS}
TOOLS = [{"type": "function", "function": {"name": "look"}}]
CASES = {
    "chat": ("/v1/chat/completions", CHAT, False),
    "messages": ("/v1/messages", CHAT, False),
    "responses": ("/v1/responses", {"input": "Hello", "max_output_tokens": REPLY_TOKENS}, False),
    "an engine's text": ("/v1/chat/completions", CHAT, True),
    "an engine's deltas": ("/v1/chat/completions", CHAT | {"tools": TOOLS}, True),
}
# Each bound is about a quarter above the count. Calls are those of the product's Python functions.
KINDS = ("writes", "looks", "syncs", "messages", "wake-ups", "calls")
BOUNDS = {
    "chat": (18, 7.5, 0.95, 12.5, 10.5, 1200),
    "messages": (18, 7.5, 0.95, 12.5, 10.5, 1250),
    "responses": (18, 7.5, 0.95, 12.5, 10.5, 1350),
    "an engine's text": (19, 7.5, 0.85, 22, 15, 2300),
    "an engine's deltas": (20, 7.5, 1.0, 26, 15, 2800),
}


def count_for_each_request(monkeypatch, path, body, has_engines):
    fleet = fleet_of_engines(Profile(decode_d_ms=1000 * TOKEN_S, decode_e_ms=0, decode_f_ms=0))
    if not has_engines:
        fleet = structs.replace(fleet, regions=(structs.replace(fleet.regions[0], engines=()),))
    world, counts, instants = World(0, fleet, repeats=True), Counter(), set()
    watched = None

    def count_calls(owner, name, kind):
        usual = getattr(owner, name)

        def counted(*args):
            counts[kind] += watched is not None and current_host() is watched
            return usual(*args)

        monkeypatch.setattr(owner, name, counted)

    def count_python_call(frame, event, _):
        if current_host() is watched and frame.f_globals.get("__name__", "").startswith("lanternfall."):
            counts["calls"] += 1

    def enter(host, *args, usual=LoopHost.enter):
        if host is not watched:
            return usual(host, *args)
        instants.add(round(host.clock.now_s, 4))
        tracer = sys.gettrace()
        sys.settrace(count_python_call)
        try:
            return usual(host, *args)
        finally:
            sys.settrace(tracer)

    def carry(sender, to, message, usual=world._carry):
        counts["messages"] += watched is not None and watched.me.name in (sender.me.name, to)
        usual(sender, to, message)

    async def ask(after_s):
        await asyncio.sleep(after_s)
        asked = body | {"model": fleet.model, "stream": True, "ignore_eos": True}
        exchange = world.call(watched.me.name, f"POST {path}", {"X-Resumable": 1}, asked)
        lines = []
        while (line := await exchange.lines.get()) is not None:
            lines.append(line)
        assert exchange.status == 200 and not any(b'"error":{' in line for line in lines), lines

    async def story(world):
        nonlocal watched
        for engine in world.engines:
            engine.token_s = TOKEN_S
        watched = world.host(world.schedulers[0])
        await asyncio.gather(*[ask(world.rng.uniform(0, REQUESTS / PER_S)) for _ in range(REQUESTS)])
        assert watched.node.sequencer.output_tokens == REQUESTS * REPLY_TOKENS
        watched = None

    count_calls(pipes.Pipe, "write", "writes")
    count_calls(pipes.Pipe, "_tcp_state", "looks")
    count_calls(MemoryDisk, "append", "syncs")
    monkeypatch.setattr(LoopHost, "enter", enter)
    world._carry = carry
    world.run(story)
    return {kind: count / REQUESTS for kind, count in {**counts, "wake-ups": len(instants)}.items()}


@pytest.mark.parametrize("case", CASES)
def test_a_request_stays_within_its_counts(case, monkeypatch):
    counts = count_for_each_request(monkeypatch, *CASES[case])
    bounds = dict(zip(KINDS, BOUNDS[case], strict=True))
    if describe_missing() or write_rows not in FALLBACK_OF:
        del bounds["calls"]
    assert {kind: counts[kind] for kind, most in bounds.items() if not 0 < counts[kind] <= most} == {}
