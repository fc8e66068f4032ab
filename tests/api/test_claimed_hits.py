"""A resume that goes on with an attempt which was still waiting for a prefix, on whole nodes in virtual time."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from lanternfall.protocol.serving import Cancel
from lanternfall_lab.fuzz.api.clients import Client, Habit
from lanternfall_lab.fuzz.api.world import World
from tests.api.test_across_regions import final, read, world_of
from tests.engine.vllm.test_continuing import CALLS, NONE, Reader, run
from tests.engine.vllm.test_kept_attempts import hang_up


@pytest.mark.parametrize("reply_tokens", [1, 100])
def test_it_is_told_and_billed_that_attempts_hit(reply_tokens):
    def client_with(world, last):
        prompt = [int(world.alphabet[7])] * 3840 + [int(world.alphabet[last])] * 50
        body = {
            "prompt": prompt,
            "max_tokens": reply_tokens,
            "ignore_eos": True,
            "stream": True,
            "return_token_ids": True,
        }
        return Client(world, Random(0), Habit.SILENT, body | {"stream_options": {"include_usage": True}})

    async def story(world):
        leading = asyncio.create_task(read(client_with(world, 1), "east-scheduler-0"))
        await asyncio.sleep(0.05)
        client = client_with(world, 2)
        headers = client.headers(None, is_latest=False, tries=0)
        first = world.call("east-scheduler-0", "POST /v1/completions", headers, client.body)
        await asyncio.wait([reading := asyncio.create_task(client.read(first, 0))], timeout=0.1)
        reading.cancel()
        world.tamper = lambda message: (
            Cancel(0) if isinstance(message, Cancel) else message
        )  # As if it were late.
        first.hang_up()
        await asyncio.sleep(0.45)
        await read(client, "east-scheduler-1", client.events[-1])
        await leading
        return client, await final(client, "east-scheduler-0")

    fleet = world_of(east=2).fleet
    client, answer = World(0, replace(fleet, regions=(replace(fleet.regions[0], decode_pods=1),))).run(story)
    assert [step["event"] for step in answer["timeline"]].count("moved") == 0
    assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 3840
    assert (answer["transport"], answer["usage"]) == ("reuse", client.usage)


@pytest.mark.parametrize("scheduler", [0, 1])
def test_so_is_an_unstreamed_tool_call_whose_engine_gives_its_hit_only_at_the_end(scheduler):
    body = CALLS | {"messages": [{"role": "user", "content": "word " * 600}], "stream": False}
    whole = {"X-Resumable-Whole": 1}

    async def story(world):
        for _ in range(2):
            await (warm := Reader(world, body, **whole)).task
        hit = warm.events[-1]["usage"]["prompt_tokens_details"]
        left = await hang_up(world, body, **whole)
        latest = {"Last-Event-ID": left.event_ids[-1], "X-Is-Latest": 1}
        await (resumed := Reader(world, body, scheduler, **whole, **latest)).task
        await asyncio.sleep(40)
        assert hit["cached_tokens"] and resumed.events[-1]["usage"]["prompt_tokens_details"] == hit
        assert (await resumed.look_up())["usage"]["prompt_tokens_details"] == hit

    run(story, NONE)
