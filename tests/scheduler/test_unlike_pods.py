"""A region whose servers differ in memory or speed: each request goes to one that can finish it."""

from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.config.cost_model import Profile
from lanternfall.config.fleet import Fleet, Region
from lanternfall.config.pools import Pool
from lanternfall.runtime.cores import Cores
from lanternfall_lab.fuzz.stage import Stage
from lanternfall_lab.fuzz.traffic import Ask, words

SERVER = Profile(engine="server", lanes=1, memory_bytes=516_096 * 10**6, fabric_bytes_per_s=1e11)


def outcomes(other, pods, prompt_tokens, reply_tokens, deadline_s=300.0, usual=SERVER):
    """Four requests, one after another. `pods` counts the usual servers, and the others."""
    pools = [
        Pool(name=name, market="reserved", profile=name, pods=count)
        for name, count in zip(("default", "other"), pods, strict=True)
        if count
    ]
    region = Region(name="us", cloud="aws", prefill_pods=0, decode_pods=sum(pods), pools=tuple(pools))
    fleet = Fleet(name="kinds", regions=(region,), profiles={"default": usual, "other": other}, controllers=0)
    stage, rng, ends = Stage(fleet, Cores()), Random(0), []
    stage.run_for(3)
    for _ in range(4):
        client = stage.clients.send(
            Ask(0, "us", "default", words(rng, prompt_tokens), reply_tokens, deadline_s=deadline_s)
        )
        while not client.outcome:
            stage.run_for(1)
        ends.append(client.outcome)
    return ends


@pytest.mark.parametrize("pods", [(2, 4), (1, 5), (1, 11)])
def test_a_long_prompt_goes_to_a_large_server_outside_the_decode_pool(pods):
    small = replace(SERVER, memory_bytes=516_096 * 40_000, prefill_b_ms=0.12)
    assert outcomes(small, pods, 45_000, 5) == ["length"] * 4


def test_a_reply_that_a_slow_server_could_not_finish_goes_to_a_fast_one():
    slow, fast = replace(SERVER, decode_d_ms=45, prefill_b_ms=0.15), replace(SERVER, decode_d_ms=15)
    assert outcomes(slow, (2, 2), 1000, 600, 20.0, fast) == ["length"] * 4


def test_idle_slow_servers_run_a_long_prompt_late():
    slow = replace(SERVER, prefill_b_ms=5 * SERVER.prefill_b_ms, prefill_c_ms=5 * SERVER.prefill_c_ms)
    assert outcomes(slow, (0, 2), 64_000, 5, 600.0) == ["length"] * 4
