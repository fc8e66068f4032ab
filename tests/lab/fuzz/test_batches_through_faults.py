"""Calls with several prompts, on real schedulers and records in virtual time, through the API campaign's faults."""

import asyncio
import json
from contextlib import suppress
from random import Random

import pytest

from lanternfall.protocol import reference
from lanternfall_lab.fuzz.api.clients import look_up
from lanternfall_lab.fuzz.api.faults import Faults
from lanternfall_lab.fuzz.api.run import draw_fleet
from lanternfall_lab.fuzz.api.world import World
from tests.engine.vllm.agents import added_up

TOKENS, FAULTS_S, ALLOWED_S = 20, 16, 40


async def call(world, rng, number):
    """Checks every token. Returns the requests of a call that completed."""
    await asyncio.sleep(rng.uniform(0, 2 * FAULTS_S))
    prompts = [[1000 + number, place] for place in range(rng.randint(2, 5))]
    body = {"prompt": prompts, "max_tokens": TOKENS, "ignore_eos": True, "return_token_ids": True}
    body["stream"] = bool(number % 2)
    headers = {"X-Deadline-Ms": 1000 * ALLOWED_S}
    exchange, lines = world.call(rng.choice(world.schedulers), "POST /v1/completions", headers, body), []
    with suppress(TimeoutError):
        async with asyncio.timeout(ALLOWED_S):
            while (line := await exchange.lines.get()) is not None:
                lines.append(line.removeprefix(b"data: "))
    events = [json.loads(line) for line in lines if line.startswith(b"{")]
    got = [added_up(events).get(index, {}).get("token_ids", []) for index in range(len(prompts))]
    wanted = [reference.reply(prompt, world.alphabet, TOKENS, ignore_eos=True)[0] for prompt in prompts]
    assert got == [reply[: len(tokens)] for reply, tokens in zip(wanted, got, strict=True)]
    if b"[DONE]" not in lines and not any("usage" in event for event in events):
        return set()
    assert got == wanted
    return {choice["request_id"] for event in events for choice in event["choices"]}


@pytest.mark.parametrize("seed", range(4))
def test_every_choice_is_exact_and_none_that_was_received_is_recorded_otherwise(seed):
    async def story(world):
        calls = [call(world, Random(f"{seed} {number}"), number) for number in range(16)]
        _, *completed = await asyncio.gather(Faults(world, [], Random(seed)).run(FAULTS_S), *calls)
        await asyncio.sleep(ALLOWED_S)
        assert not any(server.streams.open for server in world.servers.values())
        found = [await look_up(world, world.rng, each, "ada") for each in sorted(set().union(*completed))]
        return [each.answer for each in found if each and each.answer.get("final")]

    finals = World(seed, draw_fleet(Random(seed), has_real_engines=False)).run(story)
    assert {(each["status"], each["usage"]["completion_tokens"]) for each in finals} == {
        ("completed", TOKENS)
    }
