"""A request is accepted while the store is away, and then every copy of its records is lost."""

import asyncio

import pytest
from msgspec.structs import replace

from lanternfall_lab.fuzz.api.bills import is_in
from lanternfall_lab.fuzz.api.world import STORE, TENANTS, World
from tests.api.test_flex import FLEET, prompt_of


@pytest.mark.parametrize("is_deferred", [False, True])
def test_a_request_whose_records_are_all_lost_arrived_in_a_hole(is_deferred):
    async def story(world):
        def ask(tokens, seed, deadline_s, **more):
            body = {"prompt": prompt_of(tokens, seed), "max_tokens": 5, "service_tier": "flex"} | more
            headers = {"X-Deadline-Ms": 1000 * deadline_s}
            return world.call(world.schedulers[0], "POST /v1/completions", headers, body)

        await asyncio.sleep(30)

        def fill_lanes(tokens):
            for seed in range(3 * is_deferred):
                ask(tokens, tokens + seed, 600)

        fill_lanes(20_000)
        await asyncio.sleep(5)
        call = ask(1100, 0, 3600)
        if is_deferred:
            await asyncio.sleep(10)
            fill_lanes(60_000)  # A hole reaches back to pending requests, so those before it must have ended.
            await asyncio.sleep(55)
        world.far_side = {STORE}
        reply = await call.json()
        nodes = list(world.records)
        for name in nodes:
            world.kill(name)
            world.cut_power(name)
            world.wipe(name)
        world.far_side = set()
        await asyncio.gather(*map(world.restart, nodes))
        await asyncio.sleep(100)
        export = await world.call(world.schedulers[0], "GET /v1/usage", {}).json()
        is_billed = sum(row["prompt_tokens"] for row in export["data"]) % 20_000 == 1100
        assert is_billed or is_in(export["holes"], reply)

    World(0, replace(FLEET, tenants=TENANTS)).run(story)
