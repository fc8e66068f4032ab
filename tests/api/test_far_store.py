"""A look-up that makes an outcome final goes to the store and back many times, one after another."""

import asyncio
import dataclasses
from contextlib import suppress
from random import Random

from msgspec.structs import replace

from lanternfall.config.fleet import Link
from lanternfall_lab.fuzz.api.world import World, run_in_virtual_time
from tests.engine.vllm.test_rival_replies import BODY, OURS, Client


def test_a_store_that_is_far_away_is_not_taken_for_one_that_is_away():
    async def story(world: World) -> Client:
        for engine in world.engines:
            engine.token_s = 1.0
        client = Client(world, Random(0), OURS, BODY | {"prompt": [1]})
        headers = {"X-Resumable": 1, "X-Deadline-Ms": 20_000}
        call = world.call(world.schedulers[0], "POST /v1/completions", headers, client.body)
        with suppress(TimeoutError):
            await asyncio.wait_for(client._read(call, 0, loses_the_end=False), 2)
        call.close()
        await asyncio.sleep(30)
        world.store_trip_s, far = 0.5, Link(source="here", target="there", reserved_gbps=1, rtt_ms=500)
        for node in map(world.nodes.get, world.schedulers):
            node.config = dataclasses.replace(node.config, fleet=replace(node.config.fleet, links=(far,)))
        await client.look_up()
        return client

    client = run_in_virtual_time(0, story)
    assert [(answer["status"], answer["final"]) for answer in client.answers] == [("cancelled", True)]
